package io.kestrel.admin.access;

import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.ServiceRules;
import io.kestrel.protocol.AccessToken;

/**
 * Who may make a call, by its entry in openapi.yaml. It is open only to its {@code x-roles}, and to
 * tenants only with {@code x-tenants}. The IMSI in a path is checked here. A route that finds or is
 * given another must ask the {@link Holder}.
 */
public final class Rights {
  private Rights() {}

  public static void require(Context http, JsonNode call) {
    Holder holder = Holder.of(http);
    if (call.path("x-roles").valueStream().map(JsonNode::asText).noneMatch(holder.role()::equals)) {
      throw holder.mayNot("call " + nameOf(http));
    }
    String needed = call.path("x-only-by").path(holder.role()).asText();
    if (!needed.isEmpty() && http.queryParam(needed) == null) {
      throw holder.mayNot("call " + nameOf(http) + " except by " + needed);
    }
    if (QueryParameters.isTrue(http, ServiceRules.VERBATIM)
        && !holder.is(AccessToken.Role.OPERATOR)) {
      throw holder.mayNot("write verbatim");
    }
    if (!holder.isTenant()) {
      return;
    }
    if (!call.path("x-tenants").asBoolean()) {
      throw new ApiException(
          ApiException.FORBIDDEN, "a token with IMSI prefixes may not call " + nameOf(http));
    }
    if (http.pathParamMap().containsKey("imsi")) {
      holder.requireOwn(Fields.imsi(http.pathParam("imsi")));
    }
  }

  private static String nameOf(Context http) {
    return http.method() + " " + http.endpointHandlerPath();
  }
}
