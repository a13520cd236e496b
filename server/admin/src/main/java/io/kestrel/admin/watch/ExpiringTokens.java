package io.kestrel.admin.watch;

import io.kestrel.admin.cluster.Cluster;
import io.kestrel.codec.Level;
import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Counts the cluster's tokens that end soon. It names none, since the metrics need no token. */
public final class ExpiringTokens {
  private static final Duration NOTICE = Duration.ofDays(14);

  private ExpiringTokens() {}

  /** Asks this site's copy, which needs no owner. The count is empty if that does not answer. */
  public static CompletableFuture<OptionalLong> count(Cluster cluster) {
    if (!cluster.level().atLeast(Level.V7)) {
      return CompletableFuture.completedFuture(OptionalLong.of(0));
    }
    var answer = new CompletableFuture<Answer>();
    Cluster.Operation read = cluster.callOwnSite(new Maintenance.GetTokens(false));
    cluster.reactor().execute(() -> read.start(answer::complete));
    return answer.thenApply(ExpiringTokens::countIn);
  }

  private static OptionalLong countIn(Answer answer) {
    if (!(answer instanceof Answer.Tokens copy)) {
      return OptionalLong.empty();
    }
    long nowMillis = System.currentTimeMillis();
    return OptionalLong.of(
        copy.list().tokens().stream()
            .mapToLong(AccessToken::expiresMillis)
            .filter(endMillis -> endMillis > nowMillis && endMillis - nowMillis < NOTICE.toMillis())
            .count());
  }
}
