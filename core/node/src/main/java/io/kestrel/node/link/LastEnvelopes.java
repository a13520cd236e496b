package io.kestrel.node.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import io.kestrel.raft.Envelope;
import io.kestrel.raft.Message;

/**
 * Each partition's last envelope in one direction of a link. Sites, generations and term hardly
 * ever change, and would be most of a short message, so they are sent only when they do.
 */
final class LastEnvelopes {
  /** In place of a {@link ToShard.Replication}'s tag: a partition and a message follow. */
  private static final int SAME_ENVELOPE = 0;

  private static final int SITES = 0;
  private static final int FROM_GENERATION = 1;
  private static final int TO_GENERATION = 2;
  private static final int TERM = 3;
  private static final int FIELDS = 4;

  /** No envelope is from site 0 to site 0, so zeros match none. */
  private final long[] fields;

  LastEnvelopes(int partitions) {
    fields = new long[partitions * FIELDS];
  }

  void write(int partition, Envelope envelope, Encoder out) {
    if (keep(partition, envelope)) {
      out.putByte(SAME_ENVELOPE).putShort(partition).put(envelope.message());
    } else {
      out.put(new ToShard.Replication(partition, envelope));
    }
  }

  ToShard read(Decoder in) {
    int tag = in.getByte();
    if (tag != SAME_ENVELOPE) {
      ToShard message = ToShard.decode(tag, in);
      if (message instanceof ToShard.Replication(int partition, Envelope envelope)) {
        keep(partition, envelope);
      }
      return message;
    }
    int partition = in.getShort();
    int at = placeOf(partition);
    int sites = (int) fields[at + SITES];
    if (sites == 0) {
      throw new MalformedException("partition " + partition + " has had no envelope");
    }
    return new ToShard.Replication(
        partition,
        new Envelope(
            sites >> Byte.SIZE,
            sites & 0xff,
            fields[at + FROM_GENERATION],
            fields[at + TO_GENERATION],
            fields[at + TERM],
            Message.decode(in)));
  }

  /** Returns whether the last one was the same. */
  private boolean keep(int partition, Envelope envelope) {
    int at = placeOf(partition);
    return (swap(at + SITES, envelope.from() << Byte.SIZE | envelope.to())
            | swap(at + FROM_GENERATION, envelope.fromGeneration())
            | swap(at + TO_GENERATION, envelope.toGeneration())
            | swap(at + TERM, envelope.term()))
        == 0;
  }

  /** Stores a value, and returns the bits that it changed. */
  private long swap(int at, long value) {
    long changed = fields[at] ^ value;
    fields[at] = value;
    return changed;
  }

  private int placeOf(int partition) {
    if (partition * FIELDS >= fields.length) {
      throw MalformedException.unknown("partition", partition);
    }
    return partition * FIELDS;
  }
}
