package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.List;

/**
 * What the replicas of a partition say to each other. The {@link Envelope} has the term. Entries
 * are views, so a message does not outlast the call that it is given to.
 */
public sealed interface Message extends Encodable {
  /** A message that only the owner acts on. */
  sealed interface ToLeader extends Message {}

  /** All that a busy cluster sends while nothing fails. See {@link UsualMessages}. */
  sealed interface Usual extends Message
      permits AppendEntries, Accepted, Forward, Probe, Confirmed {}

  /** The follower's log does not join on. It matches up to its commit index. */
  record Rejected(int round, long commitIndex) implements ToLeader {

    @Override
    public void encode(Encoder out) {
      out.putByte(3).putInt(round).putLong(commitIndex);
    }
  }

  /** The owner did not append this forward, and never will. Its clock may show why. */
  record Declined(long proposalId, long ownerNanos) implements Message {

    @Override
    public void encode(Encoder out) {
      out.putByte(5).putLong(proposalId).putLong(ownerNanos);
    }
  }

  /** Asks for a vote in this term, or, if not binding, whether one would be given in the next. */
  record RequestVote(boolean binding, Position last) implements Message {

    @Override
    public void encode(Encoder out) {
      out.putByte(8).putBoolean(binding).put(last);
    }
  }

  /**
   * A yes to a {@link RequestVote}. A handover and a {@link Takeover} give a binding vote unasked,
   * for a log that reaches {@code last}.
   */
  record Vote(boolean binding, Position last) implements Message {

    @Override
    public void encode(Encoder out) {
      out.putByte(9).putBoolean(binding).put(last);
    }
  }

  /** Part of the whole state. */
  record Chunk(long transfer, int number, boolean last, Base base, Decoder bytes)
      implements Message {
    private static final int ERA_ENDS = 1;

    @Override
    public void encode(Encoder out) {
      out.putByte(10)
          .putLong(transfer)
          .putInt(number)
          .putBoolean(last)
          .put(base.position())
          .putInt(base.suspendedSite())
          .putInt(bytes.remaining())
          .putRaw(bytes.array(), bytes.position(), bytes.remaining());
      if (!base.eraEnds().isEmpty()) {
        out.putAdded(ERA_ENDS, Encoder.bytesOf(ends -> ends.putAll(base.eraEnds(), ends::put)));
      }
    }

    private static Chunk decode(Decoder in) {
      long transfer = in.getLong();
      int number = in.getInt();
      boolean last = in.getBoolean();
      Position position = Position.decode(in);
      int suspendedSite = in.getInt();
      Decoder bytes = in.getSized();
      List<Position> ends = in.getAdded(ERA_ENDS, all -> all.getAll(Position::decode), List.of());
      return new Chunk(transfer, number, last, new Base(position, suspendedSite, ends), bytes);
    }
  }

  record ChunkTaken(long transfer, int number) implements ToLeader {

    @Override
    public void encode(Encoder out) {
      out.putByte(11).putLong(transfer).putInt(number);
    }
  }

  /**
   * A recovering replica asks to be known by its envelope's generation, in place of the one named.
   */
  record Ask(long replacedGeneration, List<Long> generations) implements Message {

    @Override
    public void encode(Encoder out) {
      out.putByte(12).putLong(replacedGeneration).putAll(generations, out::putLong);
    }
  }

  /**
   * Answers an {@link Ask}, whether or not it was granted.
   *
   * @param excusedSite one that the sender knows to be suspended, or none
   * @param lastChangeIndex its log has no Suspend or Readmit after this
   * @param unanimousIndex the asker's site has had the entries up to here on disk
   * @param seemsWhole the sender's disk lacks nothing, unless it is an image
   * @param unsharedEntries so many of the last have never passed between it and the asker's site
   */
  record Report(
      List<Long> generations,
      Position last,
      int excusedSite,
      long lastChangeIndex,
      long unanimousIndex,
      Doubt doubt,
      Shortfall shortfall,
      boolean seemsWhole,
      long unsharedEntries)
      implements Message {
    private static final int SHORTFALL = 1;
    private static final int SEEMS_WHOLE = 2;
    private static final int UNSHARED = 3;

    @Override
    public void encode(Encoder out) {
      out.putByte(13)
          .putAll(generations, out::putLong)
          .put(last)
          .putInt(excusedSite)
          .putLong(lastChangeIndex)
          .putLong(unanimousIndex)
          .putEnum(doubt)
          .putAdded(SHORTFALL, shortfall.ordinal(), 0)
          .putAdded(SEEMS_WHOLE, seemsWhole ? 1 : 0, 0)
          .putAdded(UNSHARED, unsharedEntries, 0);
    }
  }

  /** One end of a message had an old generation. The envelope has those that the sender knows. */
  record Outdated() implements Message {

    @Override
    public void encode(Encoder out) {
      out.putByte(14);
    }
  }

  /**
   * The owner has stepped down, and cannot flush a vote. Its followers need not wait for silence.
   */
  record Resigned() implements Message {

    @Override
    public void encode(Encoder out) {
      out.putByte(15);
    }
  }

  /** Those that the sender has on disk. An owner tells a suspended site, which answers in kind. */
  record Generations(List<Long> all) implements Message {

    @Override
    public void encode(Encoder out) {
      out.putByte(16).putAll(all, out::putLong);
    }
  }

  /**
   * Proposes to waive the third site, under this generation or a later one.
   *
   * @param canCarryOn whether the sender has any data, or may found a cluster
   */
  record Waive(long orderId, long generation, boolean canCarryOn) implements Message {

    @Override
    public void encode(Encoder out) {
      out.putByte(17).putLong(orderId).putLong(generation).putBoolean(canCarryOn);
    }
  }

  /** The sender has agreed to a {@link Waive}, and has this generation on disk. */
  record Waived(long generation) implements Message {

    @Override
    public void encode(Encoder out) {
      out.putByte(18).putLong(generation);
    }
  }

  /** A follower has not heard the third site for long enough to suspend it. */
  record Missing() implements ToLeader {

    @Override
    public void encode(Encoder out) {
      out.putByte(19);
    }
  }

  /** A follower tells the other that it is losing the owner of this term, and would stand. */
  record Orphaned(Position last, Fitness fitness, long nanos) implements Message {

    @Override
    public void encode(Encoder out) {
      out.putByte(20).put(last).putEnum(fitness).putLong(nanos);
    }
  }

  /**
   * A {@link Forward} that follows a vote. An earlier term may have put it after this index. It is
   * never declined, since that would not show that it takes no effect.
   */
  record Carried(long afterIndex, long bornNanos, Entry entry) implements ToLeader {

    @Override
    public void encode(Encoder out) {
      entry.encode(out.putByte(21).putLong(afterIndex).putLong(bornNanos));
    }
  }

  /** Only 0.8.1 sends it: the sender is giving its replica up, and asks how much we hold. */
  record Departing() implements Message {
    @Override
    public void encode(Encoder out) {
      out.putByte(22);
    }
  }

  /** Answers {@link Departing}: the entries up to here are committed, and on the sender's disk. */
  record Kept(long index) implements Message {
    @Override
    public void encode(Encoder out) {
      out.putByte(23).putLong(index);
    }
  }

  /** The sender has finished its recovery. It is for a site that has no direct link to it. */
  record Recovered() implements Message {
    @Override
    public void encode(Encoder out) {
      out.putByte(24);
    }
  }

  /** A follower from an earlier era names its last committed entry. From level 9 on. */
  record CheckHistory(Position committed) implements ToLeader {
    @Override
    public void encode(Encoder out) {
      out.putByte(60).put(committed);
    }
  }

  /** Answers {@link CheckHistory}: whether the owner's log went on without that entry. */
  record History(boolean lacksIt) implements Message {
    @Override
    public void encode(Encoder out) {
      out.putByte(61).putBoolean(lacksIt);
    }
  }

  /** A follower takes no entries until it has a state that reaches this index. From level 9 on. */
  record WantsState(long lastIndex) implements ToLeader {
    @Override
    public void encode(Encoder out) {
      out.putByte(65).putLong(lastIndex);
    }
  }

  static Message decode(Decoder in) {
    return new UsualMessages().read(in);
  }

  /** Reads what follows the tag of a message that is not {@link Usual}. */
  static Message decodeRare(int tag, Decoder in) {
    return switch (tag) {
      case 3 -> new Rejected(in.getInt(), in.getLong());
      case 5 -> new Declined(in.getLong(), in.getLong());
      case 8 -> new RequestVote(in.getBoolean(), Position.decode(in));
      case 9 -> new Vote(in.getBoolean(), Position.decode(in));
      case 10 -> Chunk.decode(in);
      case 11 -> new ChunkTaken(in.getLong(), in.getInt());
      case 12 -> new Ask(in.getLong(), in.getAll(Decoder::getLong));
      case 13 ->
          new Report(
              in.getAll(Decoder::getLong),
              Position.decode(in),
              in.getInt(),
              in.getLong(),
              in.getLong(),
              in.getEnum(Doubt.values()),
              in.getAdded(
                  Report.SHORTFALL, field -> field.getEnum(Shortfall.values()), Shortfall.NONE),
              in.getAdded(Report.SEEMS_WHOLE, 0) != 0,
              in.getAdded(Report.UNSHARED, 0));
      case 14 -> new Outdated();
      case 15 -> new Resigned();
      case 16 -> new Generations(in.getAll(Decoder::getLong));
      case 17 -> new Waive(in.getLong(), in.getLong(), in.getBoolean());
      case 18 -> new Waived(in.getLong());
      case 19 -> new Missing();
      case 20 -> new Orphaned(Position.decode(in), Fitness.decode(in), in.getLong());
      case 21 -> new Carried(in.getLong(), in.getLong(), Entry.decode(in));
      case 22 -> new Departing();
      case 23 -> new Kept(in.getLong());
      case 24 -> new Recovered();
      case 60 -> new CheckHistory(Position.decode(in));
      case 61 -> new History(in.getBoolean());
      case 65 -> new WantsState(in.getLong());
      default -> throw MalformedException.unknown("Message", tag);
    };
  }
}
