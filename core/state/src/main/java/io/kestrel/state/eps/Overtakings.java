package io.kestrel.state.eps;

import io.kestrel.protocol.Request;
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
    private final Request.UpdateLocation request;
    private boolean fired;

    private Watch(Request.UpdateLocation request) {
      this.request = request;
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
    watches.add(new Watch(request));
    return watches.getLast();
  }

  boolean isEmpty() {
    return watches.isEmpty();
  }

  /** Whether a ULR of this subscriber waits. */
  boolean has(long imsi) {
    for (int i = 0; i < watches.size(); i++) {
      if (watches.get(i).request.imsi() == imsi) {
        return true;
      }
    }
    return false;
  }

  void fire(Predicate<Request.UpdateLocation> overtaken) {
    watches.forEach(watch -> watch.fired |= overtaken.test(watch.request));
  }
}
