package io.kestrel.simulator.traffic;

import io.kestrel.check.Event;
import io.kestrel.check.SlotLosses;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells from each node's own flushes whether restarts may have lost the assignment of an IND. */
public final class LostSlots implements SlotLosses {
  private static final long NEVER = Long.MAX_VALUE;

  private record Fetch(int subscriber, long askedNanos) {}

  /**
   * The site may have lost all that it did after {@code keptNanos}, up to {@code nanos}.
   *
   * @param unreported only its disk knew of its last restart, and so which half of the INDs it used
   */
  private record Loss(int site, long keptNanos, long nanos, boolean restart, boolean unreported) {}

  private final World world;
  private final Map<Fetch, Long> answeredNanos = new HashMap<>();
  private final List<Loss> losses = new ArrayList<>();

  LostSlots(World world) {
    this.world = world;
  }

  /** A node's disk is spoiled. The end of its process is what counts as the restart. */
  public void onDiskLost(int site) {
    losses.add(new Loss(site, 0, world.nowNanos(), false, false));
  }

  /**
   * Until the result is run, the site may drop each replica once and copy it afresh.
   *
   * @param waived the others no longer listen to it; a move waits until the lane has reported
   */
  public Runnable beginRebuild(int site, boolean waived) {
    int place = losses.size();
    losses.add(new Loss(site, 0, NEVER, true, waived));
    return () -> losses.set(place, new Loss(site, 0, world.nowNanos(), true, waived));
  }

  @Override
  public boolean mayHaveForgotten(int subscriber, int site, long askedNanos, long seqsSince) {
    long givenByNanos = answeredNanos.getOrDefault(new Fetch(subscriber, askedNanos), NEVER);
    List<Loss> since =
        losses.stream().filter(loss -> loss.site == site && loss.nanos >= askedNanos).toList();
    boolean slotLost = since.stream().anyMatch(loss -> loss.keptNanos <= givenByNanos);
    boolean halfLost =
        since.stream().anyMatch(Loss::unreported)
            && since.stream().anyMatch(loss -> loss.keptNanos == 0);
    return halfLost || (slotLost && since.stream().filter(Loss::restart).count() >= 2);
  }

  void onNodeEnd(NodeHost node) {
    losses.add(
        new Loss(
            node.site(), node.flushedNanos(), world.nowNanos(), true, !node.hasReportedLanes()));
  }

  void onVectors(Event.Sent sent) {
    answeredNanos.put(new Fetch(sent.subject(), sent.nanos()), world.nowNanos());
  }
}
