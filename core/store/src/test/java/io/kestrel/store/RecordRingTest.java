package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RecordRingTest {
  private final RecordRing ring = new RecordRing(64 << 10, new Memory());

  @Test
  void itGivesEveryRecordThatItClaimsToHave() {
    var random = new SplittableRandom(1);
    List<byte[]> added = new ArrayList<>();
    ring.beginAfter(0);
    for (long index = 1; index < 500; index += random.nextInt(2)) {
      var record =
          new Encoder()
              .putLong(index)
              .putBytes(new byte[random.nextInt(1500)])
              .putInt(added.size());
      ring.add(index, record);
      added.add(record.toBytes());
      long after = Math.max(0, index - random.nextInt(60));
      if (ring.hasAllAfter(after)) {
        var expected = new Encoder();
        added.stream()
            .filter(one -> new Decoder(one).getLong() > after)
            .forEach(expected::putBytes);
        assertThat(ring.after(after)).isEqualTo(expected.toBytes());
      }
    }
    assertThat(ring.hasAllAfter(485)).isTrue();
    assertThat(ring.hasAllAfter(400)).isFalse();
  }

  @Test
  void aRecordThatIsTooLargeLeavesAGap() {
    ring.beginAfter(0);
    ring.add(7, new Encoder().putLong(7).putBytes(new byte[20_000]));
    assertThat(ring.hasAllAfter(6)).isFalse();
    assertThat(ring.hasAllAfter(7)).isTrue();
  }
}
