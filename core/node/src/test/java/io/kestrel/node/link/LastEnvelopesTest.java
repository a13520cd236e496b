package io.kestrel.node.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import io.kestrel.raft.Envelope;
import io.kestrel.raft.Message;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LastEnvelopesTest {
  private final LastEnvelopes sender = new LastEnvelopes(2);
  private final LastEnvelopes receiver = new LastEnvelopes(2);

  @Test
  void everyEnvelopeArrivesAsItWasSent() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 2000; i++) {
      int from = random.nextInt(3);
      var envelope =
          new Envelope(
              from,
              (from + random.nextInt(1, 3)) % 3,
              random.nextInt(2),
              random.nextInt(2),
              random.nextInt(2),
              new Message.Kept(i));
      int partition = random.nextInt(2);
      assertThat(receiver.read(send(partition, envelope)))
          .isEqualTo(new ToShard.Replication(partition, envelope));
    }
  }

  @Test
  void aRepeatedEnvelopeIsLeftOutAndMeansNothingOnANewLink() {
    var envelope = new Envelope(0, 1, 2, 3, 4, new Message.Resigned());
    assertThat(send(1, envelope).remaining()).isEqualTo(30);
    Decoder second = send(1, envelope);
    assertThat(second.remaining()).isEqualTo(4);
    assertThatThrownBy(() -> receiver.read(second)).isInstanceOf(MalformedException.class);
  }

  private Decoder send(int partition, Envelope envelope) {
    var out = new Encoder();
    sender.write(partition, envelope.heading(), envelope.message(), out);
    return new Decoder(out.toBytes());
  }
}
