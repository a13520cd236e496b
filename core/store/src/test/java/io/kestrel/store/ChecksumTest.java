package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChecksumTest {
  private static final int KEYS = 40_000;
  private static final int ROW_BYTES = 24;

  private final Memory memory = new Memory();
  private final Rows rows = new Rows(ROW_BYTES, memory);
  private final KeyIndex index = new KeyIndex(rows, Column.FIRST_LONG, memory);
  private final SplittableRandom random = new SplittableRandom(1);

  ChecksumTest() {
    LongStream.range(0, KEYS).forEach(index::add);
  }

  @Test
  void laterChangesLeaveItAlone() {
    long still = sum();
    try (Checksum checksum = rows.checksum()) {
      for (long key = KEYS; checksum.step(); ) {
        for (int i = 0; i < 3000; i++) {
          index.add(key++);
        }
        rows.putLong(random.nextInt(KEYS), Long.BYTES, random.nextLong());
      }
      assertThat(checksum.value()).isEqualTo(still);
    }
    assertThat(sum()).isNotEqualTo(still);
  }

  @Test
  void anyFlippedBitOfARowOrOfTheIndexChangesIt() {
    long whole = sum();
    for (int i = 0; i < 200; i++) {
      long address =
          i % 2 == 0
              ? rows.start(random.nextInt(KEYS)) + Integer.BYTES * random.nextLong(6)
              : index.firstAddress(random.nextLong());
      int before = Memory.getInt(memory, address);
      Memory.putInt(memory, address, before ^ 1 << random.nextInt(Integer.SIZE));
      assertThat(sum()).isNotEqualTo(whole);
      Memory.putInt(memory, address, before);
    }
    assertThat(sum()).isEqualTo(whole);
  }

  private long sum() {
    try (Checksum checksum = rows.checksum()) {
      while (checksum.step()) {}
      return checksum.value();
    }
  }
}
