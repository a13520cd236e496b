package io.kestrel.transport.diameter;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StreamFramerTest {
  private final Random random = new Random(1);
  private final StreamFramer.Shared shared = new StreamFramer.Shared();

  @Test
  void streamsThatShareTheArrayKeepTheirMessagesHoweverTheyAreCut() throws IOException {
    List<Stream> streams = List.of(new Stream(), new Stream(), new Stream());
    while (streams.stream().anyMatch(stream -> stream.bytes.hasRemaining())) {
      streams.get(random.nextInt(streams.size())).readSome();
    }
    for (Stream stream : streams) {
      assertThat(stream.received).containsExactlyElementsOf(stream.sent);
    }
  }

  /** Small, usual and the largest sizes are about equally likely. */
  private int anySize() {
    return random.nextInt(1 << random.nextInt(19));
  }

  private final class Stream {
    final List<byte[]> sent = new ArrayList<>();
    final List<byte[]> received = new ArrayList<>();
    final ByteBuffer bytes = ByteBuffer.allocate(4 << 20);
    final StreamFramer framer = new StreamFramer(shared, message -> received.add(message.copy()));

    Stream() {
      while (bytes.remaining() >= Message.MAX_BYTES) {
        byte[] message = new byte[Math.min(Message.HEADER_BYTES + anySize(), Message.MAX_BYTES)];
        random.nextBytes(message);
        ByteBuffer.wrap(message).putInt(1 << 24 | message.length);
        sent.add(message);
        bytes.put(message);
      }
      bytes.flip();
    }

    void readSome() throws IOException {
      ByteBuffer room = framer.room(Math.min(anySize(), bytes.remaining()));
      int length = room.remaining();
      room.put(bytes.slice(bytes.position(), length));
      bytes.position(bytes.position() + length);
      framer.cut();
    }
  }
}
