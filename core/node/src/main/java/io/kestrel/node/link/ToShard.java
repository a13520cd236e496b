package io.kestrel.node.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.KeyChange;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Relief;
import io.kestrel.protocol.Request;
import io.kestrel.raft.Envelope;
import io.kestrel.raft.Position;
import io.kestrel.state.KeyHistory;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Issuers;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What shards say to each other. */
public sealed interface ToShard extends Encodable {

  /**
   * The pulse of a link.
   *
   * @param nearSites a bit for each site to which the sender has a quick link
   * @param echoNanos the last stamp that the sender got on this link, or 0
   */
  record Heartbeat(
      boolean hearsYou,
      boolean flushesQuickly,
      boolean canWrite,
      int nearSites,
      long stampNanos,
      long echoNanos)
      implements ToShard {

    @Override
    public void encode(Encoder out) {
      out.putByte(1).putBoolean(hearsYou).putBoolean(flushesQuickly).putBoolean(canWrite);
      out.putByte(nearSites).putVarLong(stampNanos).putVarLong(echoNanos);
    }
  }

  /** A shard passes this on if it is addressed to another site. */
  record Replication(int partition, Envelope envelope) implements ToShard {

    @Override
    public void encode(Encoder out) {
      out.putByte(2).putShort(partition).put(envelope);
    }
  }

  /**
   * Sent for each replica on a new link, and on each change.
   *
   * @param suspendedSites a bit for the site that the replica knows to be suspended
   * @param waiver rises with each waiver that it knows of
   * @param keysIndex the last change of keys that it has applied
   */
  record Hosting(
      int partition,
      long generation,
      Readiness readiness,
      int suspendedSites,
      long waiver,
      long keysIndex)
      implements ToShard {
    private static Hosting decode(Decoder in) {
      return new Hosting(
          in.getShort(),
          in.getLong(),
          in.getEnum(Readiness.values()),
          in.getByte(),
          in.getVarLong(),
          in.getVarLong());
    }

    @Override
    public void encode(Encoder out) {
      encodeFields(out.putByte(3));
    }

    private void encodeFields(Encoder out) {
      out.putShort(partition)
          .putLong(generation)
          .putEnum(readiness)
          .putByte(suspendedSites)
          .putVarLong(waiver)
          .putVarLong(keysIndex);
    }
  }

  record Dropped(int partition) implements ToShard {

    @Override
    public void encode(Encoder out) {
      out.putByte(4).putShort(partition);
    }
  }

  /** Every replica has now been named on this link. */
  record Listed() implements ToShard {

    @Override
    public void encode(Encoder out) {
      out.putByte(5);
    }
  }

  /** Asks a shard of the same site for a partition that is placed at the sender. */
  record Want(int partition) implements ToShard {

    @Override
    public void encode(Encoder out) {
      out.putByte(6).putShort(partition);
    }
  }

  /**
   * A step of a move that 0.8.1 began before the receiver was upgraded. It is passed over, and the
   * replica is handed over once the sender is upgraded too.
   */
  record EarlierMove(int tag, byte[] fields) implements ToShard {
    @Override
    public void encode(Encoder out) {
      out.putByte(tag).putRaw(fields, 0, fields.length);
    }
  }

  /**
   * The nodes of the receiver's site that are in the sender's cluster file. It opens each link, and
   * follows each change.
   *
   * @param hosts those of them on which the sender has last seen a replica
   * @param remembered by site, all nodes that may have one, even if they are leaving or the file
   *     has dropped them
   */
  record Roster(List<Integer> nodes, List<Integer> hosts, List<List<Integer>> remembered)
      implements ToShard {
    private static final int REMEMBERED = 1;

    private static Roster decode(Decoder in) {
      return new Roster(
          ids(in), ids(in), in.getAdded(REMEMBERED, all -> all.getAll(Roster::ids), List.of()));
    }

    List<Integer> rememberedAt(int site) {
      return site < remembered.size() ? remembered.get(site) : List.of();
    }

    private static List<Integer> ids(Decoder in) {
      return in.getAll(Decoder::getInt);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(9).putAll(nodes, out::putInt).putAll(hosts, out::putInt);
      if (!remembered.isEmpty()) {
        out.putAdded(
            REMEMBERED,
            Encoder.bytesOf(all -> all.putAll(remembered, ids -> all.putAll(ids, all::putInt))));
      }
    }
  }

  /** An AIR that the sender's agent cannot bring here itself. See {@link Detours}. */
  record Detour(long id, long ageNanos, Request.Authenticate air) implements ToShard {
    private static Detour decode(Decoder in) {
      long id = in.getLong();
      long ageNanos = in.getLong();
      if (!(Request.decode(in) instanceof Request.Authenticate air)) {
        throw new MalformedException("only an AIR takes a detour");
      }
      return new Detour(id, ageNanos, air);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(10).putLong(id).putLong(ageNanos).put(air);
    }
  }

  /** The answer to a {@link Detour}. */
  record Return(long id, Answer answer) implements ToShard {
    @Override
    public void encode(Encoder out) {
      out.putByte(11).putLong(id).put(answer);
    }
  }

  /** The highest generation that the sender has seen a replica announce. It precedes Listed. */
  record Seen(int site, int partition, long generation) implements ToShard {
    @Override
    public void encode(Encoder out) {
      out.putByte(12).putByte(site).putShort(partition).putLong(generation);
    }
  }

  /**
   * Who holds which IND, from a replica that the receiver is rebuilding.
   *
   * @param piece counts from 0, since a large table takes several messages
   */
  record Offer(int partition, int restarts, byte[] laneRecords, int piece) implements ToShard {
    private static final int PIECE = 1;

    @Override
    public void encode(Encoder out) {
      out.putByte(13).putShort(partition).putInt(restarts).putBytes(laneRecords);
      out.putAdded(PIECE, piece, 0);
    }
  }

  /**
   * Asks whether a subscriber's keys have been replaced or deleted. See {@link KeyCheck}.
   *
   * @param keysIndex the last change of keys that the sender has applied
   * @param fingerprint of the keys that the sender has
   */
  record CheckKeys(int partition, long imsi, long keysIndex, long fingerprint) implements ToShard {
    @Override
    public void encode(Encoder out) {
      out.putByte(14).putShort(partition).putLong(imsi).putVarLong(keysIndex).putLong(fingerprint);
    }
  }

  /** The answer to the link's oldest open {@link CheckKeys}. Each gets one at once. */
  record KeysChecked(boolean ended) implements ToShard {
    @Override
    public void encode(Encoder out) {
      out.putByte(15).putBoolean(ended);
    }
  }

  /**
   * How far the sender has come in its {@link Lineage}. It goes with each heartbeat.
   *
   * @param heartbeats that this run has had from the receiver's shard
   * @param batch the last that is on the disk with this id
   */
  record Age(long run, long heartbeats, long disk, long batch) implements ToShard {
    private static Age decode(Decoder in) {
      return new Age(in.getLong(), in.getVarLong(), in.getLong(), in.getVarLong());
    }

    @Override
    public void encode(Encoder out) {
      encodeFields(out.putByte(16));
    }

    private void encodeFields(Encoder out) {
      out.putLong(run).putVarLong(heartbeats).putLong(disk).putVarLong(batch);
    }
  }

  /** The last {@link Age} that the sender has had from the receiver's shard. It opens a link. */
  record Remembered(Age age) implements ToShard {
    @Override
    public void encode(Encoder out) {
      age.encodeFields(out.putByte(17));
    }
  }

  /**
   * The nodes of the receiver's site that the sender has not heard lately. From level 7 on, it
   * follows each change. See {@link Absentees}.
   *
   * @param stopping whether the sender is about to stop in good order
   * @param drained whether the operator has told it to give its partitions away
   */
  record Missed(boolean stopping, boolean drained, List<Node> nodes) implements ToShard {
    /** One silent node. */
    public record Node(int id, Presence presence) {
      private static Node decode(Decoder in) {
        return new Node(in.getInt(), in.getEnum(Presence.values()));
      }
    }

    /** A node that the sender's cluster file lacks counts as heard, until the files agree. */
    Presence of(int id) {
      return nodes.stream()
          .filter(node -> node.id == id)
          .map(Node::presence)
          .findAny()
          .orElse(Presence.HEARD);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(30).putBoolean(stopping).putBoolean(drained);
      out.putAll(nodes, node -> out.putInt(node.id).putEnum(node.presence));
    }
  }

  /** One step in carrying a running replica to a sibling. From level 7 on. */
  record Handed(int partition, long id, Step step, byte[] bytes) implements ToShard {
    /** They come in this order, but records go on until the end. */
    public enum Step {
      BEGIN,
      CHUNK,
      LAST_CHUNK,
      RECORDS,
      /** The receiver's disk has the checkpoint. */
      STORED,
      END,
      /** The receiver's disk has every record. */
      FLUSHED,
      DROPPED,
      /** The receiver has given this hand-over up. */
      DISCARDED
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(31).putShort(partition).putLong(id).putEnum(step).putBytes(bytes);
    }
  }

  /**
   * How a shard has fared lately, or from a node's first shard the whole node. From level 7 on.
   *
   * @param latePercent the share of the time in which its next turn was overdue
   * @param busyPercent the share that it spent in long turns with many calls
   * @param copying whether it sent or received a whole partition in that time
   * @param roomBytes the tables for which it has memory and disk left
   * @param roundTripNanos by site, the shortest
   * @param far whether it gives up ownership for its site's distance
   */
  record Condition(
      int latePercent,
      int busyPercent,
      boolean copying,
      long tableBytes,
      long roomBytes,
      List<Long> roundTripNanos,
      Relief relief,
      boolean far)
      implements ToShard {
    public static final long UNHEARD = Long.MAX_VALUE;

    private static Condition decode(Decoder in) {
      return new Condition(
          in.getByte(),
          in.getByte(),
          in.getBoolean(),
          in.getLong(),
          in.getLong(),
          List.of(in.getLong(), in.getLong(), in.getLong()),
          in.getEnum(Relief.values()),
          in.getBoolean());
    }

    /** Adds another shard of the node, which is as late as its latest. */
    public Condition plus(Condition shard) {
      return new Condition(
          Math.max(latePercent, shard.latePercent),
          Math.max(busyPercent, shard.busyPercent),
          copying || shard.copying,
          tableBytes + shard.tableBytes,
          roomBytes + Math.min(shard.roomBytes, Long.MAX_VALUE - roomBytes),
          roundTripNanos,
          relief,
          far);
    }

    public Condition with(Relief given, boolean isFar) {
      return new Condition(
          latePercent, busyPercent, copying, tableBytes, roomBytes, roundTripNanos, given, isFar);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(45)
          .putByte(latePercent)
          .putByte(busyPercent)
          .putBoolean(copying)
          .putLong(tableBytes)
          .putLong(roomBytes);
      roundTripNanos.forEach(out::putLong);
      out.putEnum(relief).putBoolean(far);
    }
  }

  /**
   * Where the log on the sender's disk ends, for a sibling. From level 8 on.
   *
   * @param last null if it has none
   * @param descent of that log, or of one that it has dropped since its pair had all of it
   */
  record Holds(int partition, @Nullable Position last, Descent descent) implements ToShard {
    static Holds nothing(int partition) {
      return new Holds(partition, null, Descent.UNKNOWN);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(32).putShort(partition).putBoolean(last != null);
      if (last != null) {
        out.put(last);
      }
      out.putLong(descent.generation()).putBoolean(descent.original());
    }
  }

  /** A copy at our site has this change, which the receiver's may lack. From level 8 on. */
  record KeysChanged(KeyChange change) implements ToShard {
    @Override
    public void encode(Encoder out) {
      out.putByte(50).put(change);
    }
  }

  /**
   * The next part of the sender's {@link KeyNews}. From level 9 on.
   *
   * @param waiver the last that the copy behind it knew of
   */
  record KeysEnded(int partition, long waiver, KeyHistory.Span span) implements ToShard {
    @Override
    public void encode(Encoder out) {
      out.putByte(51).putShort(partition).putVarLong(waiver).put(span);
    }
  }

  /**
   * By site, the highest generation that a replica at the sender's site has stored. It is for a
   * sibling, which answers with {@link Noted}. From level 8 on.
   *
   * @param complete it comes from a replica that has been current, whose disk thus was no old one
   * @param lane the last change of halves that the log may lack. From level 9 on.
   */
  record Granted(
      int partition, List<Long> generations, boolean complete, Command.@Nullable ReportEpoch lane)
      implements ToShard {
    private static final int LANE = 1;

    private static Granted decode(Decoder in) {
      return new Granted(
          in.getShort(),
          List.of(in.getLong(), in.getLong(), in.getLong()),
          in.getBoolean(),
          in.getAddedOrNull(LANE, Granted::decodeLane));
    }

    private static Command.ReportEpoch decodeLane(Decoder in) {
      return new Command.ReportEpoch(
          in.getByte(), 0, in.getInt(), new Issuers(Roster.ids(in), Roster.ids(in)));
    }

    private static void encode(Command.ReportEpoch lane, Encoder out) {
      out.putByte(lane.site()).putInt(lane.restarts());
      out.putAll(lane.issuers().even(), out::putInt).putAll(lane.issuers().odd(), out::putInt);
    }

    public Granted with(Granted other) {
      List<Long> highest =
          IntStream.range(0, generations.size())
              .mapToObj(site -> Math.max(generations.get(site), other.generations.get(site)))
              .toList();
      boolean later =
          lane == null || (other.lane != null && other.lane.restarts() > lane.restarts());
      return new Granted(partition, highest, complete || other.complete, later ? other.lane : lane);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(33).putShort(partition);
      generations.forEach(out::putLong);
      out.putBoolean(complete);
      if (lane != null) {
        out.putAdded(LANE, Encoder.bytesOf(bytes -> encode(lane, bytes)));
      }
    }
  }

  /** The sender's disk has lost no replica that its site still lacks. From level 9 on. */
  record Remembers() implements ToShard {
    @Override
    public void encode(Encoder out) {
      out.putByte(52);
    }
  }

  record Noted() implements ToShard {
    @Override
    public void encode(Encoder out) {
      out.putByte(34);
    }
  }

  /** What a link still carries once one of its ends has withdrawn. All are from level 9 on. */
  sealed interface OfSickness extends ToShard {}

  /** The sender reads nothing else on this link any more, and the receiver takes it as closed. */
  record Withdrawn(List<Hosting> replicas) implements OfSickness {
    private static Withdrawn decode(Decoder in) {
      return new Withdrawn(in.getAll(Hosting::decode));
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(46).putAll(replicas, replica -> replica.encodeFields(out));
    }
  }

  /** Keeps such a link open. */
  record Parted() implements OfSickness {
    @Override
    public void encode(Encoder out) {
      out.putByte(47);
    }
  }

  /** From a shard that is troubled or sick, to all of its site. Other nodes give a prospect. */
  record Ailing(long stampNanos, boolean sick, boolean withdrawn) implements OfSickness {
    @Override
    public void encode(Encoder out) {
      out.putByte(48).putLong(stampNanos).putBoolean(sick).putBoolean(withdrawn);
    }
  }

  /**
   * How the site would fare without an {@link Ailing} node.
   *
   * @param well whether the sender's thread and disk have shown no trouble for seconds
   * @param roomBytes the tables that it could take, with those of its standbys
   * @param stage of the ailing node's partition that is least far
   */
  record Prospect(long echoNanos, boolean well, long roomBytes, Stage stage) implements OfSickness {
    /** Of a rebuild. */
    public enum Stage {
      BLOCKED,
      POSSIBLE,
      /** The successor has its generation. */
      BEGUN,
      DONE;

      public boolean atLeast(Stage other) {
        return compareTo(other) >= 0;
      }
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(49).putLong(echoNanos).putBoolean(well).putLong(roomBytes).putEnum(stage);
    }
  }

  /** Tag 0 is {@link LastEnvelopes}' own. */
  static ToShard decode(int tag, Decoder in) {
    return switch (tag) {
      case 1 ->
          new Heartbeat(
              in.getBoolean(),
              in.getBoolean(),
              in.getBoolean(),
              in.getByte(),
              in.getVarLong(),
              in.getVarLong());
      case 2 -> new Replication(in.getShort(), Envelope.decode(in));
      case 3 -> Hosting.decode(in);
      case 4 -> new Dropped(in.getShort());
      case 5 -> new Listed();
      case 6 -> new Want(in.getShort());
      case 7, 8 -> new EarlierMove(tag, in.getRaw(in.remaining()));
      case 9 -> Roster.decode(in);
      case 10 -> Detour.decode(in);
      case 11 -> new Return(in.getLong(), Answer.decode(in));
      case 12 -> new Seen(in.getByte(), in.getShort(), in.getLong());
      case 13 ->
          new Offer(in.getShort(), in.getInt(), in.getBytes(), (int) in.getAdded(Offer.PIECE, 0));
      case 14 -> new CheckKeys(in.getShort(), in.getLong(), in.getVarLong(), in.getLong());
      case 15 -> new KeysChecked(in.getBoolean());
      case 16 -> Age.decode(in);
      case 17 -> new Remembered(Age.decode(in));
      case 30 -> new Missed(in.getBoolean(), in.getBoolean(), in.getAll(Missed.Node::decode));
      case 31 ->
          new Handed(in.getShort(), in.getLong(), in.getEnum(Handed.Step.values()), in.getBytes());
      case 32 ->
          new Holds(
              in.getShort(),
              in.getBoolean() ? Position.decode(in) : null,
              new Descent(in.getLong(), in.getBoolean()));
      case 33 -> Granted.decode(in);
      case 34 -> new Noted();
      case 45 -> Condition.decode(in);
      case 46 -> Withdrawn.decode(in);
      case 47 -> new Parted();
      case 48 -> new Ailing(in.getLong(), in.getBoolean(), in.getBoolean());
      case 49 ->
          new Prospect(
              in.getLong(), in.getBoolean(), in.getLong(), in.getEnum(Prospect.Stage.values()));
      case 50 -> new KeysChanged(KeyChange.decode(in));
      case 51 -> new KeysEnded(in.getShort(), in.getVarLong(), KeyHistory.Span.decode(in));
      case 52 -> new Remembers();
      default -> throw MalformedException.unknown("ToShard", tag);
    };
  }
}
