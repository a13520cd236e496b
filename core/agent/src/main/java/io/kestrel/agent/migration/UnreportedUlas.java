package io.kestrel.agent.migration;

import io.kestrel.agent.peers.Peers;
import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Request.RegisteredElsewhere;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The old HSS's ULAs that the nodes have yet to hear of, as in a split. Until they have, they may
 * still ask us to cancel that very MME.
 */
final class UnreportedUlas {
  private static final int MAX_PHONES = 1 << 16;
  private static final int MAX_REPEATS_AT_ONCE = 64;

  /** Two reports of the same phone and MME end apart. */
  private static final class Report {
    final long imsi;
    final long hostKey;
    long doneNanos;

    Report(RegisteredElsewhere ulr) {
      imsi = ulr.imsi();
      hostKey = ulr.hostKey();
    }
  }

  /** The last of each IMSI, oldest first. */
  private final SequencedMap<Long, Report> open = new LinkedHashMap<>();

  private final ArrayDeque<Report> failed = new ArrayDeque<>();

  /** A replica that lags may still send a copy from before these, until that copy's deadline. */
  private final ArrayDeque<Report> done = new ArrayDeque<>();

  private final Peers peers;
  private final NodeClient client;
  private int repeats;

  UnreportedUlas(Peers peers, NodeClient client) {
    this.peers = peers;
    this.client = client;
  }

  void report(RegisteredElsewhere ulr) {
    var report = new Report(ulr);
    open.putLast(report.imsi, report);
    if (open.size() > MAX_PHONES) {
      open.pollFirstEntry();
    }
    client.call(ulr, client.nowNanos(), answer -> onAnswer(report, answer));
  }

  boolean has(long imsi, long hostKey) {
    Report report = open.isEmpty() ? null : open.get(imsi);
    return report != null && report.hostKey == hostKey;
  }

  void poll() {
    while (!done.isEmpty()
        && client.nowNanos() - done.getFirst().doneNanos > client.timings().answerNanos()) {
      close(done.remove());
    }
    while (repeats < MAX_REPEATS_AT_ONCE && !failed.isEmpty() && client.reachesAnOwner()) {
      Report report = failed.remove();
      if (!peers.settings().routesAway(report.imsi)) {
        close(report); // Its phone may since have registered here, and moved on.
      } else if (report.equals(open.get(report.imsi))) {
        repeats++;
        client.call(
            new RegisteredElsewhere(report.imsi, report.hostKey, true),
            client.nowNanos(),
            answer -> {
              repeats--;
              onAnswer(report, answer);
            });
      }
    }
  }

  private void onAnswer(Report report, Answer answer) {
    report.doneNanos = client.nowNanos();
    ArrayDeque<Report> queue = answer instanceof Answer.Done ? done : failed;
    queue.add(report);
    if (queue.size() > MAX_PHONES) {
      close(queue.remove());
    }
  }

  private void close(Report report) {
    open.remove(report.imsi, report);
  }
}
