package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowsTest {
  private final Memory memory = new Memory();
  private final Rows rows = new Rows(112, memory);

  @Test
  void fieldsKeepTheirValuesAndBounds() {
    rows.growTo(2);
    rows.putLong(0, 1, -2);
    rows.putInt(0, 9, -3);
    rows.putShort(0, 13, 0xfffe);
    rows.putBytes(0, 109, new byte[] {1, 2, 3});
    byte[] bytes = new byte[4];
    rows.getBytes(0, 109, bytes, 3);
    assertThat(rows.getLong(0, 1)).isEqualTo(-2);
    assertThat(rows.getInt(0, 9)).isEqualTo(-3);
    assertThat(rows.getShort(0, 13)).isEqualTo(0xfffe);
    assertThat(bytes).containsExactly(1, 2, 3, 0);
    assertThatThrownBy(() -> rows.getLong(2, 0)).isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> rows.putLong(0, 105, 1)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void rowsOnAReusedPageAreZero() {
    fill(2000, 1);
    rows.close();
    Rows next = new Rows(112, memory);
    next.growTo(2000);
    assertThat(IntStream.range(0, 2000)).allMatch(row -> next.getLong(row, 104) == 0);
  }

  @Test
  void imagesKeepTheirMomentThroughWritesAndClosing() {
    fill(1300, 1);
    Image first = rows.image();
    fill(1700, 2);
    Image second = rows.image();
    rows.putLong(3, 104, 0);
    rows.close();
    new Rows(112, memory).growTo(2000);
    assertHolds(first, 1300, 1);
    assertHolds(second, 1700, 2);
  }

  @Test
  void anImageKeepsTheRowThatWasLastWrittenOrRead() {
    fill(1300, 1);
    Image afterAWrite = rows.image();
    rows.putLong(1299, 104, 0);
    assertThat(rows.getLong(3, 104)).isEqualTo(4);
    rows.putLong(3, 104, 0);
    assertHolds(afterAWrite, 1300, 1);
  }

  @Test
  void aKeyThatWasFetchedForOneIndexMisleadsNoOther() {
    var one = new KeyIndex(rows, Column.FIRST_LONG, memory);
    var other = new KeyIndex(new Rows(Long.BYTES, memory), Column.FIRST_LONG, memory);
    var lookahead = new Lookahead(memory);
    for (int key = 0; key < 100; key++) {
      one.add(key);
      other.add(139 - key);
    }
    for (int key = 0; key < 140; key++) {
      lookahead.add(one, key, 112, null);
    }
    lookahead.fetch();
    for (int key = 0; key < 140; key++) {
      assertThat(other.find(key)).isEqualTo(key < 40 ? -1 : 139 - key);
      assertThat(one.find(key)).isEqualTo(key < 100 ? key : -1);
    }
  }

  @Test
  void closingCopiesNoPageThatAnImageHasYetToRead() {
    fill(20_000, 1);
    Image image = rows.image();
    long before = memory.work();
    rows.close();
    assertThat(memory.work()).isEqualTo(before);
    fill(100, 2);
    assertHolds(image, 20_000, 1);
  }

  @Test
  void theIndexFindsEveryKeyInUnderNineBytesARow() {
    KeyIndex index = new KeyIndex(rows, Column.FIRST_LONG, memory);
    int count = 200_000;
    assertThat(IntStream.range(0, count)).allMatch(row -> index.add(3L * row) == row);
    assertThat(index.bytes()).isLessThan(9L * count);

    Rows copy = new Rows(112, memory);
    KeyIndex rebuilt = new KeyIndex(copy, Column.FIRST_LONG, memory);
    load(rows.image(), copy);
    rebuilt.addLoaded();
    assertThat(IntStream.range(0, count))
        .allMatch(row -> index.find(3L * row) == row && rebuilt.find(3L * row) == row)
        .allMatch(row -> index.find(3L * row + 1) == -1);
  }

  private void fill(int size, long factor) {
    rows.growTo(size);
    for (int row = 0; row < size; row++) {
      rows.putLong(row, 104, factor * (row + 1));
    }
  }

  private void assertHolds(Image image, int size, long factor) {
    Rows copy = new Rows(112, memory);
    load(image, copy);
    assertThat(copy.size()).isEqualTo(size);
    assertThat(IntStream.range(0, size)).allMatch(r -> copy.getLong(r, 104) == factor * (r + 1));
  }

  private static void load(Image image, Rows into) {
    try (image) {
      for (int i = 0; i < image.chunks(); i++) {
        Encoder page = new Encoder();
        image.next(page);
        into.load(new Decoder(page.toBytes()));
      }
      assertThat(image.hasNext()).isFalse();
    }
  }
}
