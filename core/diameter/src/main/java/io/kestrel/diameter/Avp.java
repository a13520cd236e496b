package io.kestrel.diameter;

import static io.kestrel.diameter.Vendor.IETF;
import static io.kestrel.diameter.Vendor.TGPP;

import java.util.Arrays;

/**
 * The dictionary: code, vendor, type, and whether we send the M bit, and the applications that say
 * the opposite of that bit (such as TS 29.338 table 5.3.3.1/2). It also lists optional AVPs that we
 * never read, because peers send them with M set and an unlisted one would be refused.
 */
public enum Avp {
  USER_NAME(1, IETF, Type.TEXT, true),
  CLASS(25, IETF, Type.OCTETS, true),
  SESSION_TIMEOUT(27, IETF, Type.INT32, true),
  PROXY_STATE(33, IETF, Type.OCTETS, true),
  EVENT_TIMESTAMP(55, IETF, Type.INT32, true),
  MIP6_HOME_LINK_PREFIX(125, IETF, Type.OCTETS, true),
  HOST_IP_ADDRESS(257, IETF, Type.ADDRESS, true),
  AUTH_APPLICATION_ID(258, IETF, Type.INT32, true),
  ACCT_APPLICATION_ID(259, IETF, Type.INT32, true),
  VENDOR_SPECIFIC_APPLICATION_ID(260, IETF, Type.GROUPED, true),
  SESSION_ID(263, IETF, Type.TEXT, true),
  ORIGIN_HOST(264, IETF, Type.IDENTITY, true),
  SUPPORTED_VENDOR_ID(265, IETF, Type.INT32, true),
  VENDOR_ID(266, IETF, Type.INT32, true),
  FIRMWARE_REVISION(267, IETF, Type.INT32, false),
  RESULT_CODE(268, IETF, Type.INT32, true),
  PRODUCT_NAME(269, IETF, Type.TEXT, false),
  DISCONNECT_CAUSE(273, IETF, Type.INT32, true),
  AUTH_SESSION_STATE(277, IETF, Type.INT32, true),
  ORIGIN_STATE_ID(278, IETF, Type.INT32, true),
  FAILED_AVP(279, IETF, Type.GROUPED, true),
  PROXY_HOST(280, IETF, Type.IDENTITY, true),
  ERROR_MESSAGE(281, IETF, Type.TEXT, false),
  ROUTE_RECORD(282, IETF, Type.IDENTITY, true),
  DESTINATION_REALM(283, IETF, Type.IDENTITY, true),
  PROXY_INFO(284, IETF, Type.GROUPED, true),
  DESTINATION_HOST(293, IETF, Type.IDENTITY, true),
  ERROR_REPORTING_HOST(294, IETF, Type.IDENTITY, false),
  ORIGIN_REALM(296, IETF, Type.IDENTITY, true),
  EXPERIMENTAL_RESULT(297, IETF, Type.GROUPED, true),
  EXPERIMENTAL_RESULT_CODE(298, IETF, Type.INT32, true),
  INBAND_SECURITY_ID(299, IETF, Type.INT32, true),
  DRMP(301, IETF, Type.INT32, false),
  MIP_HOME_AGENT_ADDRESS(334, IETF, Type.ADDRESS, true),
  MIP_HOME_AGENT_HOST(348, IETF, Type.GROUPED, true),
  MIP6_AGENT_INFO(486, IETF, Type.GROUPED, true),
  SERVICE_SELECTION(493, IETF, Type.TEXT, true),
  OC_SUPPORTED_FEATURES(621, IETF, Type.GROUPED, false),
  OC_FEATURE_VECTOR(622, IETF, Type.INT64, false),
  OC_OLR(623, IETF, Type.GROUPED, false),
  OC_SEQUENCE_NUMBER(624, IETF, Type.INT64, false),
  OC_VALIDITY_DURATION(625, IETF, Type.INT32, false),
  OC_REPORT_TYPE(626, IETF, Type.INT32, false),
  OC_REDUCTION_PERCENTAGE(627, IETF, Type.INT32, false),
  OC_PEER_ALGO(648, IETF, Type.INT64, false),
  SOURCE_ID(649, IETF, Type.IDENTITY, false),
  LOAD(650, IETF, Type.GROUPED, false),
  CHARGING_CHARACTERISTICS(13, TGPP, Type.TEXT, true),
  MAX_REQUESTED_BANDWIDTH_DL(515, TGPP, Type.INT32, true),
  MAX_REQUESTED_BANDWIDTH_UL(516, TGPP, Type.INT32, true),
  EXTENDED_MAX_REQUESTED_BW_DL(554, TGPP, Type.INT32, false),
  EXTENDED_MAX_REQUESTED_BW_UL(555, TGPP, Type.INT32, false),
  VISITED_NETWORK_IDENTIFIER(600, TGPP, Type.OCTETS, false),
  CONFIDENTIALITY_KEY(625, TGPP, Type.OCTETS, true),
  INTEGRITY_KEY(626, TGPP, Type.OCTETS, true),
  SUPPORTED_FEATURES(628, TGPP, Type.GROUPED, false),
  FEATURE_LIST_ID(629, TGPP, Type.INT32, false),
  FEATURE_LIST(630, TGPP, Type.INT32, false),
  MSISDN(701, TGPP, Type.OCTETS, true),
  SERVED_PARTY_IP_ADDRESS(848, TGPP, Type.ADDRESS, true),
  QOS_CLASS_IDENTIFIER(1028, TGPP, Type.INT32, true),
  RAT_TYPE(1032, TGPP, Type.INT32, true),
  ALLOCATION_RETENTION_PRIORITY(1034, TGPP, Type.GROUPED, false),
  PRIORITY_LEVEL(1046, TGPP, Type.INT32, false),
  PRE_EMPTION_CAPABILITY(1047, TGPP, Type.INT32, false),
  PRE_EMPTION_VULNERABILITY(1048, TGPP, Type.INT32, false),
  SUBSCRIPTION_DATA(1400, TGPP, Type.GROUPED, true),
  TERMINAL_INFORMATION(1401, TGPP, Type.GROUPED, true),
  IMEI(1402, TGPP, Type.TEXT, true),
  SOFTWARE_VERSION(1403, TGPP, Type.TEXT, true),
  ULR_FLAGS(1405, TGPP, Type.INT32, true),
  ULA_FLAGS(1406, TGPP, Type.INT32, true),
  VISITED_PLMN_ID(1407, TGPP, Type.OCTETS, true),
  REQUESTED_EUTRAN_AUTHENTICATION_INFO(1408, TGPP, Type.GROUPED, true),
  REQUESTED_UTRAN_GERAN_AUTHENTICATION_INFO(1409, TGPP, Type.GROUPED, true),
  NUMBER_OF_REQUESTED_VECTORS(1410, TGPP, Type.INT32, true),
  RE_SYNCHRONIZATION_INFO(1411, TGPP, Type.OCTETS, true),
  IMMEDIATE_RESPONSE_PREFERRED(1412, TGPP, Type.INT32, true),
  AUTHENTICATION_INFO(1413, TGPP, Type.GROUPED, true),
  E_UTRAN_VECTOR(1414, TGPP, Type.GROUPED, true),
  UTRAN_VECTOR(1415, TGPP, Type.GROUPED, true),
  GERAN_VECTOR(1416, TGPP, Type.GROUPED, true),
  NETWORK_ACCESS_MODE(1417, TGPP, Type.INT32, true),
  ITEM_NUMBER(1419, TGPP, Type.INT32, true),
  CANCELLATION_TYPE(1420, TGPP, Type.INT32, true),
  DSR_FLAGS(1421, TGPP, Type.INT32, true),
  DSA_FLAGS(1422, TGPP, Type.INT32, true),
  CONTEXT_IDENTIFIER(1423, TGPP, Type.INT32, true),
  SUBSCRIBER_STATUS(1424, TGPP, Type.INT32, true),
  OPERATOR_DETERMINED_BARRING(1425, TGPP, Type.INT32, true),
  ACCESS_RESTRICTION_DATA(1426, TGPP, Type.INT32, true),
  APN_OI_REPLACEMENT(1427, TGPP, Type.TEXT, true),
  ALL_APN_CONFIGURATIONS_INCLUDED_INDICATOR(1428, TGPP, Type.INT32, true),
  APN_CONFIGURATION_PROFILE(1429, TGPP, Type.GROUPED, true),
  APN_CONFIGURATION(1430, TGPP, Type.GROUPED, true),
  EPS_SUBSCRIBED_QOS_PROFILE(1431, TGPP, Type.GROUPED, true),
  VPLMN_DYNAMIC_ADDRESS_ALLOWED(1432, TGPP, Type.INT32, true),
  STN_SR(1433, TGPP, Type.OCTETS, true),
  ALERT_REASON(1434, TGPP, Type.INT32, true),
  AMBR(1435, TGPP, Type.GROUPED, true),
  PDN_GW_ALLOCATION_TYPE(1438, TGPP, Type.INT32, true),
  RAT_FREQUENCY_SELECTION_PRIORITY_ID(1440, TGPP, Type.INT32, true),
  IDA_FLAGS(1441, TGPP, Type.INT32, true),
  PUA_FLAGS(1442, TGPP, Type.INT32, true),
  NOR_FLAGS(1443, TGPP, Type.INT32, true),
  USER_ID(1444, TGPP, Type.TEXT, false),
  REGIONAL_SUBSCRIPTION_ZONE_CODE(1446, TGPP, Type.OCTETS, true),
  RAND(1447, TGPP, Type.OCTETS, true),
  XRES(1448, TGPP, Type.OCTETS, true),
  AUTN(1449, TGPP, Type.OCTETS, true),
  KASME(1450, TGPP, Type.OCTETS, true),
  KC(1453, TGPP, Type.OCTETS, true),
  SRES(1454, TGPP, Type.OCTETS, true),
  PDN_TYPE(1456, TGPP, Type.INT32, true),
  MEID(1471, TGPP, Type.OCTETS, true),
  SPECIFIC_APN_INFO(1472, TGPP, Type.GROUPED, true),
  TELESERVICE_LIST(1486, TGPP, Type.GROUPED, true),
  TS_CODE(1487, TGPP, Type.OCTETS, true),
  SGSN_NUMBER(1489, TGPP, Type.OCTETS, true),
  IDR_FLAGS(1490, TGPP, Type.INT32, true),
  IMS_VOICE_OVER_PS_SESSIONS_SUPPORTED(1492, TGPP, Type.INT32, false),
  HOMOGENEOUS_SUPPORT_OF_IMS_VOICE_OVER_PS_SESSIONS(1493, TGPP, Type.INT32, false),
  LAST_UE_ACTIVITY_TIME(1494, TGPP, Type.INT32, false),
  EPS_USER_STATE(1495, TGPP, Type.GROUPED, false),
  EPS_LOCATION_INFORMATION(1496, TGPP, Type.GROUPED, false),
  EMERGENCY_SERVICES(1538, TGPP, Type.INT32, false),
  MME_LOCATION_INFORMATION(1600, TGPP, Type.GROUPED, false),
  SGSN_LOCATION_INFORMATION(1601, TGPP, Type.GROUPED, false),
  ACTIVE_APN(1612, TGPP, Type.GROUPED, false),
  ERROR_DIAGNOSTIC(1614, TGPP, Type.INT32, false),
  UE_SRVCC_CAPABILITY(1615, TGPP, Type.INT32, false),
  MPS_PRIORITY(1616, TGPP, Type.INT32, false),
  SUBSCRIBED_PERIODIC_RAU_TAU_TIMER(1619, TGPP, Type.INT32, false),
  PUR_FLAGS(1635, TGPP, Type.INT32, false),
  EQUIVALENT_PLMN_LIST(1637, TGPP, Type.GROUPED, false),
  CLR_FLAGS(1638, TGPP, Type.INT32, false),
  MME_NUMBER_FOR_MT_SMS(1645, TGPP, Type.OCTETS, false, Application.S6C),
  SMS_REGISTER_REQUEST(1648, TGPP, Type.INT32, false),
  LOCAL_TIME_ZONE(1649, TGPP, Type.GROUPED, false),
  SGS_MME_IDENTITY(1664, TGPP, Type.TEXT, false),
  COUPLED_NODE_DIAMETER_ID(1666, TGPP, Type.IDENTITY, false),
  RESET_ID(1670, TGPP, Type.OCTETS, false),
  ADJACENT_PLMNS(1672, TGPP, Type.GROUPED, false),
  AIR_FLAGS(1679, TGPP, Type.INT32, false),
  UE_USAGE_TYPE(1680, TGPP, Type.INT32, false),
  NON_IP_PDN_TYPE_INDICATOR(1681, TGPP, Type.INT32, false),
  NON_IP_DATA_DELIVERY_MECHANISM(1682, TGPP, Type.INT32, false),
  SCEF_REALM(1684, TGPP, Type.IDENTITY, false),
  EDRX_CYCLE_LENGTH(1691, TGPP, Type.GROUPED, false),
  EDRX_CYCLE_LENGTH_VALUE(1692, TGPP, Type.OCTETS, false),
  LMSI(2400, TGPP, Type.OCTETS, true),
  SERVING_NODE(2401, TGPP, Type.GROUPED, true),
  MME_NAME(2402, TGPP, Type.IDENTITY, true),
  MSC_NUMBER(2403, TGPP, Type.OCTETS, true),
  GMLC_ADDRESS(2405, TGPP, Type.ADDRESS, false),
  ADDITIONAL_SERVING_NODE(2406, TGPP, Type.GROUPED, true),
  MME_REALM(2408, TGPP, Type.IDENTITY, false, Application.S6C),
  SGSN_NAME(2409, TGPP, Type.IDENTITY, true),
  SGSN_REALM(2410, TGPP, Type.IDENTITY, true),
  USER_IDENTIFIER(3102, TGPP, Type.GROUPED, true),
  EXTERNAL_IDENTIFIER(3111, TGPP, Type.TEXT, false),
  SCEF_ID(3125, TGPP, Type.IDENTITY, false),
  MONITORING_EVENT_CONFIG_STATUS(3142, TGPP, Type.GROUPED, false),
  SUPPORTED_SERVICES(3143, TGPP, Type.GROUPED, false),
  SC_ADDRESS(3300, TGPP, Type.OCTETS, true),
  SM_RP_MTI(3308, TGPP, Type.INT32, true),
  SM_RP_SMEA(3309, TGPP, Type.OCTETS, true),
  SRR_FLAGS(3310, TGPP, Type.INT32, true),
  SM_DELIVERY_NOT_INTENDED(3311, TGPP, Type.INT32, true),
  MWD_STATUS(3312, TGPP, Type.INT32, true),
  MME_ABSENT_USER_DIAGNOSTIC_SM(3313, TGPP, Type.INT32, true),
  SM_DELIVERY_OUTCOME(3316, TGPP, Type.GROUPED, true),
  MME_SM_DELIVERY_OUTCOME(3317, TGPP, Type.GROUPED, true),
  MSC_SM_DELIVERY_OUTCOME(3318, TGPP, Type.GROUPED, true),
  SGSN_SM_DELIVERY_OUTCOME(3319, TGPP, Type.GROUPED, true),
  IP_SM_GW_SM_DELIVERY_OUTCOME(3320, TGPP, Type.GROUPED, true),
  SM_DELIVERY_CAUSE(3321, TGPP, Type.INT32, true),
  ABSENT_USER_DIAGNOSTIC_SM(3322, TGPP, Type.INT32, true),
  RDR_FLAGS(3323, TGPP, Type.INT32, false),
  SMSMI_CORRELATION_ID(3324, TGPP, Type.GROUPED, false),
  MAXIMUM_UE_AVAILABILITY_TIME(3329, TGPP, Type.INT32, false),
  /** Any other. */
  UNKNOWN(0, IETF, Type.OCTETS, false);

  /** The data formats of RFC 6733 4.2 and 4.3, as far as they differ on the wire. */
  enum Type {
    OCTETS(0),
    TEXT(0),
    IDENTITY(0),
    ADDRESS(6),
    INT32(4),
    INT64(8),
    GROUPED(0);

    final int leastBytes;

    Type(int leastBytes) {
      this.leastBytes = leastBytes;
    }
  }

  static final int VENDOR_FLAG = 0x80;
  static final int MANDATORY_FLAG = 0x40;

  private static final int CODES = 4096;
  private static final Avp[] BY_CODE = new Avp[2 * CODES];

  static {
    Arrays.fill(BY_CODE, UNKNOWN);
    for (Avp avp : values()) {
      BY_CODE[avp.code + (avp.vendor == IETF ? 0 : CODES)] = avp;
    }
  }

  final int code;
  final int vendor;
  final Type type;
  final int flags;

  /** A bit for each application's ordinal. */
  private final int exceptions;

  Avp(int code, int vendor, Type type, boolean mandatory, Application... exceptions) {
    this.code = code;
    this.vendor = vendor;
    this.type = type;
    this.flags = (vendor == IETF ? 0 : VENDOR_FLAG) | (mandatory ? MANDATORY_FLAG : 0);
    this.exceptions = Arrays.stream(exceptions).mapToInt(each -> 1 << each.ordinal()).sum();
  }

  int flagsIn(Application application) {
    return (exceptions >> application.ordinal() & 1) == 0 ? flags : flags ^ MANDATORY_FLAG;
  }

  static Avp find(int code, int vendor) {
    if (code < 0 || code >= CODES || (vendor != IETF && vendor != TGPP)) {
      return UNKNOWN;
    }
    return BY_CODE[code + (vendor == IETF ? 0 : CODES)];
  }
}
