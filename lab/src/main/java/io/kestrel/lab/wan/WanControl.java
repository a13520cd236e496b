package io.kestrel.lab.wan;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tells the WAN process to read the lab's files again, and waits until it has. */
public final class WanControl {
  private WanControl() {}

  /** Runs {@code reload} at once, and then for each caller, until the process ends. */
  public static void serve(Path socket, Runnable reload) throws IOException {
    Files.deleteIfExists(socket);
    reload.run();
    try (var server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      server.bind(UnixDomainSocketAddress.of(socket));
      while (server.isOpen()) {
        try (SocketChannel caller = server.accept()) {
          reload.run();
          caller.write(ByteBuffer.allocate(1));
        } catch (IOException _) {
          // The caller was interrupted, and the reload has happened all the same.
        }
      }
    }
  }

  /** Whether a WAN process was there to reload. */
  public static boolean reload(Path socket) {
    try (var channel = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
      return channel.read(ByteBuffer.allocate(1)) == 1;
    } catch (IOException e) {
      return false;
    }
  }
}
