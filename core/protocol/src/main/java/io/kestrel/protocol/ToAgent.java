package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;

/** What a shard sends on its link to an agent. */
public sealed interface ToAgent extends Encodable {

  /** The sender's clock: first on a new link, then at every heartbeat interval. */
  record Heartbeat(long nanos, boolean hearsYou) implements ToAgent {

    @Override
    public void encode(Encoder out) {
      out.putByte(1).putLong(nanos).putBoolean(hearsYou);
    }
  }

  /**
   * Sent for each replica on a new link, and on each change. Of the replicas of one partition at
   * one site, only that with the highest generation ever seen may be used.
   */
  record Hosting(int partition, long generation, Readiness readiness) implements ToAgent {

    @Override
    public void encode(Encoder out) {
      out.putByte(2).putShort(partition).putLong(generation).putEnum(readiness);
    }
  }

  record Reply(long id, Answer answer) implements ToAgent {

    @Override
    public void encode(Encoder out) {
      out.putByte(3).putLong(id).put(answer);
    }
  }

  /**
   * Asks for a notice to be written behind every answer that came before it on this link. A notice
   * that is dropped is asked for again.
   *
   * @param deadlineNanos on the agent's clock; the peer must have it by then or never
   */
  record Deliver(
      long ticket, long connection, long deadlineNanos, long imsi, Host target, Notice notice)
      implements ToAgent {

    @Override
    public void encode(Encoder out) {
      out.putByte(4)
          .putLong(ticket)
          .putLong(connection)
          .putLong(deadlineNanos)
          .putLong(imsi)
          .put(target)
          .put(notice);
    }
  }

  static ToAgent decode(Decoder in) {
    int tag = in.getByte();
    return switch (tag) {
      case 1 -> new Heartbeat(in.getLong(), in.getBoolean());
      case 2 -> new Hosting(in.getShort(), in.getLong(), in.getEnum(Readiness.values()));
      case 3 -> new Reply(in.getLong(), Answer.decode(in));
      case 4 ->
          new Deliver(
              in.getLong(),
              in.getLong(),
              in.getLong(),
              in.getLong(),
              Host.decode(in),
              Notice.decode(in));
      default -> throw MalformedException.unknown("ToAgent", tag);
    };
  }
}
