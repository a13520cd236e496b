package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.List;

/**
 * What an MME is told about a subscriber.
 *
 * @param profile an encoded {@link Profile}, so that an agent can cache its AVPs by these bytes
 * @param missingFeatures the MME's {@link MissingFeatures}
 */
public record Subscription(
    long msisdn,
    boolean barred,
    boolean registeredForSms,
    byte[] profile,
    List<StaticAddress> staticAddresses,
    int missingFeatures,
    List<PdnGateway> gateways)
    implements Encodable {
  /** In the byte of the missing features. No gateway is stored before level 9. */
  private static final int HAS_GATEWAYS = 1 << 6;

  public Subscription(
      long msisdn,
      boolean barred,
      boolean registeredForSms,
      byte[] profile,
      List<StaticAddress> staticAddresses,
      int missingFeatures) {
    this(msisdn, barred, registeredForSms, profile, staticAddresses, missingFeatures, List.of());
  }

  /** Whether its APNs are just those of its profile. */
  public boolean sharesApns() {
    return staticAddresses.isEmpty() && gateways.isEmpty();
  }

  public boolean misses(int feature) {
    return (missingFeatures & feature) != 0;
  }

  /** The same for an MME other than the registered one. */
  public Subscription forMme(byte[] itsProfile, boolean itHasSms, int itsMissingFeatures) {
    return new Subscription(
        msisdn, barred, itHasSms, itsProfile, staticAddresses, itsMissingFeatures, gateways);
  }

  public static Subscription decode(Decoder in) {
    long msisdn = in.getLong();
    boolean barred = in.getBoolean();
    boolean sms = in.getBoolean();
    byte[] profile = in.getSharedBytes();
    List<StaticAddress> addresses = in.getAll(StaticAddress::decode);
    int flags = in.getByte();
    return new Subscription(
        msisdn,
        barred,
        sms,
        profile,
        addresses,
        flags & ~HAS_GATEWAYS,
        (flags & HAS_GATEWAYS) == 0 ? List.of() : in.getAll(PdnGateway::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(msisdn)
        .putBoolean(barred)
        .putBoolean(registeredForSms)
        .putBytes(profile)
        .putAll(staticAddresses, out::put)
        .putByte(missingFeatures | (gateways.isEmpty() ? 0 : HAS_GATEWAYS));
    if (!gateways.isEmpty()) {
      out.putAll(gateways, out::put);
    }
  }
}
