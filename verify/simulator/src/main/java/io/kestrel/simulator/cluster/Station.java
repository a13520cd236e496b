package io.kestrel.simulator.cluster;

import static io.kestrel.simulator.world.World.MS;

import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Invariant;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.codec.Release;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CallHead;
import io.kestrel.protocol.DeliverHead;
import io.kestrel.protocol.DeliveredReport;
import io.kestrel.protocol.ReplyHead;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.Topology;
import io.kestrel.simulator.world.Loop;
import io.kestrel.simulator.world.SimProcess;
import io.kestrel.simulator.world.Socket;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;

/**
 * One core's links. Like the real transport, it dials until it gets through, and drops the idle.
 */
final class Station {
  private static final long SWEEP_NANOS = 100 * MS;
  private static final int IDLE_SWEEPS = 20;

  private final Mesh mesh;
  private final Endpoint self;
  private final Release release;
  private final Loop loop;
  private final SimProcess process;
  private final Core core;
  private final Map<Endpoint, SocketLink> open = new LinkedHashMap<>();
  private final Set<Endpoint> dialling = new HashSet<>();
  private List<Endpoint> wanted = List.of();
  private Predicate<Endpoint> admitted = _ -> true;
  private LongToIntFunction partitionOf = _ -> 0;

  Station(Mesh mesh, Endpoint self, Release release, Loop loop, Core core) {
    this.mesh = mesh;
    this.self = self;
    this.release = release;
    this.loop = loop;
    this.process = loop.process();
    this.core = core;
    mesh.listeners().put(self, this);
    core.onDialling();
    loop.start(core);
    process.after(mesh.world().random().nextLong(SWEEP_NANOS / 10), this::sweep);
  }

  SimProcess process() {
    return process;
  }

  /** Keeps links to just these shards from now on. */
  void dial(List<Endpoint> shards) {
    for (SocketLink link : List.copyOf(open.values())) {
      if (wanted.contains(link.peer) && !shards.contains(link.peer)) {
        link.close();
      }
    }
    wanted = shards;
  }

  /** From now on it takes no new link from a node that this cluster file lacks. */
  void admit(Topology topology) {
    partitionOf = topology::partitionOf;
    admitted = peer -> peer.role() != Endpoint.Role.NODE || topology.endpoints().contains(peer);
  }

  private void sweep() {
    for (SocketLink link : List.copyOf(open.values())) {
      if (++link.silentSweeps > IDLE_SWEEPS) {
        link.close();
      }
    }
    for (Endpoint peer : wanted) {
      if (!open.containsKey(peer) && dialling.add(peer)) {
        long handshakeNanos = peer.site() == self.site() ? MS : 4 * mesh.shape().oneWayNanos();
        process.after(handshakeNanos, () -> shakeHands(peer));
      }
    }
    process.after(SWEEP_NANOS, this::sweep);
  }

  /** Queues slow each of its round trips: TCP's, that of TLS and that of the hellos. */
  private void shakeHands(Endpoint peer) {
    long queuedNanos = mesh.network().queuedNanos(self.site(), peer.site());
    Consumer<Station> answer =
        other -> {
          if (peer.site() != self.site() && self.role() == Endpoint.Role.NODE) {
            long roundTripNanos = queuedNanos + 2 * mesh.shape().oneWayNanos();
            for (Station end : List.of(this, other)) { // Real nodes dial each other.
              end.process.absences().onDialAnswered(roundTripNanos);
              end.loop.execute(() -> end.core.onDialAnswered(roundTripNanos));
            }
          }
          process.after(queuedNanos, () -> ifReached(peer, this::connect));
        };
    ifReached(peer, _ -> process.after(2 * queuedNanos, () -> ifReached(peer, answer)));
  }

  private void ifReached(Endpoint peer, Consumer<Station> step) {
    Station other = mesh.listeners().get(peer);
    if (other == null
        || other.process.isPaused()
        || !other.admitted.test(self)
        || !mesh.network().connects(process, other.process)) {
      dialling.remove(peer);
    } else {
      step.accept(other);
    }
  }

  private void connect(Station other) {
    Socket socket = mesh.network().connect(process, other.process);
    adopt(socket, other);
    other.adopt(socket.peer(), this);
  }

  private void adopt(Socket socket, Station other) {
    Endpoint peer = other.self;
    SocketLink link = new SocketLink(socket, peer, other.release);
    socket.listen(bytes -> loop.execute(() -> link.receive(bytes)), () -> loop.execute(link::end));
    loop.execute(() -> {
      SocketLink older = open.get(peer);
      if (older != null) {
        older.close();
        older.end();
      }
      dialling.remove(peer);
      open.put(peer, link);
      core.onOpen(link);
    });
  }

  private final class SocketLink implements Link {
    /** Two sites get every message as a later release might write it. */
    private static final int UNKNOWN_FIELD = 255;

    /** That call is the same each time, and is no peer's request. */
    private static final long PROBE_ID = 0;

    private final Socket socket;
    private final Endpoint peer;
    private final Release peerRelease;
    private final SplitWatch splits =
        new SplitWatch(mesh, process, self, key -> partitionOf.applyAsInt(key));
    private long unwrittenBytes;
    private int silentSweeps;
    private boolean closed;

    SocketLink(Socket socket, Endpoint peer, Release peerRelease) {
      this.peerRelease = peerRelease;
      this.socket = socket;
      this.peer = peer;
    }

    @Override
    public Endpoint peer() {
      return peer;
    }

    @Override
    public Release peerRelease() {
      return peerRelease;
    }

    @Override
    public void send(Encodable message) {
      if (!closed) {
        byte[] bytes = new Encoder().put(message).putAdded(UNKNOWN_FIELD, peer.site(), 0).toBytes();
        Invariant.check(bytes.length <= MAX_MESSAGE_BYTES, "a message fits a link");
        if (peerRelease.level() != Level.LATEST) {
          EarlierReader.check(self, peer, peerRelease, bytes);
        }
        Encodable shown = shown(message, bytes);
        if (shown instanceof ToAgent.Reply(long _, Answer answer, _)
            && !(answer instanceof Answer.Refused)) {
          mesh.bugs().onMessage("a reply");
        }
        if (shown instanceof ToNode.Call(long id, long _, Request.Keyed _) && id != PROBE_ID) {
          mesh.bugs().onMessage("a call");
        }
        splits.onSent(shown);
        mesh.world().traceMessage(() -> socket + " " + shown);
        unwrittenBytes += bytes.length;
        loop.write(() -> {
          unwrittenBytes -= bytes.length;
          socket.send(bytes);
        });
      }
    }

    @Override
    public boolean isWritable() {
      return !closed && unwrittenBytes + socket.queuedBytes() < mesh.shape().linkBytes();
    }

    @Override
    public boolean isFull() {
      if (isWritable()) {
        return false;
      }
      if (!closed
          && self.role() == Endpoint.Role.AGENT
          && mesh.shape().linkBytes() == Shape.NARROW_LINK_BYTES
          && mesh.isSlow(process, socket.peer().owner())) {
        mesh.congestedNanos().put(self.site(), mesh.world().nowNanos());
      }
      return true;
    }

    @Override
    public boolean hasSpareRoom() {
      return !closed && unwrittenBytes + socket.queuedBytes() < mesh.shape().linkBytes() / 4;
    }

    @Override
    public void close() {
      closed = true;
      splits.onClosed();
      loop.write(socket::close);
    }

    /** What passes between an agent and a shard may have been written without an object. */
    private Encodable shown(Encodable message, byte[] bytes) {
      if (peer.role() == Endpoint.Role.AGENT) {
        boolean isFlat = bytes[0] == ReplyHead.TAG || bytes[0] == DeliverHead.TAG;
        return isFlat ? ToAgent.decode(new Decoder(bytes)) : message;
      }
      boolean isFlat = bytes[0] == CallHead.TAG || bytes[0] == DeliveredReport.TAG;
      return isFlat && self.role() == Endpoint.Role.AGENT && !(message instanceof ToNode)
          ? ToNode.decode(new Decoder(bytes))
          : message;
    }

    void receive(byte[] bytes) {
      if (!closed) {
        silentSweeps = 0;
        if (peer.role() == Endpoint.Role.AGENT) {
          splits.onReceived(bytes);
        }
        core.onMessage(this, new Decoder(bytes));
      }
    }

    void end() {
      closed = true;
      splits.onClosed();
      if (open.remove(peer, this)) {
        core.onClose(this);
      }
    }
  }
}
