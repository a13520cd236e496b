package io.kestrel.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecentTest {
  private record Name(String text) implements Encodable {
    @Override
    public void encode(Encoder out) {
      out.putString(text);
    }
  }

  private final Recent<Name> sender = new Recent<>(in -> new Name(in.getString()));
  private final Recent<Name> receiver = new Recent<>(in -> new Name(in.getString()));

  @Test
  void moreValuesThanItKeepsArriveWholeAndARepeatIsTheSameObject() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      var name = new Name("name" + random.nextInt(40));
      var in = new Decoder(Encoder.bytesOf(out -> sender.put(sender.put(out, name), name)));
      assertThat(receiver.get(in)).isEqualTo(name).isSameAs(receiver.get(in));
      assertThat(in.remaining()).isZero();
    }
  }
}
