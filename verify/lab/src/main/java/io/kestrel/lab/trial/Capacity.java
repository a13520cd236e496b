package io.kestrel.lab.trial;

import io.kestrel.lab.LabException;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.workload.Rates;
import java.time.Duration;
import java.util.List;

/** The most requests, and the most attaches, that a lab serves in a second. */
record Capacity(double requests, double attaches) {
  private static final double GROWTH = 1.15;
  private static final Duration STEP = Duration.ofSeconds(3);
  private static final Duration REST = Duration.ofSeconds(5);
  private static final double REHEARSAL_FACTOR = 2;

  /** A step that serves less than this share of its rates has filled the lab. */
  private static final double SERVED_SHARE = 0.95;

  private static final int FULL_STEPS = 3;

  /** Takes so many requests a second, in this mix, for the capacity. */
  static Capacity of(double requests, Rates mix) {
    return new Capacity(requests, requests * Math.min(mix.air(), mix.ulr()) / mix.total());
  }

  /**
   * Raises the load from these rates until the lab is full, and no further, so that refusals take
   * little of it. Returns the mean of the steps that filled it.
   */
  static Capacity find(Trial trial, String phase, Rates first) throws InterruptedException {
    trial.phase(phase);
    var mean = new Capacity(0, 0);
    double offered = GROWTH * first.total();
    for (int fullSteps = 0; fullSteps < FULL_STEPS; ) {
      trial.load().setRates(of(offered, first).in(first));
      trial.watch(STEP);
      double requests = servedPerSecond(trial, Trial.REQUESTS);
      double attaches = servedPerSecond(trial, List.of(Kind.ATTACH));
      if (requests <= SERVED_SHARE * offered) {
        fullSteps++;
        mean =
            new Capacity(
                mean.requests + requests / FULL_STEPS, mean.attaches + attaches / FULL_STEPS);
      }
      offered = GROWTH * Math.max(requests, offered / 2);
    }
    if (mean.attaches == 0) {
      throw new LabException("no attach succeeded; start lower, with --scale");
    }
    return mean;
  }

  /** Plays a short overload, so that the code for refusals is compiled at both ends. */
  void rehearse(Trial trial, Rates mix) throws InterruptedException {
    trial.phase("rehearsal");
    trial.load().ramp(in(mix).times(REHEARSAL_FACTOR), STEP);
    trial.watch(STEP.multipliedBy(2));
  }

  /** Lets a backlog drain, at half the capacity. */
  void rest(Trial trial, String phase, Rates mix) throws InterruptedException {
    trial.phase(phase);
    trial.load().setRates(in(mix).times(0.5));
    trial.watch(REST);
  }

  Capacity max(Capacity other) {
    return new Capacity(Math.max(requests, other.requests), Math.max(attaches, other.attaches));
  }

  /** The rates that fill it with this mix. */
  Rates in(Rates mix) {
    return mix.times(requests / mix.total());
  }

  /** Over the whole seconds of the step that has just ended. */
  private static double servedPerSecond(Trial trial, List<Kind> kinds) {
    return trial.load().seconds().reversed().stream()
        .limit(STEP.toSeconds() - 1)
        .mapToLong(second -> kinds.stream().mapToLong(second::served).sum())
        .average()
        .orElse(0);
  }
}
