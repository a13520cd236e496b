package io.kestrel.experiments.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.ratis.client.RaftClient;
import org.apache.ratis.client.api.AsyncApi;
import org.apache.ratis.protocol.Message;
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
  private volatile CompletableFuture<RaftClient> leader;
  private volatile long foundNanos;

  LeaderLink(int site, int group) {
    this.site = site;
    this.group = group;
    leader = search(Layout.peer(site));
  }

  /** When a newly found leader last acknowledged its first write. */
  long foundNanos() {
    return foundNanos;
  }

  /** Repeats the call until a leader answers it. */
  CompletableFuture<RaftClientReply> send(
      Function<AsyncApi, CompletableFuture<RaftClientReply>> call) {
    CompletableFuture<RaftClient> used = leader;
    return used.thenCompose(client -> call.apply(client.async()))
        .exceptionallyComposeAsync(failure -> {
          replace(used, failure);
          return send(call);
        });
  }

  private synchronized void replace(CompletableFuture<RaftClient> failed, Throwable failure) {
    if (leader == failed) {
      leader = search(nextLeader(failure));
      failed.thenAccept(LeaderLink::closeLater);
    }
  }

  /** One empty write does the searching, so that waiting calls make no storm of retries. */
  private CompletableFuture<RaftClient> search(RaftPeerId guess) {
    RaftClient client = connect(guess);
    return client
        .async()
        .send(Message.EMPTY)
        .thenApply(_ -> {
          foundNanos = System.nanoTime();
          return client;
        })
        .exceptionallyComposeAsync(
            failure -> {
              closeLater(client);
              return search(nextLeader(failure));
            },
            LATER);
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

  private RaftClient connect(RaftPeerId server) {
    return RaftClient.newBuilder()
        .setRaftGroup(Layout.group(group, site))
        .setLeaderId(server)
        .setProperties(Tuning.properties())
        .setRetryPolicy(RetryPolicies.noRetry())
        .build();
  }

  private static void closeLater(RaftClient client) {
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            client.close();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }
}
