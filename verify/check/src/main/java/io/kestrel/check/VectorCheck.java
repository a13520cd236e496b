package io.kestrel.check;

import io.kestrel.aka.Sqn;
import io.kestrel.check.Event.Sent;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Checks the vectors. It remembers only the highest SEQ of each subscriber and IND, and the vectors
 * that arrived while another AIR was open. That finds every repeat, because a vector must be above
 * all those of its IND that had arrived when it was asked for.
 */
final class VectorCheck {
  /** How long an AIR that was given up may still be served. */
  private static final long LINGER_NANOS = 30_000_000_000L;

  /** An AIR that took this long may have been tried at two sites. */
  private static final long FAILOVER_NANOS = 5_000_000;

  /** The same where AIRs queue. Were most of them suspect, any reuse of an IND would pass. */
  private static final long QUEUED_FAILOVER_NANOS = 100_000_000;

  /** An agent turns to another site after this much silence. */
  private static final long STALL_NANOS = 200_000_000;

  private static final int ISSUE = 0;
  private static final int ASKED_NANOS = 1;

  /** A vector that arrived, and the highest SEQ of its IND until then. */
  private record Arrival(long nanos, long sqn, long previousSeq) {}

  /** When a subscriber's open AIRs were sent, oldest first, and what has arrived since. */
  private static final class Overlap {
    final LongArrayList open = new LongArrayList();
    final ArrayDeque<Arrival> arrivals = new ArrayDeque<>(0);
  }

  private final Range subscribers;
  private final long failoverNanos;
  private final boolean leavesIndsToHlr;

  /** So many may fetch from a site without spoiling a held vector. */
  private final int otherMmes;

  private final SlotLosses losses;
  private final Findings findings;
  private final SlotTable issued;
  private final Fetches fetches;
  private final BitSet moved = new BitSet();
  private final Int2ObjectHashMap<Overlap> overlaps = new Int2ObjectHashMap<>();

  /** By the site that it was sent to, when an AIR last ended that had met a stall. */
  private final Long2LongHashMap stalledNanos = new Long2LongHashMap(Long.MIN_VALUE);

  /** It stands in for an AIR that overlaps none, as most do, and never changes. */
  private final Overlap alone = new Overlap();

  VectorCheck(
      Conditions conditions,
      Fetches fetches,
      SlotLosses losses,
      Findings findings,
      Executor background) {
    subscribers = conditions.subscribers();
    leavesIndsToHlr = conditions.leavesIndsToHlr();
    otherMmes = leavesIndsToHlr ? 3 : 4;
    failoverNanos = conditions.mayQueue() ? QUEUED_FAILOVER_NANOS : FAILOVER_NANOS;
    this.losses = losses;
    this.findings = findings;
    issued = new SlotTable(subscribers, 2, background);
    this.fetches = fetches;
    alone.open.addLong(0);
  }

  void reserve(int sites) {
    issued.reserve(sites);
  }

  long prefetch(int[] wanted, int[] sites, int count) {
    return issued.prefetch(wanted, sites, count);
  }

  void onSent(int subscriber, long nanos) {
    if (fetches.isNoneOpen(subscriber)) {
      fetches.openOne(subscriber, nanos);
      return;
    }
    if (!fetches.areSeveralOpen(subscriber)) {
      var overlap = new Overlap();
      overlap.open.addLong(fetches.loneNanos(subscriber));
      overlaps.put(subscriber, overlap);
      fetches.openSeveral(subscriber);
    }
    overlaps.get(subscriber).open.addLong(nanos);
  }

  void onVectors(Sent sent, Event.Vectors answer) {
    Overlap overlap = fetches.areSeveralOpen(sent.subject()) ? overlaps.get(sent.subject()) : alone;
    long previous = Sims.FORGED;
    for (long sqn : answer.sqns()) {
      findings.checked(Promise.RIGHT_ANSWER);
      if (sqn == Sims.FORGED) {
        fail(Promise.RIGHT_ANSWER, sent, answer.nanos(), () -> "a wrong MAC, AMF, XRES or KASME");
        continue;
      }
      if (previous != Sims.FORGED && (sqn < previous || Sqn.ind(sqn) != Sqn.ind(previous))) {
        fail(Promise.FRESH_VECTOR, sent, answer.nanos(), () -> "a batch that is out of order");
      }
      if (Slices.isSpare(Sqn.ind(sqn)) && sent.procedure() != Procedure.RESYNCHRONISE) {
        fail(Promise.UNIQUE_SQN, sent, answer.nanos(), () -> name(sqn) + ", on a spare IND");
      }
      if (leavesIndsToHlr && Slices.isOfHlr(Sqn.ind(sqn))) {
        fail(Promise.UNIQUE_SQN, sent, answer.nanos(), () -> name(sqn) + ", on an IND of the HLR");
      }
      onVector(sent, answer.nanos(), sqn, overlap);
      previous = sqn;
    }
    // An agent that fails over leaves an attempt behind, which its first site may still serve.
    int site = previous == Sims.FORGED ? sent.site() : Slices.site(Sqn.ind(previous));
    if (mayHaveTurnedBack(sent, answer.nanos()) || site != sent.site()) {
      fetches.addUnseen(
          sent.subject(), sent.party(), Fetches.ALL_SITES & ~(1 << site), answer.nanos());
    }
    close(sent.subject(), sent.nanos());
  }

  /** In a stall, an agent tries another site at once, and may turn back to its own at any time. */
  private boolean mayHaveTurnedBack(Sent sent, long nanos) {
    long tookNanos = nanos - sent.nanos();
    if (tookNanos > STALL_NANOS) {
      stalledNanos.put(sent.site(), nanos);
    }
    return tookNanos > failoverNanos
        || (tookNanos > FAILOVER_NANOS && sent.nanos() < stalledNanos.get(sent.site()));
  }

  void onNoVectors(Sent sent, long nanos) {
    fetches.addUnseen(sent.subject(), sent.party(), Fetches.ALL_SITES, nanos);
    close(sent.subject(), sent.nanos());
  }

  void onSimMoved(int subscriber) {
    moved.set(subscriber - subscribers.first());
  }

  void onChallenged(Event.Challenged challenge) {
    int subscriber = challenge.subscriber();
    boolean resynchronised = challenge.afterResynchronisation();
    if (!resynchronised && moved.get(subscriber - subscribers.first())) {
      return;
    }
    Promise promise = resynchronised ? Promise.RESYNCHRONISATION : Promise.FRESH_VECTOR;
    findings.checked(promise);
    if (challenge.verdict() == Freshness.FRESH) {
      return;
    }
    // Whether another MME should have been given this IND was judged when that happened.
    long issue = issued.get(subscriber, Sqn.ind(challenge.sqn()), ISSUE);
    boolean superseded = seq(issue) - Sqn.seq(challenge.sqn()) >= laterInBatch(issue, challenge);
    if (challenge.verdict() != Freshness.OVERTAKEN || !superseded) {
      findings.violated(
          promise,
          challenge.nanos(),
          subscriber,
          () -> "the SIM refused " + name(challenge.sqn()) + " as " + challenge.verdict());
    }
  }

  /** How far above a vector the SEQ of its IND must be for a later batch to have overtaken it. */
  private static int laterInBatch(long issue, Event.Challenged challenge) {
    return challenge.afterResynchronisation() ? batchSize(issue) : 1;
  }

  private void onVector(Sent sent, long nanos, long sqn, Overlap overlap) {
    int subscriber = sent.subject();
    int ind = Sqn.ind(sqn);
    long last = issued.get(subscriber, ind, ISSUE);
    long lastAskedNanos = issued.get(subscriber, ind, ASKED_NANOS);
    boolean sameBatch = mme(last) == sent.party() && lastAskedNanos == sent.nanos() && last != 0;
    long issue = issue(Sqn.seq(sqn), sameBatch ? batchSize(last) + 1 : 1, sent.party());
    findings.checked(Promise.UNIQUE_SQN);
    if (seq(issue) > seq(last)) {
      if (last != 0) {
        checkHeld(sent, nanos, ind, last, lastAskedNanos, issue, overlap);
      }
      issued.put(subscriber, ind, ISSUE, issue);
      issued.put(subscriber, ind, ASKED_NANOS, sent.nanos());
    } else if (checkLateArrival(sent, nanos, sqn, seq(last), overlap)) {
      checkHeld(sent, nanos, ind, issue, sent.nanos(), last, overlap);
    }
    if (overlap.open.size() > 1) {
      overlap.arrivals.add(new Arrival(nanos, sqn, seq(last)));
    }
  }

  /** A vector below the highest of its IND is right only if the answers crossed on their way. */
  private boolean checkLateArrival(Sent sent, long nanos, long sqn, long highest, Overlap overlap) {
    long highestWhenAsked = highest;
    boolean repeated = Sqn.seq(sqn) == highest;
    for (Arrival arrival : overlap.arrivals) {
      repeated |= arrival.sqn() == sqn;
      if (Sqn.ind(arrival.sqn()) == Sqn.ind(sqn) && arrival.nanos() >= sent.nanos()) {
        highestWhenAsked = Math.min(highestWhenAsked, arrival.previousSeq());
      }
    }
    if (!repeated && Sqn.seq(sqn) > highestWhenAsked) {
      return true;
    }
    String what = repeated ? " again" : " after SEQ " + highestWhenAsked + " on that IND";
    fail(Promise.UNIQUE_SQN, sent, nanos, () -> name(sqn) + what);
    return false;
  }

  /** The later issue makes the earlier one stale when it is used, so enough others came between. */
  private void checkHeld(
      Sent sent, long nanos, int ind, long earlier, long askedNanos, long later, Overlap overlap) {
    if (mme(earlier) == mme(later) || Slices.isSpare(ind)) {
      return;
    }
    findings.checked(Promise.HELD_VECTOR);
    int subscriber = sent.subject();
    int site = Slices.site(ind);
    // The open AIRs include the one answered now.
    int others = overlap.open.size();
    long unseenSeqs = seq(later) - seq(earlier) - 1;
    int slots = issued.used(subscriber, Slices.mask(site) & ~(1 << ind));
    for (; slots != 0; slots &= slots - 1) {
      long other = issued.get(subscriber, Integer.numberOfTrailingZeros(slots), ISSUE);
      if (seq(other) > seq(earlier)) {
        if (mme(other) == mme(earlier)) {
          return; // It has fetched anew, and dropped what it held.
        }
        others++;
        unseenSeqs -= seq(other) < seq(later) ? batchSize(other) : 0;
      }
    }
    // Each fetch that no answer showed has left a gap in the site's SEQs.
    others += Math.clamp(unseenSeqs, 0, unseenOthers(subscriber, site, earlier, askedNanos, later));
    // An answer that was overtaken on its way cannot see who had its IND between the two.
    boolean crossed = askedNanos == sent.nanos() && overlap.arrivals.size() > otherMmes;
    if (others <= otherMmes
        && !crossed
        && !mayBeForgotten(subscriber, ind, askedNanos, seq(later) - seq(earlier), overlap)) {
      int count = others;
      findings.violated(
          Promise.HELD_VECTOR,
          nanos,
          subscriber,
          () ->
              "IND %d went from MME %d (SEQ %d, asked at %s) to MME %d (SEQ %d), other MME %d at most"
                  .formatted(
                      ind,
                      mme(earlier),
                      seq(earlier),
                      Findings.seconds(askedNanos),
                      mme(later),
                      seq(later),
                      count));
    }
  }

  /** The MMEs that may have fetched unseen since the earlier issue, and are not counted as seen. */
  private int unseenOthers(int subscriber, int site, long earlier, long askedNanos, long later) {
    int count = 0;
    for (int place = 0; place < Fetches.MAX_UNSEEN; place++) {
      int mme = fetches.unseenMme(subscriber, place, site, askedNanos - LINGER_NANOS);
      if (mme == Fetches.MANY) {
        return otherMmes;
      }
      if (mme >= 0
          && mme != mme(earlier)
          && mme != mme(later)
          && !isSeenAfter(subscriber, site, mme, earlier)) {
        count++;
      }
    }
    return count;
  }

  private boolean isSeenAfter(int subscriber, int site, int mme, long earlier) {
    for (int slots = issued.used(subscriber, Slices.mask(site)); slots != 0; slots &= slots - 1) {
      long issue = issued.get(subscriber, Integer.numberOfTrailingZeros(slots), ISSUE);
      if (mme(issue) == mme && seq(issue) > seq(earlier)) {
        return true;
      }
    }
    return false;
  }

  /** An MME that fetches before and after the loss of a table takes two INDs. */
  private int unseenInds(int subscriber, int site) {
    int count = 0;
    for (int place = 0; place < Fetches.MAX_UNSEEN; place++) {
      int mme = fetches.unseenMme(subscriber, place, site, 0);
      if (mme == Fetches.MANY) {
        return otherMmes;
      }
      count += mme < 0 ? 0 : fetches.isRepeated(subscriber, place) ? 2 : 1;
    }
    return count;
  }

  private boolean mayBeForgotten(
      int subscriber, int ind, long askedNanos, long seqsSince, Overlap overlap) {
    return switch (losses.since(subscriber, Slices.site(ind), askedNanos, seqsSince)) {
      case NONE -> false;
      case ONE_TABLE -> {
        // Each other IND of the half went to an MME, before the held vector or after it.
        int seen = Integer.bitCount(issued.used(subscriber, Slices.halfMask(ind) & ~(1 << ind)));
        yield seen + overlap.open.size() + unseenInds(subscriber, Slices.site(ind)) > otherMmes;
      }
      case ANY -> true;
    };
  }

  private void close(int subscriber, long sentNanos) {
    if (fetches.areSeveralOpen(subscriber)) {
      Overlap overlap = overlaps.get(subscriber);
      overlap.open.removeLong(sentNanos);
      if (!overlap.open.isEmpty()) {
        long oldestNanos = overlap.open.getLong(0);
        while (!overlap.arrivals.isEmpty() && overlap.arrivals.element().nanos() < oldestNanos) {
          overlap.arrivals.remove();
        }
        return;
      }
      overlaps.remove(subscriber);
    }
    fetches.closeAll(subscriber);
  }

  private void fail(Promise promise, Sent sent, long nanos, Supplier<String> what) {
    findings.violated(
        promise,
        nanos,
        sent.subject(),
        () -> "MME " + sent.party() + " at site " + sent.site() + " got " + what.get());
  }

  private static String name(long sqn) {
    return "SEQ " + Sqn.seq(sqn) + " with IND " + Sqn.ind(sqn);
  }

  /** Packs the last vector of an IND: its SEQ, the size of its batch (up to 7) and its MME. */
  private static long issue(long seq, int batchSize, int mme) {
    return seq << 19 | (long) Math.min(batchSize, 7) << 16 | mme;
  }

  private static long seq(long issue) {
    return issue >>> 19;
  }

  private static int batchSize(long issue) {
    return (int) issue >>> 16 & 7;
  }

  private static int mme(long issue) {
    return (int) issue & 0xffff;
  }
}
