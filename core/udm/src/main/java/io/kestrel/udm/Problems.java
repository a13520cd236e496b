package io.kestrel.udm;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.Problem;
import java.util.Map;

/** The answers for what a shard refuses (TS 29.503 6.1.7.3, 6.2.7.3 and 6.3.7.3). */
final class Problems {
  static final HttpResponse CONGESTION =
      new Problem(503, "NF_CONGESTION", "nothing happened; try again").response();

  static final HttpResponse OTHER_AMF =
      forbidden("INVALID_GUAMI", "this is not the registered AMF");

  /** Nudm_UEAU's own cause, which has the phone choose another network. */
  static final HttpResponse NO_VECTOR_FOR_NETWORK =
      forbidden("SERVING_NETWORK_NOT_AUTHORIZED", "the subscriber may not roam there");

  private static final Map<Refusal, HttpResponse> FINAL =
      Map.of(
          Refusal.USER_UNKNOWN,
          new Problem(404, "USER_NOT_FOUND", "no such subscriber").response(),
          Refusal.NO_EPS_SUBSCRIPTION,
          forbidden("UNKNOWN_5GS_SUBSCRIPTION", "the subscriber has no 5G service"),
          Refusal.ROAMING_NOT_ALLOWED,
          forbidden("ROAMING_NOT_ALLOWED", "the subscriber may not roam there"),
          Refusal.RAT_NOT_ALLOWED,
          forbidden("RAT_NOT_ALLOWED", "the subscriber may not use this radio"),
          Refusal.BARRED,
          forbidden("ACCESS_NOT_ALLOWED", "the subscriber is barred"),
          Refusal.SMS_NOT_SUBSCRIBED,
          forbidden("ACCESS_NOT_ALLOWED", "the subscriber has no SMS"),
          Refusal.APN_NOT_SUBSCRIBED,
          forbidden("DNN_NOT_ALLOWED", "the subscriber has no such DNN"),
          Refusal.NOT_SERVING_NODE,
          OTHER_AMF,
          Refusal.OUT_OF_BOUNDS,
          new Problem(400, "MANDATORY_IE_INCORRECT", "a value is beyond its limits").response());

  private Problems() {}

  /** Ends an exchange whose call has not succeeded. */
  static void end(Exchange exchange, Answer answer) {
    HttpResponse response =
        answer instanceof Answer.Refused(Refusal reason) ? FINAL.get(reason) : null;
    if (response == null) {
      exchange.giveUp();
    } else {
      exchange.end(response);
    }
  }

  private static HttpResponse forbidden(String cause, String detail) {
    return new Problem(403, cause, detail).response();
  }
}
