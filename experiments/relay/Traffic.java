import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Open-loop credit control through a relay on loopback: gateways on one thread, and two servers on
 * another. Arguments: the port, the number of gateways, and then phases as RATE:SECONDS.
 *
 * <p>A wait counts from when the request was due. Two requests in three name their server. With
 * -DserversPort the servers connect to another site, and with -Ds6a=true the requests are AIRs.
 */
public final class Traffic {
  private static final boolean S6A = Boolean.getBoolean("s6a");
  private static final int COMMAND = S6A ? 318 : 272;
  private static final int APPLICATION = S6A ? 16777251 : 4;
  private static final int PATIENCE_MILLIS = 3000;
  private static final String[] SERVERS = {"one.ocs.example", "two.ocs.example"};

  /** One connection. What does not fit its queue is never sent, and counts as failed. */
  private static final class Peer {
    final ByteBuffer in = ByteBuffer.allocateDirect(1 << 20);
    final ByteBuffer out;
    final SocketChannel channel;
    final byte[] origin;
    final byte[] answerTail;
    final byte[][] requests = new byte[3][];

    Peer(String host, int port, int queueBytes, Selector selector) throws IOException {
      out = ByteBuffer.allocateDirect(queueBytes);
      channel = SocketChannel.open(new InetSocketAddress("127.0.0.1", port));
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      channel.register(selector, SelectionKey.OP_READ, this);
      origin = join(avp(264, host), avp(296, host.substring(host.indexOf('.') + 1)));
      byte[] session = join(origin, avp(258, 4), avp(416, 2), avp(415, 1));
      byte[] units = join(avp(421, new byte[8]), avp(412, new byte[8]), avp(414, new byte[8]));
      answerTail = join(avp(268, 2001), session, avp(456, join(avp(431, units), avp(432, 1))));
      var visited = ByteBuffer.allocate(16).putInt(1407).putInt(0xc000000f).putInt(10415);
      visited.putInt(0x00f11000);
      for (int i = 0; i < requests.length; i++) {
        requests[i] =
            request(
                0xc0000000 | COMMAND,
                APPLICATION,
                avp(263, "00000000;1234567890;" + host),
                S6A ? origin : session,
                avp(283, "ocs.example"),
                i < SERVERS.length ? avp(293, SERVERS[i]) : new byte[0],
                S6A
                    ? join(avp(1, "208010000000001"), visited.array())
                    : join(
                        avp(461, "32251@3gpp.org"),
                        avp(443, join(avp(450, 0), avp(444, "999000000001"))),
                        avp(443, join(avp(450, 1), avp(444, "001010000000001"))),
                        avp(456, join(avp(437, new byte[0]), avp(446, units), avp(432, 1)))));
      }
      byte[] address = avp(257, new byte[] {0, 1, 127, 0, 0, 1});
      byte[] offer = join(avp(266, 0), avp(269, "load"), avp(258, APPLICATION));
      out.put(request(0x80000101, 0, origin, address, offer));
    }

    void flush() throws IOException {
      if (out.position() > 0) {
        channel.write(out.flip());
        out.compact();
      }
    }

    void read(Phase phase) {
      try {
        if (channel.read(in) < 0) {
          throw new IOException("the relay closed a connection");
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      long now = System.nanoTime();
      int at = 0;
      for (int length; in.position() - at >= 20; at += length) {
        length = in.getInt(at) & 0xffffff;
        if (length > in.position() - at) {
          break;
        } else if (in.get(at + 4) < 0) {
          answer(at);
        } else if (in.getShort(at + 6) == COMMAND) {
          // A server's answer has the request's number in its Session-Id, and then the result.
          int id = in.getInt(at + 16);
          int result = in.getInt(at + 20 + sessionBytes(at) + 8);
          phase.onAnswer(id, result == 2001 && in.getLong(at + 28) == spell(id), now);
        }
      }
      in.flip().position(at).compact();
    }

    private void answer(int at) {
      boolean base = in.getInt(at + 8) == 0;
      int head = 20 + (base ? 0 : sessionBytes(at));
      byte[] tail = base ? join(avp(268, 2001), origin) : answerTail;
      int start = out.position();
      out.put(start, in, at, head).position(start + head).put(tail);
      out.putInt(start, 1 << 24 | head + tail.length).put(start + 4, (byte) (base ? 0 : 0x40));
    }

    private int sessionBytes(int at) {
      return (in.getInt(at + 24) & 0xffffff) + 3 & ~3;
    }
  }

  private static final class Phase {
    final long[] byMillis = new long[PATIENCE_MILLIS];
    final long start = System.nanoTime();
    final int rate;
    final int first;
    long answered;

    Phase(int rate, int first) {
      this.rate = rate;
      this.first = first;
    }

    void onAnswer(int id, boolean right, long now) {
      long millis = (now - start - (id - first) * 1_000_000_000L / rate) / 1_000_000;
      answered += id >= first ? 1 : 0;
      if (id >= first && right && millis < PATIENCE_MILLIS) {
        byMillis[(int) millis]++;
      }
    }

    long served() {
      return Arrays.stream(byMillis).sum();
    }

    int percentile(double share) {
      int millis = 0;
      for (double left = share * served(); left > 0; millis++) {
        left -= byMillis[millis];
      }
      return millis;
    }
  }

  public static void main(String[] args) throws Exception {
    int port = Integer.parseInt(args[0]);
    var servers = new Thread(() -> serve(Integer.getInteger("serversPort", port)));
    servers.setDaemon(true);
    servers.start();
    Selector selector = Selector.open();
    List<Peer> gateways = new ArrayList<>();
    for (int i = 0; i < Integer.parseInt(args[1]); i++) {
      gateways.add(new Peer("pgw" + i + ".core.example", port, 256 << 10, selector));
    }
    for (var idle = new Phase(1, 0); System.nanoTime() - idle.start < 1_500_000_000; ) {
      turn(selector, gateways, idle);
    }
    int next = 1;
    for (String step : Arrays.copyOfRange(args, 2, args.length)) {
      var phase = new Phase(Integer.parseInt(step.split(":")[0]), next);
      int seconds = Integer.parseInt(step.split(":")[1]);
      int total = phase.rate * seconds;
      while (next - phase.first < total) {
        long due = Math.min(total, (System.nanoTime() - phase.start) * phase.rate / 1_000_000_000);
        for (; next - phase.first < due; next++) {
          Peer gateway = gateways.get(next % gateways.size());
          byte[] request = gateway.requests[next / gateways.size() % 3];
          int at = gateway.out.position();
          if (gateway.out.remaining() >= request.length + 4096) {
            gateway.out.put(request).putInt(at + 12, next).putInt(at + 16, next);
            gateway.out.putLong(at + 28, spell(next));
          }
        }
        turn(selector, gateways, phase);
      }
      long carried = phase.served();
      long end = System.nanoTime() + PATIENCE_MILLIS * 1_000_000L;
      while (phase.answered < total && System.nanoTime() < end) {
        turn(selector, gateways, phase);
      }
      System.out.printf(
          "offered=%d carried=%d failed=%d p50_ms=%d p99_ms=%d%n",
          phase.rate,
          carried / seconds,
          total - phase.served(),
          phase.percentile(0.5),
          phase.percentile(0.99));
    }
  }

  private static void serve(int port) {
    try (Selector selector = Selector.open()) {
      List<Peer> servers = new ArrayList<>();
      for (String host : SERVERS) {
        servers.add(new Peer(host, port, 32 << 20, selector));
      }
      while (true) {
        turn(selector, servers, null);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void turn(Selector selector, List<Peer> peers, Phase phase) throws IOException {
    for (Peer peer : peers) {
      peer.flush();
    }
    selector.select(key -> ((Peer) key.attachment()).read(phase), 1);
  }

  /** A number as eight letters. */
  private static long spell(int id) {
    return ((id & 0x0f0f0f0fL) | (id & 0xf0f0f0f0L) << 28) + 0x6161616161616161L;
  }

  private static byte[] request(int flagsAndCode, int application, byte[]... avps) {
    byte[] body = join(avps);
    ByteBuffer out = ByteBuffer.allocate(20 + body.length).putInt(1 << 24 | 20 + body.length);
    return out.putInt(flagsAndCode).putInt(application).putLong(0).put(body).array();
  }

  private static byte[] avp(int code, int value) {
    return avp(code, ByteBuffer.allocate(4).putInt(value).array());
  }

  private static byte[] avp(int code, String text) {
    return avp(code, text.getBytes(StandardCharsets.UTF_8));
  }

  private static byte[] avp(int code, byte[] data) {
    ByteBuffer out = ByteBuffer.allocate(8 + data.length + 3 & ~3).putInt(code);
    return out.putInt(0x40000008 + data.length).put(data).array();
  }

  private static byte[] join(byte[]... parts) {
    var out = ByteBuffer.allocate(Arrays.stream(parts).mapToInt(part -> part.length).sum());
    Arrays.stream(parts).forEach(out::put);
    return out.array();
  }
}
