package io.kestrel.store;

/** A file does not hold what was written to it. */
public final class DamagedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  DamagedException(String message) {
    super(message);
  }
}
