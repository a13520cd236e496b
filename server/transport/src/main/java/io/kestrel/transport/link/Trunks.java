package io.kestrel.transport.link;

import static java.util.Objects.requireNonNull;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.transport.Reactor;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The trunks that run on one thread: those that it dials, and those that it accepts. */
final class Trunks {
  /** An honest caller needs its place for two round trips, so the oldest makes way. */
  static final int MAX_CALLERS = 512;

  private static final int TCP_CLOSE = 7;
  private static final int TCP_CLOSE_WAIT = 8;
  private static final long SWEEP_NANOS = 50_000_000;
  private static final long MEND_NANOS = 5_000_000;
  private static final long SILENCE_NANOS = 2_000_000_000;

  /** TLS and the hellos each get this much beside their round trip. */
  private static final long HANDSHAKE_NANOS = 800_000_000;

  /** An attach crosses trunks within its site four times, and those between sites twice. */
  private static final int NEAR_WRITES_A_ROUND = 4;

  private static final int FAR_WRITES_A_ROUND = 2;

  private static final int SWEEPS_A_REFRESH = 40;

  final Reactor reactor;
  final LinkSettings settings;

  /**
   * The lowest level that hellos offer. It rises when a core refuses a peer, so both ends log why.
   */
  volatile Level oldest = Level.OLDEST;

  private final Map<Endpoint, CoreLinks> cores;
  private final Pacer near;
  private final Pacer far;
  private final Map<TrunkPlan, Dialler> diallers = new HashMap<>();

  /** The accepted connections that have yet to show who they are, oldest first. */
  private final SequencedSet<TlsConnection> callers = new LinkedHashSet<>();

  /** The dialled ones that await a hello. */
  private final Set<TlsConnection> calling = new HashSet<>();

  private final Map<Long, Trunk> open = new HashMap<>();
  private final List<Trunk> paused = new ArrayList<>();
  private long sweptNanos = System.nanoTime();
  private long mendedNanos = sweptNanos;
  private int sweeps;

  Trunks(
      Reactor reactor,
      LinkSettings settings,
      Map<Endpoint, CoreLinks> cores,
      WriteBudget nearWrites,
      WriteBudget farWrites) {
    this.reactor = reactor;
    this.settings = settings;
    this.cores = cores;
    near = new Pacer(reactor, nearWrites, NEAR_WRITES_A_ROUND);
    far = new Pacer(reactor, farWrites, FAR_WRITES_A_ROUND);
    reactor.betweenSteps(this::endTurn);
  }

  /** Keeps just these dialled from now on. */
  void dial(List<TrunkPlan> plans) {
    for (TrunkPlan plan : List.copyOf(diallers.keySet())) {
      if (!plans.contains(plan)) {
        requireNonNull(diallers.remove(plan)).stop();
      }
    }
    plans.forEach(plan -> diallers.computeIfAbsent(plan, _ -> new Dialler(this, plan)));
  }

  void accept(EpollSocketChannel channel, Endpoint shard) {
    int state = channel.tcpInfo().state();
    if (state == TCP_CLOSE || state == TCP_CLOSE_WAIT) {
      // A pause queues thousands of dials that were given up, and each handshake delays live ones.
      var _ = channel.close();
      return;
    }
    adopt(channel, Handshake.accepting(shard, settings, cores::containsKey), callers);
    if (callers.size() > MAX_CALLERS) {
      callers.removeFirst().fail("newer callers needed its place before its handshake ended");
    }
  }

  TlsConnection call(EpollSocketChannel channel, Dialler dialler, Hello hello) {
    return adopt(channel, Handshake.dialling(dialler, hello, settings), calling);
  }

  void onAnswerFromAnotherSite(long roundTripNanos) {
    cores.values().forEach(links -> links.tell(core -> core.onDialAnswered(roundTripNanos)));
  }

  /** Opens a trunk with these links on the connection, or with none adds it to an open one. */
  Trunk join(
      TlsConnection connection,
      Hello ours,
      Hello theirs,
      List<TrunkPlan.Ends> links,
      @Nullable Dialler dialler) {
    callers.remove(connection);
    calling.remove(connection);
    Trunk trunk = open.get(ours.trunk());
    if (links.isEmpty() && trunk != null && trunk.peer.equals(ours.to())) {
      trunk.strands.add(connection);
      return trunk;
    }
    if (links.isEmpty() || trunk != null) {
      throw new MalformedException("a further connection came after the first had closed");
    }
    trunk = new Trunk(this, ours.trunk(), theirs, ours.from().site() != ours.to().site(), dialler);
    for (TrunkPlan.Ends ends : links) {
      Endpoint self = dialler != null ? ends.dialling() : ends.accepting();
      Endpoint other = dialler != null ? ends.accepting() : ends.dialling();
      trunk.add(requireNonNull(cores.get(self)), other);
    }
    open.put(trunk.id, trunk);
    trunk.strands.add(connection);
    settings.complaints().withdraw(ours.to().commonName());
    trunk.open();
    return trunk;
  }

  /** Whether a core of this thread has a link with that one. */
  boolean isLinked(Endpoint core, Endpoint peer) {
    return requireNonNull(cores.get(core)).isLinkedWith(peer);
  }

  Pacer pacer(boolean toAnotherSite) {
    return toAnotherSite ? far : near;
  }

  void resumeLater(Trunk trunk) {
    paused.add(trunk);
  }

  void forget(Trunk trunk) {
    open.remove(trunk.id);
  }

  void complain(String peer, String problem) {
    if (!reactor.eventLoop().isShuttingDown()) {
      settings.complaints().report(peer, problem, reactor.nowNanos());
    }
  }

  private TlsConnection adopt(
      EpollSocketChannel channel, Handshake handshake, Set<TlsConnection> into) {
    var connection = new TlsConnection(this, channel, handshake);
    into.add(connection);
    var _ = channel.closeFuture().addListener(_ -> into.remove(connection));
    return connection;
  }

  private void endTurn() {
    near.endTurn();
    far.endTurn();
    if (!paused.isEmpty()) {
      paused.removeIf(Trunk::resume);
    }
    if (reactor.nowNanos() - mendedNanos >= MEND_NANOS) {
      mendedNanos = reactor.nowNanos();
      open.values().forEach(trunk -> trunk.strands.mend(mendedNanos));
    }
    if (reactor.nowNanos() - sweptNanos >= SWEEP_NANOS) {
      sweptNanos = reactor.nowNanos();
      sweep();
    }
  }

  private void sweep() {
    int handshakeSweeps =
        (int) ((HANDSHAKE_NANOS + settings.slowestRoundTripNanos()) / SWEEP_NANOS);
    List.copyOf(callers).forEach(connection -> connection.sweep(handshakeSweeps));
    List.copyOf(calling).forEach(connection -> connection.sweep(handshakeSweeps));
    List.copyOf(open.values()).forEach(trunk -> trunk.sweep((int) (SILENCE_NANOS / SWEEP_NANOS)));
    if (++sweeps % SWEEPS_A_REFRESH == 0) {
      open.values().forEach(trunk -> trunk.strands.refresh());
    }
    diallers.values().forEach(Dialler::dialIfDue);
  }
}
