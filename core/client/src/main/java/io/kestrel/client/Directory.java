package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Reaches a subscriber by MSISDN. The local directory is a hint, which the record confirms. */
public final class Directory {
  private static final Answer USER_UNKNOWN = Refusal.USER_UNKNOWN.answer();

  private final NodeClient client;

  public Directory(NodeClient client) {
    this.client = client;
  }

  /**
   * Makes a request of the subscriber who has the number.
   *
   * @param request for an IMSI; it must be refused as USER_UNKNOWN if that one lacks the number
   */
  public void withImsi(
      long msisdn, long arrivedNanos, LongFunction<Request> request, Consumer<Answer> done) {
    ask(
        new Request.FindNumber(msisdn, false),
        arrivedNanos,
        request,
        answer -> {
          if (answer.equals(USER_UNKNOWN)) {
            ask(new Request.FindNumber(msisdn, true), arrivedNanos, request, done);
          } else {
            done.accept(answer);
          }
        });
  }

  private void ask(
      Request find, long arrivedNanos, LongFunction<Request> request, Consumer<Answer> done) {
    client.call(
        find,
        arrivedNanos,
        found -> {
          if (!(found instanceof Answer.Claim claim)) {
            done.accept(found);
          } else if (claim.imsi() == Digits.NONE) {
            done.accept(USER_UNKNOWN);
          } else {
            client.call(request.apply(claim.imsi()), arrivedNanos, done);
          }
        });
  }
}
