package io.kestrel.node.lane;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.state.entry.Issuers;
import io.kestrel.state.table.Epochs;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps a lane off the half of the INDs that a former holder of its replica may still be using.
 * That one stays below the ceiling, so cards would refuse its vectors on an IND that both use. A
 * count of restarts selects a half by its lowest bit. See journal/halves-of-the-inds.md.
 */
final class Halves {
  private final Context context;
  private final Supplier<IntStream> unfencedNodes;

  Halves(Context context, Supplier<IntStream> unfencedNodes) {
    this.context = context;
    this.unfencedNodes = unfencedNodes;
  }

  /** The next count. A table that may lack slots changes halves, unless only its own is free. */
  int next(int restarts, boolean tableIsWhole, Epochs epochs) {
    return restarts + (tableIsWhole || isConfined(restarts, epochs) ? 2 : 1);
  }

  /** Whether only the half of this count is free. */
  boolean isConfined(int restarts, Epochs epochs) {
    Issuers rivals = isAlone(restarts, epochs) ? Issuers.UNKNOWN : rivals(epochs);
    return !rivals.on(restarts + 1).isEmpty() && rivals.on(restarts).isEmpty();
  }

  /**
   * Whether a later holder may have used the other half than this count's. An earlier one has
   * reported nothing since this lane began, so the log knows no more of its half than the lane.
   */
  boolean hasHadASuccessor(int restarts, Epochs epochs) {
    int latest = epochs.restarts(context.site());
    return hasHadAnother(restarts + 1, epochs)
        && (latest > restarts || hasHadAnother(latest, epochs));
  }

  /** What the log should say while this lane has that count. */
  Issuers issuers(int restarts, Epochs epochs) {
    if (isAlone(restarts, epochs)) {
      return epochs.issuers(context.site());
    }
    return context.level().atLeast(Level.V7)
        ? rivals(epochs).with(ownName(), restarts)
        : Issuers.UNKNOWN;
  }

  /** Whether the log has another node on the half of this count, even one that has stopped. */
  private boolean hasHadAnother(int restarts, Epochs epochs) {
    return epochs.issuers(context.site()).on(restarts).stream()
        .anyMatch(name -> !Issuers.mayName(name, context.self.process()));
  }

  /** The usual case, in which a tick must make no garbage. */
  private boolean isAlone(int restarts, Epochs epochs) {
    return epochs.issuers(context.site()).isJust(ownName(), restarts);
  }

  private int ownName() {
    return Issuers.nameOf(context.self.process(), context.level());
  }

  private Issuers rivals(Epochs epochs) {
    return epochs
        .issuers(context.site())
        .only(name ->
            !Issuers.mayName(name, context.self.process())
                && unfencedNodes.get().anyMatch(id -> Issuers.mayName(name, id)));
  }
}
