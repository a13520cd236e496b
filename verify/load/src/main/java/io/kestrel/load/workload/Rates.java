package io.kestrel.load.workload;

/** Requests a second. An attach is one of the AIRs and one of the ULRs. */
public record Rates(double air, double ulr, double srr) {
  public static final Rates NONE = new Rates(0, 0, 0);
  public static final Rates PEAK = new Rates(60_000, 25_000, 10_000);
  public static final Rates STORM = PEAK.times(3);

  public Rates {
    if (!(air >= 0 && ulr >= 0 && srr >= 0 && air + ulr + srr <= 1e8)) {
      throw new IllegalArgumentException("rates must be 0 or more, and 100 million at most");
    }
  }

  public Rates times(double factor) {
    return new Rates(air * factor, ulr * factor, srr * factor);
  }

  public double total() {
    return air + ulr + srr;
  }

  /** The rates at this share of the way to the others. */
  Rates towards(Rates to, double share) {
    return new Rates(
        air * (1 - share) + to.air * share,
        ulr * (1 - share) + to.ulr * share,
        srr * (1 - share) + to.srr * share);
  }
}
