package io.kestrel.agent.overload;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One host's share of the load, on one connection. */
public final class Sender {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long BURST_NANOS = SECOND_NANOS / 10;

  final OverloadReport report;
  @Nullable Repeats repeats;
  @Nullable LargeAnswers pacer;
  private final List<WaitingRequests> backlogs = new ArrayList<>();
  final long connection;
  private long paidUntilNanos;

  /** Whether its connection would end before a call that started now. */
  boolean leaving;

  public Sender(long connection, long nowNanos) {
    this.connection = connection;
    paidUntilNanos = nowNanos;
    report = new OverloadReport(nowNanos);
  }

  WaitingRequests backlog(int gate) {
    while (backlogs.size() <= gate) {
      backlogs.add(new WaitingRequests(this));
    }
    return backlogs.get(gate);
  }

  /** From now on its requests are refused, also those that wait. */
  public void leave() {
    leaving = true;
  }

  /** Brings it into the processor's cache. The result means nothing. */
  public int fetch() {
    return report.isInForce() ? 1 : 0;
  }

  public boolean hasRoomForAnswers() {
    return pacer == null || pacer.hasRoom();
  }

  boolean isBehind() {
    return pacer != null && pacer.isBehind();
  }

  boolean isSample(int endToEndId, long nowNanos) {
    return repeats != null && repeats.isSample(endToEndId, nowNanos);
  }

  /** Counts a request, unless it is beyond the rate. A rate of 0 is no limit. */
  public boolean isWithin(int perSecond, Arrival arrival) {
    if (perSecond == 0) {
      return true;
    }
    // What gathered in our socket during a stall of ours was no burst of the sender's.
    long dueNanos = arrival.arrivedNanos + Math.max(0, paidUntilNanos - arrival.arrivedNanos);
    if (dueNanos - arrival.readNanos > BURST_NANOS) {
      return false;
    }
    paidUntilNanos = dueNanos + SECOND_NANOS / perSecond;
    return true;
  }
}
