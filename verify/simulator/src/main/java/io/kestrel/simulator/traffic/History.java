package io.kestrel.simulator.traffic;

import io.kestrel.check.Checker;
import io.kestrel.check.Conditions;
import io.kestrel.check.Event;
import io.kestrel.check.Fault;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Range;
import io.kestrel.check.Verdict;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.World;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/** Gives each event to the checker as it happens, and throws at the first violation. */
public final class History {
  private final World world;
  private final int subscribers;
  private final Checker checker;
  private final LostSlots slots;

  private final ClockJumps jumps;
  private final SplitLimits limits;
  private final Map<Long, Event.Sent> open = new HashMap<>();
  private final BitSet disturbedSites = new BitSet();

  private long lastCall;
  private long violations;
  private long lossEndNanos = -1;

  public History(World world, int subscribers, Tuning tuning) {
    this.world = world;
    this.subscribers = subscribers;
    slots = new LostSlots(world);

    limits = new SplitLimits(subscribers, tuning);
    long stragglerNanos = Timings.DEFAULT.stragglerNanos() + World.MS;
    checker = new Checker(Conditions.strict(new Range(0, subscribers), stragglerNanos), slots);
    jumps = new ClockJumps(world, checker);
  }

  public LostSlots slots() {
    return slots;
  }

  public ClockJumps jumps() {
    return jumps;
  }

  public void mark(Fault fault, int site) {
    switch (fault) {
      case NODE_STOPPED, DISK_LOST, DISTURBED -> disturbedSites.set(site);
      case SERVING -> disturbedSites.clear(site);
      case SPLIT, ISOLATED, HEALED -> {}
    }
    add(new Event.Marked(world.nowNanos(), fault, site));
  }

  /** Follows the cluster's nodes from now on. */
  public void watch(Cluster cluster) {

    limits.watch(cluster);
    cluster.onNodeEnd(this::onNodeEnd);
    cluster.onRebuild(node -> slots.onGivenUp(node.site()));
  }

  private void onNodeEnd(NodeHost node) {

    slots.onNodeEnd(node);
    limits.onRestart(node.site());
    mark(Fault.NODE_STOPPED, node.site());
  }

  /** Requests were held for this long on their way to an agent, which takes them as new. */
  public void onRequestsDelayed(long nanos) {
    add(new Event.Stalled(world.nowNanos(), nanos));
  }

  /** Says whether the faults in force are such as may lose changes: a waiver, or two lost disks. */
  public void setLosingChanges(boolean losing) {
    lossEndNanos = losing ? Long.MAX_VALUE : Math.min(lossEndNanos, world.nowNanos());
  }

  public boolean mayHaveLostChangesSince(long nanos) {
    return lossEndNanos >= nanos;
  }

  public void quiet() {
    add(new Event.Quiet(world.nowNanos()));
  }

  public boolean isIdle() {
    return open.isEmpty();
  }

  public List<Verdict> verdicts() {
    return checker.verdicts();
  }

  SplitLimits limits() {
    return limits;
  }

  long sent(Procedure procedure, int subject, int party, int site) {
    var sent = new Event.Sent(world.nowNanos(), ++lastCall, procedure, subject, party, site);
    open.put(sent.call(), sent);
    trace(sent.call(), () -> "is sent");
    if (!isForModel(sent)) {
      check(sent);
      jumps.onSent(sent);
    }
    return sent.call();
  }

  void ended(long call, Outcome outcome, int value) {
    trace(call, () -> outcome + " " + value);
    Event.Sent sent = close(call);
    if (isForModel(sent)) {
      return;
    }
    // The checker demands nothing of a disturbed site, which is the way to excuse one call.
    boolean excused =
        sent.procedure() == Procedure.AUTHENTICATE
            && outcome != Outcome.SUCCESS
            && !disturbedSites.get(sent.site())
            && limits.excuse(sent, value, world.nowNanos());
    if (excused) {
      mark(Fault.DISTURBED, sent.site());
    }
    check(new Event.Ended(world.nowNanos(), call, jumps.believed(sent, outcome), value));
    jumps.onEnded(sent, outcome);
    if (excused) {
      mark(Fault.SERVING, sent.site());
    }
  }

  void vectors(long call, long[] sqns) {
    trace(call, () -> "gets " + Arrays.stream(sqns).mapToObj(Phones::name).toList());

    slots.onVectors(close(call));
    check(new Event.Vectors(world.nowNanos(), call, sqns));
  }

  void imsVector(long call, long sqn) {
    trace(call, () -> "gets " + sqn);
    close(call);
    check(new Event.Vectors(world.nowNanos(), call, new long[] {sqn}));
  }

  void cancelled(int subscriber, int mme) {
    if (subscriber < subscribers) {
      add(new Event.Cancelled(world.nowNanos(), subscriber, mme));
    }
  }

  void add(Event event) {
    world.trace(() -> event.toString().replaceFirst("nanos=\\d+(, )?", ""));
    check(event);
  }

  void trace(long call, Supplier<String> what) {
    world.trace(() -> {
      Event.Sent sent = Objects.requireNonNull(open.get(call));
      return "#%d %s subscriber=%d by %d at %c %s"
          .formatted(
              call, sent.procedure(), sent.subject(), sent.party(), 'a' + sent.site(), what.get());
    });
  }

  private static boolean isForModel(Event.Sent sent) {
    return Customers.includes(sent.subject());
  }

  private Event.Sent close(long call) {
    return Objects.requireNonNull(open.remove(call));
  }

  private void check(Event event) {
    checker.accept(event);
    if (checker.violations() > violations) {
      violations = checker.violations();
      for (Verdict verdict : checker.verdicts()) {
        if (verdict.violations() > 0) {
          throw new Violation(verdict.promise() + " " + verdict.evidence().getFirst());
        }
      }
    }
  }
}
