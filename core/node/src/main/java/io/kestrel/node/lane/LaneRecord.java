package io.kestrel.node.lane;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;

/** What a lane writes to the write-ahead log. */
sealed interface LaneRecord extends Encodable {

  record Epoch(long epoch, int restarts) implements LaneRecord {

    @Override
    public void encode(Encoder out) {
      out.putByte(1).putLong(epoch).putInt(restarts);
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

    @Override
    public void encode(Encoder out) {
      out.putByte(3).putInt(row).putByte(half).putLong(first).putShort(last);
    }
  }

  static LaneRecord decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> new Epoch(in.getLong(), in.getInt());
      case 2 -> new MmeId(in.getShort(), in.getLong());
      case 3 -> new Slots(in.getInt(), in.getByte(), in.getLong(), in.getShort());
      default -> throw MalformedException.unknown("LaneRecord", tag);
    };
  }
}
