package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Link;
import io.kestrel.codec.MalformedException;
import java.util.List;

/** What an agent sends on its link to a shard. */
public sealed interface ToNode extends Encodable {

  /**
   * The sender's clock: first on a new link, then at every heartbeat interval.
   *
   * @param missedSites a bit for each site with a shard that the agent cannot use
   * @param overloaded whether it is refusing new attaches for want of capacity
   * @param reloadRefused whether its process has refused the configuration in its files
   * @param clusterFile the fingerprint of the one on which it runs, or 0
   * @param clusterTime that of its {@link ClusterClock}
   */
  record Heartbeat(
      long nanos,
      List<Sample> samples,
      int missedSites,
      boolean overloaded,
      boolean reloadRefused,
      long clusterTime,
      int clusterFile)
      implements ToNode {
    private static final int OVERLOADED = 1;
    private static final int RELOAD_REFUSED = 2;
    private static final int CLUSTER_TIME = 3;
    private static final int CLUSTER_FILE = 9;

    public Heartbeat(long nanos) {
      this(nanos, List.of(), 0, false, false, ClusterClock.NONE, 0);
    }

    static Heartbeat decode(Decoder in) {
      return new Heartbeat(
          in.getLong(),
          in.getAll(Sample::decode),
          in.getByte(),
          in.getAdded(OVERLOADED, 0) != 0,
          in.getAdded(RELOAD_REFUSED, 0) != 0,
          in.getAdded(CLUSTER_TIME, ClusterClock.NONE),
          (int) in.getAdded(CLUSTER_FILE, 0));
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(1).putLong(nanos).putAll(samples, out::put).putByte(missedSites);
      out.putAdded(OVERLOADED, overloaded ? 1 : 0, 0);
      out.putAdded(RELOAD_REFUSED, reloadRefused ? 1 : 0, 0);
      out.putAdded(CLUSTER_TIME, clusterTime, ClusterClock.NONE);
      out.putAdded(CLUSTER_FILE, Integer.toUnsignedLong(clusterFile), 0);
    }
  }

  /** A host first sent the request with this id no earlier than this time, on the node's clock. */
  record Sample(long hostKey, int endToEndId, long sentAfterNanos) implements Encodable {
    static Sample decode(Decoder in) {
      return new Sample(in.getLong(), in.getInt(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      out.putLong(hostKey).putInt(endToEndId).putLong(sentAfterNanos);
    }
  }

  /**
   * Gets exactly one {@link ToAgent.Reply} while the link lasts.
   *
   * @param arrivedNanos the earliest time, on the node's clock, at which the request can have
   *     reached the agent
   */
  record Call(long id, long arrivedNanos, Request request) implements ToNode {

    @Override
    public void encode(Encoder out) {
      CallHead.put(out, id, arrivedNanos).put(request);
    }
  }

  /**
   * A Diameter connection leads to a host, until it or this link closes. The first is its peer.
   *
   * @param connection unique over all agents and all time, positive, and below 2^60
   */
  record Reaches(long connection, long hostKey) implements ToNode {
    /** The host key of a relay, which may lead anywhere. */
    public static final long ANY_HOST = 0;

    /** That of a peer which may be a relay, and counts as one if it has ever carried a host. */
    public static final long MAY_RELAY = 1;

    /** That of a connection which does not offer S6a, and so carries only alerts. */
    public static final long NO_S6A = 2;

    /** That of one which does not offer S6c, and so carries none. */
    public static final long NO_S6C = 3;

    /** That of one which carries Cx. No other does. */
    public static final long CX = 4;

    /** The same for Sh. */
    public static final long SH = 5;

    /** The same for SWx. */
    public static final long SWX = 6;

    /** The same for the callbacks of 5G, for which one connection stands for an HTTP client. */
    public static final long NUDM = 7;

    @Override
    public void encode(Encoder out) {
      out.putByte(3).putLong(connection).putLong(hostKey);
    }
  }

  record Disconnected(long connection) implements ToNode {

    @Override
    public void encode(Encoder out) {
      out.putByte(4).putLong(connection);
    }
  }

  /**
   * How a relay has last fared with a host.
   *
   * @param obeyedBy the key of the host that accepted a notice in its place, or else 0
   */
  record Tried(long connection, long hostKey, Fate fate, long obeyedBy) implements ToNode {
    public enum Fate {
      REACHED,
      MISSED,

      /** It may not carry the host's notices, or it gives them to another host, which obeys. */
      UNFIT
    }

    private static final Fate[] FATES = Fate.values();

    public Tried(long connection, long hostKey, Fate fate) {
      this(connection, hostKey, fate, 0);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(6).putLong(connection).putLong(hostKey).putEnum(fate).putLong(obeyedBy);
    }
  }

  /** The copy of a {@link ToAgent.Deliver} has ended. */
  record Delivered(int partition, long copyId, CopyOutcome outcome) implements ToNode {
    @Override
    public void encode(Encoder out) {
      DeliveredReport.put(out, partition, copyId, outcome);
    }
  }

  /** A copy at the shard's site has this change, which its own lacks. From level 8 on. */
  record KeysChanged(KeyChange change) implements ToNode {
    @Override
    public void encode(Encoder out) {
      out.putByte(50).put(change);
    }
  }

  /** From level 7, what agents send to reach each other through the shard. */
  sealed interface BetweenAgents extends ToNode {}

  /** Asks to hear of the other agents that have joined, and to be named to them. */
  record Join() implements BetweenAgents {
    @Override
    public void encode(Encoder out) {
      out.putByte(40);
    }
  }

  /**
   * A parcel for another agent, which the shard does not read.
   *
   * @param to a number from {@link ToAgent.Present}
   * @param newWork whether it comes back unless the queue to that agent is short
   */
  record Pass(long to, boolean newWork, byte[] parcel) implements BetweenAgents {
    @Override
    public void encode(Encoder out) {
      out.putByte(Link.PARCEL).putVarLong(to).putBoolean(newWork).putBytes(parcel);
    }
  }

  static ToNode decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> Heartbeat.decode(in);
      case CallHead.TAG -> {
        CallHead head = new CallHead().read(in);
        yield new Call(head.id, head.arrivedNanos, Request.decode(in));
      }
      case 3 -> new Reaches(in.getLong(), in.getLong());
      case 4 -> new Disconnected(in.getLong());
      case DeliveredReport.TAG -> new DeliveredReport().read(in).toMessage();
      case 6 -> new Tried(in.getLong(), in.getLong(), in.getEnum(Tried.FATES), in.getLong());
      case 40 -> new Join();
      case 50 -> new KeysChanged(KeyChange.decode(in));
      case Link.PARCEL -> new Pass(in.getVarLong(), in.getBoolean(), in.getBytes());
      default -> throw MalformedException.unknown("ToNode", tag);
    };
  }
}
