package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;

/**
 * What the comparisons of a partition's replicas have shown.
 *
 * @param index the entry at which the latest comparison began, or 0
 * @param reportedSites a bit for each site that has taken part in that one so far
 * @param differingPairs a bit for each site whose two peers differed when they were last compared
 * @param oddSite one that differs from two which agree, or {@link #NO_SITE}
 */
public record Likeness(long index, int reportedSites, int differingPairs, int oddSite)
    implements Encodable {
  public static final int NO_SITE = -1;
  public static final int ALL_SITES = (1 << Endpoint.SITES) - 1;
  public static final Likeness UNKNOWN = new Likeness(0, 0, 0, NO_SITE);

  /** Whether this site is one of a pair that differs. */
  public boolean differs(int site) {
    return (differingPairs & ~(1 << site)) != 0;
  }

  public static Likeness decode(Decoder in) {
    return new Likeness(in.getLong(), in.getByte(), in.getByte(), in.getByte() - 1);
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(index).putByte(reportedSites).putByte(differingPairs).putByte(oddSite + 1);
  }
}
