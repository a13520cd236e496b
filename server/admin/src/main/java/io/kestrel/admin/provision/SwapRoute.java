package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.access.Holder;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.Swap;
import io.kestrel.client.SimSwap;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import java.util.List;
import java.util.Map;

/** Runs a {@link SimSwap}. */
public final class SwapRoute {
  private final Cluster cluster;

  public SwapRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void post(Context http) {
    long from = Fields.imsi(http.pathParam("imsi"));
    Swap body = Bodies.parse(http, Swap.class);
    long to = Fields.within("to", () -> Fields.imsi(body.to()));
    Holder.of(http).requireOwn(to);
    if (to == from) {
      throw ApiException.invalid("to must be another IMSI: for new keys alone, change k and opc");
    }
    cluster.require(Level.V7, "A SIM swap");
    cluster.pauseUntil(Level.V9, "SIM swaps");
    AuditLog.announce(http, body);
    Condition condition = Condition.of(http);
    SimSwap swap =
        cluster.swap(
            new Caller(http), old -> old != null && condition.holdsFor(ETags.of(old)), from, to);
    Answer answer = cluster.repeatAll(List.of(swap::start)).getFirst();
    if (Refusal.USER_UNKNOWN.matches(answer)) {
      throw new ApiException(ApiException.NOT_FOUND, swap.objection());
    }
    if (Refusal.CONFLICT.matches(answer) && !swap.objection().isEmpty()) {
      throw new ApiException(ApiException.CONFLICT, swap.objection());
    }
    if (Refusals.isTransient(answer)
        || Refusal.STRAGGLER.matches(answer)
        || Refusal.SWAPPED.matches(answer)) {
      throw new ApiException(
          ApiException.UNAVAILABLE, "the swap may have begun, and has not ended: send it again");
    }
    Holder.of(http).hideStranger(answer);
    Refusals.expect(answer, Answer.Done.class);
    http.json(Map.of("swapped", Digits.unpack(from), "to", Digits.unpack(to)));
  }
}
