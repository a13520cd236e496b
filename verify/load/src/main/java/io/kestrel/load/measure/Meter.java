package io.kestrel.load.measure;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/** One thread's measurements. Times count from the start of the run. */
public final class Meter {
  /** An attach is on time within one wide-area round trip and this much more. */
  public static final long ALLOWANCE_NANOS = 40_000_000;

  private static final long SECOND_NANOS = 1_000_000_000;

  private final int sites;
  private final long targetNanos;
  private final Timeline timeline;
  private final List<Ledger> ledgers = new ArrayList<>();
  private final Resumption registrations = new Resumption();
  private final Resumption attaches = new Resumption();
  private final LongArrayList unwrittenDueNanos = new LongArrayList();
  private final LongSupplier emptiedNanos;
  private Ledger ledger;
  private Tally[] thisSecond = emptySecond();
  private int second;

  /** The supplier tells when the sockets were last known to hold nothing. */
  public Meter(int sites, long roundTripNanos, Timeline timeline, LongSupplier emptiedNanos) {
    this.emptiedNanos = emptiedNanos;
    this.sites = sites;
    this.targetNanos = roundTripNanos + ALLOWANCE_NANOS;
    this.timeline = timeline;
    ledger = new Ledger(sites);
    ledgers.add(ledger);
  }

  public void beginPhase() {
    ledger = new Ledger(sites);
    ledgers.add(ledger);
  }

  /** The ledger of the current phase. A request keeps the one in which it began. */
  public Ledger ledger() {
    return ledger;
  }

  public List<Ledger> ledgers() {
    return ledgers;
  }

  public Resumption registrations() {
    return registrations;
  }

  public Resumption attaches() {
    return attaches;
  }

  /** Notes a request that will be written at the end of this turn. */
  public void begun(long dueNanos) {
    unwrittenDueNanos.addLong(dueNanos);
  }

  /** Notes an answer that was read now. */
  public void read(long nowNanos) {
    ledger().unread().add(nowNanos - emptiedNanos.getAsLong(), true, true);
  }

  /** A turn has written its requests. */
  public void endTurn(long nowNanos) {
    for (int i = 0; i < unwrittenDueNanos.size(); i++) {
      ledger().lateness().add(nowNanos - unwrittenDueNanos.getLong(i), true, true);
    }
    unwrittenDueNanos.clear();
  }

  /** Records the end of a request. One that was refused on the way is never on time. */
  public void ended(
      Ledger ledger,
      Kind kind,
      int site,
      long dueNanos,
      long nowNanos,
      boolean success,
      boolean refused) {
    long waitNanos = nowNanos - dueNanos;
    boolean onTime = success && !refused && waitNanos <= targetNanos;
    ledger.tally(kind, site).add(waitNanos, success, onTime);
    thisSecond[kind.ordinal()].add(waitNanos, success, onTime);
    boolean served = success && waitNanos <= 2 * targetNanos;
    if (kind == Kind.ULR) {
      registrations.add(dueNanos, served);
    } else if (kind == Kind.ATTACH) {
      attaches.add(dueNanos, served && !refused);
    }
  }

  /** Hands each second that has passed to the timeline. */
  public void poll(long nowNanos) {
    while (second < nowNanos / SECOND_NANOS) {
      timeline.add(second++, thisSecond);
      thisSecond = emptySecond();
    }
  }

  private static Tally[] emptySecond() {
    return Stream.generate(Tally::new).limit(Kind.values().length).toArray(Tally[]::new);
  }
}
