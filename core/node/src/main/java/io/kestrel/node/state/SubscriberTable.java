package io.kestrel.node.state;

import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Subscriber;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers of a partition, off the heap. A row is never removed or moved, so it has one
 * number at every site. What an AIR reads comes first.
 *
 * <pre>
 *   0 IMSI       8 K, OPc    40 offset   48 AMF       50 flags      52 profile   54 walk count
 *  56 MSISDN    64 version   68 MME      70 its missing features, SMS denied, the phone's absence
 *  72 carrier   80 index of the last registration
 *  88 the keys of the last 3 ULRs, newest first      112 four waiting SMS centres
 * </pre>
 */
public final class SubscriberTable {
  public static final int NO_ROW = -1;
  static final int MAX_WAITING = 4;

  /** The bits of a row's flags. */
  enum Flag {
    /** Clear in a tombstone. */
    PROVISIONED,
    BARRED,
    PURGED,
    /** MNRF (TS 23.040 3.2.6). */
    NOT_REACHABLE,
    /** MCEF. */
    MEMORY_FULL,
    STATIC_ADDRESSES,
    /** The last ULR came from another network. */
    ROAMING
  }

  private static final int KEYS = 8;
  private static final int OFFSET = 40;
  private static final int AMF = 48;
  private static final int FLAGS = 50;
  private static final int PROFILE = 52;
  private static final int WALKS = 54;
  private static final int MSISDN = 56;
  private static final int VERSION = 64;
  private static final int MME = 68;
  private static final int DETAILS = 70;
  private static final int CARRIER = 72;
  private static final int REGISTERED = 80;
  private static final int REQUESTS = 88;
  private static final int WAITING = 112;
  private static final int ROW_BYTES = 120;

  private static final int FEATURES_MASK = 0xf;
  private static final int SMS_DENIED = 1 << 4;
  private static final int ABSENCE_SHIFT = 8;

  /** The low bits of a ULR's key give way to those of the index of the registration before it. */
  private static final long INDEX_MASK = (1 << 20) - 1;

  final Rows rows;
  final KeyIndex index;

  SubscriberTable(Memory memory) {
    rows = new Rows(ROW_BYTES, memory);
    index = new KeyIndex(rows, memory);
  }

  public int size() {
    return rows.size();
  }

  /** The row of a provisioned subscriber, or {@link #NO_ROW}. */
  public int find(long imsi) {
    int row = index.find(imsi);
    return row != NO_ROW && has(row, Flag.PROVISIONED) ? row : NO_ROW;
  }

  /** Adds a subscriber's row, and the same row of another table. */
  public void expect(long imsi, @Nullable Rows beside, Lookahead lookahead) {
    lookahead.add(index, imsi, beside);
  }

  /** The row of an IMSI, which is added as a tombstone of version 0 if there is none. */
  int findOrAdd(long imsi) {
    int row = index.find(imsi);
    if (row == NO_ROW) {
      row = index.add(imsi);
      setOffset(row, Long.MIN_VALUE);
    }
    return row;
  }

  long imsi(int row) {
    return rows.getLong(row, 0);
  }

  public void readKeys(int row, byte[] into) {
    rows.getBytes(row, KEYS, into, Subscriber.KEYS_BYTES);
  }

  void setKeys(int row, byte[] keys) {
    rows.putBytes(row, KEYS, keys);
  }

  public long offset(int row) {
    return rows.getLong(row, OFFSET);
  }

  /** Whether the IMSI was ever provisioned. */
  boolean hasOffset(int row) {
    return offset(row) != Long.MIN_VALUE;
  }

  /** Nothing lowers an offset. */
  void raiseOffset(int row, long offset) {
    setOffset(row, Math.max(offset(row), offset));
  }

  private void setOffset(int row, long offset) {
    rows.putLong(row, OFFSET, offset);
  }

  public int amf(int row) {
    return rows.getShort(row, AMF);
  }

  void setAmf(int row, int amf) {
    rows.putShort(row, AMF, amf);
  }

  boolean has(int row, Flag flag) {
    return (rows.getShort(row, FLAGS) & 1 << flag.ordinal()) != 0;
  }

  void set(int row, Flag flag, boolean value) {
    int others = rows.getShort(row, FLAGS) & ~(1 << flag.ordinal());
    rows.putShort(row, FLAGS, value ? others | 1 << flag.ordinal() : others);
  }

  int profile(int row) {
    return rows.getShort(row, PROFILE);
  }

  void setProfile(int row, int id) {
    rows.putShort(row, PROFILE, id);
  }

  /** How many SEQs were ever reserved on the spare IND. */
  public int walks(int row) {
    return rows.getShort(row, WALKS);
  }

  void setWalks(int row, int walks) {
    rows.putShort(row, WALKS, walks);
  }

  long msisdn(int row) {
    return rows.getLong(row, MSISDN);
  }

  void setMsisdn(int row, long msisdn) {
    rows.putLong(row, MSISDN, msisdn);
  }

  int version(int row) {
    return rows.getInt(row, VERSION);
  }

  void raiseVersion(int row) {
    rows.putInt(row, VERSION, version(row) + 1);
  }

  int mme(int row) {
    return rows.getShort(row, MME);
  }

  void setMme(int row, int id) {
    rows.putShort(row, MME, id);
  }

  int missingFeatures(int row) {
    return rows.getShort(row, DETAILS) & FEATURES_MASK;
  }

  void setMissingFeatures(int row, int features) {
    setDetails(row, FEATURES_MASK, features);
  }

  /** Whether the MME's number for SMS does not count. */
  boolean isSmsDenied(int row) {
    return (rows.getShort(row, DETAILS) & SMS_DENIED) != 0;
  }

  void setSmsDenied(int row, boolean denied) {
    setDetails(row, SMS_DENIED, denied ? SMS_DENIED : 0);
  }

  /** The {@link Absence} that was last reported: MNRR (TS 23.040 3.2.6). A new row has none. */
  int absence(int row) {
    return rows.getShort(row, DETAILS) >> ABSENCE_SHIFT ^ Absence.UNEXPLAINED;
  }

  void setAbsence(int row, int absence) {
    setDetails(row, 0xff << ABSENCE_SHIFT, (absence ^ Absence.UNEXPLAINED) << ABSENCE_SHIFT);
  }

  private void setDetails(int row, int mask, int bits) {
    rows.putShort(row, DETAILS, rows.getShort(row, DETAILS) & ~mask | bits);
  }

  long carrier(int row) {
    return rows.getLong(row, CARRIER);
  }

  void setCarrier(int row, long carrier) {
    rows.putLong(row, CARRIER, carrier);
  }

  /** The last entry that changed the registration, or reported the phone reachable. */
  long registeredIndex(int row) {
    return rows.getLong(row, REGISTERED);
  }

  void setRegisteredIndex(int row, long logIndex) {
    rows.putLong(row, REGISTERED, logIndex);
  }

  /** How many ULRs have come after this one, or -1 if it is not remembered. */
  int requestAge(int row, long requestKey) {
    for (int at = REQUESTS; at < WAITING; at += Long.BYTES) {
      if (((rows.getLong(row, at) ^ requestKey) & ~INDEX_MASK) == 0) {
        return (at - REQUESTS) / Long.BYTES;
      }
    }
    return -1;
  }

  /** The ULR of this age was applied no later than this entry. */
  long requestIndex(int row, int age) {
    long last = registeredIndex(row);
    return age == 0
        ? last
        : last - (last - rows.getLong(row, REQUESTS + (age - 1) * Long.BYTES) & INDEX_MASK);
  }

  /** No ULR that has been forgotten was applied after this entry. */
  long forgottenIndex(int row) {
    return requestIndex(row, (WAITING - REQUESTS) / Long.BYTES);
  }

  /** Call it before the registration's index is set. */
  void rememberRequest(int row, long requestKey) {
    for (int at = WAITING - Long.BYTES; at > REQUESTS; at -= Long.BYTES) {
      rows.putLong(row, at, rows.getLong(row, at - Long.BYTES));
    }
    rows.putLong(row, REQUESTS, requestKey & ~INDEX_MASK | registeredIndex(row) & INDEX_MASK);
  }

  /** The id of a waiting SMS centre, or 0. */
  int waiting(int row, int place) {
    return rows.getShort(row, WAITING + place * Short.BYTES);
  }

  void setWaiting(int row, int place, int id) {
    rows.putShort(row, WAITING + place * Short.BYTES, id);
  }
}
