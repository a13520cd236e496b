package io.kestrel.load.procedure;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.socket.Http2.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request of 5G whose transmissions are recorded together. Any answer must be a success. */
final class SbiRequest extends SbiClient.Call {
  private final Pool pool;
  private final int subscriber;
  private final Consumer<Boolean> done;
  private final List<Long> calls = new ArrayList<>();

  /** What it is in the history. */
  List<Procedure> procedures = List.of(Procedure.SERVE_AMF);

  int party;

  /** Takes a status and a body, and gives the call's value, or null if they are wrong. */
  BiFunction<Integer, JsonNode, @Nullable Integer> value =
      (status, json) -> isSuccess(status) && json.isObject() ? 0 : null;

  SbiRequest(
      Pool pool,
      int subscriber,
      Kind kind,
      String method,
      String path,
      String body,
      Consumer<Boolean> done) {
    super(kind, method, path, body);
    this.pool = pool;
    this.subscriber = subscriber;
    this.done = done;
  }

  static boolean isSuccess(int status) {
    return status / 100 == 2;
  }

  @Override
  void transmitting(int site) {
    if (calls.isEmpty()) {
      procedures.forEach(procedure -> calls.add(pool.begin(procedure, subscriber, party, site)));
    }
  }

  @Override
  void onHeldUp(long nanos) {
    calls.forEach(call -> pool.add(new Event.HeldUp(pool.nowNanos(), call, nanos)));
  }

  @Override
  boolean read(Response response, JsonNode json) {
    Integer found = response.isAnswer() ? value.apply(response.status(), json) : null;
    Outcome failure = response.isAnswer() ? Outcome.WRONG : Outcome.IN_DOUBT;
    for (long call : calls) {
      pool.end(
          call,
          found == null ? failure : Outcome.SUCCESS,
          found == null ? response.status() : found);
    }
    return found != null;
  }

  @Override
  void onEnded(boolean success) {
    done.accept(success);
  }
}
