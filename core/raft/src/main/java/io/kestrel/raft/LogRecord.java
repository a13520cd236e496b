package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.List;

/** What a replica writes to the write-ahead log. */
sealed interface LogRecord extends Encodable {

  record Ballot(long term, int votedFor, List<Long> generations, boolean recoveryNote)
      implements LogRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(1)
          .putLong(term)
          .putInt(votedFor)
          .putAll(generations, out::putLong)
          .putBoolean(recoveryNote);
    }
  }

  /** Replaces any entries from this index on. */
  record Appended(long index, Entry entry) implements LogRecord {

    @Override
    public void encode(Encoder out) {
      entry.encode(begin(out, index));
    }

    /** Writes all but the entry. */
    static Encoder begin(Encoder out, long index) {
      return out.putByte(8).putVarLong(index);
    }
  }

  /** Every site has had the entries up to {@code unanimousIndex} on disk. */
  record Committed(long index, long unanimousIndex) implements LogRecord {

    @Override
    public void encode(Encoder out) {
      write(out, index, unanimousIndex);
    }

    static void write(Encoder out, long index, long unanimousIndex) {
      out.putByte(10).putVarLong(index).putVarLong(index - unanimousIndex);
    }
  }

  /**
   * A chunk of the owner's state, of which the last replaces the state and the log. It is only
   * read: a state now goes straight into a checkpoint.
   */
  record Received(int number, boolean last, Position position, int suspendedSite, byte[] bytes)
      implements LogRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(5)
          .putInt(number)
          .putBoolean(last)
          .put(position)
          .putInt(suspendedSite)
          .putBytes(bytes);
    }
  }

  /**
   * Later records build on a log that reaches this entry. A state from the owner is in a checkpoint
   * alone, and without this they could be replayed onto an older one that was put back.
   */
  record Continues(Position last) implements LogRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(7).put(last);
    }
  }

  /** Opens a checkpoint from format 5 on: the site that is suspended as of its state, or nobody. */
  record Suspended(int site) implements LogRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(6).putInt(site);
    }
  }

  /** The generation before a recovery that is for a reboot alone, or else 0. From format 9 on. */
  record Rebooted(long servedGeneration) implements LogRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(20).putLong(servedGeneration);
    }
  }

  /** Part of a checkpoint's head from format 9 on: see {@link Eras}. */
  record EraEnds(List<Position> all) implements LogRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(21).putAll(all, out::put);
    }
  }

  static LogRecord decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> new Ballot(in.getLong(), in.getInt(), in.getAll(Decoder::getLong), in.getBoolean());
      case 8 -> new Appended(in.getVarLong(), Entry.decode(in));
      case 10 -> {
        long index = in.getVarLong();
        yield new Committed(index, index - in.getVarLong());
      }
      case 9 -> new Committed(in.getVarLong(), 0); // Format 5.
      // Up to format 4, an index took 8 bytes.
      case 2 -> new Appended(in.getLong(), Entry.decode(in));
      case 3 -> new Committed(in.getLong(), 0);
      // Up to format 4, no site was ever suspended.
      case 4, 5 ->
          new Received(
              in.getInt(),
              in.getBoolean(),
              Position.decode(in),
              tag == 4 ? HardState.NOBODY : in.getInt(),
              in.getBytes());
      case 6 -> new Suspended(in.getInt());
      case 7 -> new Continues(Position.decode(in));
      case 20 -> new Rebooted(in.getLong());
      case 21 -> new EraEnds(in.getAll(Position::decode));
      default -> throw MalformedException.unknown("LogRecord", tag);
    };
  }
}
