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
    int missingFeatures)
    implements Encodable {

  public boolean misses(int feature) {
    return (missingFeatures & feature) != 0;
  }

  /** The same for an MME other than the registered one. */
  public Subscription forMme(byte[] itsProfile, boolean itHasSms, int itsMissingFeatures) {
    return new Subscription(
        msisdn, barred, itHasSms, itsProfile, staticAddresses, itsMissingFeatures);
  }

  public static Subscription decode(Decoder in) {
    return new Subscription(
        in.getLong(),
        in.getBoolean(),
        in.getBoolean(),
        in.getSharedBytes(),
        in.getAll(StaticAddress::decode),
        in.getByte());
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(msisdn)
        .putBoolean(barred)
        .putBoolean(registeredForSms)
        .putBytes(profile)
        .putAll(staticAddresses, out::put)
        .putByte(missingFeatures);
  }
}
