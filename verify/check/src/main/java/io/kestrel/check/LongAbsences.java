package io.kestrel.check;

import org.agrona.collections.Long2LongHashMap;

/**
 * The subscribers that were created again after their rows may have been freed. The lanes have then
 * forgotten which MME holds vectors from before the deletion.
 */
final class LongAbsences {
  /** No row is freed sooner. */
  private static final long LEAST_NANOS = 232_000_000_000L;

  private static final long NEVER = Long.MIN_VALUE;

  // Both go by subscriber.
  private final Long2LongHashMap deletedNanos = new Long2LongHashMap(NEVER);
  private final Long2LongHashMap returnedNanos = new Long2LongHashMap(NEVER);

  void onEnded(Event.Sent sent, Event.Ended ended) {
    long deleted = deletedNanos.get(sent.subject());
    if (ended.outcome() == Outcome.REFUSED) {
      return;
    } else if (sent.procedure() == Procedure.DELETE && deleted == NEVER) {
      deletedNanos.put(sent.subject(), sent.nanos());
    } else if (sent.procedure() == Procedure.CREATE && ended.outcome() == Outcome.SUCCESS) {
      deletedNanos.remove(sent.subject());
    }
  }

  void onSent(Event.Sent sent) {
    long deleted = deletedNanos.get(sent.subject());
    if (sent.procedure() == Procedure.CREATE
        && deleted != NEVER
        && sent.nanos() - deleted >= LEAST_NANOS) {
      returnedNanos.put(sent.subject(), deleted + LEAST_NANOS);
    }
  }

  boolean hasReturnedSince(int subscriber, long nanos) {
    return returnedNanos.get(subscriber) > nanos;
  }
}
