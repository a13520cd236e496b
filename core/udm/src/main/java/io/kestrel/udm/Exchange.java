package io.kestrel.udm;

import io.kestrel.protocol.Digits;
import io.kestrel.udm.http.HttpRequest;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.Problem;
import io.kestrel.udm.http.Responder;
import org.jspecify.annotations.Nullable;

/** One request in hand, from its arrival to its answer. */
final class Exchange {
  /** Open5GS waits this long, and so do we for a caller that does not say. */
  private static final long MOST_PATIENCE_MILLIS = 10_000;

  /** Hears of each end once. {@link HttpResponse#SILENCE} stands for a cancelled stream. */
  interface Ledger {
    void onEnd(Exchange exchange, HttpResponse response);

    void onFailure(RuntimeException failure);
  }

  final Nf caller;
  final HttpRequest request;
  final long arrivedNanos;
  private final Responder responder;
  private final Ledger ledger;

  // Each is set once it is known.
  @Nullable ServiceOperation operation;
  long imsi = Digits.NONE;

  private boolean ended;

  Exchange(Nf caller, HttpRequest request, Responder responder, long arrivedNanos, Ledger ledger) {
    this.caller = caller;
    this.request = request;
    this.responder = responder;
    this.arrivedNanos = arrivedNanos;
    this.ledger = ledger;
  }

  long deadlineNanos() {
    String stated = request.maxResponseTime();
    long millis =
        Digits.pack(stated) == Digits.NONE ? MOST_PATIENCE_MILLIS : Long.parseLong(stated);
    return arrivedNanos + Math.min(millis, MOST_PATIENCE_MILLIS) * 1_000_000;
  }

  boolean isAwaited() {
    return responder.isOpen();
  }

  /** The URI that was asked for, without its query. */
  String uri() {
    return request.apiRoot() + request.path();
  }

  /** Runs a step. No fault of one request may stop the thread, which a shard shares. */
  void guard(Runnable step) {
    try {
      step.run();
    } catch (Problem problem) {
      end(problem.response());
    } catch (RuntimeException failure) {
      ledger.onFailure(failure);
      end(HttpResponse.SILENCE);
    }
  }

  /**
   * We cannot serve it now. An AMF takes any error on a registration, or on what follows it, for an
   * invalid SIM. So only a request for a vector is told so.
   */
  void giveUp() {
    end(
        operation == ServiceOperation.GENERATE_AUTH_DATA
            ? Problems.CONGESTION
            : HttpResponse.SILENCE);
  }

  void end(HttpResponse response) {
    if (ended) {
      return;
    }
    ended = true;
    ledger.onEnd(this, isAwaited() ? response : HttpResponse.SILENCE);
    if (response.isAnswer()) {
      responder.answer(response);
    } else {
      responder.cancel();
    }
  }
}
