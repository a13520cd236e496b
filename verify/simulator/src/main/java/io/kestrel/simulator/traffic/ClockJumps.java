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
 * <p>A ULR that its MME has given up may still meet a jump. So each has a twin in the history,
 * under the negative of its number, which ends with it if it has an answer. Otherwise the twin ends
 * as refused once no copy can be left, unless a clock has jumped meanwhile.
 */
public final class ClockJumps {
  /** Time for a process to read its peers' clocks again. */
  private static final long MISREAD_NANOS = 400 * World.MS;

  private final World world;
  private final Checker checker;
  private final Map<Long, Event.Sent> twins = new LinkedHashMap<>();
  private final Map<Long, Event.Sent> open = new LinkedHashMap<>();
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
    open.values().forEach(sent -> checker.allowDelay(sent, jumpNanos));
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
      open.put(sent.call(), sent);
      long allowedNanos = sent.nanos() < misreadUntilNanos ? misreadByNanos : 0;
      checker.allowDelay(twin, allowedNanos);
      checker.allowDelay(sent, allowedNanos);
    }
  }

  void onEnded(Event.Sent sent, Outcome outcome) {
    if (open.remove(sent.call()) == null) {
      return;
    }
    if (outcome != Outcome.IN_DOUBT) {
      endTwin(sent, false);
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
