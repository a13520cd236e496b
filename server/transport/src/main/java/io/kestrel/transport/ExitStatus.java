package io.kestrel.transport;

import java.io.IOException;

/**
 * Why a running process halts. A refused start exits 1, and wrong usage 2.
 *
 * <p>Installed units know these numbers, so none may change.
 */
public enum ExitStatus {
  /** A supervisor must not start the node again. */
  SUPERSEDED(3),
  DISK_FAILURE(4),
  BROKEN_INVARIANT(5),

  /** The machine was put back to an image of its memory. The next start recovers. */
  OLD_IMAGE(6),

  /** A shell's number for SIGKILL, by which the kernel and bin/hss end a process without memory. */
  OUT_OF_MEMORY(137);

  private final int number;

  ExitStatus(int number) {
    this.number = number;
  }

  /** A socket's failure only closes it, so a fatal one of I/O is the disk's. */
  static ExitStatus of(Throwable failure) {
    return switch (failure) {
      case OutOfMemoryError _ -> OUT_OF_MEMORY;
      case IOException _ -> DISK_FAILURE;
      default -> failure.getCause() == null ? BROKEN_INVARIANT : of(failure.getCause());
    };
  }

  /** Runs no shutdown hooks, which would go on using state that can no longer be trusted. */
  public void halt() {
    Runtime.getRuntime().halt(number);
  }
}
