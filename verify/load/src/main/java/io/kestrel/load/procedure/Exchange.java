package io.kestrel.load.procedure;

import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Refusals;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Ledger;
import io.kestrel.load.peer.Client;
import io.kestrel.load.peer.Transaction;

/** A transaction that is timed, and recorded in the history as a call. */
public abstract class Exchange extends Transaction {
  static final long NO_CALL = 0;

  /** Hears how a request ended. */
  public interface Done {
    Done IGNORED = (_, _) -> {};

    /** Takes the end, and the last request that it took. */
    void accept(boolean success, Exchange request);
  }

  final Pool pool;
  final Client client;
  int subscriber;
  private final Kind kind;
  final Procedure procedure;
  private Ledger ledger;
  Done done = Done.IGNORED;
  private long dueNanos;
  private int firstSite;
  long call = NO_CALL;

  /** Some transmission was turned down. */
  boolean refused;

  private boolean unanswered;

  Exchange(Pool pool, Client client, int subscriber, Kind kind, Procedure procedure) {
    this.pool = pool;
    this.client = client;
    this.subscriber = subscriber;
    this.kind = kind;
    this.procedure = procedure;
    ledger = pool.meter().ledger();
  }

  /**
   * Here and in {@link #start}, a needless store of a reference would make the collector scan it.
   */
  @Override
  protected void renew() {
    super.renew();
    if (!ledger.equals(pool.meter().ledger())) {
      ledger = pool.meter().ledger();
    }
    call = NO_CALL;
    refused = false;
    unanswered = false;
  }

  /** Sends it, with retries. Its wait counts from when it was due. */
  public final void start(long dueNanos, Done done) {
    this.dueNanos = dueNanos;
    if (!done.equals(this.done)) {
      this.done = done;
    }
    firstSite = client.currentSite();
    client.send(this, firstSite);
  }

  /** Sends it once, to the client's home site. */
  public final void startAtHome(long dueNanos, Done done) {
    this.dueNanos = dueNanos;
    this.done = done;
    firstSite = client.homeSite();
    client.sendOnce(this, firstSite);
  }

  public final int subscriber() {
    return subscriber;
  }

  public final Client client() {
    return client;
  }

  /** Whether its last transmission got no answer, or was never made. */
  public final boolean wasUnanswered() {
    return unanswered;
  }

  /** Reads fields that lie in each of its cache lines. */
  final long prefetch() {
    return sentNanos()
        + call
        + subscriber
        + (done instanceof Exchange ? 1 : 0)
        + (procedure == Procedure.QUERY ? 1 : 0)
        + dueNanos;
  }

  /** Whether this result carries what was asked for. */
  boolean isSuccess(Result result) {
    return result.equals(Result.SUCCESS);
  }

  /**
   * Checks a successful answer, and ends the call in the history.
   *
   * @throws DiameterException if the answer is wrong, before the call is ended
   */
  abstract void read(Message answer, Result result, long call);

  @Override
  protected void transmitting(int site) {
    if (call == NO_CALL) {
      call = pool.begin(procedure, subscriber, client.number(), site);
    }
  }

  @Override
  protected final void transmissionFailed(Result result) {
    ledger.result(kind, name(result));
    refused |= result.isProtocolError();
    unanswered = isStandIn(result);
    // A site issues new vectors for each transmission, so each is a call of its own.
    if (kind == Kind.AIR || kind == Kind.SWX_MAR) {
      endCall(Outcome.IN_DOUBT, result.code());
    } else if (procedure == Procedure.REGISTER && !isInDoubt()) {
      // Nothing has happened, so the next try bears no T flag, and is a new request to the HSS.
      endCall(Outcome.REFUSED, 0);
    }
  }

  @Override
  protected final void onGivenUp() {
    endCall(isInDoubt() ? Outcome.IN_DOUBT : Outcome.REFUSED, 0);
    finish(false);
  }

  @Override
  protected final void onAnswer(Message answer, Result result) {
    pool.meter().read(pool.nowNanos());
    unanswered = false;
    Result found = isSuccess(result) ? checked(answer, result) : result;
    ledger.result(kind, name(found));
    if (!isSuccess(found)) {
      endCall(outcomeOf(answer, found), found.code());
    }
    finish(isSuccess(found));
  }

  private Result checked(Message answer, Result result) {
    try {
      read(answer, result, call);
      return result;
    } catch (DiameterException e) {
      return MALFORMED;
    }
  }

  Outcome outcomeOf(Message answer, Result failure) {
    if (failure.equals(Result.USER_UNKNOWN)) {
      // An earlier transmission may have changed a subscriber that has been deleted since.
      boolean changes = procedure == Procedure.REGISTER || procedure == Procedure.PURGE;
      return changes && isInDoubt() ? Outcome.IN_DOUBT : Outcome.USER_UNKNOWN;
    }
    return Refusals.isBusy(answer, failure) ? Outcome.IN_DOUBT : Outcome.WRONG;
  }

  /** Ends the call in the history. */
  void fail(Outcome outcome, int value) {
    pool.end(call, outcome, value);
  }

  /** It has ended, and has been timed. */
  void onEnded(boolean success) {
    done.accept(success, this);
  }

  /** Records a wait from when it was due until now. */
  final void time(Kind as, boolean success) {
    pool.meter().ended(ledger, as, firstSite, dueNanos, pool.nowNanos(), success, refused);
  }

  private void endCall(Outcome outcome, int value) {
    if (call != NO_CALL) {
      fail(outcome, value);
      call = NO_CALL;
    }
  }

  private void finish(boolean success) {
    time(kind, success);
    onEnded(success);
  }
}
