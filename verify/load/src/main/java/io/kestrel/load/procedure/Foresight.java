package io.kestrel.load.procedure;

import io.kestrel.check.Checker;
import io.kestrel.check.Procedure;
import io.kestrel.check.Range;
import io.kestrel.check.Sims;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.load.peer.Lookout;

/**
 * Brings what a batch of answers will need into the cache. In a tight loop the misses overlap; met
 * one by one, they cost more than the cryptography.
 */
public final class Foresight implements Lookout {
  private final Checker checker;
  private final Sims sims;
  private final Range subscribers;
  private final Object[] ending = new Object[BATCH];
  private final boolean[] served = new boolean[BATCH];
  private final long[] calls = new long[BATCH];
  private final int[] located = new int[BATCH];
  private final int[] asking = new int[BATCH];
  private final int[] authenticated = new int[BATCH];
  private final int[] sites = new int[BATCH];
  private final Readings readings = new Readings();
  private int endingCount;
  private int locatedCount;

  @SuppressWarnings("UnusedVariable") // It keeps the reads from being dropped.
  private long fetched;

  public Foresight(Checker checker, Sims sims, Range subscribers) {
    this.checker = checker;
    this.sims = sims;
    this.subscribers = subscribers;
  }

  @Override
  public void willEnd(Object transaction, boolean served) {
    this.served[endingCount] = served;
    ending[endingCount++] = transaction;
  }

  @Override
  public void willAnswer(Message request) {
    try {
      if (request.command() == Command.CANCEL_LOCATION) {
        located[locatedCount] = readings.subscriber(request);
        locatedCount += subscribers.contains(located[locatedCount]) ? 1 : 0;
      }
    } catch (DiameterException _) {
      // It gets its error answer when its turn comes.
    }
  }

  @Override
  public void fetch() {
    long sum = 0;
    for (int i = 0; i < endingCount; i++) {
      sum += ending[i] instanceof Exchange exchange ? exchange.prefetch() : 0;
    }
    int callCount = 0;
    int askingCount = 0;
    int authenticatedCount = 0;
    for (int i = 0; i < endingCount; i++) {

      // The subject of a query for a number is no subscriber.
      if (!(ending[i] instanceof Exchange exchange)
          || exchange.procedure == Procedure.QUERY_NUMBER) {
        continue;
      }
      if (exchange.procedure != Procedure.QUERY) {
        asking[askingCount++] = exchange.subscriber;
      }
      if (exchange instanceof VectorRequest fetch) {
        if (!served[i]) {
          continue;
        }
        sites[authenticatedCount] = fetch.site();
        authenticated[authenticatedCount++] = fetch.subscriber;
        if (!fetch.leadsToUpdate()) {
          continue;
        }
      } else {
        calls[callCount++] = exchange.call;
        sum += exchange.done instanceof Exchange earlier ? earlier.prefetch() : 0;
      }
      located[locatedCount++] = exchange.subscriber;
    }
    fetched +=
        sum
            + checker.prefetchAirs(asking, askingCount)
            + checker.prefetchRegistrations(located, locatedCount)
            + checker.prefetchVectors(authenticated, sites, authenticatedCount)
            + sims.prefetch(authenticated, sites, authenticatedCount)
            + checker.prefetchCalls(calls, callCount);
    endingCount = 0;
    locatedCount = 0;
  }
}
