package io.kestrel.client;

import static io.kestrel.client.Rig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All time here is the rig's. */
class ReadPaceTest {
  private static final Answer NO_ROWS = new Answer.Page(List.of(), List.of(), -1);

  private final Rig rig = new Rig();
  private final List<String> pages = new ArrayList<>();
  private final List<Long> pageNanos = new ArrayList<>();

  @Test
  void pagesAreSpacedEvenIfTheShardIsIdle() {
    Rig.Shard shard = rig.serving(0);
    for (int i = 0; i < 32; i++) {
      readForEver("backup");
    }
    assertThat(pagesInASecond(shard, 0)).isBetween(495, 505);
    assertThat(pageNanos).doesNotHaveDuplicates();
  }

  @Test
  void readersYieldToABusyShardAndThenCatchUp() {
    Rig.Shard shard = rig.serving(0);
    readForEver("backup");
    assertThat(pagesInASecond(shard, 1)).isBetween(495, 505);
    pagesInASecond(shard, 2);
    assertThat(pagesInASecond(shard, 2)).isBetween(30, 40);
    pagesInASecond(shard, 50);
    assertThat(pagesInASecond(shard, 50)).isBetween(9, 11);
    for (int second = 0; second < 4; second++) {
      pagesInASecond(shard, 0);
    }
    assertThat(pagesInASecond(shard, 0)).isBetween(495, 505);
  }

  @Test
  void readersShareOnePaceInTurn() {
    Rig.Shard shard = rig.serving(0);
    readForEver("backup");
    readForEver("export");
    assertThat(pagesInASecond(shard, 0)).isBetween(495, 505);
    assertThat(pages).startsWith("backup", "export", "backup", "export");
  }

  @Test
  void aShardThatNeverAnswersStillLetsTenPagesASecondGo() {
    Rig.Shard shard = rig.serving(0);
    readForEver("backup");
    rig.run(10_000);
    assertThat(pages).hasSizeBetween(95, 101);
    assertThat(shard.calls).allMatch(call -> call.request() instanceof Provision.Scan);
  }

  @Test
  void aSiteWithoutItsReplicaReadsAtTheLeastPace() {
    Rig.Shard far = rig.serving(1);
    readForEver("backup");
    rig.run(10_000);
    assertThat(pages).hasSizeBetween(95, 105);
    assertThat(far.calls).isEmpty();
  }

  @Test
  void shortListsWaitOnlyOnceTheyAddUpToAPage() {
    for (int i = 0; i < 10; i++) {
      rig.client.readPace().await(0, 100, () -> pages.add("list"));
    }
    assertThat(pages).hasSize(9);
  }

  private void readForEver(String reader) {
    rig.client
        .readPace()
        .await(
            0,
            Provision.Scan.MAX_ROWS,
            () -> {
              pages.add(reader);
              pageNanos.add(rig.nowNanos);
              readForEver(reader);
            });
  }

  private int pagesInASecond(Rig.Shard shard, long waitMillis) {
    int before = pages.size();
    for (long endNanos = rig.nowNanos + 1000 * MS; rig.nowNanos < endNanos; rig.jump(1)) {
      shard.beat();
      rig.client.endTurn();
      if (!shard.calls.isEmpty()) {
        rig.jump(waitMillis);
        shard.answer(NO_ROWS);
      }
    }
    return pages.size() - before;
  }
}
