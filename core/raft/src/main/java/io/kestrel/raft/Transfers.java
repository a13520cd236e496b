package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole states that one thread's replicas are sending. They go one after another, in evenly
 * spaced chunks, and slow down once these queue anywhere: entries and heartbeats share their links.
 */
public final class Transfers {
  /** To one receiver, which holds each in memory until its disk has it. */
  private static final int MAX_OPEN = 4;

  private static final int MIN_WINDOW_CHUNKS = 8;
  private static final int MAX_WINDOW_CHUNKS = SnapshotSender.MAX_UNCONFIRMED;

  /** About 270 MB a second. Two such sources fill the thread that receives them. */
  private static final long MIN_GAP_NANOS = 200_000;

  /** About 100 MB a second, which takes a tenth of the thread. */
  private static final long BUSY_GAP_NANOS = 500_000;

  /** Only a turn that follows a long one sends so many. */
  private static final int CHUNKS_PER_TURN = 8;

  private final Pace pace;
  private final Encoder scratch = new Encoder();
  private final List<Way> ways = Stream.generate(Way::new).limit(SITES).toList();
  private int open;
  private boolean busy;

  /** The transfers to one site. Only the last has chunks left to send. */
  private final class Way {
    final List<SnapshotSender> senders = new ArrayList<>();

    /** No further state goes to their receivers, so that few logs are long at a time. */
    final List<SnapshotSender> withLongLogs = new ArrayList<>();

    int windowChunks;
    int confirmedChunks;
    boolean anyWasPrompt;
    long leastTripNanos;
    long dueNanos;

    void begin(SnapshotSender sender, long nowNanos) {
      long idleNanos = nowNanos - dueNanos;
      if (senders.isEmpty() && (windowChunks == 0 || idleNanos > pace.electionNanos())) {
        windowChunks = MIN_WINDOW_CHUNKS;
        leastTripNanos = Long.MAX_VALUE;
        dueNanos = nowNanos;
      }
      senders.add(sender);
    }

    void proceed(long nowNanos) {
      if (senders.isEmpty()) {
        return;
      }
      long tripNanos = Math.min(leastTripNanos, pace.roundTripNanos());
      long gapNanos = Math.max(busy ? BUSY_GAP_NANOS : MIN_GAP_NANOS, tripNanos / windowChunks);
      for (int i = 0; i < CHUNKS_PER_TURN && nowNanos - dueNanos >= 0 && hasRoom(); i++) {
        senders.getLast().sendNext(scratch);
        dueNanos = nowNanos - Math.min(nowNanos - dueNanos, CHUNKS_PER_TURN * gapNanos) + gapNanos;
      }
    }

    /** A pause at either end delays some chunks of a window, and a queue delays them all. */
    void onConfirmed(long tripNanos) {
      leastTripNanos = Math.min(leastTripNanos, tripNanos);
      anyWasPrompt |= tripNanos - leastTripNanos < pace.roundTripNanos() / 3;
      if (++confirmedChunks >= windowChunks) {
        int wanted = anyWasPrompt ? windowChunks * 3 / 2 : windowChunks * 2 / 3;
        windowChunks = Math.clamp(wanted, MIN_WINDOW_CHUNKS, MAX_WINDOW_CHUNKS);
        confirmedChunks = 0;
        anyWasPrompt = false;
      }
    }

    private boolean hasRoom() {
      int unconfirmed = 0;
      for (int i = 0; i < senders.size(); i++) {
        unconfirmed += senders.get(i).unconfirmed();
      }
      return unconfirmed < windowChunks && senders.getLast().canSend();
    }
  }

  public Transfers(Pace pace) {
    this.pace = pace;
  }

  /** Sends what is due. Call it once a turn. */
  public void proceed(long nowNanos) {
    for (int site = 0; open > 0 && site < SITES; site++) {
      ways.get(site).proceed(nowNanos);
    }
  }

  /** A thread that has many calls to serve sends more slowly. */
  public void setBusy(boolean busy) {
    this.busy = busy;
  }

  public boolean areUnderWay() {
    return open > 0;
  }

  boolean hasRoomFor(int site, @Nullable Endpoint receiver) {
    Way way = ways.get(site);
    Predicate<SnapshotSender> same = one -> Objects.equals(one.receiver, receiver);
    return way.withLongLogs.stream().noneMatch(same)
        && (way.senders.isEmpty()
            || (way.senders.getLast().hasSentAll()
                && way.senders.stream().filter(same).count() < MAX_OPEN));
  }

  void setLongLog(int site, SnapshotSender sender, boolean isLong) {
    if (isLong) {
      ways.get(site).withLongLogs.add(sender);
    } else {
      ways.get(site).withLongLogs.remove(sender);
    }
  }

  void begin(int site, SnapshotSender sender, long nowNanos) {
    open++;
    ways.get(site).begin(sender, nowNanos);
  }

  void onConfirmed(int site, long tripNanos) {
    ways.get(site).onConfirmed(tripNanos);
  }

  void end(int site, SnapshotSender sender) {
    open--;
    ways.get(site).senders.remove(sender);
  }
}
