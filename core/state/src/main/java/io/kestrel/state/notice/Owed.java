package io.kestrel.state.notice;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Host;

/**
 * A notice that is owed to a peer.
 *
 * @param imsi or the {@link #subjectOf} a number that has gone to another subscriber
 * @param carrier the {@link Carrier} of the target's last ULA
 * @param answerIndex the entry that this ULA answers, or 0 if it can no longer be on its way
 * @param insistent whether the target may serve a SIM that was revoked, and so must accept this
 *     cancel before any of its ULRs counts
 */
public record Owed(
    long id,
    long imsi,
    Kind kind,
    Host target,
    long carrier,
    long answerIndex,
    boolean insistent,
    Withdrawn withdrawn,
    long centreAddress)
    implements Encodable {
  /** What the peer is to be told. */
  public enum Kind {
    CANCEL,
    WITHDRAWAL,
    UPDATE,
    ALERT
  }

  /** What stands for a number in place of an IMSI. It is negative, and its own inverse. */
  public static long subjectOf(long msisdn) {
    return ~msisdn;
  }

  public static Owed decode(Decoder in) {
    long id = in.getLong();
    long imsi = in.getLong();
    Kind kind = in.getEnum(Kind.values());
    Host target = Host.decode(in);
    long carrier = in.getLong();
    long index = in.getLong();
    return new Owed(
        id,
        imsi,
        kind,
        target,
        carrier,
        index < 0 ? ~index : index,
        index < 0,
        Withdrawn.decode(in),
        in.getLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(id)
        .putLong(imsi)
        .putEnum(kind)
        .put(target)
        .putLong(carrier)
        .putLong(insistent ? ~answerIndex : answerIndex)
        .put(withdrawn)
        .putLong(centreAddress);
  }
}
