package io.kestrel.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A Diameter node that we may have to address. It keeps its binary forms, which most messages
 * carry.
 */
public final class Host implements Encodable {
  /**
   * The few hosts that messages keep naming, by their keys. Threads share it without a lock: a host
   * is immutable, and a miss only costs a copy.
   */
  private static final @Nullable Host[] RECENT = new Host[1 << 15];

  private final String name;
  private final String realm;
  private final long key;
  private final long fingerprint;
  private final byte[] nameOctets;
  private final byte[] realmOctets;
  private final byte[] encoded;

  // The last of each. Like RECENT, they need no lock.
  private @Nullable ServingNode withSms;
  private @Nullable ServingNode withoutSms;
  private @Nullable ServiceCentre centre;

  public Host(String name, String realm) {
    this(name, realm, Hashes.hostKey(name));
  }

  private Host(String name, String realm, long key) {
    this.name = name;
    this.realm = realm;
    this.key = key;
    fingerprint = Hashes.mix(key + realm.hashCode());
    nameOctets = name.getBytes(UTF_8);
    realmOctets = realm.getBytes(UTF_8);
    encoded = new Encoder().putBytes(nameOctets).putBytes(realmOctets).putLong(key).toBytes();
  }

  public static Host decode(Decoder in) {
    int start = in.position();
    in.skip(in.getInt());
    in.skip(in.getInt());
    int slot = (int) in.getLong() & RECENT.length - 1;
    Host host = RECENT[slot];
    if (host == null || !in.hasRead(start, host.encoded)) {
      in.rewind(start);
      host = new Host(in.getString(), in.getString(), in.getLong());
      RECENT[slot] = host;
    }
    return host;
  }

  public ServingNode asMme(long smsNumber) {
    return asMme(smsNumber, TariffFeatures.NONE, ServingNode.NO_PLMN);
  }

  /** Nearly always the same object, so that a request in flight keeps none of its own. */
  public ServingNode asMme(long smsNumber, int features, int visitedPlmn) {
    ServingNode mme = smsNumber == Digits.NONE ? withoutSms : withSms;
    if (mme == null
        || mme.smsNumber() != smsNumber
        || mme.features() != features
        || mme.visitedPlmn() != visitedPlmn) {
      mme = new ServingNode(this, smsNumber, features, visitedPlmn);
      if (smsNumber == Digits.NONE) {
        withoutSms = mme;
      } else {
        withSms = mme;
      }
    }
    return mme;
  }

  /** Likewise. */
  public ServiceCentre asCentre(long address) {
    ServiceCentre last = centre;
    if (last == null || last.address() != address) {
      last = new ServiceCentre(this, address);
      centre = last;
    }
    return last;
  }

  public String name() {
    return name;
  }

  public String realm() {
    return realm;
  }

  /** Not a copy. */
  public byte[] nameOctets() {
    return nameOctets;
  }

  /** Not a copy. */
  public byte[] realmOctets() {
    return realmOctets;
  }

  /** {@link Hashes#hostKey} of the name, carried along so that no replica reads the name. */
  public long key() {
    return key;
  }

  /** Stands for the name, without case, and the realm. */
  public long fingerprint() {
    return fingerprint;
  }

  @Override
  public void encode(Encoder out) {
    out.putRaw(encoded, 0, encoded.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Host host
        && fingerprint == host.fingerprint
        && Arrays.equals(encoded, host.encoded);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(fingerprint);
  }

  @Override
  public String toString() {
    return name + "@" + realm;
  }
}
