package io.kestrel.lab.wan;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** Calls to the WAN process: a byte that says what is wanted, and a number in reply. */
public final class WanControl {
  private static final int RELOAD = 0;
  private static final int LATENESS = 1;

  private WanControl() {}

  /** Runs {@code reload} at once, and then answers callers until the process ends. */
  public static void serve(Path socket, Runnable reload, LongSupplier lateMicros)
      throws IOException {
    Files.deleteIfExists(socket);
    reload.run();
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socket));
      while (server.isOpen()) {
        try (SocketChannel caller = server.accept()) {
          boolean reloads = Channels.newInputStream(caller).read() != LATENESS;
          if (reloads) {
            reload.run();
          }
          new DataOutputStream(Channels.newOutputStream(caller))
              .writeLong(reloads ? 0 : lateMicros.getAsLong());
        } catch (IOException _) {
          // The caller was interrupted.
        }
      }
    }
  }

  /** Has it read the lab's files again. Returns whether a WAN process was there to do so. */
  public static boolean reload(Path socket) {
    return call(socket, RELOAD).isPresent();
  }

  /** See {@link Wan#takeLateMicros}. Empty if no WAN process is there. */
  public static OptionalLong takeLateMicros(Path socket) {
    return call(socket, LATENESS);
  }

  private static OptionalLong call(Path socket, int wanted) {
    try (var channel = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
      Channels.newOutputStream(channel).write(wanted);
      return OptionalLong.of(new DataInputStream(Channels.newInputStream(channel)).readLong());
    } catch (IOException e) {
      return OptionalLong.empty();
    }
  }
}
