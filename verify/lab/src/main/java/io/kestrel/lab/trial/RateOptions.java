package io.kestrel.lab.trial;

import io.kestrel.load.workload.Rates;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of a run at steady rates. */
final class RateOptions {
  @Option(names = "--air", paramLabel = "N", description = "AIRs a second (default: 60000).")
  double air = Rates.PEAK.air();

  @Option(names = "--ulr", paramLabel = "N", description = "ULRs a second (default: 25000).")
  double ulr = Rates.PEAK.ulr();

  @Option(names = "--srr", paramLabel = "N", description = "SRRs a second (default: 10000).")
  double srr = Rates.PEAK.srr();

  @Option(names = "--scale", paramLabel = "X", description = "Multiplies the three rates.")
  double scale = 1;

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Not measured (default: 30s).")
  Duration warmUp = Duration.ofSeconds(30);

  Rates rates() {
    return rates(scale);
  }

  Rates rates(double factor) {
    return new Rates(air, ulr, srr).times(factor);
  }
}
