package io.kestrel.load.report;

import io.kestrel.load.measure.Ledger;
import io.kestrel.load.measure.Tally;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Tells when the generator or its host, and not the HSS alone, made a phase's figures. */
public final class Shortfall {
  /** For figures of waits: a quarter of what an attach may take beyond its round trip. */
  public static final double WAITS_MILLIS = 10;

  /** For figures of rates over many seconds. */
  public static final double RATES_MILLIS = 100;

  /** An HSS that has stalled sends its answers in a burst, which must not excuse it. */
  private static final int BURST_TIMES = 10;

  private static final double STOLEN_PERCENT = 5;
  private static final double UNSENT_SHARE = 0.001;

  private Shortfall() {}

  /** A sentence with every cause, if the generator was later than this at p99 or has another. */
  public static Optional<String> of(LoadReport.Phase phase, double lateMillis) {
    LoadReport.Group traffic = phase.traffic();
    List<String> causes = new ArrayList<>();
    Tally.Summary unread = traffic.unread();
    if (traffic.lateness().p99Millis() > lateMillis
        || unread.p50Millis() > lateMillis
        || unread.p99Millis() > BURST_TIMES * lateMillis) {
      causes.add(
          String.format(
              Locale.ROOT,
              "for lack of cores, it wrote %.0f ms late and read %.0f ms late at p99",
              traffic.lateness().p99Millis(),
              unread.p99Millis()));
    }
    long unsent =
        traffic.requests().values().stream()
            .mapToLong(requests -> requests.results().getOrDefault(Ledger.NO_IDLE_PHONE, 0L))
            .sum();
    if (unsent > UNSENT_SHARE * traffic.lateness().count()) {
      causes.add(unsent + " requests found no idle phone, for lack of subscribers");
    }
    if (phase.stolenPercent() > STOLEN_PERCENT) {
      causes.add(
          String.format(
              Locale.ROOT, "the hypervisor stole %.0f%% of the CPU time", phase.stolenPercent()));
    }
    return causes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the generator could not offer this load, so these figures rank nothing: "
                + String.join("; ", causes));
  }
}
