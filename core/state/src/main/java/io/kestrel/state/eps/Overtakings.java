package io.kestrel.state.eps;

import io.kestrel.protocol.Request;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.UlrEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells the ULRs that wait at this replica when a newer one has taken effect. It is no part of the
 * replicated state. A watch that a snapshot cuts off merely never fires.
 */
public final class Overtakings {
  /** One waiting ULR's watch on its subscriber. */
  public final class Watch {
    private final UlrEntry ulr;
    private boolean fired;

    private Watch(UlrEntry ulr) {
      this.ulr = ulr;
    }

    public boolean hasFired() {
      return fired;
    }

    public void close() {
      watches.remove(this);
    }
  }

  private final List<Watch> watches = new ArrayList<>();

  public Watch watch(Request.UpdateLocation request) {
    watches.add(new Watch(UlrEntry.of(Command.NO_SITE, request)));
    return watches.getLast();
  }

  /** Whether a ULR of this subscriber waits. */
  boolean has(long imsi) {
    for (int i = 0; i < watches.size(); i++) {
      if (watches.get(i).ulr.imsi == imsi) {
        return true;
      }
    }
    return false;
  }

  void fire(Predicate<UlrEntry> overtaken) {
    watches.forEach(watch -> watch.fired |= overtaken.test(watch.ulr));
  }
}
