package io.kestrel.lab.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.config.Member;
import io.kestrel.lab.Lab;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Reads the agents' metrics in the background, so that no phase grows longer for it. */
final class Scraper implements AutoCloseable {
  private static final long RECENT_NANOS = 500_000_000;
  private static final long WAIT_MILLIS = 300;
  private static final long LIMIT_SECONDS = 20;

  private final Lab lab;
  private final Map<Member, AdminClient> clients = new ConcurrentHashMap<>();
  private CompletableFuture<Counters> last;
  private long lastNanos;

  /** It begins with a reading, since a node's first costs it far more than the later ones. */
  Scraper(Lab lab) {
    this.lab = lab;
    last = start();
  }

  /** For the end of a phase. */
  CompletableFuture<Counters> now() {
    last = start();
    lastNanos = System.nanoTime();
    return last;
  }

  /** For the beginning of one, which its work should not fall into. */
  CompletableFuture<Counters> beforePhase() {
    if (lastNanos == 0 || System.nanoTime() - lastNanos > RECENT_NANOS) {
      now().copy().completeOnTimeout(Counters.NONE, WAIT_MILLIS, TimeUnit.MILLISECONDS).join();
    }
    return last;
  }

  @Override
  public void close() {
    last.join();
    clients.values().forEach(AdminClient::close);
  }

  private CompletableFuture<Counters> start() {
    return CompletableFuture.supplyAsync(this::read, Thread::startVirtualThread)
        .completeOnTimeout(Counters.NONE, LIMIT_SECONDS, TimeUnit.SECONDS);
  }

  /** An agent that does not answer is left out. */
  private Counters read() {
    var counters = new Counters(new HashMap<>());
    for (Member agent : lab.answeringAgents()) {
      AdminClient admin = clients.computeIfAbsent(agent, lab::admin);
      try (InputStream metrics = admin.download("GET", "/metrics", null)) {
        counters.add(agent.name(), new String(metrics.readAllBytes(), UTF_8));
      } catch (IOException | ApiException _) {
        // The run may just have killed it.
      }
    }
    return counters;
  }
}
