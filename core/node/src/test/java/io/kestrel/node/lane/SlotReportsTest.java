package io.kestrel.node.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encodable;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.GivenInds;
import io.kestrel.state.table.PeerKeys;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotReportsTest implements LaneDisk {
  private static final int SITE = 1;

  private final Memory memory = new Memory();
  private final Rows rows = new Rows(IndSlots.BYTES, memory);
  private final IndSlots slots = new IndSlots(rows, 0, this, new PeerKeys(), false);
  private final GivenInds logged = new GivenInds(memory);
  private final SlotReports reports = new SlotReports(SITE, slots, () -> logged);

  @Override
  public void keep(Encodable record) {}

  @Override
  public void write(Encodable record, Runnable durable) {}

  /** Few rows and MMEs often bring an order back to the log's, and long rounds fill a report. */
  @ParameterizedTest
  @CsvSource({"3, 2, 4", "3, 7, 10", "50, 3, 9000", "9000, 9, 9000"})
  void theLogEndsWithWhatTheTableHas(int subscribers, int mmes, int mostAirsARound) {
    rows.growTo(subscribers);
    var random = new SplittableRandom(subscribers + mmes);
    for (int story = 0; story < Math.max(5, 4000 / mostAirsARound); story++) {
      Command.ReportInds underWay = null;
      for (int round = 0; round < 4; round++) {
        for (int airs = random.nextInt(mostAirsARound); airs > 0; airs--) {
          int row = random.nextInt(subscribers);
          reports.learn(row);
          slots.take(row, random.nextInt(8) / 7, false, 1 + random.nextInt(mmes));
        }
        if (random.nextInt(4) == 0) {
          reports.yieldHalf(0, 0, subscribers);
        }
        end(underWay, random.nextInt(4) != 0, random.nextInt(4) != 0);
        underWay = reports.next(subscribers);
      }
      do {
        end(underWay, true, true);
        underWay = reports.next(subscribers);
      } while (underWay != null || !slots.unreported.marked.isEmpty());
      for (int row = 0; row < subscribers; row++) {
        assertThat(logged.get(row, SITE)).isEqualTo(slots.orders(row));
      }
    }
  }

  private void end(Command.@Nullable ReportInds report, boolean applied, boolean heard) {
    if (report != null && applied) {
      logged.note(SITE, report.report(), rows.size(), new Lookahead(memory));
    }
    if (report != null && !(applied && heard)) {
      reports.onFailed(report);
    }
  }
}
