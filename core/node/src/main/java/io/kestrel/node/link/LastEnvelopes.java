package io.kestrel.node.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import io.kestrel.raft.Envelope;
import io.kestrel.raft.Heading;
import io.kestrel.raft.Message;
import org.jspecify.annotations.Nullable;

/**
 * Each partition's last heading in one direction of a link. Sites, generations and term hardly ever
 * change, and would be most of a short message, so they are sent only when they do.
 */
final class LastEnvelopes {
  /** In place of a {@link ToShard.Replication}'s tag: a partition and a message follow. */
  static final int SAME_HEADING = 0;

  private final @Nullable Heading[] headings;

  LastEnvelopes(int partitions) {
    headings = new Heading[partitions];
  }

  @SuppressWarnings("ReferenceEquality")
  void write(int partition, Heading heading, Message message, Encoder out) {
    Heading last = headings[partition];
    if (heading == last || heading.equals(keep(partition, heading))) {
      message.encode(out.putByte(SAME_HEADING).putShort(partition));
    } else {
      out.put(new ToShard.Replication(partition, heading.around(message)));
    }
  }

  ToShard read(Decoder in) {
    int tag = in.getByte();
    if (tag == SAME_HEADING) {
      int partition = in.getShort();
      return new ToShard.Replication(partition, of(partition).around(Message.decode(in)));
    }
    ToShard message = ToShard.decode(tag, in);
    if (message instanceof ToShard.Replication(int partition, Envelope envelope)) {
      keep(partition, envelope.heading());
    }
    return message;
  }

  Heading of(int partition) {
    Heading heading = partition < headings.length ? headings[partition] : null;
    if (heading == null) {
      throw new MalformedException("partition " + partition + " has had no envelope");
    }
    return heading;
  }

  /** Returns the one before. */
  private @Nullable Heading keep(int partition, Heading heading) {
    if (partition >= headings.length) {
      throw MalformedException.unknown("partition", partition);
    }
    Heading last = headings[partition];
    headings[partition] = heading;
    return last;
  }
}
