package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.world.Disk;
import io.kestrel.simulator.world.SimProcess;
import io.kestrel.simulator.world.Socket;
import io.kestrel.simulator.world.World;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Which of one MME's answers to IDRs a fault can have kept from the log. It looks only at the
 * machines, the disks and the wires.
 */
final class LostAnswers {
  /** The HSS cancels a phone once so many copies in a row have had no answer. */
  private static final int COPIES = 3;

  /** Without a fault, an answer is in the log well before this. */
  private static final long WAY_NANOS = SECOND;

  /** A pause or a clock's jump this long before the answer may have used up its copy's time. */
  private static final long LIFE_NANOS = 12 * SECOND;

  private static final long WATCH_NANOS = 50 * MS;

  private static final class Answer {
    boolean metAFault;
  }

  private final World world;
  private final Cluster cluster;
  private final Port port;
  private final Map<Integer, Deque<Answer>> latest = new HashMap<>();

  LostAnswers(World world, Cluster cluster, Port port) {
    this.world = world;
    this.cluster = cluster;
    this.port = port;
  }

  void onAnswer(int subscriber) {
    var answer = new Answer();
    Deque<Answer> answers = latest.computeIfAbsent(subscriber, _ -> new ArrayDeque<>());
    answers.addLast(answer);
    if (answers.size() > COPIES) {
      answers.removeFirst();
    }
    watch(answer, wires(), WAY_NANOS);
  }

  boolean mayHaveLostTheLastThree(int subscriber) {
    Deque<Answer> answers = latest.getOrDefault(subscriber, new ArrayDeque<>());
    return answers.stream().filter(answer -> answer.metAFault).count() == COPIES;
  }

  /** The MME's connections, and the cluster's own. */
  private List<Socket> wires() {
    Set<SimProcess> hosts =
        cluster.hosts().stream().filter(Host::isUp).map(Host::process).collect(Collectors.toSet());
    return cluster.network().sockets().stream()
        .filter(end -> !end.isClosed())
        .filter(end ->
            port.owns(end)
                || port.owns(end.peer())
                || (hosts.contains(end.owner()) && hosts.contains(end.peer().owner())))
        .toList();
  }

  private void watch(Answer answer, List<Socket> wires, long leftNanos) {
    answer.metAFault =
        !cluster.network().isSound()
            || wires.stream().anyMatch(end -> end.isClosed() || end.isStalled())
            || !cluster.hosts().stream()
                .allMatch(host -> host.isWorking() && host.process().hasRunSteadilyFor(LIFE_NANOS))
            || !cluster.nodes().stream().flatMap(n -> n.disks().stream()).allMatch(Disk::isSound);
    if (!answer.metAFault && leftNanos > 0) {
      world.after(WATCH_NANOS, () -> watch(answer, wires, leftNanos - WATCH_NANOS));
    }
  }
}
