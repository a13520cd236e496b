package io.kestrel.simulator.traffic;

import io.kestrel.check.Checker;
import io.kestrel.check.Conditions;
import io.kestrel.check.Event;
import io.kestrel.check.Fault;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Promise;
import io.kestrel.check.Range;
import io.kestrel.check.Verdict;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/** Gives each event to the checker as it happens, and throws at the first violation. */
public final class History {
  /** No fault delays a request for longer on its way to an agent. */
  public static final long MAX_DELAY_TO_AGENT_NANOS = 100 * World.MS;

  /** The order of ULAs and cancels trusts the rate of clocks. Nothing else may. */
  private static final Set<Promise> NEED_STEADY_CLOCKS =
      Set.of(Promise.REPLACED_IS_CANCELLED, Promise.REGISTERED_IS_NOT_CANCELLED);

  private final World world;
  private final Checker checker;
  private final boolean steadyClocks;
  private final Map<Long, Event.Sent> open = new HashMap<>();
  private long lastCall;
  private long violations;

  public History(World world, int subscribers, boolean steadyClocks) {
    this.world = world;
    this.steadyClocks = steadyClocks;
    long stragglerNanos =
        steadyClocks
            ? Timings.DEFAULT.stragglerNanos() + MAX_DELAY_TO_AGENT_NANOS + World.MS
            : 3600 * World.SECOND;
    checker = new Checker(Conditions.strict(new Range(0, subscribers), stragglerNanos));
  }

  public void mark(Fault fault, int site) {
    add(new Event.Marked(world.nowNanos(), fault, site));
  }

  public void quiet() {
    add(new Event.Quiet(world.nowNanos()));
  }

  public boolean isIdle() {
    return open.isEmpty();
  }

  public boolean hasSteadyClocks() {
    return steadyClocks;
  }

  public List<Verdict> verdicts() {
    return checker.verdicts();
  }

  long sent(Procedure procedure, int subject, int party, int site) {
    var sent = new Event.Sent(world.nowNanos(), ++lastCall, procedure, subject, party, site);
    open.put(sent.call(), sent);
    trace(sent.call(), () -> "is sent");
    check(sent);
    return sent.call();
  }

  void ended(long call, Outcome outcome, int value) {
    trace(call, () -> outcome + " " + value);
    open.remove(call);
    check(new Event.Ended(world.nowNanos(), call, outcome, value));
  }

  void vectors(long call, long[] sqns) {
    trace(call, () -> "gets " + Arrays.stream(sqns).mapToObj(Phones::name).toList());
    open.remove(call);
    check(new Event.Vectors(world.nowNanos(), call, sqns));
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

  private void check(Event event) {
    checker.accept(event);
    if (checker.violations() > violations) {
      violations = checker.violations();
      for (Verdict verdict : checker.verdicts()) {
        boolean excused = !steadyClocks && NEED_STEADY_CLOCKS.contains(verdict.promise());
        if (verdict.violations() > 0 && !excused) {
          throw new Violation(verdict.promise() + " " + verdict.evidence().getFirst());
        }
      }
    }
  }
}
