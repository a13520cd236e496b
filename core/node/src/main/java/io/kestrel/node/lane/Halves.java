package io.kestrel.node.lane;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.Issuers;
import java.util.function.IntSupplier;

/**
 * Keeps a lane off the half of the INDs that a former holder of its replica may still be using.
 * That one stays below the ceiling, so cards would refuse its vectors on an IND that both use. A
 * count of restarts selects a half by its lowest bit. See journal/halves-of-the-inds.md.
 */
final class Halves {
  private final Context context;
  private final IntSupplier unfencedNodes;
  private final int self;

  Halves(Context context, IntSupplier unfencedNodes) {
    this.context = context;
    this.unfencedNodes = unfencedNodes;
    self = Issuers.node(context.self.process());
  }

  /** The next count. A table that may lack slots changes halves, unless only its own is free. */
  int next(int restarts, boolean tableIsWhole, Epochs epochs) {
    long rivals = rivals(epochs);
    boolean confined = Issuers.on(restarts + 1, rivals) != 0 && Issuers.on(restarts, rivals) == 0;
    return restarts + (tableIsWhole || confined ? 2 : 1);
  }

  /** What the log should say while this lane has that count. */
  long issuers(int restarts, Epochs epochs) {
    return context.level().atLeast(Level.V7)
        ? Issuers.with(self, restarts, rivals(epochs))
        : Issuers.UNKNOWN;
  }

  private long rivals(Epochs epochs) {
    long others = Issuers.only(~self, epochs.issuers(context.site()));
    return others == 0 ? 0 : Issuers.only(unfencedNodes.getAsInt(), others);
  }
}
