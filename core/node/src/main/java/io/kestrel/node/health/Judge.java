package io.kestrel.node.health;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.link.ToShard.Condition;
import io.kestrel.protocol.Relief;
import java.util.List;
import java.util.function.Predicate;

/** Decides in each window what its own node gives up. See journal/probation.md. */
final class Judge {
  /**
   * A node says that it is slow for longer than this before its eviction, and needs younger word
   * that each sibling is not. So two of one site are never evicted together.
   */
  static final int FRESH_WINDOWS = 3;

  private static final int SLOW_PERCENT = 10;
  private static final int BUSY_PERCENT = 50;

  /** A node stands out if it is so many times as late as another. */
  private static final int CONTRAST = 3;

  // The windows in a row before each step. The others' windows end at other moments, so a node
  // stands out for one or two when all turn slow together.
  private static final int OWNERSHIP_WINDOWS = 3;
  private static final int PEERS_WINDOWS = FRESH_WINDOWS + 2;

  /** By then, a node that only had too many peers has shown that it is well. */
  private static final int PARTITIONS_WINDOWS = 12;

  /** A load that has kept a sibling busy may come back. */
  private static final int LULL_WINDOWS = 30;

  /** Taking the work over can itself make a sibling late for a moment. */
  private static final int STRAINED_WINDOWS = 4;

  private final Context context;
  private final Predicate<Endpoint> isDrained;
  private final Reports reports;
  private final Probation far = new Probation(6);
  private final Probation slow = new Probation(6);

  /** Each way moves every partition, which spends SEQs. */
  private final Probation eviction = new Probation(30);

  private long heardNodes;
  private int farWindows;
  private int slowWindows;
  private int sparedWindows;
  private boolean emptied;
  private int strainedWindows;

  /** No eviction is tried for so long, after a load or an eviction that the site found hard. */
  private int restWindows;

  Judge(Context context, Predicate<Endpoint> isDrained, Reports reports) {
    this.context = context;
    this.isDrained = isDrained;
    this.reports = reports;
  }

  /** A long stall makes one window as long as several. */
  void onWindow(Condition own, boolean siteIsOverloaded, int windows) {
    long heardNow = reports.ofNodes(_ -> true).count();
    if (sparedWindows > 0) {
      sparedWindows += windows;
    }
    if (windows > 1 && heardNow < heardNodes) {
      return; // Its own stall has aged the others' reports.
    }
    heardNodes = heardNow;
    // A node that takes its partitions back would be evicted for that very work.
    boolean standsOut = standsOut(own) && (!own.copying() || relief() != Relief.NONE);
    farWindows = isDistant(own) && !isSlow(own) ? farWindows + 1 : 0;
    slowWindows = standsOut ? slowWindows + 1 : 0;
    strainedWindows = isASiblingStrained(own, siteIsOverloaded) ? strainedWindows + 1 : 0;
    watch(far, farWindows, Stat.PROBATIONS_AS_FAR);
    watch(slow, slowWindows, Stat.PROBATIONS_AS_SLOW);
    eviction.onWindow(standsOut);
    restWindows = Math.max(0, restWindows - 1);
    if (reports.ofNodes(this::isSibling).anyMatch(Judge::isBusy)) {
      restWindows = Math.max(restWindows, LULL_WINDOWS);
    }
    boolean spared = standsOut && !isAnyCopying(own) && restWindows == 0 && canBeSpared(own);
    sparedWindows = spared ? Math.max(1, sparedWindows) : 0;
    if (!eviction.isOn()) {
      emptied = false;
      if (sparedWindows >= PEERS_WINDOWS) {
        eviction.begin();
        context.count(Stat.EVICTIONS);
      }
    } else if (hasLostASibling() || strainedWindows >= STRAINED_WINDOWS) {
      eviction.end();
      restWindows = eviction.termWindows();
    } else if (sparedWindows >= PARTITIONS_WINDOWS) {
      emptied = true;
    }
  }

  Relief relief() {
    if (eviction.isOn()) {
      return emptied ? Relief.PARTITIONS : Relief.PEERS;
    }
    return slow.isOn() ? Relief.OWNERSHIP : Relief.NONE;
  }

  boolean isFar() {
    return far.isOn();
  }

  int leftWindows() {
    return Math.max(eviction.leftWindows(), Math.max(slow.leftWindows(), far.leftWindows()));
  }

  private void watch(Probation probation, int faultyWindows, Stat begun) {
    probation.onWindow(faultyWindows > 0);
    if (faultyWindows >= OWNERSHIP_WINDOWS && !probation.isOn()) {
      probation.begin();
      context.count(begun);
    }
  }

  /** It is judged against the median of all other nodes, so a site of one has a measure too. */
  private boolean standsOut(Condition own) {
    List<Condition> others = reports.ofNodes(_ -> true).toList();
    return isSlow(own)
        && 2
                * others.stream()
                    .filter(other ->
                        !isBusy(other) && CONTRAST * other.latePercent() <= own.latePercent())
                    .count()
            > others.size();
  }

  /** Whether both other sites are far, and twice as far as they are from each other. */
  private boolean isDistant(Condition own) {
    int one = (context.site() + 1) % Endpoint.SITES;
    int other = (context.site() + 2) % Endpoint.SITES;
    long nanos = Math.min(own.roundTripNanos().get(one), own.roundTripNanos().get(other));
    return nanos >= context.timings.farNanos()
        && nanos != Condition.UNHEARD
        && reports
            .ofNodes(node -> node.site() == one)
            .anyMatch(there -> there.roundTripNanos().get(other) <= nanos / 2);
  }

  private boolean canBeSpared(Condition own) {
    List<Endpoint> siblings = reports.siblings();
    long able =
        reports
            .ofNodes(node -> siblings.contains(node) && !isDrained.test(node))
            .filter(
                one -> !isSlow(one) && !isBusy(one) && 2 * one.latePercent() <= own.latePercent())
            .filter(one -> !one.relief().includes(Relief.PEERS))
            .filter(one -> one.roomBytes() > own.tableBytes() / siblings.size())
            .count();
    return able > 0 && able == siblings.size();
  }

  /** A rebuild beside a dead site has one source, which must stay where it is. */
  private boolean isAnyCopying(Condition own) {
    return own.copying() || reports.ofNodes(_ -> true).anyMatch(Condition::copying);
  }

  private boolean isSibling(Endpoint node) {
    return node.site() == context.site();
  }

  private boolean hasLostASibling() {
    return reports.siblings().isEmpty()
        || reports.siblings().stream()
            .anyMatch(node -> isDrained.test(node) || reports.of(node).isEmpty());
  }

  /** A node that is still slow helps a strained sibling only if requests are being refused. */
  private boolean isASiblingStrained(Condition own, boolean siteIsOverloaded) {
    return (siteIsOverloaded || !isSlow(own))
        && reports
            .ofNodes(this::isSibling)
            .anyMatch(one -> (isSlow(one) || isBusy(one)) && (siteIsOverloaded || !one.copying()));
  }

  /** Such a node could not take on more. The busiest of them is late with no fault of its own. */
  private static boolean isBusy(Condition node) {
    return node.busyPercent() >= BUSY_PERCENT;
  }

  private static boolean isSlow(Condition node) {
    return node.latePercent() >= SLOW_PERCENT;
  }
}
