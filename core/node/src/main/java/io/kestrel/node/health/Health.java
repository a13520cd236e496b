package io.kestrel.node.health;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.link.Neighbours;
import io.kestrel.node.link.ToShard.Condition;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Relief;
import io.kestrel.protocol.Topology;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A shard's part in finding out that its node is slow, or its site far. Each measures itself in
 * windows, and tells the node's first shard. That one tells all others, with the {@link Judge}'s
 * verdict.
 */
public final class Health {
  private static final long LEAST_WINDOW_NANOS = 250_000_000;

  public final Sickness sickness;

  private final Context context;
  private final Neighbours neighbours;
  private final Consumer<String> say;
  private final long windowNanos;
  private final Turns turns = new Turns();
  private final Reports reports;
  private final Judge judge;
  private final Delays delays;
  private Relief relief = Relief.NONE;
  private boolean far;

  /** As of the last window. */
  private boolean othersCopy;

  /** The operator has told this node to give all its work away. A restart ends that. */
  private boolean drained;

  /** A window is a third of {@code settleNanos}, which makes a second. */
  public Health(Context context, Neighbours neighbours, long settleNanos, Consumer<String> say) {
    this.context = context;
    this.neighbours = neighbours;
    this.say = say;
    windowNanos = Math.max(settleNanos / 3, LEAST_WINDOW_NANOS);
    long freshNanos = Judge.FRESH_WINDOWS * windowNanos;
    reports = new Reports(context.self, node -> neighbours.nanosSinceAnswered(node) < freshNanos);
    judge = new Judge(context, neighbours::isDrained, reports);
    delays = new Delays(context);
    sickness = new Sickness(context, neighbours);
  }

  public void reconfigure(Topology topology) {
    reports.reconfigure(topology);
    sickness.reconfigure(topology);
  }

  public void setDrained(boolean drained) {
    this.drained = drained;
  }

  public boolean givesUp(Relief work) {
    return drained
        || sickness.isSick()
        || relief.includes(work)
        || (far && work == Relief.OWNERSHIP);
  }

  /** Takes the time since the last turn ended. Returns whether to call {@link #endWindow}. */
  public boolean onTurn(long turnNanos) {
    turns.add(turnNanos, context.total(Stat.CALLS));
    return turns.windowNanos() >= windowNanos;
  }

  /** See {@link Symptoms#observe}. */
  public void observe(long flushingBatch, boolean snapshotsHang) {
    sickness.observe(flushingBatch, snapshotsHang, othersCopy || turns.includeCopying());
  }

  /** This shard is sending or receiving a whole partition, which makes long turns. */
  public void onCopying() {
    turns.onCopying();
  }

  public void endWindow(long tableBytes, long roomBytes, boolean siteIsOverloaded) {
    int windows = (int) (turns.windowNanos() / windowNanos);
    turns.endWindow();
    delays.endWindow(neighbours.echoNanos, neighbours.echoes);
    sickness.onWindow();
    othersCopy =
        Stream.concat(reports.ofOwnShards(), reports.ofNodes(_ -> true))
            .anyMatch(Condition::copying);
    List<Long> roundTrips = neighbours.takeLeastRoundTrips();
    if (!context.level().atLeast(Level.V7)) {
      return;
    }
    var shard =
        new Condition(
            turns.latePercent(),
            turns.busy.percent(),
            turns.includeCopying(),
            tableBytes,
            roomBytes,
            roundTrips,
            relief,
            far);
    if (isFirst(context.self)) {
      Condition node = reports.ofOwnShards().reduce(shard, Condition::plus);
      judge.onWindow(node, siteIsOverloaded, windows);
      Condition judged = node.with(judge.relief(), judge.isFar());
      follow(judged);
      neighbours.broadcast(judged);
    } else {
      neighbours.all().stream()
          .filter(one -> isFirst(one.endpoint()))
          .forEach(first -> first.send(shard));
    }
  }

  public void onCondition(Endpoint sender, Condition condition) {
    reports.add(sender, condition);
    if (isFirst(sender)) {
      follow(condition);
    }
  }

  public List<Counter> counters() {
    return Stream.concat(verdicts().stream(), delays.counters().stream()).toList();
  }

  private List<Counter> verdicts() {
    long leftWindows = Math.max(judge.leftWindows(), sickness.leftWindows());
    return List.of(
        new Counter("late_percent", turns.latePercent()),
        new Counter("busy_percent", turns.busy.percent()),
        new Counter("probation_step", (sickness.isSick() ? Relief.PARTITIONS : relief).step()),
        new Counter("probation_left_seconds", leftWindows * windowNanos / 1_000_000_000),
        new Counter("sick", sickness.isSick() ? 1 : 0),
        new Counter("site_far", far ? 1 : 0));
  }

  private void follow(Condition node) {
    if (node.relief() != relief) {
      say.accept(
          node.relief() == Relief.NONE
              ? "this node's probation has ended"
              : "this node is on probation as slow, and gives up " + node.relief().work());
    }
    if (node.far() != far) {
      say.accept(
          node.far() ? "this site is far, and gives up ownership" : "this site is near again");
    }
    relief = node.relief();
    far = node.far();
  }

  private boolean isFirst(Endpoint shard) {
    return shard.thread() == 0 && reports.isOwn(shard);
  }
}
