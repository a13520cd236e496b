package io.kestrel.state.entry;

import static io.kestrel.codec.LittleEndian.getInt;
import static io.kestrel.codec.LittleEndian.getLong;
import static io.kestrel.codec.LittleEndian.putInt;
import static io.kestrel.codec.LittleEndian.putLong;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Request.UpdateLocation;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.UlrCall;

/**
 * A ULR as its rules see it, and the bytes of a {@link Command.Register}. One object serves all the
 * usual entries of a shard, so no rule may keep it.
 *
 * <pre>
 *  0 tag   1 site   2 IMSI   10 MME's fingerprint   18 request key   26 route   34 marks
 * 35 RAT restriction   39 flags   from level 7 on: 40 device   48 visit
 * </pre>
 */
public final class UlrEntry {
  public static final int ATTACH_TAG = 10;

  /** The byte of flags has no room for {@link UpdateLocation#NO_ATTACH}. */
  public static final int NO_ATTACH_TAG = 22;

  private static final int SITE = 1;
  private static final int IMSI = 2;
  private static final int MME = 10;
  private static final int REQUEST_KEY = 18;
  private static final int ROUTE = 26;
  private static final int MARKS = 34;
  private static final int RAT_RESTRICTION = 35;
  private static final int FLAGS = 39;
  private static final int DEVICE = 40;
  private static final int VISIT = 48;
  private static final int BYTES = 56;

  // The marks say whether it is retransmitted, and from level 9 on hold these flags.
  private static final int RETRANSMITTED = 1;
  private static final int MARKED_FLAGS =
      UpdateLocation.DUAL | UpdateLocation.SINGLE | UpdateLocation.ATTACH;

  public int site;
  public long imsi;
  public long mmeFingerprint;
  public long requestKey;
  public long route;
  public boolean retransmitted;
  public int ratRestriction;
  public int flags;
  public long device;
  public long visit;

  /** The bytes have only its fingerprint, so their reader must look it up. */
  public ServingNode mme = ServingNode.NOBODY;

  /** Whether the decoder stands at the tag of one. */
  public static boolean isNext(Decoder in) {
    int tag = in.remaining() > 0 ? in.array()[in.position()] : 0;
    return tag == ATTACH_TAG || tag == NO_ATTACH_TAG;
  }

  /** Reads no more of the next one than this. */
  public static long imsiOf(Decoder in) {
    in.skip(IMSI);
    return in.getLong();
  }

  /** Begins at the tag. */
  public UlrEntry read(Decoder in, Level level) {
    boolean hasActivity = level.atLeast(Level.V7);
    byte[] bytes = in.array();
    int at = in.position();
    in.skip(hasActivity ? BYTES : DEVICE);
    site = bytes[at + SITE] & 0xff;
    imsi = getLong(bytes, at + IMSI);
    mmeFingerprint = getLong(bytes, at + MME);
    requestKey = getLong(bytes, at + REQUEST_KEY);
    route = getLong(bytes, at + ROUTE);
    retransmitted = isRetransmitted(bytes[at + MARKS]);
    ratRestriction = getInt(bytes, at + RAT_RESTRICTION);
    flags =
        bytes[at + FLAGS] & 0xff
            | flagsIn(bytes[at + MARKS])
            | (bytes[at] == NO_ATTACH_TAG ? UpdateLocation.NO_ATTACH : 0);
    device = hasActivity ? getLong(bytes, at + DEVICE) : 0;
    visit = hasActivity ? getLong(bytes, at + VISIT) : 0;
    return this;
  }

  public Encoder write(Encoder out, Level level) {
    boolean hasActivity = level.atLeast(Level.V7);
    int at = out.claim(hasActivity ? BYTES : DEVICE);
    byte[] bytes = out.array();
    bytes[at] = (byte) (has(UpdateLocation.NO_ATTACH) ? NO_ATTACH_TAG : ATTACH_TAG);
    bytes[at + SITE] = (byte) site;
    putLong(bytes, at + IMSI, imsi);
    putLong(bytes, at + MME, mmeFingerprint);
    putLong(bytes, at + REQUEST_KEY, requestKey);
    putLong(bytes, at + ROUTE, route);
    bytes[at + MARKS] = (byte) marks(retransmitted, flags, level);
    putInt(bytes, at + RAT_RESTRICTION, ratRestriction);
    bytes[at + FLAGS] = (byte) flags;
    if (hasActivity) {
      putLong(bytes, at + DEVICE, device);
      putLong(bytes, at + VISIT, visit);
    }
    return out;
  }

  public static int marks(boolean retransmitted, int flags, Level level) {
    return (retransmitted ? RETRANSMITTED : 0)
        | (level.atLeast(Level.V9) ? (flags & MARKED_FLAGS) >> Byte.SIZE : 0);
  }

  public static boolean isRetransmitted(int marks) {
    return (marks & RETRANSMITTED) != 0;
  }

  public static int flagsIn(int marks) {
    return marks << Byte.SIZE & MARKED_FLAGS;
  }

  /** Takes one of the flags of {@link UpdateLocation}. */
  public boolean has(int flag) {
    return (flags & flag) != 0;
  }

  public UlrEntry copy(int takenAt, UlrCall call, long fingerprint, long ulaRoute) {
    site = takenAt;
    imsi = call.imsi;
    mmeFingerprint = fingerprint;
    requestKey = call.requestKey;
    route = ulaRoute;
    retransmitted = call.retransmitted;
    ratRestriction = call.ratRestriction;
    flags = call.flags;
    device = call.device;
    visit = call.visit;
    return this;
  }

  /** The request's connection is its route. */
  public static UlrEntry of(int site, UpdateLocation request) {
    var ulr = new UlrEntry();
    ulr.site = site;
    ulr.imsi = request.imsi();
    ulr.mme = request.mme();
    ulr.mmeFingerprint = request.mme().fingerprint();
    ulr.requestKey = request.requestKey();
    ulr.route = request.connection();
    ulr.retransmitted = request.retransmitted();
    ulr.ratRestriction = request.ratRestriction();
    ulr.flags = request.flags();
    ulr.device = request.device();
    ulr.visit = request.visit();
    return ulr;
  }

  public UpdateLocation toRequest(ServingNode named) {
    return new UpdateLocation(
        imsi, named, requestKey, route, retransmitted, ratRestriction, flags, device, visit);
  }

  public long hostKey() {
    return mme.host().key();
  }
}
