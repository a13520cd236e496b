package io.kestrel.state.entry;

import static io.kestrel.codec.LittleEndian.getLong;
import static io.kestrel.codec.LittleEndian.putLong;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;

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
 * @param servingSites a bit for each site that may be given notices to send; none before format 5
 */
public record EntryTimes(
    long arrivalIndex,
    boolean stale,
    long retransmissionIndex,
    long quietIndex,
    long expiredIndex,
    int servingSites) {
  private static final int STALE = 1;
  private static final int GUARDS_REPORTS = 1 << 1;
  private static final int FORMAT_5 = 1 << 2;
  private static final int FORMAT_6 = 1 << 3;
  private static final long NOTHING_EXPIRES = Long.MIN_VALUE;
  private static final int SITES_SHIFT = 5;

  // The arrival index and the flags are followed by three distances below that index. Before format
  // 5 they were followed by the retransmission and quiet indexes.
  private static final int FLAGS = Long.BYTES;
  private static final int DISTANCES = FLAGS + 1;
  private static final int DISTANCE_BITS = 24;
  private static final int BYTES = DISTANCES + 3 * DISTANCE_BITS / Byte.SIZE;

  /** A distance's lowest bit says that it counts in these steps. */
  private static final int COARSE_STEP = 1 << 10;

  private static final int MAX_STEPS = (1 << DISTANCE_BITS - 2) - 1;
  private static final int FROM_THE_START = MAX_STEPS << 1 | 1;

  public EntryTimes(long arrivalIndex, boolean stale, long retransmissionIndex, long quietIndex) {
    this(arrivalIndex, stale, retransmissionIndex, quietIndex, 0, 0b111);
  }

  /** Fills in an entry's times, and returns the level of the release that ordered it, up to 6. */
  public static Level read(Decoder in, Applying entry) {
    byte[] bytes = in.array();
    int at = in.position();
    skipReserved(in); // The times of earlier formats are longer.
    entry.arrivalIndex = getLong(bytes, at);
    int flags = bytes[at + FLAGS] & 0xff;
    entry.stale = (flags & STALE) != 0;
    entry.servingSites = flags >>> SITES_SHIFT;
    if ((flags & FORMAT_5) == 0) {
      in.rewind(at + DISTANCES);
      entry.retransmissionIndex = in.getLong();
      entry.quietIndex = in.getLong();
      entry.expiredIndex = NOTHING_EXPIRES;
      return (flags & GUARDS_REPORTS) != 0 ? Level.V4 : Level.V3;
    }
    long distances = getLong(bytes, at + DISTANCES);
    int expired = (int) (getLong(bytes, at + DISTANCES + 1) >>> Long.SIZE - DISTANCE_BITS);
    entry.retransmissionIndex = indexBelow(entry.arrivalIndex, (int) distances);
    entry.quietIndex = indexBelow(entry.arrivalIndex, (int) (distances >>> DISTANCE_BITS));
    entry.expiredIndex = indexBelow(entry.arrivalIndex, expired);
    return (flags & FORMAT_6) != 0 ? Level.V6 : Level.V5;
  }

  /** Passes what {@link #reserve} wrote. */
  public static void skipReserved(Decoder in) {
    in.skip(BYTES);
  }

  /** Passes the times of an entry of the log. */
  public static void skip(Decoder in) {
    int at = in.position();
    skipReserved(in);
    if ((in.array()[at + FLAGS] & FORMAT_5) == 0) {
      in.skip(DISTANCES + 2 * Long.BYTES - BYTES);
    }
  }

  /** Makes the room at the head of a command, with what its proposer knows. */
  public static Encoder reserve(Encoder out, long arrivalIndex, long sentIndex) {
    int at = out.claim(BYTES);
    byte[] bytes = out.array();
    putLong(bytes, at, arrivalIndex);
    bytes[at + FLAGS] = 0;
    putLong(bytes, at + DISTANCES, sentIndex);
    bytes[at + BYTES - 1] = 0;
    return out;
  }

  /** Fills the room at the head of a command. Its proposer may have known its age better. */
  public void writeInto(byte[] bytes, int offset) {
    write(
        bytes,
        offset,
        arrivalIndex,
        stale,
        retransmissionIndex,
        quietIndex,
        expiredIndex,
        servingSites);
  }

  /** The same with no record. */
  public static void write(
      byte[] bytes,
      int offset,
      long arrivalIndex,
      boolean stale,
      long retransmissionIndex,
      long quietIndex,
      long expiredIndex,
      int servingSites) {
    long knownArrival = getLong(bytes, offset);
    long knownSent = getLong(bytes, offset + DISTANCES);
    if (bytes[offset + FLAGS] != 0) {
      // An earlier term has filled it in.
      knownSent = indexBelow(knownArrival, (int) knownSent);
    }
    long arrival = Math.max(arrivalIndex, knownArrival);
    putLong(bytes, offset, arrival);
    bytes[offset + FLAGS] =
        (byte)
            ((stale ? STALE : 0)
                | GUARDS_REPORTS
                | FORMAT_5
                | FORMAT_6
                | servingSites << SITES_SHIFT);
    long expired = distance(arrival, expiredIndex);
    putLong(
        bytes,
        offset + DISTANCES,
        distance(arrival, Math.max(retransmissionIndex, knownSent))
            | distance(arrival, quietIndex) << DISTANCE_BITS
            | expired << 2 * DISTANCE_BITS);
    bytes[offset + DISTANCES + Long.BYTES] = (byte) (expired >>> Short.SIZE);
  }

  /** One of over four million entries is read back as a slightly lower index, which is safe. */
  private static long distance(long arrivalIndex, long index) {
    long distance = arrivalIndex - index;
    long coded =
        Math.abs(distance) <= MAX_STEPS
            ? distance << 1
            : Math.clamp(Math.ceilDiv(distance, COARSE_STEP), -MAX_STEPS, MAX_STEPS) << 1 | 1;
    return coded & (1 << DISTANCE_BITS) - 1;
  }

  /** Reads the distance in the low bits of {@code bits}. */
  private static long indexBelow(long arrivalIndex, int bits) {
    int coded = bits << Integer.SIZE - DISTANCE_BITS >> Integer.SIZE - DISTANCE_BITS;
    long distance = (coded & 1) == 0 ? coded >> 1 : (long) (coded >> 1) * COARSE_STEP;
    return coded == FROM_THE_START ? 0 : Math.max(0, arrivalIndex - distance);
  }
}
