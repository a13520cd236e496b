package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CallRingTest {
  @Test
  void aNumberFindsItsOwnCallOrNoneAsTheRingTurnsAndGrows() {
    var ring = new CallRing();
    var model = new TreeMap<Long, Call>();
    var random = new SplittableRandom(1);
    long next = 0;
    for (int step = 0; step < 50_000; step++) {
      if (model.isEmpty() || random.nextInt(100) < (step / 5000 % 2 == 0 ? 55 : 45)) {
        var call = Call.answering(_ -> {});
        ring.add(call);
        assertThat(call.number).isEqualTo(next++);
        model.put(call.number, call);
      } else {
        ring.remove(
            model.remove(model.ceilingKey(random.nextLong(model.firstKey(), model.lastKey() + 1)))
                .number);
      }
      long any = random.nextLong(-1, next + 100);
      assertThat(ring.get(any)).isSameAs(model.get(any));
      assertThat(ring.get(ring.oldest()))
          .isSameAs(model.isEmpty() ? null : model.firstEntry().getValue());
      assertThat(ring.size()).isEqualTo(model.size());
    }
    assertThat(ring.matching(_ -> true)).containsExactlyElementsOf(model.values());
  }
}
