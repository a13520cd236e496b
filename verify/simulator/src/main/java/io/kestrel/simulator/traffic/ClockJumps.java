package io.kestrel.simulator.traffic;

import io.kestrel.check.Checker;
import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a jump of some process's clock excuses. A ULR that is under way can look younger by the
 * length of the jump. It may then straggle for that much longer, but takes effect only once.
 *
 * <p>A ULR that its MME has given up may still meet a jump. So the checker keeps it until no copy
 * can be left.
 *
 * <p>A jump also shortens the wait for a ULA or a notice of unknown fate, which may then come out
 * of its turn.
 */
public final class ClockJumps {
  /** Time for a process to read its peers' clocks again. */
  private static final long MISREAD_NANOS = 400 * World.MS;

  /** Requests that are this close may change places even with no jump. */
  private static final long UNORDERED_NANOS = 500 * World.MS;

  private record Jump(long atNanos, long byNanos) {}

  private record Stay(int subscriber, int mme) {
    static Stay of(Event.Sent sent) {
      return new Stay(sent.subject(), sent.party());
    }
  }

  private final World world;
  private final Checker checker;
  private final Map<Long, Event.Sent> underWay = new LinkedHashMap<>();
  private final List<Jump> jumps = new ArrayList<>();
  private final Map<Stay, Long> ulrEndedNanos = new HashMap<>();
  private boolean expected;
  private long misreadUntilNanos;
  private long misreadByNanos;

  ClockJumps(World world, Checker checker) {
    this.world = world;
    this.checker = checker;
  }

  /** Call it before the first ULR of a run that may have jumps. */
  public void expect() {
    expected = true;
  }

  public boolean areExpected() {
    return expected;
  }

  public void onJump(long jumpNanos) {
    jumps.add(new Jump(world.nowNanos(), jumpNanos));
    misreadByNanos = jumpNanos + (world.nowNanos() < misreadUntilNanos ? misreadByNanos : 0);
    misreadUntilNanos = world.nowNanos() + MISREAD_NANOS;
    underWay.values().forEach(sent -> checker.allowDelay(sent, jumpNanos));
  }

  /**
   * Whether a clock can have taken a message for dead that arrives now, and was caused no earlier
   * than this.
   */
  boolean mayHaveOutwaited(long causedNanos) {
    long nowNanos = world.nowNanos();
    long waitNanos = Timings.DEFAULT.quietNanos();
    long gainedNanos =
        jumps.stream()
            .filter(jump -> causedNanos < jump.atNanos + MISREAD_NANOS)
            .filter(jump -> nowNanos < jump.atNanos + MISREAD_NANOS + waitNanos + jump.byNanos)
            .mapToLong(Jump::byNanos)
            .sum();
    return gainedNanos > 0 && nowNanos - causedNanos + gainedNanos >= waitNanos;
  }

  /** Spares this subscriber the checker's next look at what its MMEs last heard. */
  public void excuseOrder(int subscriber) {
    checker.excuseOrder(subscriber);
  }

  /** A PUR that looks older by a jump can count as having come just before its MME's last ULR. */
  Outcome believed(Event.Sent sent, Outcome outcome) {
    return sent.procedure() == Procedure.PURGE
            && outcome == Outcome.SUCCESS
            && mayLookOlderThanItsUlr(sent)
        ? Outcome.IN_DOUBT
        : outcome;
  }

  private boolean mayLookOlderThanItsUlr(Event.Sent pur) {
    long agedNanos =
        jumps.stream().filter(jump -> jump.atNanos >= pur.nanos()).mapToLong(Jump::byNanos).sum();
    Stay stay = Stay.of(pur);
    long endedNanos = ulrEndedNanos.getOrDefault(stay, Long.MIN_VALUE);
    return agedNanos > 0
        && (endedNanos >= pur.nanos() - agedNanos - UNORDERED_NANOS
            || underWay.values().stream().map(Stay::of).anyMatch(stay::equals));
  }

  void onSent(Event.Sent sent) {
    if (expected && sent.procedure() == Procedure.REGISTER) {
      underWay.put(sent.call(), sent);
      checker.keep(sent);
      checker.allowDelay(sent, sent.nanos() < misreadUntilNanos ? misreadByNanos : 0);
    }
  }

  void onEnded(Event.Sent sent, Outcome outcome) {
    if (!underWay.containsKey(sent.call())) {
      return;
    }
    if (outcome == Outcome.IN_DOUBT) {
      world.after(Timings.DEFAULT.answerNanos(), () -> release(sent));
    } else {
      release(sent);
    }
  }

  private void release(Event.Sent sent) {
    underWay.remove(sent.call());
    ulrEndedNanos.put(Stay.of(sent), world.nowNanos());
    checker.release(sent, world.nowNanos());
  }
}
