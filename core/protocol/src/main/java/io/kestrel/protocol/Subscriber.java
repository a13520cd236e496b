package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.security.MessageDigest;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the operator provisions.
 *
 * @param keys K then OPc; empty where a write keeps the stored keys, or a read leaves them out
 * @param seq in a write, the highest SEQ used so far; in a read, a SEQ that no site has passed
 * @param attributes what it has of its own, over its profile; none before level 7
 * @param imsData null where a write keeps what is stored. Of reads, only a backup's has it.
 */
public record Subscriber(
    long imsi,
    long msisdn,
    byte[] keys,
    int amf,
    long seq,
    String profile,
    boolean barred,
    List<StaticAddress> staticAddresses,
    Attributes attributes,
    @Nullable ImsData imsData)
    implements Encodable {
  public static final int KEYS_BYTES = 32;

  /** The default profile cannot be deleted, so a dead SIM keeps no other in use. */
  public static final Subscriber NO_SERVICE =
      new Subscriber(0, Digits.NONE, new byte[0], 0, 0, Profile.DEFAULT.name(), false, List.of());

  // Level 6 has only the first of these flags.
  private static final int BARRED = 1;
  private static final int HAS_ATTRIBUTES = 2;
  private static final int HAS_IMS_DATA = 4;

  public Subscriber(
      long imsi,
      long msisdn,
      byte[] keys,
      int amf,
      long seq,
      String profile,
      boolean barred,
      List<StaticAddress> staticAddresses,
      Attributes attributes) {
    this(imsi, msisdn, keys, amf, seq, profile, barred, staticAddresses, attributes, null);
  }

  public Subscriber(
      long imsi,
      long msisdn,
      byte[] keys,
      int amf,
      long seq,
      String profile,
      boolean barred,
      List<StaticAddress> staticAddresses) {
    this(imsi, msisdn, keys, amf, seq, profile, barred, staticAddresses, Attributes.NONE);
  }

  public Plan plan() {
    return Plan.of(profile, attributes);
  }

  /** The plan that it has while it is active. */
  public Plan soldPlan() {
    return new Plan(profile, plan().own().without(Attribute.STATUS));
  }

  public SimStatus status() {
    return SimStatus.of(attributes);
  }

  /** The IMSI to which it was swapped, or {@link Digits#NONE}. */
  public long successor() {
    return hasBeenReplaced() ? otherSim() : Digits.NONE;
  }

  /**
   * The old SIM of the swap that has reserved this one, or {@link Digits#NONE}. It is kept where an
   * old SIM has its successor.
   */
  public long reservedFor() {
    return hasBeenReplaced() ? Digits.NONE : otherSim();
  }

  /** As users and backups get it: a reservation never leaves the cluster. */
  public Subscriber unreserved() {
    if (reservedFor() == Digits.NONE) {
      return this;
    }
    Attributes shown = attributes.without(Attribute.SWAPPED_TO);
    return new Subscriber(
        imsi, msisdn, keys, amf, seq, profile, barred, staticAddresses, shown, imsData);
  }

  private boolean hasBeenReplaced() {
    return status() == SimStatus.SWAPPING || status() == SimStatus.SWAPPED;
  }

  private long otherSim() {
    return Digits.pack(attributes.text(Attribute.SWAPPED_TO));
  }

  /** A write that keeps the keys and the SEQ, and gives the SIM this status. */
  public Subscriber becoming(SimStatus status, long otherSim) {
    Attributes marked =
        attributes
            .with(Attribute.STATUS, status.value())
            .with(Attribute.SWAPPED_TO, Digits.unpack(otherSim));
    return new Subscriber(
        imsi, msisdn, new byte[0], amf, 0, profile, barred, staticAddresses, marked, imsData);
  }

  /** This card, with the number, plan, bar, addresses and repository data of another. */
  public Subscriber withServiceOf(Subscriber other) {
    return new Subscriber(
        imsi,
        other.msisdn,
        keys,
        amf,
        seq,
        other.profile,
        other.barred,
        other.staticAddresses,
        other.attributes.with(Attribute.ICCID, attributes.text(Attribute.ICCID)),
        other.imsData == null ? null : other.imsData.ofNumber());
  }

  /** A write that leaves this card swapped to another. */
  public Subscriber retired(long successor) {
    return withServiceOf(NO_SERVICE).becoming(SimStatus.SWAPPED, successor);
  }

  /** The keys in the number directory of what nobody else may have: its number and addresses. */
  public List<Long> claimedKeys() {
    List<Long> number = msisdn == Digits.NONE ? List.of() : List.of(msisdn);
    return staticAddresses.isEmpty()
        ? number
        : Stream.concat(number.stream(), staticAddresses.stream().map(StaticAddress::key))
            .distinct()
            .toList();
  }

  /** The lowest level that can hold it. */
  public Level level() {
    if (imsData != null && imsData.nodes().stream().anyMatch(NodeRegistration::needsLevel10)) {
      return Level.V10;
    }
    Level own = attributes.isEmpty() && imsData == null ? Level.V6 : attributes.level();
    boolean hasNodes = imsData != null && (!imsData.nodes().isEmpty() || imsData.hasTold());
    return hasNodes && !own.atLeast(Level.V9) ? Level.V9 : own;
  }

  /** A write that keeps the keys and the SEQ. */
  public Subscriber withoutNumber() {
    return new Subscriber(
        imsi, Digits.NONE, new byte[0], amf, 0, profile, barred, staticAddresses, attributes);
  }

  public Subscriber withSeq(long newSeq) {
    return new Subscriber(
        imsi, msisdn, keys, amf, newSeq, profile, barred, staticAddresses, attributes, imsData);
  }

  public Subscriber withKeys(byte[] others) {
    return new Subscriber(
        imsi, msisdn, others, amf, seq, profile, barred, staticAddresses, attributes, imsData);
  }

  public Subscriber withImsData(@Nullable ImsData other) {
    return new Subscriber(
        imsi, msisdn, keys, amf, seq, profile, barred, staticAddresses, attributes, other);
  }

  /** Whether an MME would be told the same of both. */
  public boolean hasServiceOf(Subscriber other) {
    return msisdn == other.msisdn
        && plan().equals(other.plan())
        && barred == other.barred
        && staticAddresses.equals(other.staticAddresses);
  }

  public boolean keepsKeysOf(Subscriber stored) {
    return keys.length == 0 || MessageDigest.isEqual(keys, stored.keys);
  }

  /** Whether writing this over a record leaves it as it is, but for its SEQ and its version. */
  public boolean changesNothingIn(Subscriber stored) {
    return hasServiceOf(stored)
        && keepsKeysOf(stored)
        && amf == stored.amf
        && attributes.equals(stored.attributes)
        && (imsData == null || imsData.equals(stored.imsData));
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
    long imsi = in.getLong();
    long msisdn = in.getLong();
    byte[] keys = in.getBytes();
    int amf = in.getShort();
    long seq = in.getLong();
    String profile = in.getString();
    int flags = in.getByte();
    return new Subscriber(
        imsi,
        msisdn,
        keys,
        amf,
        seq,
        profile,
        (flags & BARRED) != 0,
        in.getAll(StaticAddress::decode),
        (flags & HAS_ATTRIBUTES) == 0 ? Attributes.NONE : Attributes.decode(in),
        (flags & HAS_IMS_DATA) == 0 ? null : ImsData.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(imsi)
        .putLong(msisdn)
        .putBytes(keys)
        .putShort(amf)
        .putLong(seq)
        .putString(profile)
        .putByte(
            (barred ? BARRED : 0)
                | (attributes.isEmpty() ? 0 : HAS_ATTRIBUTES)
                | (imsData == null ? 0 : HAS_IMS_DATA))
        .putAll(staticAddresses, out::put);
    if (!attributes.isEmpty()) {
      out.put(attributes);
    }
    if (imsData != null) {
      out.put(imsData);
    }
  }
}
