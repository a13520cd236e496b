package io.kestrel.node.state;

import static io.kestrel.codec.LittleEndian.getLong;
import static io.kestrel.codec.LittleEndian.putLong;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/**
 * What the owner knew of time when it ordered a command, as log indexes. This keeps clocks out of
 * the state machine.
 *
 * @param arrivalIndex the entries up to here came before the request reached its agent
 * @param stale whether the request may no longer undo a registration made since then
 * @param retransmissionIndex stands in for the arrival of a retransmitted request, whose true age
 *     is unknown
 * @param quietIndex the ULA or notice of an entry up to here can no longer be on its way
 * @param expiredIndex the End-to-End id of an entry up to here may be used again
 * @param guardsReports false in an earlier release's entry, which must be replayed as it was
 *     applied
 * @param format5 the same, for the rules that came with format 5
 * @param servingSites a bit for each site that may be given notices to send; none before format 5
 */
record Horizons(
    long arrivalIndex,
    boolean stale,
    long retransmissionIndex,
    long quietIndex,
    long expiredIndex,
    boolean guardsReports,
    boolean format5,
    int servingSites) {
  static final int BYTES = 3 * Long.BYTES + 1;
  private static final int STALE = 1;
  private static final int GUARDS_REPORTS = 1 << 1;
  private static final int FORMAT_5 = 1 << 2;
  private static final long NOTHING_EXPIRES = Long.MIN_VALUE;
  private static final int FROM_THE_START = Integer.MAX_VALUE;
  private static final int SITES_SHIFT = 5;
  private static final int SENT_INDEX = Long.BYTES + 1;

  Horizons(long arrivalIndex, boolean stale, long retransmissionIndex, long quietIndex) {
    this(arrivalIndex, stale, retransmissionIndex, quietIndex, 0, true, true, 0b111);
  }

  /** Of an entry in an earlier format. */
  Horizons(
      long arrivalIndex,
      boolean stale,
      long retransmissionIndex,
      long quietIndex,
      boolean guardsReports) {
    this(
        arrivalIndex,
        stale,
        retransmissionIndex,
        quietIndex,
        NOTHING_EXPIRES,
        guardsReports,
        false,
        0);
  }

  static Horizons decode(Decoder in) {
    long arrivalIndex = in.getLong();
    int flags = in.getByte();
    boolean format5 = (flags & FORMAT_5) != 0;
    return new Horizons(
        arrivalIndex,
        (flags & STALE) != 0,
        in.getLong(),
        format5 ? indexBelow(arrivalIndex, in.getInt()) : in.getLong(),
        format5 ? indexBelow(arrivalIndex, in.getInt()) : NOTHING_EXPIRES,
        (flags & GUARDS_REPORTS) != 0,
        format5,
        flags >>> SITES_SHIFT);
  }

  /** For a request that may be as old as any retransmission. */
  Horizons ofRetransmission() {
    return new Horizons(
        Math.min(arrivalIndex, retransmissionIndex),
        true,
        retransmissionIndex,
        quietIndex,
        expiredIndex,
        guardsReports,
        format5,
        servingSites);
  }

  boolean serves(int site) {
    return (servingSites & 1 << site) != 0;
  }

  /** Makes the room at the head of a command, with what its proposer knows. */
  static Encoder reserve(Encoder out, long arrivalIndex, long sentIndex) {
    return out.putLong(arrivalIndex).putByte(0).putLong(sentIndex).putLong(0);
  }

  /** The request may not undo a registration made after this entry. */
  long stragglerIndex() {
    return stale ? arrivalIndex : Long.MAX_VALUE;
  }

  /** Fills the room at the head of a command. Its proposer may have known its age better. */
  void writeInto(byte[] bytes, int offset) {
    long arrival = Math.max(arrivalIndex, getLong(bytes, offset));
    putLong(bytes, offset, arrival);
    bytes[offset + Long.BYTES] =
        (byte)
            ((stale ? STALE : 0)
                | (guardsReports ? GUARDS_REPORTS : 0)
                | (format5 ? FORMAT_5 : 0)
                | servingSites << SITES_SHIFT);
    int sentAt = offset + SENT_INDEX;
    putLong(bytes, sentAt, Math.max(retransmissionIndex, getLong(bytes, sentAt)));
    long distances =
        Integer.toUnsignedLong(distance(arrival, quietIndex))
            | (long) distance(arrival, expiredIndex) << Integer.SIZE;
    putLong(bytes, sentAt + Long.BYTES, format5 ? distances : quietIndex);
  }

  /** One that does not fit is read back as a lower index, which is safe. */
  private static int distance(long arrivalIndex, long index) {
    return Math.clamp(arrivalIndex - index, Integer.MIN_VALUE, FROM_THE_START);
  }

  private static long indexBelow(long arrivalIndex, int distance) {
    return distance == FROM_THE_START ? 0 : arrivalIndex - distance;
  }
}
