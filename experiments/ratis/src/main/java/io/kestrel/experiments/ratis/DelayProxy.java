package io.kestrel.experiments.ratis;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;

/** Carries TCP streams to a loopback port, 30 ms late in each direction. */
final class DelayProxy {
  private static final long DELAY_NANOS = 30_000_000;
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  /** No bytes mark the end of the stream. */
  private record Chunk(long dueNanos, byte[] bytes) {}

  private interface Task {
    void run() throws IOException, InterruptedException;
  }

  private DelayProxy() {}

  static void listen(int port, int targetPort) throws IOException {
    var entrance = new ServerSocket(port, 128, LOOPBACK);
    start(() -> {
      while (true) {
        Socket caller = entrance.accept();
        start(() -> connect(caller, targetPort));
      }
    });
  }

  private static void connect(Socket caller, int targetPort) throws IOException {
    try {
      var target = new Socket(LOOPBACK, targetPort);
      carry(caller, target);
      carry(target, caller);
    } catch (IOException refused) {
      caller.close();
    }
  }

  private static void carry(Socket from, Socket to) throws IOException {
    to.setTcpNoDelay(true);
    var line = new ArrayBlockingQueue<Chunk>(16_384);
    start(() -> read(from, line));
    start(() -> write(line, to));
  }

  private static void read(Socket from, BlockingQueue<Chunk> line)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[64 << 10];
    try {
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        line.put(new Chunk(System.nanoTime() + DELAY_NANOS, Arrays.copyOf(buffer, count)));
      }
    } finally {
      line.put(new Chunk(System.nanoTime() + DELAY_NANOS, new byte[0]));
    }
  }

  private static void write(BlockingQueue<Chunk> line, Socket to)
      throws IOException, InterruptedException {
    try (to) {
      Chunk chunk;
      do {
        chunk = line.take();
        while (System.nanoTime() < chunk.dueNanos()) {
          LockSupport.parkNanos(chunk.dueNanos() - System.nanoTime());
        }
        to.getOutputStream().write(chunk.bytes());
      } while (chunk.bytes().length > 0);
    }
  }

  private static void start(Task task) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            task.run();
          } catch (IOException | InterruptedException ended) {
            // A stream that breaks is closed by its writer, which is how the far end learns.
          }
        });
  }
}
