package io.kestrel.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SerialMapTest {
  @Test
  void itAgreesWithAnOrdinaryMapWhenKeysCollide() {
    var random = new SplittableRandom(1);
    var map = new SerialMap<Integer>(3);
    Map<Long, Integer> model = new HashMap<>();
    for (int i = 0; i < 20_000; i++) {
      long key = random.nextLong(-20, 20);
      assertThat(map.get(key)).isEqualTo(model.get(key));
      if (random.nextBoolean()) {
        assertThat(map.add(key, i)).isEqualTo(model.putIfAbsent(key, i) == null);
      } else {
        assertThat(map.remove(key)).isEqualTo(model.remove(key));
      }
      assertThat(map.size()).isEqualTo(model.size());
    }
  }
}
