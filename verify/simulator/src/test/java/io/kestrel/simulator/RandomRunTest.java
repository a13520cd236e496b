package io.kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Promise;
import io.kestrel.simulator.world.World;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class RandomRunTest {
  private static final int SEEDS = 300;

  @Test
  void seedsKeepEveryPromiseAndReachEveryRarePath() {
    List<String> failures = new ArrayList<>();
    Sweep sweep = new Sweep(SEEDS, failures::add);
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    sweep.run(1, SEEDS, threads);
    sweep.run(RandomRun.FIRST_TRUSTING_SEED, RandomRun.FIRST_TRUSTING_SEED + SEEDS / 6, threads);
    assertThat(failures).isEmpty();

    Map<String, Long> counts = new TreeMap<>(sweep.counts());
    // The simulated SIMs are honest.
    assertThat(counts.remove("bad_auts_total")).isZero();
    // Too rare for these seeds. GivenUpNodeTest and OutlivedStandInTest demand it.
    counts.remove("retirees_returned_total");
    // Only the load plays for these. Here Moves judges 5G.
    for (Promise promise : EnumSet.range(Promise.LATEST_AMF, Promise.AMF_IS_NEVER_REFUSED)) {
      assertThat(counts.remove("checked: " + promise)).isZero();
    }
    assertThat(counts)
        .containsKeys(
            "5G: queries", "state_installed_total", "fault: old disk", "checked: UNIQUE_SQN");
    assertThat(counts.keySet())
        .map(name -> name.replace("answer: ", ""))
        .contains("AIR e5420", "ALR", "Register e5004", "Register e5420", "Register e5421")
        .contains("Query e5556", "Query e5557", "Query e5550 stored full", "Report 2001")
        .contains("Ready 2001", "Ready e5423", "RemoveSms 2001", "Cancel 2001")
        .contains("DeleteProfile 2001", "ForgetAlerts 2001", "Put no such profile")
        .contains("command: reset", "command: suspect", "excused: forgotten notice");
    assertThat(counts).allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
  }

  /** Each of these once showed a bug. A change of the schedule may lead it elsewhere. */
  @ParameterizedTest
  @ValueSource(ints = {1131, 3423, 5085, 7422, 8506})
  void aSeedThatOnceFailedPasses(int seed) {
    List<String> failures = new ArrayList<>();
    new Sweep(1, failures::add).run(seed, seed, 1);
    assertThat(failures).isEmpty();
  }

  @Test
  void aSeedRunsTheSameWayEveryTimeTracedOrNot() {
    for (long seed = 1; seed <= 20; seed++) {
      List<String> lines = new ArrayList<>();
      RandomRun traced = RandomRun.of(seed, new World.Trace(lines::add, false));
      assertThat(lines).isNotEmpty();
      assertThat(RandomRun.of(seed, null)).isEqualTo(traced);
      assertThat(RandomRun.of(seed + 100, null).fingerprint()).isNotEqualTo(traced.fingerprint());
    }
  }

  @Test
  void theCommandSumsUpReplaysAndRefusesABadRange() {
    assertThat(simulate(0, "--seeds", "1..2")).contains("2 seeds, 0 failed");
    assertThat(simulate(0, "--seed", "1", "--messages"))
        .contains("Heartbeat")
        .endsWith("passed.\n");
    assertThat(simulate(2, "--seeds", "5..1")).contains("first..last");
  }

  private static String simulate(int expectedExit, String... arguments) {
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    int exit = new CommandLine(new SimulateCommand()).setOut(out).setErr(out).execute(arguments);
    assertThat(exit).isEqualTo(expectedExit);
    return text.toString();
  }
}
