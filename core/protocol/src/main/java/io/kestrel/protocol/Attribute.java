package io.kestrel.protocol;

import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of profiles, APNs, roaming partners and subscribers, which came with level 7.
 * A row here is all that a field needs: the API, files, the log, backups, ULAs, IDRs and DSRs
 * follow it. The clauses are those of TS 29.272.
 */
@SuppressWarnings("ImmutableEnumChecker") // No syntax or set changes.
public enum Attribute {
  CHARGING_CHARACTERISTICS(
      1,
      "chargingCharacteristics",
      Syntax.HEX_TEXT,
      Wire.of(Avp.CHARGING_CHARACTERISTICS).withdrawnBy(2),
      Scope.PROFILE,
      Scope.APN),
  STN_SR(2, "stnSr", Syntax.E164, Wire.of(Avp.STN_SR).withdrawnBy(4), Scope.PROFILE),
  /** No DSR withdraws it, so each IDR has it, if only as 0. */
  MPS_PRIORITY(
      3,
      "mpsPriority",
      Syntax.bits(0, "cs", "eps", "messaging"),
      Wire.of(Avp.MPS_PRIORITY),
      Scope.PROFILE),
  /** 7.3.30. It shares its AVP with a subscriber's bar, and each category has its own feature. */
  BARRING(
      4,
      "barring",
      Syntax.bits(
          1,
          "roamer-home-apns",
          "roamer-visited-apns",
          "outgoing",
          "international",
          "international-except-home",
          "inter-zonal",
          "inter-zonal-except-home",
          "international-except-home-and-inter-zonal"),
      Wire.NONE,
      Scope.PROFILE),
  ZONE_CODES(
      5,
      "zoneCodes",
      Syntax.HEX_OCTETS.list(10),
      Wire.of(Avp.REGIONAL_SUBSCRIPTION_ZONE_CODE)
          .withdrawnBy(0)
          .needing(TariffFeatures.REGIONAL_SUBSCRIPTION),
      Scope.PROFILE),
  /** No DSR withdraws it, so its loss has the phone attach again. */
  RFSP(
      6,
      "rfsp",
      Syntax.number(1, 256),
      Wire.of(Avp.RAT_FREQUENCY_SELECTION_PRIORITY_ID),
      Scope.PROFILE),
  APN_OI_REPLACEMENT(
      7,
      "apnOiReplacement",
      Syntax.DOMAIN,
      Wire.of(Avp.APN_OI_REPLACEMENT).withdrawnBy(10),
      Scope.PROFILE,
      Scope.APN),
  UE_USAGE_TYPE(
      8,
      "ueUsageType",
      Syntax.number(0, 255),
      Wire.of(Avp.UE_USAGE_TYPE).withdrawnBy(24).needing(TariffFeatures.DEDICATED_CORE_NETWORKS),
      Scope.PROFILE),
  EDRX(9, "edrx", Syntax.EDRX, Wire.of(Avp.EDRX_CYCLE_LENGTH).withdrawnBy(30), Scope.PROFILE),
  EXTRA_APNS(
      10,
      "extraApns",
      Syntax.APN.naming(Item.Kind.APN).list(16),
      Wire.NONE,
      Scope.PROFILE,
      Scope.SUBSCRIBER),
  /** A profile keeps true and false in a field of its own. */
  ROAMING(
      11,
      "roaming",
      Syntax.FLAG_OR_NAME.naming(Item.Kind.AGREEMENT),
      Wire.NONE,
      Scope.PROFILE,
      Scope.SUBSCRIBER),
  UPLINK(12, "uplinkBitsPerSecond", Syntax.RATE, Wire.NONE, Scope.SUBSCRIBER),
  DOWNLINK(13, "downlinkBitsPerSecond", Syntax.RATE, Wire.NONE, Scope.SUBSCRIBER),
  IMS(40, "ims", Syntax.NAME.naming(Item.Kind.IMS), Wire.NONE, Scope.PROFILE),
  // These came with level 9.
  SMS_GATEWAY(60, "smsGateway", Syntax.HOST, Wire.NONE, Scope.PROFILE),
  SMS_GATEWAY_NUMBER(61, "smsGatewayNumber", Syntax.E164, Wire.NONE, Scope.PROFILE),
  DENY_WIFI(62, "denyWifi", Syntax.FLAG, Wire.NONE, Scope.PROFILE),
  /** No DSR withdraws it, so its loss has the phone attach again. */
  DENY_5G(63, "deny5g", Syntax.NO_5GC, Wire.of(Avp.CORE_NETWORK_RESTRICTIONS), Scope.PROFILE),
  /** See {@link Slices}. */
  SLICES(64, "slices", Syntax.SLICE.list(8), Wire.NONE, Scope.PROFILE, Scope.APN),
  /** Whether a session may move between LTE and 5G. */
  INTERWORKING(65, "interworking", Syntax.FLAG, Wire.of(Avp.INTERWORKING_5GS_INDICATOR), Scope.APN),

  ICCID(50, "iccid", Syntax.ICCID, Wire.NONE, Scope.SUBSCRIBER),
  /** See {@link SimStatus}. */
  STATUS(51, "status", Syntax.STATUS, Wire.NONE, Scope.SUBSCRIBER),
  SWAPPED_TO(52, "swappedTo", Syntax.IMSI, Wire.NONE, Scope.SUBSCRIBER),
  /**
   * It came with level 10, and is here so that its column follows the earlier ones in an export.
   */
  EXTRA_BARRING(66, "extraBarring", BARRING.syntax, Wire.NONE, Scope.SUBSCRIBER),

  LOCAL_BREAKOUT(
      20, "localBreakout", Syntax.FLAG, Wire.of(Avp.VPLMN_DYNAMIC_ADDRESS_ALLOWED), Scope.APN),
  GATEWAY(21, "gateway", Syntax.GATEWAY, Wire.of(Avp.MIP6_AGENT_INFO), Scope.APN),
  SCEF_ID(22, "scefId", Syntax.SCEF, Wire.of(Avp.SCEF_ID), Scope.APN),
  SCEF_REALM(23, "scefRealm", Syntax.DOMAIN, Wire.of(Avp.SCEF_REALM), Scope.APN),

  PLMNS(30, "plmns", Syntax.PLMN.list(2000), Wire.NONE, Scope.PARTNER),
  DENY(31, "deny", Syntax.FLAG, Wire.NONE, Scope.PARTNER),
  ALLOWED_APNS(32, "apns", Syntax.APN_OR_WILDCARD.list(100), Wire.NONE, Scope.PARTNER),
  MAX_UPLINK(33, "maxUplink", Syntax.RATE, Wire.NONE, Scope.PARTNER),
  MAX_DOWNLINK(34, "maxDownlink", Syntax.RATE, Wire.NONE, Scope.PARTNER),
  DENIED_RATS(35, "deniedRats", Syntax.RATS, Wire.NONE, Scope.PARTNER),
  BREAKOUT_APNS(36, "localBreakout", Syntax.APN_OR_WILDCARD.list(100), Wire.NONE, Scope.PARTNER);

  /** What can have an attribute. */
  public enum Scope {
    PROFILE,
    APN,
    PARTNER,
    SUBSCRIBER;

    public List<Attribute> attributes() {
      return ALL.stream().filter(each -> each.scopes.contains(this)).toList();
    }
  }

  /** How an MME hears of an attribute, and of its end. */
  private record Wire(@Nullable Avp avp, int dsrFlag, int feature) {
    static final Wire NONE = new Wire(null, 0, TariffFeatures.NONE);

    static Wire of(Avp avp) {
      return new Wire(avp, 0, TariffFeatures.NONE);
    }

    Wire withdrawnBy(int bit) {
      return new Wire(avp, 1 << bit, feature);
    }

    Wire needing(int announced) {
      return new Wire(avp, dsrFlag, announced);
    }
  }

  private static final List<Attribute> ALL = List.of(values());

  /** Its name in the API. */
  public final String field;

  public final Syntax syntax;

  /** Its name on links and disks. */
  final int tag;

  private final Wire wire;
  private final Set<Scope> scopes;

  Attribute(int tag, String field, Syntax syntax, Wire wire, Scope... scopes) {
    this.tag = tag;
    this.field = field;
    this.syntax = syntax;
    this.wire = wire;
    this.scopes = Set.of(scopes);
  }

  /** The bit of DSR-Flags that withdraws it from a profile (7.3.25), or 0. */
  public int dsrFlag() {
    return wire.dsrFlag;
  }

  /** The lowest level that can hold it. */
  Level level() {
    return tag >= EXTRA_BARRING.tag ? Level.V10 : tag >= SMS_GATEWAY.tag ? Level.V9 : Level.V7;
  }

  /** The one of {@link TariffFeatures} without which it is not sent, if any. */
  public int feature() {
    return wire.feature;
  }

  void put(MessageWriter out, String value) {
    if (wire.avp != null) {
      syntax.put(out, wire.avp, value);
    }
  }

  static Attribute withTag(int tag) {
    for (Attribute each : ALL) {
      if (each.tag == tag) {
        return each;
      }
    }
    throw MalformedException.unknown("attribute", tag);
  }
}
