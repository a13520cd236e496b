package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;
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

class ReplicaTest {
  @Test
  void aChangeAndAQueryTakeOneRoundTripFromEverySite() {
    Trio trio = new Trio(1);
    for (int site = 0; site < SITES; site++) {
      Trio.Fate fate = trio.propose(site);
      trio.run(200 * MS);
      long start = trio.now();
      long[] took = {0};
      trio.sites[site].query(current -> took[0] = current ? trio.now() - start : -1, start);
      trio.run(200 * MS);
      assertThat(fate.tookNanos).isBetween(ROUND_TRIP, ROUND_TRIP + 4 * MS);
      assertThat(took[0]).isEqualTo(ROUND_TRIP);
    }
  }

  @Test
  void aChangeWaitsThroughTheLossOfTheOwner() {
    Trio trio = new Trio(1);
    trio.cutOff[0] = true;
    Trio.Fate fate = trio.propose(2);
    trio.run(1000 * MS);
    assertThat(fate.tookNanos).isBetween(400 * MS, 700 * MS);
  }

  @Test
  void aFollowerIsBehindIfAGapInItsEntriesStaysOpen() {
    assertThat(isBehindAfterAGapOf(300 * MS, Hearing.HEARD)).isTrue();
  }

  @Test
  void butNotWhileOvertakenEntriesMayStillCloseIt() {
    assertThat(isBehindAfterAGapOf(150 * MS, Hearing.HEARD)).as("is behind").isFalse();
  }

  @Test
  void noneCanWhileTheOwnersLinkIsSilent() {
    assertThat(isBehindAfterAGapOf(150 * MS, Hearing.FADING)).isTrue();
  }

  private static boolean isBehindAfterAGapOf(long nanos, Hearing ofTheOwner) {
    Trio trio = new Trio(1);
    trio.hearing = site -> site == 0 ? ofTheOwner : Hearing.HEARD;
    Replica<Long> follower = trio.sites[1].replica;
    trio.lost = envelope -> envelope.to() == 1;
    trio.propose(0);
    trio.run(10 * MS);
    trio.lost = envelope -> envelope.message() instanceof Message.Rejected;
    trio.run(nanos);
    if (follower.lastIndex() >= trio.sites[0].replica.lastIndex()) {
      throw new IllegalStateException("there is no gap");
    }
    return follower.isBehind();
  }

  @Test
  void aForwardThatALinkLostIsSentAgain() {
    Trio trio = new Trio(1);
    trio.cutOff[1] = true;
    Trio.Fate fate = trio.propose(1);
    trio.cutOff[1] = false;
    trio.run(1000 * MS);
    assertThat(fate.tookNanos).isBetween(ROUND_TRIP, 500 * MS);
    assertThat(trio.sites[0].values).containsExactly(fate.value);
  }

  @Test
  void soIsTheRefusalOfOne() {
    Trio trio = new Trio(1);
    trio.lost = envelope -> envelope.message() instanceof Message.Declined;
    for (int i = 0; i < trio.pace.windowEntries(); i++) {
      trio.propose(0);
    }
    Trio.Fate fate = trio.propose(1);
    trio.run(100 * MS);
    trio.lost = _ -> false;
    trio.run(500 * MS);
    assertThat(fate.refused).isTrue();
  }

  @Test
  void ownershipReturnsWithNoFailedChange() {
    Trio trio = new Trio(1);
    trio.cutOff[0] = true;
    trio.run(2000 * MS);
    trio.cutOff[0] = false;
    List<Trio.Fate> fates = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      fates.add(trio.propose(1 + i % 2));
      trio.run(10 * MS);
    }
    trio.run(500 * MS);
    assertThat(trio.sites[1].replica.owner()).isZero();
    assertThat(fates).allMatch(fate -> fate.applied && fate.tookNanos < 4 * ROUND_TRIP);
  }

  @Property(tries = 600, seed = "1")
  void noFaultLosesOrInventsAChangeOrShowsAStaleOne(@ForAll long seed) {
    Trio trio = new Trio(seed, seed % 3 == 0 ? Trio.MINUTE : 500 * MS);
    Random random = trio.random;
    trio.loss = random.nextBoolean() ? 0.05 : 0;
    List<Trio.Fate> fates = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      int site = random.nextInt(SITES);
      Trio.Site here = trio.sites[site];
      int dice = random.nextInt(100);
      if (dice < 3) {
        trio.cutOff[site] = random.nextInt(3) == 0;
      } else if (dice < 5) {
        trio.restart(site, here.disk.size(), random.nextBoolean());
      } else if (dice < 7
          && Arrays.stream(trio.sites).noneMatch(one -> one.replica.isRecovering())) {
        trio.restart(site, random.nextInt(here.disk.size()), false);
      } else if (dice < 30 && !here.replica.isRecovering()) {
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
      trio.run(random.nextLong(60 * MS));
    }
    Arrays.fill(trio.cutOff, false);
    trio.loss = 0;
    trio.run(10_000 * MS);
    Trio.Fate last = trio.propose(0);
    trio.run(500 * MS);

    List<Long> values = trio.sites[0].values;
    assertThat(values)
        .doesNotHaveDuplicates()
        .contains(last.value)
        .isEqualTo(trio.sites[1].values)
        .isEqualTo(trio.sites[2].values);
    assertThat(fates).allMatch(fate -> values.contains(fate.value) ? !fate.refused : !fate.applied);
    assertThat(trio.sites).noneMatch(site -> site.foreign);
  }
}
