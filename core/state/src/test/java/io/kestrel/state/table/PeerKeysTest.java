package io.kestrel.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PeerKeysTest {
  @Test
  void eachMapKeepsItsOwnIdsAlsoOnceTheNumbersRunOut() {
    var keys = new PeerKeys();
    List<PeerKeys.Ids> maps = List.of(keys.newMap(), keys.newMap());
    List<Map<Long, Integer>> models = List.of(new HashMap<>(), new HashMap<>());
    var random = new SplittableRandom(1);
    for (int step = 1; step < 200_000; step++) {
      int which = random.nextInt(2);
      long key = random.nextInt(2 * PeerKeys.MAX_NUMBERED);
      assertThat(maps.get(which).get(key)).isEqualTo(models.get(which).getOrDefault(key, 0));
      if (random.nextInt(3) == 0) {
        maps.get(which).remove(key);
        models.get(which).remove(key);
      } else {
        int id = 1 + step % Character.MAX_VALUE;
        maps.get(which).put(key, id);
        models.get(which).put(key, id);
      }
    }
  }
}
