package io.kestrel.lab.trial;

import io.kestrel.load.Adversary;
import io.kestrel.load.LoadOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code hss demo}. */
@Command(
    name = "demo",
    description = {
      "Run three sites here through a killed site and a split, and check every promise.",
      "Exits 1 on a violation."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final Duration SCENE = Duration.ofSeconds(6);

  @Mixin TrialOptions options = new TrialOptions(20_000);

  @Override
  public Integer call() throws Exception {
    var traffic = new LoadOptions();
    Trial.addAdversaries(traffic);
    traffic.adversaries.add(Adversary.IMS);
    traffic.imsRate = 100;
    traffic.sweep = 2000;
    return Trial.run(options, traffic, DemoCommand::play, Digest::print);
  }

  private static void play(Trial trial) throws IOException, InterruptedException {
    trial.warmUp(Trial.gentleRates(), SCENE.multipliedBy(2));
    trial.phase("three sites");
    trial.watch(SCENE);
    trial.killSite("site a killed", false, false);
    trial.watch(SCENE);
    trial.phase("site a returns");
    trial.faults().repair();
    trial.watch(SCENE);
    trial.phase("site c cut off");
    trial.faults().isolate("c");
    trial.watch(SCENE);
    trial.phase("healed");
    trial.faults().repair();
    trial.watch(SCENE);
  }
}
