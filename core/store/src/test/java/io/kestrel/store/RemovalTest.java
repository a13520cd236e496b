package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RemovalTest {
  /** Only a few rows fit a page, so that pages come and go. */
  private static final int ROW_BYTES = 8 << 10;

  @ParameterizedTest
  @CsvSource({"true, 12", "false, 12", "true, 900", "false, 900"})
  void anIndexAndItsImagesAgreeWithAMap(boolean keepsPlaces, int keys) {
    var memory = new Memory();
    var rows = new Rows(ROW_BYTES, memory);
    var index = new KeyIndex(rows, Column.FIRST_LONG, memory);
    var random = new SplittableRandom(keys);
    Map<Long, Long> model = new HashMap<>();
    var vacant = new ArrayDeque<Integer>();
    for (int round = 0; round < 40; round++) {
      Map<Long, Long> before = Map.copyOf(model);
      try (Image image = rows.image()) {
        for (int step = 0; step < 300; step++) {
          long key = random.nextLong(keys);
          int row = index.find(key);
          if (model.remove(key) == null) {
            if (vacant.isEmpty()) {
              index.add(key);
            } else {
              index.occupy(vacant.remove(), key);
            }
            assertThat(rows.getLong(index.find(key), Long.BYTES)).isZero();
            model.put(key, random.nextLong());
            rows.putLong(index.find(key), Long.BYTES, model.get(key));
          } else if (keepsPlaces) {
            index.vacate(row);
            vacant.add(row);
          } else {
            index.remove(row);
          }
        }
        var copy = new Rows(ROW_BYTES, memory);
        var ofCopy = new KeyIndex(copy, Column.FIRST_LONG, memory);
        while (image.hasNext()) {
          copy.load(new Decoder(Encoder.bytesOf(image::next)));
          ofCopy.addLoaded();
        }
        assertThat(contents(ofCopy, keys)).isEqualTo(before);
        ofCopy.close();
        copy.close();
      }
      assertThat(contents(index, keys)).isEqualTo(model);
      assertThat(index.damageOf(0)).isZero();
    }
  }

  private static Map<Long, Long> contents(KeyIndex index, int keys) {
    Map<Long, Long> found = new HashMap<>();
    for (long key = 0; key < keys; key++) {
      if (index.find(key) >= 0) {
        found.put(key, index.rows.getLong(index.find(key), Long.BYTES));
      }
    }
    return found;
  }
}
