package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * A service that many subscribers share. Every partition has its own copy.
 *
 * @param accessRestrictions the bits of Access-Restriction-Data (TS 29.272 7.3.31)
 * @param apns the first is the default; none means no EPS subscription
 */
public record Profile(
    String name,
    long uplinkBitsPerSecond,
    long downlinkBitsPerSecond,
    int accessRestrictions,
    boolean roaming,
    boolean sms,
    int periodicUpdateSeconds,
    List<Apn> apns)
    implements Encodable {
  /** Of all profiles. They travel in one message, and a listing reads every partition's copy. */
  public static final int MAX_TOTAL_BYTES = 200_000;

  /** Every partition starts with this one, which can be changed but not deleted. */
  public static final Profile DEFAULT =
      new Profile(
          "default",
          100_000_000,
          200_000_000,
          0,
          true,
          true,
          3240,
          List.of(new Apn(1, "internet", 2, 9, 8, false, true, 100_000_000, 200_000_000)));

  /** Whether it has the APN of this name, or without a name, of this Context-Identifier. */
  public boolean allowsApn(String apnName, int contextId) {
    return apns.stream()
        .anyMatch(apn ->
            apnName.isEmpty()
                ? apn.contextId() == contextId
                : apn.name().equalsIgnoreCase(apnName) || apn.name().equals("*"));
  }

  public static Profile decode(Decoder in) {
    return new Profile(
        in.getString(),
        in.getLong(),
        in.getLong(),
        in.getInt(),
        in.getBoolean(),
        in.getBoolean(),
        in.getInt(),
        in.getAll(Apn::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.putString(name)
        .putLong(uplinkBitsPerSecond)
        .putLong(downlinkBitsPerSecond)
        .putInt(accessRestrictions)
        .putBoolean(roaming)
        .putBoolean(sms)
        .putInt(periodicUpdateSeconds)
        .putAll(apns, out::put);
  }
}
