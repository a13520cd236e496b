package io.kestrel.load.procedure;

import io.kestrel.check.Checker;
import io.kestrel.check.Procedure;
import io.kestrel.check.Sims;
import io.kestrel.load.peer.Transaction;
import io.kestrel.load.socket.Sockets;

/**
 * Brings what a batch of answers will need into the cache. In a tight loop the misses overlap; met
 * one by one, they cost as much as the cryptography.
 */
public final class Foresight {
  private final Checker checker;
  private final Sims sims;
  private final Transaction[] answered = new Transaction[Sockets.BATCH];
  private final long[] calls = new long[Sockets.BATCH];
  private final int[] subscribers = new int[Sockets.BATCH];
  private final int[] authenticated = new int[Sockets.BATCH];
  private int count;

  @SuppressWarnings("UnusedVariable") // It keeps the reads from being dropped.
  private long fetched;

  public Foresight(Checker checker, Sims sims) {
    this.checker = checker;
    this.sims = sims;
  }

  /** Takes a transaction whose answer is in the next batch. */
  public void add(Transaction transaction) {
    answered[count++] = transaction;
  }

  public void fetch() {
    int all = 0;
    int airs = 0;
    for (int i = 0; i < count; i++) {
      // The subject of a query for a number is no subscriber.
      if (answered[i] instanceof Exchange exchange
          && exchange.procedure != Procedure.QUERY_NUMBER) {
        calls[all] = exchange.call;
        subscribers[all++] = exchange.subscriber;
        authenticated[airs] = exchange.subscriber;
        airs += exchange.procedure == Procedure.AUTHENTICATE ? 1 : 0;
      }
    }
    count = 0;
    fetched +=
        checker.prefetchCalls(calls, all)
            + checker.prefetchRegistrations(subscribers, all)
            + checker.prefetchVectors(authenticated, airs)
            + sims.prefetch(authenticated, airs);
  }
}
