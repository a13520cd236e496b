package io.kestrel.experiments.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.client.api.AsyncApi;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.NotLeaderException;
import org.apache.ratis.retry.RetryPolicies;

/**
 * Follows a group's leader from one site. Ratis's own retries would hide a quick election: before
 * they change servers, they can wait 3 s for the old channel to close.
 */
final class LeaderLink {
  private static final Executor LATER = CompletableFuture.delayedExecutor(25, MILLISECONDS);

  private final int site;
  private final int group;
  private volatile RaftClient client;

  LeaderLink(int site, int group) {
    this.site = site;
    this.group = group;
    client = connect(Layout.peer(site));
  }

  /** Repeats the call until a leader answers it. */
  CompletableFuture<RaftClientReply> send(
      Function<AsyncApi, CompletableFuture<RaftClientReply>> call) {
    RaftClient used = client;
    return call.apply(used.async())
        .exceptionallyComposeAsync(
            failure -> {
              replace(used, failure);
              return send(call);
            },
            LATER);
  }

  private synchronized void replace(RaftClient failed, Throwable failure) {
    if (client == failed) {
      client = connect(nextLeader(failure));
      Thread.startVirtualThread(() -> close(failed));
    }
  }

  /** The leader that a server named, or else this site's server, which will name one. */
  private RaftPeerId nextLeader(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof NotLeaderException refusal && refusal.getSuggestedLeader() != null) {
        return refusal.getSuggestedLeader().getId();
      }
    }
    return Layout.peer(site);
  }

  private RaftClient connect(RaftPeerId leader) {
    return RaftClient.newBuilder()
        .setRaftGroup(Layout.group(group, site))
        .setLeaderId(leader)
        .setProperties(Tuning.properties())
        .setRetryPolicy(RetryPolicies.noRetry())
        .build();
  }

  private static void close(RaftClient client) {
    try {
      client.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
