package io.kestrel.load.socket;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.load.peer.Dialler;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketsTest {
  private static final int CONNECTIONS = 3;
  private static final int MESSAGES = 500;

  private final SplittableRandom random = new SplittableRandom(1);

  private static final class Ear implements Dialler.Listener {
    final ByteArrayOutputStream heard = new ByteArrayOutputStream();
    boolean closed;

    @Override
    public void foresee(Message message) {}

    @Override
    public void onMessage(Message message, long arrivedNanos) {
      heard.writeBytes(message.copy());
    }

    @Override
    public void onClose() {
      closed = true;
    }
  }

  @Test
  void streamsThatAreCutAnywhereArriveWholeUntilOneCannotBeFramed() throws IOException {
    List<Ear> ears = new ArrayList<>();
    List<Socket> ends = new ArrayList<>();
    List<byte[]> streams = new ArrayList<>();
    try (var server = new ServerSocket(0, CONNECTIONS, InetAddress.getLoopbackAddress());
        var sockets = new Sockets(new TurnClock(0), Runnable::run)) {
      for (int i = 0; i < CONNECTIONS; i++) {
        var ear = new Ear();
        ears.add(ear);
        sockets.dial((InetSocketAddress) server.getLocalSocketAddress(), _ -> ear, _ -> {});
        ends.add(server.accept());
        streams.add(stream());
      }
      int[] sent = new int[CONNECTIONS];
      while (!ears.stream().allMatch(ear -> ear.closed)) {
        for (int i = 0; i < CONNECTIONS; i++) {
          int rest = streams.get(i).length - sent[i];
          int count = Math.min(rest, 1 + random.nextInt(random.nextBoolean() ? 30 : 30_000));
          ends.get(i).getOutputStream().write(streams.get(i), sent[i], count);
          sent[i] += count;
          if (count > 0 && count == rest) {
            ends.get(i).getOutputStream().write(new byte[Message.HEADER_BYTES]);
          }
        }
        sockets.read(random.nextBoolean() ? 0 : Long.MAX_VALUE);
      }
    }
    for (int i = 0; i < CONNECTIONS; i++) {
      ends.get(i).close();
      assertThat(ears.get(i).heard.toByteArray()).isEqualTo(streams.get(i));
    }
  }

  private byte[] stream() {
    var stream = new ByteArrayOutputStream();
    for (int i = 0; i < MESSAGES; i++) {
      byte[] payload = new byte[random.nextInt(i % 50 == 0 ? 65_000 : 300)];
      random.nextBytes(payload);
      var out = new MessageWriter().beginRequest(Command.CANCEL_LOCATION, i, i);
      stream.writeBytes(out.putOctets(Avp.USER_NAME, payload).end().toBytes());
    }
    return stream.toByteArray();
  }
}
