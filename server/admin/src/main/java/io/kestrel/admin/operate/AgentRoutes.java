package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.AgentThread;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Permit;
import io.kestrel.admin.cluster.Roster;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.ResetResult;
import io.kestrel.api.ResetScope;
import io.kestrel.api.Trace;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Provision;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** What this agent alone can do: reset its MMEs, and trace its own traffic. */
public final class AgentRoutes {
  private static final int MAX_TRACES = 4;
  private static final int MAX_TRACE_BYTES = 32 << 20;

  private final Cluster cluster;
  private final List<AgentThread> threads;
  private final Semaphore resets = new Semaphore(1);
  private final Semaphore traces = new Semaphore(MAX_TRACES);

  public AgentRoutes(Cluster cluster, List<AgentThread> threads) {
    this.cluster = cluster;
    this.threads = threads;
  }

  public void resetScope(Context http) {
    List<ImsiRange> named = rangesOf(http.queryParams("prefix"));
    Roster roster = cluster.roster();
    http.json(
        new ResetScope(
            roster.self(),
            roster.agents(),
            routedAmong(named).stream()
                .map(range -> Digits.unpack(range.first()) + " to " + Digits.unpack(range.last()))
                .sorted()
                .toList()));
  }

  public void reset(Context http) throws InterruptedException {
    Duration gap = Duration.ofMillis(QueryParameters.number(http, "gapMillis", 1000));
    List<String> prefixes = http.queryParams("prefix");
    List<ImsiRange> named = rangesOf(prefixes);
    boolean release = "true".equals(http.queryParam("release"));
    acquire(resets, "a Reset is already under way at this agent");
    try {
      var cancels = new CancelRoutes(cluster);
      List<Host> known = cancels.knownMmes();
      var round = new ResetRound(threads, prefixes, gap);
      // Before any RSR: the ULR that follows one would locate a phone that is to be cancelled.
      cancels.suspect(round.expected(known), named, routedRanges());
      ResetResult result = round.run(known, cancels::shareHsses);
      try {
        cancels.suspect(
            Stream.concat(known.stream(), round.tried().stream()).distinct().toList(),
            named,
            routedRanges());
        if (release) {
          cancels.release(named, routedAmong(named));
        }
      } catch (ApiException e) {
        throw new ApiException(e.status(), "the RSRs were sent, but " + e.reason());
      }
      http.json(result);
    } finally {
      resets.release();
    }
  }

  public void cancels(Context http) {
    List<ImsiRange> named = rangesOf(http.queryParams("prefix"));
    if (named.isEmpty()) {
      throw ApiException.invalid("give at least one prefix");
    }
    http.json(new CancelRoutes(cluster).list(named, routedRanges()));
  }

  private static List<ImsiRange> rangesOf(List<String> prefixes) {
    return prefixes.stream().map(Fields::imsiPrefix).toList();
  }

  /** The routes on which the agents of a Reset must agree. */
  private List<ImsiRange> routedAmong(List<ImsiRange> named) {
    return routedRanges().stream()
        .filter(range -> named.stream().anyMatch(range::overlaps))
        .toList();
  }

  private List<ImsiRange> routedRanges() {
    AgentThread thread = threads.getFirst();
    return CompletableFuture.supplyAsync(thread.agent()::migration, thread.executor())
        .join()
        .routed();
  }

  /** Answers when the time is up. */
  public void trace(Context http) throws InterruptedException {
    long imsi = Fields.imsi(http.pathParam("imsi"));
    Duration duration = Duration.ofSeconds(QueryParameters.number(http, "seconds", 60));
    // An unknown IMSI is worth tracing too.
    long msisdn =
        cluster.run(cluster.call(new Provision.Get(imsi, false))) instanceof Answer.Found found
            ? found.state().subscriber().msisdn()
            : Digits.NONE;
    acquire(traces, "this agent already runs " + MAX_TRACES + " traces");
    try {
      Queue<Trace.Message> messages = new ConcurrentLinkedQueue<>();
      var bytes = new AtomicLong();
      for (AgentThread thread : threads) {
        thread
            .executor()
            .execute(() ->
                thread
                    .agent()
                    .trace(
                        imsi,
                        msisdn,
                        duration,
                        seen -> {
                          if (bytes.addAndGet(seen.message().length) <= MAX_TRACE_BYTES) {
                            messages.add(
                                new Trace.Message(
                                    seen.wallMillis(),
                                    seen.peer(),
                                    seen.inbound(),
                                    seen.http() ? new byte[0] : seen.message(),
                                    seen.http() ? seen.message() : new byte[0]));
                          }
                        }));
      }
      Thread.sleep(duration);
      Permit.of(http).require();
      http.json(new Trace(List.copyOf(messages)));
    } finally {
      traces.release();
    }
  }

  private static void acquire(Semaphore limit, String refusal) {
    if (!limit.tryAcquire()) {
      throw new ApiException(ApiException.UNAVAILABLE, refusal);
    }
  }
}
