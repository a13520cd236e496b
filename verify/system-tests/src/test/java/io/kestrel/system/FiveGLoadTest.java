package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.check.Promise;
import io.kestrel.check.Verdict;
import io.kestrel.lab.Faults;
import io.kestrel.lab.Lab;
import io.kestrel.load.Adversary;
import io.kestrel.load.Load;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.Target;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.report.LoadReport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FiveGLoadTest {
  /** It outlasts an AMF's patience, so that requests go to a second site. */
  private static final Duration PHASE = Duration.ofSeconds(6);

  @TempDir Path dir;

  @AfterEach
  void destroy() throws Exception {
    new Lab(dir).destroy();
  }

  @Test
  void phonesMoveAmongAmfsAndMmesThroughASitesDeathAndASplit() throws Exception {
    Run up = Run.launched("lab up --5g --subscribers 2000 --shards 1 --partitions 8 --dir", dir);
    assertThat(up.exitCode()).as(up.output()).isZero();
    var options = new LoadOptions();
    options.adversaries = EnumSet.of(Adversary.FIVE_G);
    options.fiveGRate = 20;
    options.mmes = 3;
    options.sweep = 200;
    options.faultsMarked = true;

    LoadReport report;
    try (Load load = Load.start(Target.ofLab(dir), options)) {
      var lab = new Lab(dir);
      var faults = new Faults(lab, load::mark);
      play(load, "calm");
      faults.kill(lab.processes().named("a"));
      play(load, "death");
      load.phase("return");
      faults.repair();
      faults.isolate("b");
      play(load, "split");
      faults.repair();
      play(load, "healed");
      report = load.finish();
      faults.requireNoOtherDeaths();
      try (AdminClient api = lab.admin(lab.agents().getLast())) {
        String page = new String(api.download("GET", "/metrics", null).readAllBytes(), UTF_8);
        // The load has nothing refused. UdmLoadTest has.
        MetricsPage.assertMatchesTheManual(page, "udm_(?!refusals)");
      }
    }

    assertThat(report.verdicts()).filteredOn(verdict -> verdict.violations() > 0).isEmpty();
    assertThat(report.verdicts().stream().filter(v -> v.checks() > 0).map(Verdict::promise))
        .contains(
            Promise.UNIQUE_SQN,
            Promise.FRESH_VECTOR,
            Promise.LATEST_REGISTRATION,
            Promise.REPLACED_IS_CANCELLED,
            Promise.LATEST_AMF,
            Promise.REPLACED_AMF_IS_TOLD,
            Promise.REGISTERED_AMF_IS_NOT_TOLD,
            Promise.AMF_IS_NEVER_REFUSED);
    assertThat(report.phases())
        .filteredOn(phase -> phase.name().matches("death|split|healed"))
        .hasSize(3)
        .allSatisfy(phase -> {
          var attaches = phase.adversaries().get("five_g").requests().get(Kind.ATTACH_5G).all();
          assertThat(attaches.failed()).as(phase.name()).isLessThan(attaches.count());
        });
  }

  private static void play(Load load, String phase) throws InterruptedException {
    load.phase(phase);
    Thread.sleep(PHASE);
  }
}
