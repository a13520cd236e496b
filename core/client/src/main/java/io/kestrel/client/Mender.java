package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.SwapIntent;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has every stored number lead to its subscriber again after a loss of changes, and then ends the
 * partitions' doubts. It keeps nothing: if its agent dies, the doubts remain, and a shard asks
 * another.
 */
final class Mender {
  /** With {@link #CHECKS_A_STEP}, that is 50,000 subscribers a second. */
  private static final long STEP_NANOS = 10_000_000;

  private static final int CHECKS_A_STEP = 500;
  private static final int MAX_OPEN_CHECKS = 4096;
  private static final int MAX_OPEN_SCANS = 8;

  /** After a refusal, the cluster has other work or a fault. */
  private static final long PAUSE_NANOS = 200_000_000;

  private final NodeClient client;
  private final ReplicaMap replicas;
  private final Consumer<String> log;
  private final Set<SwapIntent> finishing = new HashSet<>();
  private final Set<Integer> searching = new HashSet<>();
  private @Nullable Round round;
  private long dueNanos;

  Mender(NodeClient client, ReplicaMap replicas, Consumer<String> log) {
    this.client = client;
    this.replicas = replicas;
    this.log = log;
  }

  /**
   * One round serves all partitions, so only the first that is in doubt can start it. Below level
   * 9, an owner also asks so for its swaps.
   */
  void onAsked(int partition) {
    if (FormerSwap.mayBeOpen(client) && searching.add(partition)) {
      FormerSwap.endAllIn(client, partition, 0, () -> searching.remove(partition));
    }
    List<Maintenance.EndDoubt> doubts = replicas.doubts();
    if (round == null && !doubts.isEmpty() && doubts.getFirst().partition() == partition) {
      round = new Round(doubts);
      dueNanos = client.nowNanos();
    }
  }

  /** If a step fails, the owner asks again. */
  void finish(SwapIntent intent) {
    if (finishing.add(intent)) {
      new OpenSwap(client, intent, _ -> finishing.remove(intent)).finish();
    }
  }

  void tick() {
    if (round == null || client.nowNanos() - dueNanos < 0) {
      return;
    }
    dueNanos = client.nowNanos() + STEP_NANOS;
    List<Maintenance.EndDoubt> doubts = replicas.doubts();
    if (!round.doubts.containsAll(doubts)) {
      round = null; // A later loss needs all subscribers read again.
    } else if (client.reachesEveryOwner() && (doubts.isEmpty() || !round.step())) {
      round = null;
    }
  }

  /** One reading of all subscribers. It ends only doubts that were there when it began. */
  private final class Round {
    final List<Maintenance.EndDoubt> doubts;
    private final Queue<Provision.Scan> scans = new ArrayDeque<>();
    private final Queue<Subscriber> unchecked = new ArrayDeque<>();
    private final Queue<Maintenance.EndDoubt> ends;
    private final long beganNanos = client.nowNanos();
    private int openScans;
    private int openChecks;
    private int openEnds;
    private long restored;

    Round(List<Maintenance.EndDoubt> doubts) {
      this.doubts = doubts;
      ends = new ArrayDeque<>(doubts);
      for (int partition = 0; partition < client.topology().partitions(); partition++) {
        scans.add(scanOf(partition, 0));
      }
    }

    /** Returns false if nothing is left to do. */
    boolean step() {
      // The doubts of one loss arrive one by one, and a put on a lost claim may be under way.
      if (client.nowNanos() - beganNanos < 2 * client.timings().callNanos()) {
        return true;
      }
      if (!scans.isEmpty() && openScans < MAX_OPEN_SCANS && unchecked.size() < MAX_OPEN_CHECKS) {
        Provision.Scan scan = scans.remove();
        openScans++;
        client.readPace().await(scan.partition(), scan.rows(), () -> scan(scan));
      }
      for (int i = 0; i < CHECKS_A_STEP && openChecks < MAX_OPEN_CHECKS; i++) {
        if (!unchecked.isEmpty()) {
          check(unchecked.remove());
        }
      }
      if (scans.size() + openScans + unchecked.size() + openChecks > 0) {
        return true;
      }
      while (!ends.isEmpty()) {
        end(ends.remove());
      }
      return openEnds > 0;
    }

    private void scan(Provision.Scan scan) {
      client.call(
          scan,
          client.nowNanos(),
          answer -> {
            openScans--;
            if (!(answer instanceof Answer.Page page) || !page.withheld().unread().isEmpty()) {
              tryLater(scans, scan);
              return;
            }
            page.subscribers().stream()
                .map(SubscriberState::subscriber)
                .filter(each -> !each.claimedKeys().isEmpty())
                .forEach(unchecked::add);
            if (page.nextRow() >= 0) {
              scans.add(scanOf(scan.partition(), page.nextRow()));
            }
          });
    }

    private void check(Subscriber stored) {
      openChecks++;
      Provisioning.mendNumber(
          client,
          stored,
          answer -> {
            openChecks--;
            if (answer instanceof Answer.Claim holder) {
              part(stored, holder.imsi());
            } else if (answer instanceof Answer.Done) {
              restored++;
            } else if (!Refusal.CONFLICT.matches(answer)) {
              tryLater(unchecked, stored);
            }
          });
    }

    /**
     * Of two holders, one whose partition has lost nothing got the number by an acknowledged write,
     * so the other had given it up. If both have lost changes, the number moved among those, and
     * whoever gets its texts keeps it.
     */
    private void part(Subscriber stored, long claimant) {
      String number = "+" + Digits.unpack(stored.msisdn());
      if (!isDoubted(claimant) && !isDoubted(stored.imsi())) {
        log.accept(
            "%s belongs to both %s, which gets its texts, and %s: change one's number"
                .formatted(number, Digits.unpack(claimant), Digits.unpack(stored.imsi())));
        return;
      }
      long former = isDoubted(stored.imsi()) ? stored.imsi() : claimant;
      long keeper = former == claimant ? stored.imsi() : claimant;
      openChecks++;
      new Provisioning(client)
          .takeNumberFrom(
              former,
              keeper,
              stored.msisdn(),
              answer -> {
                openChecks--;
                if (answer instanceof Answer.Stored) {
                  log.accept(
                      "%s had %s beside %s after a loss of changes, and now has no number"
                          .formatted(Digits.unpack(former), number, Digits.unpack(keeper)));
                }
                if (!Refusal.SWAPPED.matches(answer)) {
                  tryLater(unchecked, stored);
                }
              });
    }

    private boolean isDoubted(long imsi) {
      int partition = client.topology().partitionOf(imsi);
      return doubts.stream().anyMatch(doubt -> doubt.partition() == partition);
    }

    private void end(Maintenance.EndDoubt end) {
      openEnds++;
      client.call(
          end,
          client.nowNanos(),
          answer -> {
            openEnds--;
            if (!(answer instanceof Answer.Done)) {
              tryLater(ends, end);
            } else if (end.equals(doubts.getFirst())) {
              log.accept("after a loss of changes, " + restored + " numbers were mended");
            }
          });
    }

    private <T> void tryLater(Queue<T> queue, T work) {
      queue.add(work);
      dueNanos = client.nowNanos() + PAUSE_NANOS;
    }
  }

  private static Provision.Scan scanOf(int partition, int row) {
    return new Provision.Scan(partition, row, Provision.Scan.MAX_ROWS, true, false);
  }
}
