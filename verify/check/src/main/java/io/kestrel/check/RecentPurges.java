package io.kestrel.check;

import io.kestrel.check.Event.Sent;
import java.util.LinkedHashMap;

/** A PUR may straggle as a ULR may, and so undo the same MME's next registration. */
final class RecentPurges {
  /** Longer than a ULR stays open. */
  private static final long MEMORY_NANOS = 30_000_000_000L;

  /** One MME's PURs for one subscriber. */
  private static final class Purges {
    long lastSentNanos;
    long lastEndedNanos = Write.LONG_AGO;
    int openOrInDoubt;
  }

  private final long stragglerNanos;
  private final LinkedHashMap<Long, Purges> recent = new LinkedHashMap<>();

  RecentPurges(long stragglerNanos) {
    this.stragglerNanos = stragglerNanos;
  }

  void onSent(Sent purge) {
    Purges purges = recent.computeIfAbsent(pair(purge), _ -> new Purges());
    purges.lastSentNanos = purge.nanos();
    purges.openOrInDoubt++;
    recent.putLast(pair(purge), purges);
    while (purge.nanos() - recent.firstEntry().getValue().lastSentNanos > MEMORY_NANOS) {
      recent.pollFirstEntry();
    }
  }

  void onEnded(Sent purge, Event.Ended ended) {
    Purges purges = recent.get(pair(purge));
    if (purges != null && ended.outcome() != Outcome.IN_DOUBT) {
      purges.openOrInDoubt--;
      purges.lastEndedNanos = ended.nanos();
    }
  }

  /** A PUR that was settled before the ULR was sent cannot come after it. */
  boolean mayUndo(Sent update) {
    Purges purges = recent.isEmpty() ? null : recent.get(pair(update));
    return purges != null
        && update.nanos() - purges.lastSentNanos <= stragglerNanos
        && (purges.openOrInDoubt > 0 || purges.lastEndedNanos > update.nanos());
  }

  private static long pair(Sent sent) {
    return (long) sent.subject() << 32 | sent.party();
  }
}
