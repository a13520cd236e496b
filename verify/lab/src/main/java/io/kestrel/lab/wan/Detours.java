package io.kestrel.lab.wan;

/** The links of one site take this much longer, each way. */
public record Detours(int site, long nanos) {
  public static final Detours NONE = new Detours(0, 0);

  public long nanosOn(Link link) {
    return link.lower() == site || link.higher() == site ? nanos : 0;
  }
}
