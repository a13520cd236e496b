package io.kestrel.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryTest {
  private static final int ROW_BYTES = 102;
  private static final int ROWS = 100_000;

  private final Memory memory = new Memory();
  private long nowNanos = 1;

  @Test
  void closedTablesGoBackToTheSystemAndTheirNeighboursStayWhole() {
    List<Rows> tables = new ArrayList<>();
    for (int i = 0; i < 9; i++) {
      tables.add(filled());
    }
    long full = memory.heldBytes();
    memory.giveBack(nowNanos);
    List<Rows> kept = List.of(tables.remove(8), tables.remove(4), tables.remove(0));
    tables.forEach(Rows::close);
    pass(HugePages.PATIENCE_NANOS / 2);
    assertThat(memory.heldBytes()).isEqualTo(full);

    Rows late = filled();
    pass(HugePages.PATIENCE_NANOS);
    assertThat(memory.heldBytes()).isBetween(3 * late.bytes(), 5 * late.bytes());
    kept.forEach(MemoryTest::assertWhole);
    assertWhole(late);
    assertWhole(filled());
  }

  private void pass(long nanos) {
    for (int i = 0; i < 100; i++) {
      nowNanos += nanos / 100;
      memory.giveBack(nowNanos);
    }
  }

  private Rows filled() {
    var rows = new Rows(ROW_BYTES, memory);
    for (int row = 0; row < ROWS; row++) {
      rows.putLong(rows.append(), 0, ~row);
    }
    return rows;
  }

  private static void assertWhole(Rows rows) {
    int sound = 0;
    while (sound < ROWS && rows.getLong(sound, 0) == ~sound) {
      sound++;
    }
    assertThat(sound).isEqualTo(ROWS);
  }
}
