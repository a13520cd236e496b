package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** What a shard sends on its link to an agent. */
public sealed interface ToAgent extends Encodable {

  /**
   * The sender's clock: first on a new link, then at every heartbeat interval.
   *
   * @param siteOverloaded whether an agent of the sender's site says that it is
   * @param clusterTime that of its {@link ClusterClock}
   */
  record Heartbeat(
      long nanos, boolean hearsYou, long echoNanos, boolean siteOverloaded, long clusterTime)
      implements ToAgent {
    private static final int SITE_OVERLOADED = 1;
    private static final int CLUSTER_TIME = 2;

    /** In place of the time in the agent's last heartbeat, before there is one. */
    public static final long NO_ECHO = 0;

    public Heartbeat(long nanos, boolean hearsYou) {
      this(nanos, hearsYou, NO_ECHO, false);
    }

    public Heartbeat(long nanos, boolean hearsYou, long echoNanos, boolean siteOverloaded) {
      this(nanos, hearsYou, echoNanos, siteOverloaded, ClusterClock.NONE);
    }

    static Heartbeat decode(Decoder in) {
      return new Heartbeat(
          in.getLong(),
          in.getBoolean(),
          in.getLong(),
          in.getAdded(SITE_OVERLOADED, 0) != 0,
          in.getAdded(CLUSTER_TIME, ClusterClock.NONE));
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(1).putLong(nanos).putBoolean(hearsYou).putLong(echoNanos);
      out.putAdded(SITE_OVERLOADED, siteOverloaded ? 1 : 0, 0);
      out.putAdded(CLUSTER_TIME, clusterTime, ClusterClock.NONE);
    }
  }

  /**
   * Sent for each replica on a new link, and on each change. Of the replicas of one partition at
   * one site, only that with the highest generation ever seen may be used.
   *
   * @param cutOff it hears no other site, so its keys may have been replaced
   * @param keysIndex the last change of keys that it has applied
   * @param doubt the mark of a loss of changes after which the numbers are yet to be mended, or 0
   */
  record Hosting(
      int partition,
      long generation,
      Readiness readiness,
      boolean cutOff,
      long keysIndex,
      long doubt,
      Extent extent)
      implements ToAgent {
    public Hosting(
        int partition, long generation, Readiness readiness, boolean cutOff, long keysIndex) {
      this(partition, generation, readiness, cutOff, keysIndex, 0, Extent.NONE);
    }

    public Hosting(int partition, long generation, Readiness readiness) {
      this(partition, generation, readiness, false, 0);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(2)
          .putShort(partition)
          .putLong(generation)
          .putEnum(readiness)
          .putBoolean(cutOff)
          .putVarLong(keysIndex)
          .putAdded(1, doubt, 0)
          .putAdded(2, extent.term(), 0)
          .putAdded(3, extent.index(), 0);
    }
  }

  /** The last committed entry that a copy of a partition has. */
  record Extent(long term, long index) implements Comparable<Extent> {
    public static final Extent NONE = new Extent(0, 0);

    public boolean isNone() {
      return index == 0;
    }

    @Override
    public int compareTo(Extent other) {
      return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
  }

  /** A swap has been open for longer than its caller would need. It needs level 9. */
  record FinishSwap(SwapIntent intent) implements ToAgent {
    private static final int TAG = 85;

    @Override
    public void encode(Encoder out) {
      out.putByte(TAG).put(intent);
    }
  }

  /** {@code successor} is the new SIM, if the one that was asked about is in a swap. */
  record Reply(long id, Answer answer, long successor) implements ToAgent {
    public Reply(long id, Answer answer) {
      this(id, answer, Digits.NONE);
    }

    @Override
    public void encode(Encoder out) {
      ReplyHead.putSuccessor(ReplyHead.put(out, id).put(answer), successor);
    }
  }

  /**
   * Asks for a copy of a notice to be written behind every answer that came before it on this link.
   *
   * @param deadlineNanos on the agent's clock; it is written by then or never
   * @param behindRelay the target, unless that is the connection's own peer
   */
  record Deliver(
      int partition,
      long copyId,
      long connection,
      long deadlineNanos,
      long imsi,
      @Nullable Host behindRelay,
      Notice notice)
      implements ToAgent {

    public ToNode.Delivered ended(CopyOutcome outcome) {
      return new ToNode.Delivered(partition, copyId, outcome);
    }

    @Override
    public void encode(Encoder out) {
      DeliverHead.put(out, partition, copyId, connection, deadlineNanos, imsi, behindRelay)
          .put(notice);
    }
  }

  /** An operator has said that this peer will never return. */
  record Retired(long hostKey) implements ToAgent {

    @Override
    public void encode(Encoder out) {
      out.putByte(5).putLong(hostKey);
    }
  }

  /** The owner of a partition that is in doubt asks this agent to mend the numbers. */
  record Mend(int partition) implements ToAgent {
    @Override
    public void encode(Encoder out) {
      out.putByte(20).putShort(partition);
    }
  }

  /**
   * Another agent that has {@linkplain ToNode.Join joined}, and the number of its link with the
   * shard.
   */
  record Present(Endpoint agent, long number, State state) implements ToAgent {
    public enum State {
      HEARD,
      SILENT,
      GONE
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(40).put(agent).putVarLong(number).putEnum(state);
    }
  }

  /** A parcel from the agent with this number, or one of our own that could not be passed to it. */
  record Passed(long number, boolean returned, byte[] parcel) implements ToAgent {
    @Override
    public void encode(Encoder out) {
      out.putByte(Link.PARCEL).putVarLong(number).putBoolean(returned).putBytes(parcel);
    }
  }

  static ToAgent decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> Heartbeat.decode(in);
      case 2 ->
          new Hosting(
              in.getShort(),
              in.getLong(),
              in.getEnum(Readiness.values()),
              in.getBoolean(),
              in.getVarLong(),
              in.getAdded(1, 0),
              new Extent(in.getAdded(2, 0), in.getAdded(3, 0)));
      case FinishSwap.TAG -> new FinishSwap(SwapIntent.decode(in));
      case ReplyHead.TAG ->
          new Reply(ReplyHead.readId(in), Answer.decode(in), ReplyHead.readSuccessor(in));
      case DeliverHead.TAG -> new DeliverHead().read(in).toMessage(Notice.decode(in));
      case 5 -> new Retired(in.getLong());
      case 20 -> new Mend(in.getShort());
      case 40 ->
          new Present(Endpoint.decode(in), in.getVarLong(), in.getEnum(Present.State.values()));
      case Link.PARCEL -> new Passed(in.getVarLong(), in.getBoolean(), in.getBytes());
      default -> throw MalformedException.unknown("ToAgent", tag);
    };
  }
}
