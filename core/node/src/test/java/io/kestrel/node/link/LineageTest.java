package io.kestrel.node.link;

import static io.kestrel.codec.Endpoint.Role.NODE;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Timings;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two shards with one seed and the same past are a running process and its image. */
class LineageTest {
  private final End peer = new End(1, 1);
  private final End original = new End(0, 2);

  /** The image may run alone for far longer than the original went on. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void anImageIsFoundOutOnItsFirstLink(int pulsesAlone) {
    talk(original, peer, 12);
    End image = imageAfter(10);
    for (int i = 0; i < pulsesAlone; i++) {
      image.pulse();
    }
    assertThatThrownBy(() -> talk(image, peer, 1)).isInstanceOf(OldImageException.class);
  }

  @Test
  void soIsASecondCopyOfIt() {
    talk(original, peer, 12);
    for (int copy = 0; copy < 2; copy++) {
      End image = imageAfter(10);
      assertThatThrownBy(() -> talk(image, peer, 1)).isInstanceOf(OldImageException.class);
    }
  }

  @Test
  void aMachineThatWasSuspendedOrMigratedIsNoImage() {
    talk(original, peer, 10);
    assertThatCode(() -> talk(imageAfter(10), peer, 10)).doesNotThrowAnyException();
  }

  @Test
  void norIsANewRun() {
    talk(original, peer, 10);
    assertThatCode(() -> talk(new End(0, 3), peer, 10)).doesNotThrowAnyException();
  }

  private static End imageAfter(int pulses) {
    End image = new End(0, 2);
    talk(image, new End(1, 1), pulses);
    return image;
  }

  /** Opens a link. The second end reads first, so it has had all that the first has sent. */
  private static void talk(End one, End other, int pulses) {
    var there = new Wire(other.context.self, new ArrayDeque<>());
    var back = new Wire(one.context.self, new ArrayDeque<>());
    one.neighbours.onOpen(there);
    other.neighbours.onOpen(back);
    for (int i = 0; i < pulses; i++) {
      one.pulse();
      other.pulse();
      other.read(back, there.sent);
      one.read(there, back.sent);
    }
  }

  private static final class End {
    final Context context;
    final Neighbours neighbours;

    End(int site, long seed) {
      context =
          new Context(new Endpoint(NODE, site, 1, 0), Timings.DEFAULT, new SplittableRandom(seed));
      context.setLevel(Level.V7);
      neighbours = new Neighbours(context, 1);
    }

    void pulse() {
      context.setTime(context.nowNanos() + Timings.DEFAULT.heartbeatNanos());
      neighbours.sendHeartbeats(true, true, _ -> true);
    }

    void read(Link link, Queue<byte[]> messages) {
      while (!messages.isEmpty()) {
        neighbours.read(neighbours.at(link), new Decoder(messages.remove()));
      }
    }
  }

  private record Wire(Endpoint peer, Queue<byte[]> sent) implements Link {
    @Override
    public void send(Encodable message) {
      sent.add(Encoder.bytesOf(message));
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void close() {}
  }
}
