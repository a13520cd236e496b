package io.kestrel.node.lane;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;

/** What a lane writes to the write-ahead log. */
sealed interface LaneRecord extends Encodable {

  /**
   * The lane may issue up to the end of this epoch.
   *
   * @param sparedSeqs but not this many at its top, which are left for later runs
   */
  record Epoch(long epoch, int restarts, long sparedSeqs) implements LaneRecord {
    Epoch(long epoch, int restarts) {
      this(epoch, restarts, 0);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(4).putLong(epoch).putInt(restarts).putLong(sparedSeqs);
    }
  }

  /** Whether the recovery that is under way follows a known loss on this disk. */
  record Damaged(boolean damaged) implements LaneRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(5).putBoolean(damaged);
    }
  }

  record MmeId(int id, long hostKey) implements LaneRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(2).putShort(id).putLong(hostKey);
    }
  }

  /** The five entries of one half of a subscriber's slot table. */
  record Slots(int row, int half, long first, int last) implements LaneRecord {
    /** Rows are little-endian. */
    static int entry(long first, int last, int place) {
      return place < Long.BYTES / Short.BYTES ? (char) (first >>> place * Short.SIZE) : last;
    }

    int entry(int place) {
      return entry(first, last, place);
    }

    static void put(Encoder out, int row, int half, long first, int last) {
      // Tag 1, row 4, half 1, first 8 and last 2.
      out.putLong(3 | (long) row << 8 | (long) half << 40 | first << 48);
      out.putLong(first >>> 16 | (long) last << 48);
    }

    @Override
    public void encode(Encoder out) {
      put(out, row, half, first, last);
    }
  }

  static LaneRecord decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> new Epoch(in.getLong(), in.getInt());
      case 2 -> new MmeId(in.getShort(), in.getLong());
      case 3 -> new Slots(in.getInt(), in.getByte(), in.getLong(), in.getShort());
      case 4 -> new Epoch(in.getLong(), in.getInt(), in.getLong());
      case 5 -> new Damaged(in.getBoolean());
      default -> throw MalformedException.unknown("LaneRecord", tag);
    };
  }
}
