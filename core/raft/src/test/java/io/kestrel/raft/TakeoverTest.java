package io.kestrel.raft;

import static io.kestrel.raft.Trio.MS;
import static io.kestrel.raft.Trio.ROUND_TRIP;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TakeoverTest {
  @Test
  void changesThatWaitGoBehindTheVote() {
    Trio trio = new Trio(1);
    trio.cutOff[0] = true;
    trio.run(ROUND_TRIP);
    Trio.Fate atWinner = trio.propose(1);
    Trio.Fate atVoter = trio.propose(2);
    trio.hearing = site -> site == 0 ? Hearing.LOST : Hearing.HEARD;
    trio.run(1000 * MS);
    assertThat(atVoter.tookNanos).isBetween(3 * ROUND_TRIP / 2, 2 * ROUND_TRIP);
    assertThat(atWinner.tookNanos).isBetween(2 * ROUND_TRIP, 5 * ROUND_TRIP / 2);
  }

  @Test
  void aChangeThatOnlyTheWinnerHadIsAppliedOnce() {
    Trio trio = new Trio(1);
    trio.lost = envelope -> envelope.from() == 0 && envelope.to() == 1;
    Trio.Fate fate = trio.propose(1);
    trio.run(2 * ROUND_TRIP);
    trio.cutOff[0] = true;
    trio.run(ROUND_TRIP);
    trio.hearing = site -> site == 0 ? Hearing.LOST : Hearing.HEARD;
    trio.run(2000 * MS);
    assertThat(trio.events).containsKey(Environment.Event.PROPOSAL_CARRIED);
    assertThat(fate.applied).isTrue();
    assertThat(trio.sites[1].values).containsExactly(fate.value);
  }

  @Property(tries = 400, seed = "1")
  void linksThatLieLoseAndDoubleNothing(@ForAll long seed) {
    Trio trio = new Trio(seed, seed % 3 == 0 ? Trio.MINUTE : 500 * MS);
    Random random = trio.random;
    trio.loss = random.nextInt(3) * 0.08;
    Hearing[] said = {Hearing.HEARD, Hearing.HEARD, Hearing.HEARD};
    trio.hearing = site -> said[site];
    List<Trio.Fate> fates = new ArrayList<>();
    for (int step = 0; step < 800; step++) {
      int site = random.nextInt(said.length);
      Trio.Site here = trio.sites[site];
      int dice = random.nextInt(100);
      if (dice < 40) {
        said[site] = random.nextBoolean() ? Hearing.LOST : Hearing.HEARD;
      } else if (dice < 43) {
        trio.cutOff[site] = random.nextInt(3) == 0;
      } else if (dice < 44) {
        trio.restart(site, here.disk.size(), random.nextBoolean());
      } else if (dice < 60 && !here.replica.isRecovering()) {
        List<Long> acknowledged =
            fates.stream().filter(fate -> fate.applied).map(fate -> fate.value).toList();
        here.query(
            current ->
                assertThat(!current || new HashSet<>(here.values).containsAll(acknowledged))
                    .isTrue(),
            trio.now());
      } else if (!here.replica.isRecovering()) {
        fates.add(trio.propose(site));
      }
      trio.run(random.nextLong(20 * MS));
    }
    Arrays.fill(trio.cutOff, false);
    Arrays.fill(said, Hearing.HEARD);
    trio.loss = 0;
    trio.run(10_000 * MS);

    Trio.Fate last = trio.change(0);
    List<Long> values = trio.sites[0].values;
    assertThat(values)
        .doesNotHaveDuplicates()
        .contains(last.value)
        .isEqualTo(trio.sites[1].values)
        .isEqualTo(trio.sites[2].values);
    assertThat(fates).allMatch(fate -> values.contains(fate.value) ? !fate.refused : !fate.applied);
  }
}
