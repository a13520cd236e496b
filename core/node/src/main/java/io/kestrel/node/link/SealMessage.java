package io.kestrel.node.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;

/** What a replica and the holder of its seal say to each other. */
public sealed interface SealMessage extends Encodable {
  /** What a holder had. */
  enum Found {
    /** The very seal. Nobody else has had it, and nobody will. */
    SAME,
    NONE,
    /** The trace of another disk that has run under this name. */
    OTHER
  }

  /** Leaves a seal, whose disk has reached this batch. It is never repeated. */
  record Put(long id, long generation, long batch) implements SealMessage {
    @Override
    public void encode(Encoder out) {
      out.putByte(1).putLong(id).putLong(generation).putLong(batch);
    }
  }

  /** The disk of this seal has reached a later batch. */
  record Flushed(long id, long batch) implements SealMessage {
    @Override
    public void encode(Encoder out) {
      out.putByte(2).putLong(id).putLong(batch);
    }
  }

  /** Takes a seal back, so that the holder can give it to nobody else. */
  record Take(long id, long generation, boolean recovering) implements SealMessage {
    @Override
    public void encode(Encoder out) {
      out.putByte(3).putLong(id).putLong(generation).putBoolean(recovering);
    }
  }

  /** Answers a {@link Take}, with the last batch that the holder was told of. */
  record Taken(long id, Found found, long batch) implements SealMessage {
    @Override
    public void encode(Encoder out) {
      out.putByte(4).putLong(id).putEnum(found).putLong(batch);
    }
  }

  static SealMessage decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> new Put(in.getLong(), in.getLong(), in.getLong());
      case 2 -> new Flushed(in.getLong(), in.getLong());
      case 3 -> new Take(in.getLong(), in.getLong(), in.getBoolean());
      case 4 -> new Taken(in.getLong(), in.getEnum(Found.values()), in.getLong());
      default -> throw MalformedException.unknown("SealMessage", tag);
    };
  }
}
