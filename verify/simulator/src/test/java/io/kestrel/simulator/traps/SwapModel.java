package io.kestrel.simulator.traps;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.SimStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** SIMs on which each swap, edit and deletion happens at one moment. */
final class SwapModel {
  /** {@code ownRate} stands for the whole plan. */
  record Sim(SimStatus status, long successor, long msisdn, boolean barred, long ownRate) {}

  /** Changes the SIMs, by their IMSIs, and says whether it could succeed there. */
  interface Effect extends Predicate<Map<Long, Sim>> {}

  /** A call that was not refused. One whose fate is unknown never ends, and need not happen. */
  record Act(String name, Effect effect, long beganNanos, long endedNanos) {
    static final long NEVER = Long.MAX_VALUE;

    @Override
    public String toString() {
      return "%s from %d to %d".formatted(name, beganNanos, endedNanos);
    }
  }

  private SwapModel() {}

  static Effect swap(long from, long to) {
    return sims -> {
      Sim old = sims.get(from);
      Sim next = sims.get(to);
      if (old != null && old.status == SimStatus.SWAPPED && old.successor == to) {
        return true;
      }
      if (old == null || old.status != SimStatus.ACTIVE || next == null) {
        return false;
      }
      sims.put(to, old);
      sims.put(from, new Sim(SimStatus.SWAPPED, to, Digits.NONE, false, 0));
      return next.status != SimStatus.SWAPPED && next.msisdn == Digits.NONE && !next.barred;
    };
  }

  static Effect edit(long imsi, UnaryOperator<Sim> change) {
    return sims -> sims.computeIfPresent(imsi, (_, sim) -> change.apply(sim)) != null;
  }

  static Effect delete(long imsi) {
    return sims -> sims.remove(imsi) != null;
  }

  /** Whether some order of the acts, which keeps to their times, leads from here to there. */
  static boolean explains(List<Act> acts, Map<Long, Sim> here, Map<Long, Sim> there) {
    long firstEndNanos = acts.stream().mapToLong(Act::endedNanos).min().orElse(Act.NEVER);
    if (firstEndNanos == Act.NEVER && here.equals(there)) {
      return true;
    }
    for (Act first : acts) {
      List<Act> rest = new ArrayList<>(acts);
      rest.remove(first);
      Map<Long, Sim> next = new HashMap<>(here);
      if (first.beganNanos <= firstEndNanos
          && first.effect.test(next)
          && explains(rest, next, there)) {
        return true;
      }
    }
    return false;
  }
}
