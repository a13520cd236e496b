package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * An application server's wish to hear of changes (TS 29.328 6.1.3).
 *
 * @param publicIdentity the URI of the subscriber's number by which it asked
 * @param serviceIndication empty except for repository data
 * @param expirySeconds since 1970, or {@link #NEVER}
 */
public record ShSubscription(
    Host server, String publicIdentity, Data data, String serviceIndication, long expirySeconds)
    implements Encodable {
  public static final long NEVER = 0xffffffffL;

  /** For one subscriber. */
  public static final int MAX = 32;

  /** What can be subscribed to. The order is part of the formats. */
  public enum Data {
    REPOSITORY_DATA,
    IMS_USER_STATE,
    SCSCF_NAME
  }

  /** The identity of this number that has the URI's scheme and domain, whoever the URI names. */
  public static String identityOf(long msisdn, String uri) {
    int domain = uri.indexOf('@');
    return uri.substring(0, uri.indexOf(':') + 1)
        + "+"
        + Digits.unpack(msisdn)
        // No domain has a plus sign, and 0.8.0 wrote the number behind each.
        + (domain < 0 ? "" : uri.substring(domain).split("\\+", -1)[0]);
  }

  /** The number in a result of {@link #identityOf}. */
  public static long numberIn(String identity) {
    return Digits.pack(identity.split("[+@]", -1)[1]);
  }

  public ShSubscription forNumber(long msisdn) {
    return new ShSubscription(
        server, identityOf(msisdn, publicIdentity), data, serviceIndication, expirySeconds);
  }

  public static ShSubscription decode(Decoder in) {
    return new ShSubscription(
        Host.decode(in),
        in.getString(),
        in.getEnum(Data.values()),
        in.getString(),
        Integer.toUnsignedLong(in.getInt()));
  }

  @Override
  public void encode(Encoder out) {
    out.put(server)
        .putString(publicIdentity)
        .putEnum(data)
        .putString(serviceIndication)
        .putInt((int) expirySeconds);
  }
}
