package io.kestrel.lab;

import io.kestrel.check.Fault;
import io.kestrel.config.Member;
import io.kestrel.lab.process.Stalls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;

/** Harms a lab under traffic, and tells the checker at the moments that {@link Fault} asks for. */
public final class Faults {
  private final Lab lab;
  private final ObjIntConsumer<Fault> checker;
  private final List<Member> stopped = new ArrayList<>();
  private final Map<Member, Stalls> stalled = new HashMap<>();

  /** The checker takes a fault and a site's index. */
  public Faults(Lab lab, ObjIntConsumer<Fault> checker) {
    this.lab = lab;
    this.checker = checker;
  }

  public void kill(List<Member> members) throws IOException, InterruptedException {
    markStopped(members, Fault.NODE_STOPPED);
    lab.processes().kill(members);
  }

  public void stop(Member member) throws IOException, InterruptedException {
    markStopped(List.of(member), Fault.NODE_STOPPED);
    lab.processes().stop(List.of(member));
  }

  public void pause(List<Member> members) throws IOException, InterruptedException {
    members.forEach(member -> checker.accept(Fault.DISTURBED, member.site()));
    lab.processes().pause(members);
  }

  /** Its partitions may move away meanwhile, and back afterwards. */
  public void stall(Member node, Duration meanBurst) throws IOException {
    markMove(node.site());
    stalled.put(node, lab.processes().stall(List.of(node), meanBurst));
  }

  public void endStalls() throws InterruptedException {
    for (var each : stalled.entrySet()) {
      each.getValue().end();
      markMove(each.getKey().site());
    }
    stalled.clear();
  }

  /** The manual's restart of a host, up to the point at which the next may begin. */
  public void drainAndRestart(Member node) throws IOException, InterruptedException {
    var maintenance = new Maintenance(lab);
    markMove(node.site());
    maintenance.drain(node);
    stop(node);
    restart(List.of(node));
    maintenance.awaitHomecoming(node.site());
  }

  /** Stops processes for good, with their connections left open, as when a site loses power. */
  public void freeze(List<Member> members, boolean losesDisks)
      throws IOException, InterruptedException {
    markStopped(members, losesDisks ? Fault.DISK_LOST : Fault.NODE_STOPPED);
    lab.processes().pause(members);
  }

  public void killToHarm(Member node) throws IOException, InterruptedException {
    killToHarm(List.of(node));
  }

  /** Kills processes whose data is about to be harmed. That is one loss of state, not two. */
  public void killToHarm(List<Member> members) throws IOException, InterruptedException {
    markStopped(members, Fault.DISK_LOST);
    lab.processes().kill(members);
  }

  /** The data of nodes that are already dead is about to be harmed. */
  public void markDiskLost(int site) {
    checker.accept(Fault.DISK_LOST, site);
  }

  /** A replica that moves to another node restarts there, and keeps its table of INDs. */
  public void markMove(int site) {
    checker.accept(Fault.NODE_STOPPED, site);
  }

  public void isolate(String site) throws IOException, InterruptedException {
    List<String> others = new ArrayList<>(LabShape.SITES);
    others.remove(site);
    split(List.of(List.of(site), others));
    checker.accept(Fault.ISOLATED, LabShape.SITES.indexOf(site));
  }

  public void split(List<List<String>> sides) throws IOException, InterruptedException {
    checker.accept(Fault.SPLIT, 0);
    lab.network().split(sides);
  }

  /** Starts what was stopped here. A process that ended by itself stays down, to be noticed. */
  public void restart() throws IOException, InterruptedException {
    restart(List.copyOf(stopped));
  }

  public void restart(List<Member> members) throws IOException, InterruptedException {
    lab.processes().start(members);
    stopped.removeAll(members);
  }

  /** The other two sites serve again, while this one is still harmed. */
  public void markServingWithout(int harmed) {
    for (int site = 0; site < LabShape.SITES.size(); site++) {
      if (site != harmed) {
        checker.accept(Fault.SERVING, site);
      }
    }
  }

  /** Undoes every fault, and returns when all sites serve. */
  public void repair() throws IOException, InterruptedException {
    List<Member> members = lab.folder().cluster().members();
    checker.accept(Fault.HEALED, 0);
    lab.network().heal();
    endStalls();
    lab.processes().resume(members);
    restart();
    lab.awaitServing();
    for (int site = 0; site < LabShape.SITES.size(); site++) {
      checker.accept(Fault.SERVING, site);
    }
  }

  /** Fails if a process has ended that was not stopped here. */
  public void requireNoOtherDeaths() throws IOException {
    List<Member> members = lab.folder().cluster().members();
    lab.processes().requireRunning(members.stream().filter(m -> !stopped.contains(m)).toList());
  }

  private void markStopped(List<Member> members, Fault ofNode) throws IOException {
    lab.processes().requireRunning(members);
    stopped.addAll(members);
    for (Member member : members) {
      checker.accept(member.isNode() ? ofNode : Fault.DISTURBED, member.site());
    }
  }
}
