package io.kestrel.state;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.protocol.Likeness.ALL_SITES;
import static io.kestrel.protocol.Likeness.NO_SITE;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Likeness;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Sums;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Compares a partition's replicas. One entry has each take its {@link Digest}, and each reports
 * that by an entry of its own. So all come to the same verdict, and it outlasts a restart. See
 * journal/comparing-replicas.md.
 */
public final class Comparisons {
  private final SortedMap<Integer, Sums> reports = new TreeMap<>();
  private Likeness likeness = Likeness.UNKNOWN;

  // These are this replica's own.
  private boolean takesPart;
  private @Nullable Digest digest;
  private boolean rebuildIsOrdered;

  public Likeness likeness() {
    return likeness;
  }

  /** Until it is called, as during a replay, no digest is taken. Returns whether this is news. */
  public boolean takePart() {
    boolean isNews = !takesPart;
    takesPart = true;
    return isNews;
  }

  /** This replica's digest for the latest comparison, if it has taken one. */
  public @Nullable Digest digest() {
    return digest;
  }

  /** Whether the odd one out is to be rebuilt. No snapshot says so, so a new state ends that. */
  public boolean isRebuildOrdered() {
    return rebuildIsOrdered;
  }

  /** The kinds of chunk in which the latest reports differ. */
  public List<Integer> differingKinds() {
    return reports.values().stream()
        .flatMap(one -> reports.values().stream().flatMap(other -> one.kindsUnlike(other).stream()))
        .distinct()
        .sorted()
        .toList();
  }

  /** A comparison that is under way is given up. */
  void begin(long index, Supplier<Digest> digests) {
    close();
    reports.clear();
    likeness = new Likeness(index, 0, likeness.differingPairs(), likeness.oddSite());
    digest = takesPart ? digests.get() : null;
  }

  void note(Command.ReportDigest report) {
    if (report.index() != likeness.index()) {
      return;
    }
    reports.put(report.site(), report.sums());
    int reported = likeness.reportedSites() | 1 << report.site();
    int pairs = likeness.differingPairs();
    for (int third = 0; third < SITES; third++) {
      Sums one = reports.get((third + 1) % SITES);
      Sums other = reports.get((third + 2) % SITES);
      if (one != null && other != null) {
        pairs = one.equals(other) ? pairs & ~(1 << third) : pairs | 1 << third;
      }
    }
    // Pairs of different ages can bear a verdict out, but cannot make one.
    int odd =
        Integer.bitCount(pairs) == SITES - 1 ? Integer.numberOfTrailingZeros(~pairs) : NO_SITE;
    if (reported != ALL_SITES && odd != likeness.oddSite()) {
      odd = NO_SITE;
    }
    rebuildIsOrdered &= odd == likeness.oddSite();
    likeness = new Likeness(likeness.index(), reported, pairs, odd);
  }

  Answer orderRebuild(int site) {
    if (site != likeness.oddSite()) {
      return Refusal.CONFLICT.answer();
    }
    rebuildIsOrdered = true;
    return Answer.DONE;
  }

  void save(Encoder out) {
    out.put(likeness);
    reports.values().forEach(out::put);
  }

  void load(Decoder in) {
    likeness = Likeness.decode(in);
    for (int site = 0; site < SITES; site++) {
      if ((likeness.reportedSites() & 1 << site) != 0) {
        reports.put(site, Sums.decode(in));
      }
    }
  }

  /** Gives its digest up. */
  public void close() {
    if (digest != null) {
      digest.close();
      digest = null;
    }
  }
}
