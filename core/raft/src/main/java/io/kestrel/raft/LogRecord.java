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
      out.putByte(2).putLong(index).put(entry);
    }
  }

  record Committed(long index) implements LogRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(3).putLong(index);
    }
  }

  /** A chunk of the owner's state. The last one replaces the state and the log. */
  record Received(int number, boolean last, Position position, byte[] bytes) implements LogRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(4).putInt(number).putBoolean(last).put(position).putBytes(bytes);
    }
  }

  static LogRecord decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> new Ballot(in.getLong(), in.getInt(), in.getAll(Decoder::getLong), in.getBoolean());
      case 2 -> new Appended(in.getLong(), Entry.decode(in));
      case 3 -> new Committed(in.getLong());
      case 4 -> new Received(in.getInt(), in.getBoolean(), Position.decode(in), in.getBytes());
      default -> throw MalformedException.unknown("LogRecord", tag);
    };
  }
}
