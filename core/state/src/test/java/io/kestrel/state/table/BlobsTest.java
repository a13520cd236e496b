package io.kestrel.state.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.store.Memory;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BlobsTest {
  @Test
  void itHoldsWhatAMapHoldsAndReusesFreedBlocks() {
    var random = new SplittableRandom(1);
    var blobs = new Blobs(0, new Memory());
    Map<Integer, byte[]> expected = new HashMap<>();
    for (int i = 0; i < 20_000; i++) {
      int key = random.nextInt(50);
      byte[] bytes = new byte[random.nextBoolean() ? 60 * random.nextInt(3) : random.nextInt(600)];
      random.nextBytes(bytes);
      blobs.put(key, bytes);
      expected.put(key, bytes);
      int other = random.nextInt(60);
      assertThat(blobs.get(other)).isEqualTo(expected.getOrDefault(other, new byte[0]));
      byte[] similar = Arrays.copyOf(bytes, bytes.length + random.nextInt(4) / 3);
      if (similar.length > 0) {
        similar[random.nextInt(similar.length)] ^= (byte) random.nextInt(2);
      }
      assertThat(blobs.holds(key, similar)).isEqualTo(Arrays.equals(bytes, similar));
    }
    assertThat(blobs.bytes()).isLessThan(50 * (16 + 10 * 64));
  }

  @Test
  void aKeyWithoutBytesTakesNoMemory() {
    var blobs = new Blobs(0, new Memory());
    blobs.remove(7);
    assertThat(blobs.bytes()).isZero();
  }
}
