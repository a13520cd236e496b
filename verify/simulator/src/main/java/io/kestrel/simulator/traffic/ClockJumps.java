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
 * length of the jump. It may then straggle for that much longer, or take effect a second time.
 *
 * <p>So each ULR has a twin in the history, under the negative of its number. The twin ends as
 * refused once no copy can be left, unless a clock has jumped meanwhile.
 */
public final class ClockJumps {
  /** Time for a process to read its peers' clocks again. */
  private static final long MISREAD_NANOS = 400 * World.MS;

  private final World world;
  private final Checker checker;
  private final Map<Long, Event.Sent> twins = new LinkedHashMap<>();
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
    twins.values().forEach(twin -> checker.allowDelay(twin, jumpNanos));
  }

  void onSent(Event.Sent sent) {
    if (expected && sent.procedure() == Procedure.REGISTER) {
      var twin =
          new Event.Sent(
              sent.nanos(),
              -sent.call(),
              sent.procedure(),
              sent.subject(),
              sent.party(),
              sent.site());
      twins.put(sent.call(), twin);
      checker.accept(twin);
      checker.allowDelay(twin, sent.nanos() < misreadUntilNanos ? misreadByNanos : 0);
    }
  }

  void onEnded(Event.Sent sent, Outcome outcome) {
    if (!twins.containsKey(sent.call())) {
      return;
    }
    if (outcome == Outcome.REFUSED) {
      endTwin(sent, false); // Busy means that nothing happened, whatever the clocks do.
    } else {
      world.after(
          Timings.DEFAULT.answerNanos(), () -> endTwin(sent, sent.nanos() < misreadUntilNanos));
    }
  }

  private void endTwin(Event.Sent sent, boolean inDoubt) {
    twins.remove(sent.call());
    Outcome fate = inDoubt ? Outcome.IN_DOUBT : Outcome.REFUSED;
    checker.accept(new Event.Ended(world.nowNanos(), -sent.call(), fate, 0));
  }
}
