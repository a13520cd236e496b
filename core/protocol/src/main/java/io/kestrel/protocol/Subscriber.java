package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;

/**
 * What the operator provisions.
 *
 * @param keys K then OPc; empty where a write keeps the stored keys, or a read leaves them out
 * @param seq in a write, the highest SEQ used so far; in a read, a SEQ that no site has passed
 */
public record Subscriber(
    long imsi,
    long msisdn,
    byte[] keys,
    int amf,
    long seq,
    String profile,
    boolean barred,
    List<StaticAddress> staticAddresses)
    implements Encodable {
  public static final int KEYS_BYTES = 32;

  public Subscriber withSeq(long newSeq) {
    return new Subscriber(imsi, msisdn, keys, amf, newSeq, profile, barred, staticAddresses);
  }

  public Subscriber withKeys(byte[] others) {
    return new Subscriber(imsi, msisdn, others, amf, seq, profile, barred, staticAddresses);
  }

  /** Whether an MME would be told the same of both. */
  public boolean hasServiceOf(Subscriber other) {
    return msisdn == other.msisdn
        && profile.equals(other.profile)
        && barred == other.barred
        && staticAddresses.equals(other.staticAddresses);
  }

  public boolean keepsKeysOf(Subscriber stored) {
    return keys.length == 0 || MessageDigest.isEqual(keys, stored.keys);
  }

  /** Whether writing this over a record leaves it as it is, but for its SEQ and its version. */
  public boolean changesNothingIn(Subscriber stored) {
    return hasServiceOf(stored) && keepsKeysOf(stored) && amf == stored.amf;
  }

  /** A hash of all that a write sets but the SEQ, which moves by itself. */
  public long fingerprint() {
    return UUID.nameUUIDFromBytes(Encoder.bytesOf(withSeq(0))).getLeastSignificantBits();
  }

  /** Keeps the keys out of logs. */
  @Override
  public String toString() {
    return "Subscriber " + Digits.unpack(imsi);
  }

  public static Subscriber decode(Decoder in) {
    return new Subscriber(
        in.getLong(),
        in.getLong(),
        in.getBytes(),
        in.getShort(),
        in.getLong(),
        in.getString(),
        in.getBoolean(),
        in.getAll(StaticAddress::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(imsi)
        .putLong(msisdn)
        .putBytes(keys)
        .putShort(amf)
        .putLong(seq)
        .putString(profile)
        .putBoolean(barred)
        .putAll(staticAddresses, out::put);
  }
}
