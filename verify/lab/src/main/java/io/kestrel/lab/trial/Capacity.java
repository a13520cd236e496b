package io.kestrel.lab.trial;

import io.kestrel.lab.LabException;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.workload.Rates;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The most requests, and the most attaches, that a lab serves in a second. */
record Capacity(double requests, double attaches) {
  private static final double GROWTH = 1.15;
  private static final Duration STEP = Duration.ofSeconds(3);
  private static final Duration REST = Duration.ofSeconds(5);

  /** A search ends when so many steps in a row serve less than this share of their rates. */
  private static final int SHORT_STEPS = 3;

  private static final double REHEARSAL_FACTOR = 2;
  private static final double SERVED_SHARE = 0.95;

  /**
   * Takes so many requests a second, in this mix, for the capacity. It still plays a short
   * overload, so that the code for refusals is compiled at both ends, as it is after a search.
   */
  static Capacity assume(Trial trial, double requests, Rates mix) throws InterruptedException {
    trial.phase("rehearsal");
    trial.load().ramp(mix.times(REHEARSAL_FACTOR * requests / mix.total()), STEP);
    trial.watch(STEP.multipliedBy(2));
    return new Capacity(requests, requests * Math.min(mix.air(), mix.ulr()) / mix.total());
  }

  /** Raises the load from these rates. It is the most that any step served, refusals or not. */
  static Capacity find(Trial trial, Rates first) throws InterruptedException {
    // The first search can end early, on code that has yet to be compiled for so much load.
    Capacity early = new Capacity(0, 0).search(trial, "first search", first);
    trial.phase("first rest");
    trial.load().setRates(early.in(first).times(0.5));
    trial.watch(REST);
    return early.search(trial, "search", early.in(first));
  }

  /** The rates that fill it with this mix. */
  Rates in(Rates mix) {
    return mix.times(requests / mix.total());
  }

  void print(PrintWriter out) {
    out.printf(Locale.ROOT, "capacity per_s requests=%.0f attaches=%.0f%n", requests, attaches);
  }

  private Capacity search(Trial trial, String phase, Rates first) throws InterruptedException {
    trial.phase(phase);
    Capacity most = this;
    int shortSteps = 0;
    for (Rates rates = first; shortSteps < SHORT_STEPS; rates = rates.times(GROWTH)) {
      trial.load().setRates(rates);
      trial.watch(STEP);
      double served = servedPerSecond(trial, Trial.REQUESTS);
      most =
          new Capacity(
              Math.max(most.requests, served),
              Math.max(most.attaches, servedPerSecond(trial, List.of(Kind.ATTACH))));
      shortSteps = served < SERVED_SHARE * rates.total() ? shortSteps + 1 : 0;
    }
    if (most.attaches == 0) {
      throw new LabException("no attach succeeded; start lower, with --scale");
    }
    return most;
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
