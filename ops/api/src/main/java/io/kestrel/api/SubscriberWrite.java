package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.aka.Milenage;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.KeptFields;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The body of a PUT or PATCH, or a line of a bulk load. It may be a {@link SubscriberView} that was
 * edited and sent back. Only then are {@code version} and {@code state} passed over.
 *
 * @param msisdn empty for no number
 * @param sqn the highest SQN used so far; the stored one never falls
 * @param staticAddresses for each APN name, an IP address, or an IPv4 and an IPv6 one with a comma
 *     between
 * @param line in a bulk load, the number to report in place of the line's own
 * @param ifStored in a bulk merge, what the row relies on
 * @param ims absent, even in a PUT, it keeps what the IMS has written
 */
public record SubscriberWrite(
    @Nullable String imsi,
    @Nullable String msisdn,
    @Nullable String k,
    @Nullable String op,
    @Nullable String opc,
    @Nullable String amf,
    @Nullable Long sqn,
    @Nullable String profile,
    @Nullable Boolean barred,
    @Nullable Map<String, String> staticAddresses,
    @Nullable Long line,
    @Nullable IfStored ifStored,
    @Nullable Integer version,
    SubscriberView.@Nullable State state,
    @Nullable ImsDataSpec ims,
    @OtherFields Map<String, JsonNode> attributes) {
  private static final int DEFAULT_AMF = 0x8000;
  private static final int MAX_STATIC_ADDRESSES = 16;

  public SubscriberWrite {
    attributes = JsonAttributes.known(Attribute.Scope.SUBSCRIBER, attributes);
    boolean isAnswer =
        (version != null && state != null)
            || (imsi != null && amf != null && profile != null && barred != null);
    // Every state that was shown has this list.
    if (state != null && (!isAnswer || state.noticesOwed() == null)) {
      throw ApiException.invalid(
          "state is read-only, and passes only in an answer that is sent back: to bar, set barred");
    }
    if (state != null && !state.isAsShown(ims != null)) {
      throw ApiException.invalid(
          "state is read-only, and has been edited: send it back as it was, or leave it and version out. Sh data goes under ims");
    }
    if (version != null && !isAnswer) {
      throw ApiException.invalid(
          "version is read-only, and passes only in an answer that is sent back: a condition goes in If-Match");
    }
  }

  public SubscriberWrite(
      @Nullable String imsi,
      @Nullable String msisdn,
      @Nullable String k,
      @Nullable String op,
      @Nullable String opc,
      @Nullable String amf,
      @Nullable Long sqn,
      @Nullable String profile,
      @Nullable Boolean barred,
      @Nullable Map<String, String> staticAddresses,
      @Nullable Long line) {
    this(imsi, msisdn, k, op, opc, amf, sqn, profile, barred, staticAddresses, line, null);
  }

  public SubscriberWrite(
      @Nullable String imsi,
      @Nullable String msisdn,
      @Nullable String k,
      @Nullable String op,
      @Nullable String opc,
      @Nullable String amf,
      @Nullable Long sqn,
      @Nullable String profile,
      @Nullable Boolean barred,
      @Nullable Map<String, String> addresses,
      @Nullable Long line,
      @Nullable IfStored ifStored) {
    this(
        imsi, msisdn, k, op, opc, amf, sqn, profile, barred, addresses, line, ifStored, null, null,
        null, Map.of());
  }

  public SubscriberWrite with(Map<String, JsonNode> others) {
    return with(others, ims);
  }

  private SubscriberWrite with(Map<String, JsonNode> others, @Nullable ImsDataSpec otherIms) {
    return others.equals(attributes) && Objects.equals(otherIms, ims)
        ? this
        : new SubscriberWrite(
            imsi,
            msisdn,
            k,
            op,
            opc,
            amf,
            sqn,
            profile,
            barred,
            staticAddresses,
            line,
            ifStored,
            version,
            state,
            otherIms,
            others);
  }

  /** A subscriber on the default profile. */
  public static SubscriberWrite of(
      String imsi, String msisdn, String k, String opc, String amf, long sqn) {
    return new SubscriberWrite(imsi, msisdn, k, null, opc, amf, sqn, null, null, null, null);
  }

  /** The write that stores this subscriber as it is. */
  public static SubscriberWrite of(Subscriber subscriber, @Nullable Long line) {
    byte[] keys = subscriber.keys();
    int half = keys.length / 2;
    HexFormat hex = HexFormat.of();
    return new SubscriberWrite(
            Digits.unpack(subscriber.imsi()),
            Digits.unpack(subscriber.msisdn()),
            half == 0 ? null : hex.formatHex(keys, 0, half),
            null,
            half == 0 ? null : hex.formatHex(keys, half, keys.length),
            hex.toHexDigits((short) subscriber.amf()),
            Fields.sqnOf(subscriber.seq()),
            subscriber.profile(),
            subscriber.barred(),
            SubscriberView.addressesOf(subscriber),
            line)
        .with(
            JsonAttributes.of(subscriber.unreserved().attributes()),
            subscriber.imsData() == null
                ? null
                : ImsDataSpec.of(subscriber.imsData().forNumber(subscriber.msisdn())));
  }

  /** The service of a stored subscriber, which an answer may hold. */
  public static SubscriberWrite withoutSecrets(Subscriber s) {
    return of(s.withKeys(new byte[0]).withSeq(0).withImsData(null), null);
  }

  /** Checks the fields, and gives the default to each that is absent. */
  public Subscriber toSubscriber(long packedImsi) {
    return over(
        new Subscriber(
            packedImsi,
            Digits.NONE,
            new byte[0],
            DEFAULT_AMF,
            0,
            Profile.DEFAULT.name(),
            false,
            List.of()));
  }

  /** Checks the fields, and keeps the stored value of each that is absent. */
  public Subscriber over(Subscriber stored) {
    if (imsi != null && Fields.imsi(imsi) != stored.imsi()) {
      throw ApiException.invalid("imsi differs from the one in the path");
    }
    return new Subscriber(
        stored.imsi(),
        msisdn == null ? stored.msisdn() : msisdn.isEmpty() ? Digits.NONE : Fields.msisdn(msisdn),
        keys(),
        amf == null ? stored.amf() : Fields.amf(amf),
        sqn == null ? 0 : Fields.seqOf(sqn),
        profile == null ? stored.profile() : Fields.name("profile", profile),
        barred == null ? stored.barred() : barred,
        staticAddresses == null ? stored.staticAddresses() : addresses(staticAddresses),
        ownOver(stored.attributes()),
        ims == null ? null : ims.toData());
  }

  /** The fields that {@link #over} takes from the stored record. */
  public KeptFields absentFields() {
    return new KeptFields(
        msisdn == null,
        amf == null,
        profile == null,
        barred == null,
        staticAddresses == null,
        KeptFields.ALL.attributes().stream()
            .filter(one -> attributes.get(one.field) == null || attributes.get(one.field).isNull())
            .toList());
  }

  /** With the default for what is absent. */
  public Plan plan() {
    return Plan.of(requireNonNullElse(profile, Profile.DEFAULT.name()), own());
  }

  public Attributes own() {
    return ownOver(Attributes.NONE);
  }

  /** A SIM that is put back into stock or service has no successor any more. */
  private Attributes ownOver(Attributes stored) {
    Attributes own = JsonAttributes.over(stored, Attribute.Scope.SUBSCRIBER, attributes);
    return switch (SimStatus.of(own)) {
      case SWAPPING, SWAPPED -> own;
      case ACTIVE, STOCK -> {
        if (own.has(Attribute.SWAPPED_TO)
            && !stored.has(Attribute.SWAPPED_TO)
            && !attributes.containsKey(Attribute.STATUS.field)) {
          throw ApiException.invalid("swappedTo is set by a swap");
        }
        yield own.without(Attribute.SWAPPED_TO);
      }
    };
  }

  /** The static addresses, checked, one by one. */
  public List<StaticAddress> addresses() {
    return addresses(requireNonNullElse(staticAddresses, Map.of()));
  }

  /** For a route that would not look at a condition. */
  public SubscriberWrite unconditional() {
    if (ifStored != null) {
      throw ApiException.invalid("only a row of a bulk merge takes ifStored");
    }
    return this;
  }

  public boolean setsOnlyTheBar() {
    return equals(
        new SubscriberWrite(imsi, null, null, null, null, null, null, null, barred, null, null));
  }

  /** For a PUT or a PATCH. */
  public SubscriberWrite single() {
    if (line != null) {
      throw ApiException.invalid("only a row of a bulk load takes line");
    }
    return unconditional();
  }

  /** Keeps the keys out of logs. */
  @Override
  public String toString() {
    return "SubscriberWrite";
  }

  private byte[] keys() {
    if (k == null) {
      if (op != null || opc != null) {
        throw ApiException.invalid("op or opc needs k beside it");
      }
      return new byte[0];
    }
    byte[] key = Fields.key("k", k);
    byte[] derived = op == null ? null : new Milenage().opc(key, Fields.key("op", op));
    byte[] given = opc == null ? derived : Fields.key("opc", opc);
    if (given == null) {
      throw ApiException.invalid("k needs op or opc beside it");
    }
    if (derived != null && !Arrays.equals(derived, given)) {
      throw ApiException.invalid("op and opc disagree");
    }
    return ByteBuffer.allocate(Subscriber.KEYS_BYTES).put(key).put(given).array();
  }

  static List<StaticAddress> addresses(Map<String, String> byApn) {
    Fields.inRange("the number of staticAddresses", byApn.size(), 0, MAX_STATIC_ADDRESSES);
    List<StaticAddress> addresses = new ArrayList<>();
    new TreeMap<>(byApn)
        .forEach((apn, text) -> {
          for (String address : requireNonNullElse(text, "").split(",", -1)) {
            addresses.add(new StaticAddress(Fields.apn(apn), literal(address.strip())));
          }
        });
    return addresses;
  }

  private static String literal(String address) {
    if (StaticAddress.isLiteral(address)) {
      return address;
    }
    throw ApiException.invalid("a static address must be an IPv4 or IPv6 address");
  }
}
