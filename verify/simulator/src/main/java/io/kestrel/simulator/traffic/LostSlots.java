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

  /** What became of a site's tables of INDs. */
  private enum Table {
    KEPT,
    EMPTIED,
    /** Put back in time or damaged, which a lane cannot tell from a reboot. */
    SPOILED
  }

  /**
   * The site may have lost all that it did after {@code keptNanos}, up to {@code nanos}.
   *
   * @param unreported only its disk knew of its last restart, and so which half of the INDs it used
   */
  private record Break(
      int site, long keptNanos, long nanos, Table table, boolean restart, boolean unreported) {}

  private final World world;
  private final Map<Fetch, Long> answeredNanos = new HashMap<>();
  private final List<Break> breaks = new ArrayList<>();

  LostSlots(World world) {
    this.world = world;
  }

  /** A node's disk is lost. The end of its process is what counts as the restart. */
  public void onDiskLost(int site, boolean emptied) {
    Table table = emptied ? Table.EMPTIED : Table.SPOILED;
    breaks.add(new Break(site, NEVER, world.nowNanos(), table, false, false));
  }

  /**
   * Until the result is run, the site may drop each replica once and copy it afresh.
   *
   * @param waived the others no longer listen to it; a move waits until the lane has reported, and
   *     takes the table along
   */
  public Runnable beginRebuild(int site, boolean waived) {
    int place = breaks.size();
    Table table = waived ? Table.EMPTIED : Table.KEPT;
    breaks.add(new Break(site, NEVER, NEVER, table, true, waived));
    return () -> breaks.set(place, new Break(site, NEVER, world.nowNanos(), table, true, waived));
  }

  /** The silent node may have restarted unreported, and issues until its tenure lapses. */
  void onGivenUp(int site) {
    breaks.add(new Break(site, NEVER, world.nowNanos(), Table.EMPTIED, true, true));
  }

  /** Until the result is run, a full disk drops what is written behind. */
  public Runnable beginDropping(int site) {
    int place = breaks.size();
    long keptNanos = world.nowNanos();
    breaks.add(new Break(site, keptNanos, NEVER, Table.KEPT, false, false));
    return () ->
        breaks.set(place, new Break(site, keptNanos, world.nowNanos(), Table.KEPT, false, false));
  }

  @Override
  public Loss since(int subscriber, int site, long askedNanos, long seqsSince) {
    long givenByNanos = answeredNanos.getOrDefault(new Fetch(subscriber, askedNanos), NEVER - 1);
    List<Break> ever = breaks.stream().filter(one -> one.site == site).toList();
    List<Break> since = ever.stream().filter(one -> one.nanos >= askedNanos).toList();
    boolean twice = since.stream().filter(Break::restart).count() >= 2;
    boolean unreported = since.stream().anyMatch(Break::unreported);
    if (twice && since.stream().anyMatch(one -> one.keptNanos <= givenByNanos)) {
      return Loss.ANY;
    }
    if (lostTables(since) == 0 || !(twice || unreported)) {
      return Loss.NONE;
    }
    // An unreported restart may be the one that turned to the other end of the halves.
    boolean endKnown =
        lostTables(unreported ? ever : since) == 1
            && ever.stream().noneMatch(one -> one.table == Table.SPOILED);
    return endKnown ? Loss.ONE_TABLE : Loss.ANY;
  }

  void onNodeEnd(NodeHost node) {
    boolean unreported = !node.hasReportedLanes();
    breaks.add(
        new Break(
            node.site(), node.flushedNanos(), world.nowNanos(), Table.KEPT, true, unreported));
  }

  void onVectors(Event.Sent sent) {
    answeredNanos.put(new Fetch(sent.subject(), sent.nanos()), world.nowNanos());
  }

  private static long lostTables(List<Break> breaks) {
    return breaks.stream().filter(one -> one.table != Table.KEPT).count();
  }
}
