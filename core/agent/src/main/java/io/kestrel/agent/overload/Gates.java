package io.kestrel.agent.overload;

import io.kestrel.agent.app.Handler.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/** A gate for each class that our nodes serve. They share one window. */
final class Gates {
  private static final List<RequestClass> KINDS =
      List.of(
          RequestClass.AUTHENTICATION,
          RequestClass.UPDATE,
          RequestClass.QUERY,
          RequestClass.ROUTING);

  final Room room;
  private final List<Gate> byKind = new ArrayList<>();
  private final Gate[] byWork = new Gate[Work.values().length];

  /** The gate whose turn it is, and how many calls it may still start in that. */
  private int serving;

  private int servingLeft;

  Gates(int window, BiFunction<RequestClass, Room, Gate> newGate) {
    room = new Room(window);
    KINDS.forEach(kind -> byKind.add(newGate.apply(kind, room)));
    for (Work work : Work.values()) {
      byWork[work.ordinal()] = of(RequestClass.of(work));
    }
    of(RequestClass.AUTHENTICATION).giveWayTo(of(RequestClass.UPDATE));
  }

  Gate of(Work work) {
    return byWork[work.ordinal()];
  }

  Gate of(RequestClass kind) {
    return byKind.get(kind.ordinal());
  }

  void setLastResort(boolean lastResort) {
    of(RequestClass.AUTHENTICATION).setLastResort(lastResort);
    of(RequestClass.UPDATE).setLastResort(lastResort);
  }

  boolean areEmpty() {
    for (int i = 0; i < byKind.size(); i++) {
      if (!byKind.get(i).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  void startInShares(long nowNanos) {
    for (int idle = 0; idle <= byKind.size() && room.isLeft(); ) {
      if (servingLeft > 0 && byKind.get(serving).startNext(nowNanos)) {
        servingLeft--;
        idle = 0;
      } else {
        serving = (serving + 1) % byKind.size();
        servingLeft = byKind.get(serving).kind().share;
        idle++;
      }
    }
  }
}
