package io.kestrel.simulator.traffic;

import io.kestrel.check.Checker;
import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.world.World;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a jump of some process's clock excuses. A ULR that is under way can look younger by the
 * length of the jump. It may then straggle for that much longer, but takes effect only once.
 *
 * <p>A ULR that its MME has given up may still meet a jump. So the checker keeps it until no copy
 * can be left.
 */
public final class ClockJumps {
  /** Time for a process to read its peers' clocks again. */
  private static final long MISREAD_NANOS = 400 * World.MS;

  private final World world;
  private final Checker checker;
  private final Map<Long, Event.Sent> underWay = new LinkedHashMap<>();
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

  public boolean haveHappened() {
    return misreadByNanos > 0;
  }

  public void onJump(long jumpNanos) {
    misreadByNanos = jumpNanos + (world.nowNanos() < misreadUntilNanos ? misreadByNanos : 0);
    misreadUntilNanos = world.nowNanos() + MISREAD_NANOS;
    underWay.values().forEach(sent -> checker.allowDelay(sent, jumpNanos));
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
    checker.release(sent, world.nowNanos());
  }
}
