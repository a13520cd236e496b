package io.kestrel.admin.access;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.TokenSpec;
import io.kestrel.client.TokenChanges;
import io.kestrel.client.TokenWatch;
import io.kestrel.codec.Level;
import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.TokenList;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates, lists and revokes the cluster's tokens. */
public final class TokenRoutes {
  private record Own(
      String name,
      String role,
      @Nullable String expires,
      List<String> imsiPrefixes,
      boolean mayWrite) {}

  private final Cluster cluster;
  private final TokenCheck gate;
  private final TokenChanges changes;

  public TokenRoutes(Cluster cluster, TokenCheck gate, TokenChanges changes) {
    this.cluster = cluster;
    this.gate = gate;
    this.changes = changes;
  }

  /** Tells the caller what its own token is. */
  public static void describe(Context http) {
    Holder holder = Holder.of(http);
    long expiresMillis = holder.expiresMillis();
    http.json(
        new Own(
            holder.name(),
            holder.role(),
            expiresMillis == Holder.NEVER ? null : Instant.ofEpochMilli(expiresMillis).toString(),
            TokenSpec.prefixesOf(holder.imsis()),
            holder.is(AccessToken.Role.OPERATOR) || holder.is(AccessToken.Role.PROVISIONING)));
  }

  public void list(Context http) {
    http.json(
        new TokenSpec.Listed(
            read().tokens().stream().map(token -> TokenSpec.View.of(token, null)).toList()));
  }

  public void create(Context http, TokenSpec spec) {
    Holder maker = Holder.of(http);
    String secret = TokenSecrets.draw();
    TokenList list = read();
    AccessToken token = spec.toToken(TokenSecrets.hash(secret), maker.name(), cluster.level());
    new Grants(token.grants()).check();
    cluster.require(token.level(), token.level() == Level.V8 ? "A token with grants" : "This role");
    if (token.expiresMillis() <= System.currentTimeMillis()) {
      throw ApiException.invalid("expires lies in the past");
    }
    if (token.expiresMillis() > maker.expiresMillis()) {
      throw ApiException.invalid(
          "a token cannot outlive the one that creates it, which expires at "
              + Instant.ofEpochMilli(maker.expiresMillis()));
    }
    refuseNameInFile(token.name());
    if (!list.with(token).fits()) {
      throw new ApiException(
          ApiException.CONFLICT, "the cluster has no room for this token: revoke some");
    }
    AuditLog.announce(http, TokenSpec.View.of(token, null));
    Answer answer = run(http, done -> changes.create(token, maker::isValidBy, done));
    if (Refusal.CONFLICT.matches(answer)) {
      if (!maker.isValidBy(read())) {
        throw new ApiException(ApiException.UNAUTHORIZED, "this token has just been revoked");
      }
      throw new ApiException(
          ApiException.CONFLICT, "a token has this name already: revoke it, or choose another");
    }
    Refusals.expect(answer, Answer.Done.class);
    http.status(HttpStatus.CREATED).json(TokenSpec.View.of(token, secret));
  }

  /** It answers once no agent takes the token. */
  public void revoke(Context http) throws InterruptedException {
    String name = Fields.name("name", http.pathParam("name"));
    TokenList list = read();
    AccessToken token = list.named(name).orElse(null);
    if (token == null) {
      refuseNameInFile(name);
      throw new ApiException(ApiException.NOT_FOUND, "no such token");
    }
    var revoked =
        new TokenSpec.Revoked(
            name, list.lineOf(token).stream().skip(1).map(AccessToken::name).toList());
    AuditLog.announce(http, revoked);
    Refusals.expect(run(http, done -> changes.revoke(token, done)), Answer.Done.class);
    Thread.sleep(Duration.ofNanos(TokenWatch.LEASE_NANOS + TokenCheck.REPEAT_NANOS));
    http.json(revoked);
  }

  private Answer run(Context http, Cluster.Operation change) {
    return cluster.repeatAll(List.of(new Caller(http).whileWaiting(change))).getFirst();
  }

  private void refuseNameInFile(String name) {
    if (gate.hasInFile(name)) {
      throw new ApiException(
          ApiException.CONFLICT, name + " is a token in a file, under adminTokens of this agent");
    }
  }

  private TokenList read() {
    cluster.require(Level.V7, "The cluster's own tokens");
    return cluster.ask(new Maintenance.GetTokens(true), Answer.Tokens.class).list();
  }
}
