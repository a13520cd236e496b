package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.LittleEndian;
import java.util.List;

/**
 * The fields of an {@link Answer.Registered}, which are those of a {@link Subscription}.
 *
 * <pre>
 * tag | msisdn 8 | barred 1 | registeredForSms 1 | length 4, profile | count 4, staticAddresses
 *     | missingFeatures 1 | if that says so: count 4, gateways
 * </pre>
 */
public final class RegisteredReply {
  public static final int TAG = 4;

  // From the MSISDN on.
  private static final int BARRED = Long.BYTES;
  private static final int FOR_SMS = BARRED + 1;
  private static final int PROFILE_LENGTH = FOR_SMS + 1;
  private static final int PROFILE = PROFILE_LENGTH + Integer.BYTES;

  /** In the byte of the missing features. No gateway is stored before level 9. */
  private static final int HAS_GATEWAYS = 1 << 6;

  public long msisdn;
  public boolean barred;
  public boolean registeredForSms;

  /** Where the decoder's array has the profile. */
  public int profileStart;

  public int profileBytes;
  public List<StaticAddress> staticAddresses = List.of();
  public int missingFeatures;
  public List<PdnGateway> gateways = List.of();

  /** Writes the answer for a subscriber whose APNs are just those of its profile. */
  public static void put(
      Encoder out,
      long msisdn,
      boolean barred,
      boolean registeredForSms,
      byte[] profile,
      int missingFeatures) {
    putFields(
        out.putByte(TAG),
        msisdn,
        barred,
        registeredForSms,
        profile,
        List.of(),
        missingFeatures,
        List.of());
  }

  /** Writes any subscription, without a tag. */
  public static void putFields(
      Encoder out,
      long msisdn,
      boolean barred,
      boolean registeredForSms,
      byte[] profile,
      List<StaticAddress> staticAddresses,
      int missingFeatures,
      List<PdnGateway> gateways) {
    int at = out.claim(PROFILE + profile.length);
    byte[] bytes = out.array();
    LittleEndian.putLong(bytes, at, msisdn);
    bytes[at + BARRED] = (byte) (barred ? 1 : 0);
    bytes[at + FOR_SMS] = (byte) (registeredForSms ? 1 : 0);
    LittleEndian.putInt(bytes, at + PROFILE_LENGTH, profile.length);
    System.arraycopy(profile, 0, bytes, at + PROFILE, profile.length);
    if (staticAddresses.isEmpty()) {
      out.putInt(0);
    } else {
      out.putAll(staticAddresses, out::put);
    }
    out.putByte(missingFeatures | (gateways.isEmpty() ? 0 : HAS_GATEWAYS));
    if (!gateways.isEmpty()) {
      out.putAll(gateways, out::put);
    }
  }

  public RegisteredReply read(Decoder in) {
    msisdn = in.getLong();
    barred = in.getBoolean();
    registeredForSms = in.getBoolean();
    profileBytes = in.getInt();
    profileStart = in.position();
    in.skip(profileBytes);
    staticAddresses = in.getAll(StaticAddress::decode);
    int flags = in.getByte();
    missingFeatures = flags & ~HAS_GATEWAYS;
    gateways = (flags & HAS_GATEWAYS) == 0 ? List.of() : in.getAll(PdnGateway::decode);
    return this;
  }

  /** Takes the decoder that it was read from. */
  public Subscription toSubscription(Decoder in) {
    byte[] profile = in.shared(profileStart, profileBytes);
    return new Subscription(
        msisdn, barred, registeredForSms, profile, staticAddresses, missingFeatures, gateways);
  }
}
