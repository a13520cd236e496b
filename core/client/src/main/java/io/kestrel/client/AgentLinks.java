package io.kestrel.client;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.ParcelQueues;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One thread's links to the agent threads of other processes, from level 7. Each runs through a
 * shard, since every agent already has a link to every shard.
 */
public final class AgentLinks {
  /** A silence that ends sooner, such as a pause of the collector, costs no request. */
  private static final long GRACE_NANOS = 500_000_000;

  /** Takes what the other agents send. */
  public interface Listener {
    /** {@code returned} marks a parcel of our own that never reached the other agent. */
    void onParcel(Way way, Decoder parcel, boolean returned);

    /** What was sent this way may never be answered. */
    void onLost(Way way);
  }

  /** The way to one agent through one shard. It keeps the order of its parcels. */
  public final class Way {
    private final ShardLink shard;
    private final Endpoint agent;
    private final long number;
    private final long cost;
    private ToAgent.Present.State state = ToAgent.Present.State.HEARD;
    private boolean good = true;
    private boolean lost;
    private long badSinceNanos;

    private Way(ShardLink shard, Endpoint agent, long number, long cost) {
      this.shard = shard;
      this.agent = agent;
      this.number = number;
      this.cost = cost;
    }

    public Endpoint agent() {
      return agent;
    }

    /** False while it is silent, and so about to be given up. */
    public boolean isGood() {
      return good;
    }

    public boolean takesNewWork() {
      return queues.hasRoom(shard.link, true);
    }

    /** Where a queue is full, new work comes back, and anything else is dropped. */
    public void send(byte[] parcel, boolean newWork) {
      if (!isClosed() && queues.hasRoom(shard.link, false)) {
        queues.send(shard.link, new ToNode.Pass(number, newWork, parcel), parcel.length);
      }
    }

    private boolean isClosed() {
      return state == ToAgent.Present.State.GONE;
    }
  }

  private final IdentityHashMap<ShardLink, Map<Long, Way>> byShard = new IdentityHashMap<>();
  private final List<Way> ways = new ArrayList<>();
  private final ParcelQueues queues = new ParcelQueues();
  private final Endpoint self;
  private final Listener listener;
  private Map<Endpoint, Way> best = Map.of();

  /** Whether a way has changed, or is in its time of grace. */
  private boolean unsettled;

  public AgentLinks(Endpoint self, Listener listener) {
    this.self = self;
    this.listener = listener;
  }

  /** The way to use to each agent in reach. It is a new map after any change. */
  public Map<Endpoint, Way> best() {
    return best;
  }

  public void endTurn() {
    queues.endTurn();
  }

  void onPresent(ShardLink shard, ToAgent.Present present) {
    Map<Long, Way> known = byShard.get(shard);
    Endpoint agent = present.agent();
    if (known == null || isOneProcess(agent, self)) {
      return;
    }
    Way way = known.get(present.number());
    if (way == null) {
      way = new Way(shard, agent, present.number(), cost(shard.link.peer(), agent));
      known.put(way.number, way);
      ways.add(way);
    }
    way.state = present.state();
    if (way.isClosed()) {
      known.remove(way.number);
    }
    unsettled = true;
  }

  void onPassed(ShardLink shard, ToAgent.Passed passed) {
    Map<Long, Way> known = byShard.get(shard);
    Way way = known == null ? null : known.get(passed.number());
    if (way != null) {
      listener.onParcel(way, new Decoder(passed.parcel()), passed.returned());
    }
  }

  void onClose(ShardLink shard) {
    queues.onClose(shard.link);
    Map<Long, Way> known = byShard.remove(shard);
    if (known != null) {
      known.values().forEach(way -> way.state = ToAgent.Present.State.GONE);
      unsettled = true;
    }
  }

  /** Call it at each heartbeat, with the listening clock. */
  void tick(List<ShardLink> shards, long nowNanos) {
    for (ShardLink shard : shards) {
      if (!byShard.containsKey(shard)) {
        byShard.put(shard, new HashMap<>());
        shard.link.send(new ToNode.Join());
      }
      unsettled |= shard.passesParcels != shard.isUsable();
      shard.passesParcels = shard.isUsable();
    }
    if (unsettled) {
      review(nowNanos);
    }
  }

  private void review(long nowNanos) {
    unsettled = false;
    Map<Endpoint, Way> next = new LinkedHashMap<>();
    List<Way> newlyLost = new ArrayList<>();
    for (Way way : ways) {
      way.badSinceNanos = way.good ? nowNanos : way.badSinceNanos;
      way.good = way.state == ToAgent.Present.State.HEARD && way.shard.isUsable();
      boolean lost = way.isClosed() || (!way.good && nowNanos - way.badSinceNanos >= GRACE_NANOS);
      if (!lost) {
        unsettled |= !way.good;
        next.merge(way.agent, way, AgentLinks::better);
      } else if (!way.lost) {
        newlyLost.add(way);
      }
      way.lost = lost;
    }
    ways.removeIf(Way::isClosed);
    best = next.equals(best) ? best : next;
    newlyLost.forEach(listener::onLost);
  }

  private static Way better(Way one, Way other) {
    return (one.good == other.good ? one.cost < other.cost : one.good) ? one : other;
  }

  /**
   * Both ends prefer the same shard, so one's requests and its answers keep their order. That is a
   * shard on the thread of either, then in the process of either, then at the site of either.
   */
  private long cost(Endpoint shard, Endpoint agent) {
    long distance = Math.min(distance(shard, self), distance(shard, agent));
    return distance << Integer.SIZE
        | Hashes.mix(hash(self) + hash(agent) + hash(shard)) >>> Integer.SIZE;
  }

  private static int distance(Endpoint shard, Endpoint agent) {
    if (isOneProcess(shard, agent)) {
      return shard.thread() == agent.thread() ? 0 : 1;
    }
    return shard.site() == agent.site() ? 2 : 3;
  }

  private static boolean isOneProcess(Endpoint one, Endpoint other) {
    return one.site() == other.site() && one.process() == other.process();
  }

  private static long hash(Endpoint core) {
    return Hashes.mix(
        (long) core.site() << Integer.SIZE | (long) core.process() << Short.SIZE | core.thread());
  }
}
