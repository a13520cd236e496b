package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A service that many subscribers share.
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
    List<Apn> apns,
    Attributes attributes)
    implements Item {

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

  public Profile(
      String name,
      long uplink,
      long downlink,
      int accessRestrictions,
      boolean roaming,
      boolean sms,
      int periodicUpdateSeconds,
      List<Apn> apns) {
    this(
        name,
        uplink,
        downlink,
        accessRestrictions,
        roaming,
        sms,
        periodicUpdateSeconds,
        apns,
        Attributes.NONE);
  }

  public Profile withRates(long uplink, long downlink) {
    return new Profile(
        name,
        uplink,
        downlink,
        accessRestrictions,
        roaming,
        sms,
        periodicUpdateSeconds,
        apns,
        attributes);
  }

  public Profile withAccess(int restrictions, boolean mayRoam) {
    return new Profile(
        name,
        uplinkBitsPerSecond,
        downlinkBitsPerSecond,
        restrictions,
        mayRoam,
        sms,
        periodicUpdateSeconds,
        apns,
        attributes);
  }

  /** "true", "false" or the name of an agreement. */
  public String roamingRule() {
    return attributes.has(Attribute.ROAMING)
        ? attributes.text(Attribute.ROAMING)
        : Boolean.toString(roaming);
  }

  public Profile withRoaming(String rule) {
    return withAccess(accessRestrictions, !rule.equals("false"))
        .with(apns, attributes.with(Attribute.ROAMING, Syntax.isFlag(rule) ? "" : rule));
  }

  public Profile with(List<Apn> otherApns, Attributes others) {
    return new Profile(
        name,
        uplinkBitsPerSecond,
        downlinkBitsPerSecond,
        accessRestrictions,
        roaming,
        sms,
        periodicUpdateSeconds,
        otherApns,
        others);
  }

  @Override
  public Kind kind() {
    return Kind.PROFILE;
  }

  @Override
  public List<Ref> references() {
    return attributes.references();
  }

  @Override
  public Level level() {
    if (attributes.level() == Level.V9
        || apns.stream().anyMatch(apn -> apn.attributes().level() == Level.V9)) {
      return Level.V9;
    }

    return attributes.isEmpty()
            && apns.stream().allMatch(apn -> apn.attributes().isEmpty() && !apn.isNonIp())
        ? Level.V6
        : Level.V7;
  }

  /** The IP-SM-GW of the subscribers for whom none has registered. */
  public @Nullable NodeRegistration smsGateway() {
    String name = attributes.text(Attribute.SMS_GATEWAY);
    long number = Digits.pack(attributes.text(Attribute.SMS_GATEWAY_NUMBER));
    return name.isEmpty() || number == Digits.NONE
        ? null
        : new NodeRegistration(
            NodeRegistration.Kind.IP_SM_GW, new Host(name, Syntax.realmOf(name)), number);
  }

  /** Whether it has the APN of this name, or without a name, of this Context-Identifier. */
  public boolean allowsApn(String apnName, int contextId) {
    return apns.stream().anyMatch(apn -> apn.isNamedBy(apnName, contextId));
  }

  /** Whether a session at this gateway may move between LTE and 5G. */
  public boolean interworks(PdnGateway gateway) {
    if (gateway.isForEmergency()) {
      return true;
    }
    return apns.stream()
        .filter(apn -> apn.isNamedBy(gateway.apn(), gateway.contextId()))
        .min(Comparator.comparing(apn -> apn.name().equals(Apn.WILDCARD)))
        .filter(apn -> apn.attributes().has(Attribute.INTERWORKING))
        .isPresent();
  }

  public static Profile decode(Decoder in) {
    return (Profile) Item.decode(in);
  }

  static Profile decodePlain(Decoder in) {
    return decodeFields(in, Apn::decodePlain);
  }

  static Profile decodeWithAttributes(Decoder in) {
    Profile fields = decodeFields(in, Apn::decode);
    return fields.with(fields.apns, Attributes.decode(in));
  }

  private static Profile decodeFields(Decoder in, Function<Decoder, Apn> apn) {
    return new Profile(
        in.getString(),
        in.getLong(),
        in.getLong(),
        in.getInt(),
        in.getBoolean(),
        in.getBoolean(),
        in.getInt(),
        in.getAll(apn));
  }

  @Override
  public void encode(Encoder out) {
    if (level() == Level.V6) {
      putFields(out).putAll(apns, apn -> apn.encodePlain(out));
    } else {
      putFields(kind().begin(out)).putAll(apns, out::put).put(attributes);
    }
  }

  private Encoder putFields(Encoder out) {
    return out.putString(name)
        .putLong(uplinkBitsPerSecond)
        .putLong(downlinkBitsPerSecond)
        .putInt(accessRestrictions)
        .putBoolean(roaming)
        .putBoolean(sms)
        .putInt(periodicUpdateSeconds);
  }
}
