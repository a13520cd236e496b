package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.LittleEndian;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link Request.Authenticate}.
 *
 * <pre>
 * tag | imsi 8 | hostKey 8 | visitedPlmn 4 | eutran 1 | utran 1 | length 4, resynchronisation
 *     | + abroad | + sendersNetwork | + eap
 * </pre>
 */
public final class AirCall {
  public static final int TAG = 1;

  private static final byte[] NOTHING = {};
  private static final int ABROAD = 1;
  private static final int SENDERS_NETWORK = 2;
  private static final int EAP = 3;

  public long imsi;
  public long hostKey;
  public int visitedPlmn;
  public int eutranVectors;
  public int utranVectors;
  public int abroad;
  public int sendersNetwork;

  /** The whole request, if it has an AUTS or is a MAR. */
  private Request.@Nullable Authenticate unusual;

  /** Writes an MME's AIR without an AUTS. */
  public static void put(
      Encoder out,
      long imsi,
      long hostKey,
      int visitedPlmn,
      int eutranVectors,
      int utranVectors,
      int abroad,
      int sendersNetwork) {
    putFixed(out, imsi, hostKey, visitedPlmn, eutranVectors, utranVectors).putInt(0);
    putNetworks(out, abroad, sendersNetwork);
  }

  public static void put(Encoder out, Request.Authenticate air) {
    putFixed(
            out,
            air.imsi(),
            air.hostKey(),
            air.visitedPlmn(),
            air.eutranVectors(),
            air.utranVectors())
        .putBytes(air.resynchronisation());
    putNetworks(out, air.abroad(), air.sendersNetwork());
    if (air.eap() != null) {
      out.putAdded(EAP, Encoder.bytesOf(air.eap()));
    }
  }

  public AirCall read(Decoder in) {
    imsi = in.getLong();
    hostKey = in.getLong();
    visitedPlmn = in.getInt();
    eutranVectors = in.getByte();
    utranVectors = in.getByte();
    byte[] resynchronisation = in.getBytes();
    abroad = (int) in.getAdded(ABROAD, ServingNode.NO_PLMN);
    sendersNetwork = (int) in.getAdded(SENDERS_NETWORK, ServingNode.NO_PLMN);
    ServingRequest.Eap eap = in.getAddedOrNull(EAP, ServingRequest.Eap::decode);
    unusual = resynchronisation.length == 0 && eap == null ? null : with(resynchronisation, eap);
    return this;
  }

  /** Whether the public fields are all that it has. */
  public boolean isPlain() {
    return unusual == null;
  }

  public Request.Authenticate toRequest() {
    return unusual != null ? unusual : with(NOTHING, null);
  }

  private Request.Authenticate with(byte[] resynchronisation, ServingRequest.@Nullable Eap eap) {
    return new Request.Authenticate(
        imsi,
        hostKey,
        visitedPlmn,
        eutranVectors,
        utranVectors,
        resynchronisation,
        abroad,
        sendersNetwork,
        eap);
  }

  private static Encoder putFixed(
      Encoder out, long imsi, long hostKey, int visitedPlmn, int eutranVectors, int utranVectors) {
    int at = out.claim(23);
    byte[] bytes = out.array();
    bytes[at] = TAG;
    LittleEndian.putLong(bytes, at + 1, imsi);
    LittleEndian.putLong(bytes, at + 9, hostKey);
    LittleEndian.putInt(bytes, at + 17, visitedPlmn);
    bytes[at + 21] = (byte) eutranVectors;
    bytes[at + 22] = (byte) utranVectors;
    return out;
  }

  private static void putNetworks(Encoder out, int abroad, int sendersNetwork) {
    out.putAdded(ABROAD, abroad, ServingNode.NO_PLMN)
        .putAdded(SENDERS_NETWORK, sendersNetwork, ServingNode.NO_PLMN);
  }
}
