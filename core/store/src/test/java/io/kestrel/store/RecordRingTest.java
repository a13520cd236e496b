package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RecordRingTest {
  private final RecordRing ring = new RecordRing(new Memory());

  RecordRingTest() {
    ring.growTo(64 << 10);
  }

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
        assertThat(ring.after(after, index)).isEqualTo(expected.toBytes());
      }
    }
    assertThat(ring.hasAllAfter(485)).isTrue();
    assertThat(ring.hasAllAfter(400)).isFalse();
  }

  @Test
  void aGrownRingKeepsMoreAndGivesItInParts() {
    ring.beginAfter(0);
    ring.growTo(1 << 20);
    for (long record = 3; record < 900; record++) {
      ring.add(record / 3, new Encoder().putLong(record / 3).putBytes(new byte[1000]));
    }
    assertThat(ring.hasAllAfter(0)).isTrue();

    List<Long> read = new ArrayList<>();
    for (long after = 0, last; after != Long.MAX_VALUE; after = last) {
      last = ring.reach(after, 32 << 10);
      byte[] part = ring.after(after, last);
      assertThat(part.length).isLessThanOrEqualTo(64 << 10);
      for (var in = new Decoder(part); in.remaining() > 0; ) {
        long index = in.getSized(new Decoder()).getLong();
        if (index <= last) {
          read.add(index);
        }
      }
    }
    assertThat(read).isEqualTo(LongStream.range(3, 900).map(at -> at / 3).boxed().toList());
  }

  @Test
  void aRecordThatIsTooLargeLeavesAGap() {
    ring.beginAfter(0);
    ring.add(7, new Encoder().putLong(7).putBytes(new byte[20_000]));
    assertThat(ring.hasAllAfter(6)).isFalse();
    assertThat(ring.hasAllAfter(7)).isTrue();
  }
}
