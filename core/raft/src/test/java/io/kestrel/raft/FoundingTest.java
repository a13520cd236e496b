package io.kestrel.raft;

import static io.kestrel.raft.Trio.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskOfAnotherFoundingStopsAndChangesNothing(boolean vouched) {
    for (int seed = 1; seed <= 20; seed++) {
      Trio trio = new Trio(seed);
      Trio.Fate kept = trio.propose(0);
      trio.run(200 * MS);
      trio.insert(2, diskOfABusyCluster(-seed), vouched);
      trio.run(5000 * MS);
      assertThat(trio.sites).extracting(site -> site.foreign).containsExactly(false, false, true);

      Trio.Fate later = trio.propose(1);
      trio.run(500 * MS);
      trio.restart(2, 0, false);
      trio.run(5000 * MS);
      assertThat(trio.sites)
          .allSatisfy(site -> assertThat(site.values).containsExactly(kept.value, later.value));
    }
  }

  @Test
  void anEmptyDiskCopiesNeitherOfTwoFoundings() {
    for (int seed = 1; seed <= 20; seed++) {
      Trio trio = new Trio(seed);
      Trio.Fate kept = trio.propose(0);
      trio.run(200 * MS);
      trio.restart(1, 0, false);
      trio.insert(2, diskOfABusyCluster(-seed), false);
      trio.run(10_000 * MS);
      assertThat(trio.sites[0].values).containsExactly(kept.value);
      assertThat(trio.sites[1].replica.term()).isZero();
      assertThat(trio.sites[2].replica.isRecovering()).isTrue();
    }
  }

  @Test
  void aClusterWithoutAnIdIsApartFromEveryLaterOne() {
    long term = new Trio(1).sites[0].replica.term();
    assertThat(Founding.areApart(7, term)).isTrue();
    assertThat(Founding.areApart(7, 7 + (1 << 20))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneFounderIsEnough(int founder) {
    Trio trio = new Trio(1);
    for (int site = 0; site < 3; site++) {
      trio.restart(site, 0, false);
      trio.sites[site].founder = site == founder;
    }
    trio.run(8000 * MS);
    Trio.Fate fate = trio.propose(0);
    trio.run(500 * MS);
    assertThat(fate.applied).isTrue();
  }

  @Test
  void emptyDisksWithoutAFounderStillCopyTheOneThatReturns() {
    Trio trio = new Trio(1);
    Trio.Fate kept = trio.propose(0);
    trio.run(200 * MS);
    List<byte[]> unmounted = trio.sites[2].disk;
    for (int site = 0; site < 3; site++) {
      trio.restart(site, 0, false);
      trio.sites[site].founder = false;
    }
    trio.run(5000 * MS);
    assertThat(trio.sites).allSatisfy(site -> assertThat(site.replica.term()).isZero());
    for (int site = 0; site < 3; site++) {
      trio.insert(site, site == 2 ? unmounted : new ArrayList<>(), false);
    }
    trio.run(8000 * MS);
    assertThat(trio.sites).allSatisfy(site -> assertThat(site.values).containsExactly(kept.value));
  }

  @Test
  void twoSitesFoundAClusterWhenTheFirstInLineIsWaived() {
    Trio trio = new Trio(1);
    trio.cutOff[0] = true;
    for (int site = 0; site < 3; site++) {
      trio.restart(site, 0, false);
    }
    trio.run(2000 * MS);
    trio.waive(0, 1, 2);
    trio.run(8000 * MS);
    Trio.Fate fate = trio.propose(1);
    trio.cutOff[0] = false;
    trio.run(8000 * MS);
    assertThat(trio.sites).allSatisfy(site -> assertThat(site.values).containsExactly(fate.value));
  }

  @Test
  void faultsDuringTheFoundingLeaveOneId() {
    for (int seed = 1; seed <= 4000; seed++) {
      Trio trio = new Trio(seed);
      for (int site = 0; site < 3; site++) {
        trio.restart(site, 0, false);
      }
      for (int step = 0; step < 14; step++) {
        trio.run(trio.random.nextLong(400 * MS));
        int site = trio.random.nextInt(3);
        switch (trio.random.nextInt(4)) {
          case 0 -> trio.cutOff[site] = !trio.cutOff[site];
          case 1 -> Arrays.fill(trio.cutOff, false);
          case 2 -> trio.restart(site, trio.sites[site].disk.size(), trio.random.nextBoolean());
          default -> trio.restart(0, 0, false);
        }
      }
      Arrays.fill(trio.cutOff, false);
      trio.run(10_000 * MS);
      Trio.Fate fate = trio.propose(1);
      trio.run(1000 * MS);
      assertThat(trio.sites).as("seed %d", seed).noneMatch(site -> site.foreign);
      assertThat(fate.applied).as("seed %d", seed).isTrue();
    }
  }

  /** It has more terms, entries and generations than a new cluster. */
  private static List<byte[]> diskOfABusyCluster(long seed) {
    Trio trio = new Trio(seed);
    for (int round = 0; round < 4; round++) {
      trio.restart(0, trio.sites[0].disk.size(), false);
      trio.restart(2, trio.sites[2].disk.size(), false);
      trio.run(5000 * MS);
      trio.propose(1);
      trio.run(200 * MS);
    }
    return trio.sites[2].disk;
  }
}
