package io.kestrel.state.notice;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Host;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NoticeTableTest {
  private static final Host MME = new Host("mme", "realm");
  private static final int SUBSCRIBERS = 5000;

  private final Memory memory = new Memory();
  private final Lookahead lookahead = new Lookahead(memory);
  private final NoticeTable table = new NoticeTable(memory, new LiveCopies());
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, List<Integer>> rowsByImsi = new HashMap<>();
  private final List<Integer> used = new ArrayList<>();

  @Test
  void itFindsEachSubscribersRowsAsItGrowsAndEmpties() {
    for (int round = 0; round < 2; round++) {
      while (used.size() < 6000) {
        step(used.isEmpty() || random.nextInt(4) > 0);
      }
      while (!used.isEmpty()) {
        step(random.nextInt(4) == 0);
      }
      assertThat(table.bytes()).as("its memory has gone back").isZero();
    }
  }

  private void step(boolean adds) {
    long imsi = random.nextLong(SUBSCRIBERS);
    table.expect(imsi, lookahead);
    lookahead.fetch();
    List<Integer> found = new ArrayList<>();
    for (int row = table.first(imsi); row != NoticeTable.NONE; row = table.after(row)) {
      found.add(row);
    }
    assertThat(found).containsExactlyInAnyOrderElementsOf(rowsOf(imsi));

    if (adds) {
      used.add(table.add(imsi, MME, NoticeTable.NO_TOPIC));
      rowsOf(imsi).add(used.getLast());
    } else {
      Collections.swap(used, random.nextInt(used.size()), used.size() - 1);
      int row = used.removeLast();
      assertThat(rowsOf(table.imsi(row)).remove(Integer.valueOf(row))).isTrue();
      table.remove(row);
    }
  }

  private List<Integer> rowsOf(long imsi) {
    return rowsByImsi.computeIfAbsent(imsi, _ -> new ArrayList<>());
  }
}
