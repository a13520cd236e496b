package io.kestrel.agent.migration;

import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Request;
import java.util.ArrayDeque;

/** Tells the nodes what the old HSS has answered, and repeats that until they have it. */
final class Reports {
  /** About 20 MB of a thread's. */
  static final int MAX_KEPT = 1 << 17;

  /** Repeats leave room for our own subscribers' requests. */
  private static final int MAX_REPEATING = 128;

  /** In this time, agents that have met again hear of each other's routes. */
  private static final long SETTLE_NANOS = 2_000_000_000L;

  interface Report {
    Request request(boolean repeated);
  }

  private record Failed(Report report, long nanos) {}

  private final ArrayDeque<Failed> failed = new ArrayDeque<>();
  private final NodeClient client;
  private long cutOffNanos;
  private boolean wasCutOff;
  private int repeating;

  Reports(NodeClient client) {
    this.client = client;
  }

  /** The first try yields to any registration here since that time. */
  void add(Report report, long sinceNanos) {
    send(report, false, sinceNanos);
  }

  void poll(long nowNanos) {
    if (!failed.isEmpty() && !client.reachesAnOwner()) {
      wasCutOff = true;
      cutOffNanos = nowNanos;
    }
    wasCutOff &= nowNanos - cutOffNanos < SETTLE_NANOS;
    while (!wasCutOff
        && repeating < MAX_REPEATING
        && !failed.isEmpty()
        && nowNanos - failed.getFirst().nanos >= SETTLE_NANOS) {
      repeating++;
      send(failed.removeFirst().report, true, nowNanos);
    }
  }

  private void send(Report report, boolean repeated, long sinceNanos) {
    client.call(
        report.request(repeated),
        sinceNanos,
        answer -> {
          repeating -= repeated ? 1 : 0;
          if (answer instanceof Answer.Done) {
            return;
          }
          failed.add(new Failed(report, client.nowNanos()));
          if (failed.size() > MAX_KEPT) {
            failed.removeFirst();
          }
        });
  }
}
