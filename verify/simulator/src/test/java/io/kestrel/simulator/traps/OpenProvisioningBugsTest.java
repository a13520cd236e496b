package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.check.TestSubscribers.packedMsisdn;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.LostNumbersTest.all;
import static io.kestrel.simulator.traps.LostNumbersTest.delete;
import static io.kestrel.simulator.traps.LostNumbersTest.put;
import static io.kestrel.simulator.traps.LostNumbersTest.readLocally;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.stock;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.swap;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.kestrel.client.HalfSwaps;
import io.kestrel.client.MissedSteps;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SwapStep;
import io.kestrel.simulator.traps.LostNumbersTest.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The known issues of writes and backups that need faults. */
class OpenProvisioningBugsTest {

  /** The checker does not watch subscribers from here on. */
  private static final int SIM = 500;

  @ParameterizedTest
  @CsvSource({"CS, false", "CS, true", "SC, false", "CSC, false", "SCS, true"})
  void aLoneSitesBackupHoldsNoHalfOfASwap(String copies, boolean deletes) {
    assertThatTheLastSimHasTheNumber(copies, deletes);
  }

  @ParameterizedTest
  @CsvSource({"SSC, false", "SSC, true", "SSSC, false", "CSSC, false", "SSCS, false"})
  void norASwapWithoutTheOneBeforeIt(String copies, boolean deletes) {
    assertThatTheLastSimHasTheNumber(copies, deletes);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSwapToASimThatTheLoneSiteLacksIsOpenAgain(boolean deletes) {
    Story.tellOfPartitions(
        4,
        Tuning.DEFAULT,
        s -> {
          List<Integer> sims = simsWith(s, "CS");
          all(s, A, List.of(put(sims.getFirst(), SIM)));
          assertThat(
                  holdersInTheBackup(
                      s,
                      sims,
                      () -> {
                        all(s, A, List.of(stock(sims.getLast())));
                        swapAlong(s, sims, deletes);
                      }))
              .containsExactly(tuple(packedImsi(sims.getFirst()), SimStatus.SWAPPING));
        });
  }

  @Test
  void anOldSimThatStoppedAtSwappingIsRetired() {
    Story.tellOfPartitions(
        4,
        Tuning.DEFAULT,
        s -> {
          List<Integer> sims = simsWith(s, "SC");
          all(s, A, List.of(put(sims.getFirst(), SIM), stock(sims.getLast())));
          s.agent(A).administer(swap(sims.getFirst()), _ -> {});
          AtomicSwapTest.nanosOnceItIs(s, sims.getFirst(), SimStatus.SWAPPING);
          assertThat(holdersInTheBackup(s, sims, () -> s.run(12_000)))
              .containsExactly(tuple(packedImsi(sims.getLast()), SimStatus.ACTIVE));
        });
  }

  @Test
  void aRememberedSwapRevivesNoDeletedSubscriber() {
    var open =
        new Subscriber(
            packedImsi(SIM), packedMsisdn(SIM), new byte[0], 0, 0, "default", false, List.of());
    var halves = new HalfSwaps(List.of(new SwapStep(open.imsi(), packedImsi(SIM + 1), 3, open)));
    assertThat(halves.reopened(_ -> new Answer.Missing(5, 1), () -> new byte[0])).isEmpty();
  }

  @Test
  void aSimThatTookAServiceWhichNobodyRemembersIsNamed() {
    long taker = packedImsi(SIM + 1);
    var full =
        new SwapStep(
            packedImsi(SIM),
            taker,
            3,
            new Subscriber(
                packedImsi(SIM),
                packedMsisdn(SIM),
                new byte[0],
                0,
                0,
                "default",
                false,
                List.of()));
    Map<Long, Integer> versions = Map.of(taker, 1);
    assertThat(MissedSteps.of(List.of(full.withoutService()), versions).doubtful())
        .containsExactly(taker);
    assertThat(MissedSteps.of(List.of(full, full.withoutService()), versions).doubtful()).isEmpty();
    assertThat(
            new HalfSwaps(List.of(full.withoutService()))
                .reopened(imsi -> new Answer.Missing(0, 1), () -> new byte[0]))
        .isEmpty();
  }

  private static void assertThatTheLastSimHasTheNumber(String copies, boolean deletes) {
    Story.tellOfPartitions(
        4,
        Tuning.DEFAULT,
        s -> {
          List<Integer> sims = simsWith(s, copies);
          int first = sims.getFirst();
          all(s, A, sims.stream().map(sim -> sim == first ? put(sim, SIM) : stock(sim)).toList());
          assertThat(holdersInTheBackup(s, sims, () -> swapAlong(s, sims, deletes)))
              .as("the SIMs with the number")
              .containsExactly(tuple(packedImsi(sims.getLast()), SimStatus.ACTIVE));
        });
  }

  /** SIMs in a row. Each letter says whether site C's copy of one will be current or stale. */
  private static List<Integer> simsWith(Story s, String copies) {
    return IntStream.range(SIM, 2 * SIM)
        .mapToObj(first -> IntStream.range(first, first + copies.length()).boxed().toList())
        .filter(sims ->
            sims.stream()
                .map(sim -> isOnTheFirstNode(s, sim) ? "C" : "S")
                .collect(joining())
                .equals(copies))
        .findFirst()
        .orElseThrow();
  }

  private static void swapAlong(Story s, List<Integer> sims, boolean deletes) {
    for (int old : sims.subList(0, sims.size() - 1)) {
      assertThat(all(s, A, List.of(swap(old)))).containsExactly(Answer.DONE);
      all(s, A, deletes ? List.of(delete(old)) : List.of());
    }
  }

  /** One node of site C misses the changes, and then the site is alone. */
  private static List<Tuple> holdersInTheBackup(Story s, List<Integer> sims, Runnable changes) {
    s.run(500);
    s.cutOff(sibling(s, C));
    s.run(2000);
    changes.run();
    s.run(500);
    s.network.isolate(C);
    s.network.rejoin();
    s.run(5000);
    List<Call> questions =
        IntStream.range(0, 4)
            .<Call>mapToObj(
                at -> (client, done) -> client.callSite(C, new Provision.GetSwapSteps(at), done))
            .toList();
    List<SwapStep> steps =
        all(s, C, questions).stream()
            .flatMap(got -> ((Answer.SwapSteps) got).steps().stream())
            .toList();
    var halves = new HalfSwaps(steps);
    Map<Long, Integer> versions = new HashMap<>();
    Map<Long, Answer> copy = new HashMap<>();
    List<Subscriber> rows = new ArrayList<>();
    for (int sim : sims) {
      Answer read = readLocally(s, C, List.of(sim)).getFirst();
      copy.put(packedImsi(sim), read);
      if (read instanceof Answer.Found found) {
        versions.put(packedImsi(sim), found.state().version());
        rows.add(halves.mend(found.state()));
      }
    }
    rows.addAll(halves.reopened(copy::get, () -> new byte[Subscriber.KEYS_BYTES]));
    assertThat(rows).allMatch(row -> row.keys().length > 0 && row.seq() > 0);
    MissedSteps missed = MissedSteps.of(steps, versions);
    assertThat(missed.sims()).as("those that an export names").isNotEmpty();
    if (versions.size() == sims.size()) {
      assertThat(missed.doubtful().size() + 1L)
          .as("a backup names a SIM for each holder too many")
          .isEqualTo(rows.stream().filter(row -> row.msisdn() == packedMsisdn(SIM)).count());
    }
    s.heal();
    all(s, A, sims.stream().map(LostNumbersTest::delete).toList());
    return rows.stream()
        .filter(row -> row.msisdn() == packedMsisdn(SIM))
        .map(row -> tuple(row.imsi(), row.status()))
        .toList();
  }

  @Test
  void aLastSiteThatHasRebootedCanBeRead() {
    tell(s -> {
      s.network.isolate(C);
      s.run(2000);
      assertThat(readLocally(s, C, List.of(ALICE))).allMatch(Answer.Found.class::isInstance);
      s.reboot(C);
      s.run(5000);
      assertThat(readLocally(s, C, List.of(ALICE)))
          .as("its copy")
          .allMatch(Answer.Found.class::isInstance);
    });
  }

  static void slowDown(Story s, int site) {
    s.network.setDetour(site, 250 * MS);
    s.run(8000);
  }

  private static boolean isOnTheFirstNode(Story s, int sim) {
    return s.cluster.holder(C, s.cluster.topology().partitionOf(packedImsi(sim))).equals(s.node(C));
  }
}
