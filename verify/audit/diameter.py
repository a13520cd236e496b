"""The little of RFC 6733, TS 29.272 and TS 29.338 that the audit's clients need."""

import struct
from typing import NamedTuple

REALM = "epc.mnc001.mcc001.3gppnetwork.org"
PLMN = bytes.fromhex("00f110")
VENDOR = 10415
S6A, S6C = 16777251, 16777312
CER, DPR, ULR, CLR, AIR, IDR, PUR, NOR = 257, 282, 316, 317, 318, 319, 321, 323
SRR, ALR, RDR = 8388647, 8388648, 8388649
NAMES = {AIR: "AIR", ULR: "ULR", PUR: "PUR", NOR: "NOR", SRR: "SRR", RDR: "RDR"}
REQUEST, PROXIABLE, ERROR, RETRANSMITTED = 0x80, 0x40, 0x20, 0x10
SUCCESS, UNSUPPORTED, UNKNOWN_FATE, BUSY, SHED = 2001, 3001, 3002, 3004, 5012
# The Error-Messages that mean "try again". A request that was shed has none.
NOTICE_IN_FLIGHT, STRAGGLER, UNCONFIRMED = "notice_in_flight", "straggler", "unconfirmed"
PASSING_REASONS = {"", "no_node", "timeout", "node_busy", "no_safe_vector", "old_copy", "held_up"}
PASSING_REASONS |= {NOTICE_IN_FLIGHT, STRAGGLER, UNCONFIRMED}
# Experimental results are negated, since 5001 means something else as a base result.
NO_VECTOR, USER_UNKNOWN, NOT_ALLOWED, UNKNOWN_NODE, ABSENT, SERVICE_BARRED = -4181, -5001, -5004, -5423, -5550, -5557

USER_NAME, HOST_IP_ADDRESS, AUTH_APPLICATION_ID, VENDOR_APPLICATION_ID = 1, 257, 258, 260
SESSION_ID, ORIGIN_HOST, SUPPORTED_VENDOR_ID, VENDOR_ID = 263, 264, 265, 266
RESULT_CODE, PRODUCT_NAME, AUTH_SESSION_STATE = 268, 269, 277
DESTINATION_REALM, DESTINATION_HOST, ORIGIN_REALM = 283, 293, 296
EXPERIMENTAL_RESULT, EXPERIMENTAL_RESULT_CODE = 297, 298
MSISDN, RAT_TYPE, ULR_FLAGS, VISITED_PLMN_ID = 701, 1032, 1405, 1407
REQUESTED_EUTRAN, NUMBER_OF_VECTORS, RESYNCHRONIZATION_INFO = 1408, 1410, 1411
AUTHENTICATION_INFO, EUTRAN_VECTOR = 1413, 1414
RAND, XRES, AUTN, KASME = 1447, 1448, 1449, 1450
MME_NUMBER, SMS_REGISTER_REQUEST, SERVING_NODE, MME_NAME, MME_REALM = 1645, 1648, 2401, 2402, 2408
SC_ADDRESS, SRR_FLAGS = 3300, 3310
SUPPORTED_FEATURES, FEATURE_LIST_ID, FEATURE_LIST = 628, 629, 630
SUBSCRIPTION_DATA, SUBSCRIBER_STATUS, ALERT_REASON, PUA_FLAGS, NOR_FLAGS = 1400, 1424, 1434, 1442, 1443
USER_IDENTIFIER, MWD_STATUS, DELIVERY_OUTCOME, MME_DELIVERY_OUTCOME, DELIVERY_CAUSE = 3102, 3312, 3316, 3317, 3321
AMBR, DOWNLINK = 1435, 515
IMS_DOMAIN = "ims.mnc001.mcc001.3gppnetwork.org"
CX, UAR, SAR, LIR, MAR, RTR = 16777216, 300, 301, 302, 303, 304
NAMES |= {UAR: "UAR", SAR: "SAR", LIR: "LIR", MAR: "MAR"}
VISITED_NETWORK, PUBLIC_IDENTITY, SERVER_NAME, NUMBER_OF_ITEMS, SCHEME = 600, 601, 602, 607, 608
AUTHENTICATE, AUTHORIZATION, AUTH_DATA_ITEM, ASSIGNMENT_TYPE, DATA_AVAILABLE = 609, 610, 612, 614, 624
REGISTRATION, DEREGISTRATION, NOT_REGISTERED, ALREADY_REGISTERED = 1, 5, -5003, -5005
AUTHORIZATION_TYPE, SCSCF_RESTORATION, PATH, CONTACT, RESTORATION = 623, 639, 640, 641, 649
UNREGISTERED_USER, WRONG_ASSIGNMENT = 3, -5007
SH, UDR, SH_PUR, SNR, PNR, OUT_OF_SYNC = 16777217, 306, 307, 308, 309, -5105
USER_IDENTITY, USER_DATA, DATA_REFERENCE, SERVICE_INDICATION, SUBSCRIPTION_TYPE = 700, 702, 703, 704, 705
TERMINAL, IMEI, ERROR_MESSAGE = 1401, 1402, 281
DEREGISTRATION_REASON, REASON_CODE, CHARGING_INFORMATION, PPR = 615, 616, 618, 305
IDR_FLAGS, VOICE_SUPPORTED, LAST_ACTIVITY, T_ADS_FLAG = 1490, 1492, 1494, 2
GX, RAR, CCR, CLASS, ROUTE_RECORD = 16777238, 258, 272, 25, 282
FIRST_3GPP_CODE = 600
SINGLE_ATTEMPT, MEMORY_FULL_FLAG = 4, 4
DELIVERY_CAUSES = "full", "absent", "delivered"


class Vector(NamedTuple):
    rand: bytes
    xres: bytes
    autn: bytes
    kasme: bytes


def avp(code: int, value: bytes | str | int) -> bytes:
    if isinstance(value, int):
        value = value.to_bytes(4)
    elif isinstance(value, str):
        value = value.encode()
    if code >= FIRST_3GPP_CODE:
        head = struct.pack(">III", code, 0xC0 << 24 | 12 + len(value), VENDOR)
    else:
        head = struct.pack(">II", code, 0x40 << 24 | 8 + len(value))
    return head + value + bytes(-len(value) % 4)


def features(bits: int) -> bytes:
    return avp(SUPPORTED_FEATURES, avp(VENDOR_ID, VENDOR) + avp(FEATURE_LIST_ID, 1) + avp(FEATURE_LIST, bits))


BARRING_FEATURE = features(1)
CENTRE_ADDRESS, OTHER_CENTRE_ADDRESS = "99800000", "99800100"
NOTIFICATIONS = {
    "present": avp(NOR_FLAGS, 1 << 8 | 1 << 6) + avp(ALERT_REASON, 0),
    "memory": avp(NOR_FLAGS, 1 << 8 | 1 << 6) + avp(ALERT_REASON, 1),
    "remove": avp(NOR_FLAGS, 1 << 8 | 1 << 9),
}


def members(data: bytes) -> list[tuple[int, bytes]]:
    found, at = [], 0
    while at < len(data):
        code, word = struct.unpack_from(">II", data, at)
        length, head = word & 0xFFFFFF, 12 if word >> 31 else 8
        if length < head or at + length > len(data):
            raise ValueError(f"AVP {code} has a bad length")
        found.append((code, data[at + head : at + length]))
        at += length + -length % 4
    return found


def encode(flags: int, command: int, application: int, hop: int, end: int, body: bytes) -> bytes:
    first, second = 1 << 24 | 20 + len(body), flags << 24 | command
    return struct.pack(">5I", first, second, application, hop, end) + body


class Message:
    def __init__(self, raw: bytes) -> None:
        _, word, self.application, self.hop, self.end = struct.unpack_from(">5I", raw)
        self.flags: int = word >> 24
        self.command: int = word & 0xFFFFFF
        self.body = raw[20:]
        self.avps = dict(members(self.body))

    def text(self, code: int) -> str:
        return self.avps.get(code, b"").decode()

    def number(self, code: int) -> int:
        return int.from_bytes(self.avps.get(code, b""))

    def group(self, code: int) -> dict[int, bytes]:
        return dict(members(self.avps.get(code, b"")))

    def result(self) -> int:
        if RESULT_CODE in self.avps:
            return int.from_bytes(self.avps[RESULT_CODE])
        return -int.from_bytes(self.group(EXPERIMENTAL_RESULT)[EXPERIMENTAL_RESULT_CODE])

    def vectors(self) -> list[Vector]:
        info = members(self.avps.get(AUTHENTICATION_INFO, b""))
        groups = [dict(members(data)) for code, data in info if code == EUTRAN_VECTOR]
        return [Vector(g[RAND], g[XRES], g[AUTN], g[KASME]) for g in groups]


def tbcd(digits: str) -> bytes:
    padded = digits + "f" * (len(digits) % 2)
    return bytes.fromhex(padded[::-1])[::-1]


def digits_of(number: bytes) -> str:
    return number[::-1].hex()[::-1].rstrip("f")


def origin(host: str) -> bytes:
    return avp(ORIGIN_HOST, host) + avp(ORIGIN_REALM, REALM)


def capabilities(host: str) -> bytes:
    body = origin(host) + avp(HOST_IP_ADDRESS, bytes([0, 1, 127, 0, 0, 1])) + avp(VENDOR_ID, 0)
    body += avp(PRODUCT_NAME, "audit") + avp(SUPPORTED_VENDOR_ID, VENDOR)
    for application in (CX, SH) if host.endswith(IMS_DOMAIN) else (S6A, S6C) if host.endswith(REALM) else (GX,):
        body += avp(VENDOR_APPLICATION_ID, avp(VENDOR_ID, VENDOR) + avp(AUTH_APPLICATION_ID, application))
    return encode(REQUEST, CER, 0, 0, 0, body)


def request(host: str, command: int, hop: int, end: int, body: bytes, copy: bool) -> bytes:
    common = avp(SESSION_ID, f"{host};{end}") + avp(AUTH_SESSION_STATE, 1) + origin(host)
    flags = REQUEST | PROXIABLE | (RETRANSMITTED if copy else 0)
    ims = CX if command <= RTR else SH
    application = S6C if command in (SRR, RDR) else GX if command < UAR else ims if command <= PNR else S6A
    return encode(flags, command, application, hop, end, common + avp(DESTINATION_REALM, REALM) + body)


def success(host: str, asked: Message, more: bytes) -> bytes:
    return answer(host, asked, SUCCESS, more)


def answer(host: str, asked: Message, result: int, more: bytes = b"") -> bytes:
    experimental = avp(EXPERIMENTAL_RESULT, avp(VENDOR_ID, VENDOR) + avp(EXPERIMENTAL_RESULT_CODE, abs(result)))
    body = (avp(RESULT_CODE, result) if result > 0 else experimental) + origin(host) + more
    if SESSION_ID in asked.avps:
        body = avp(SESSION_ID, asked.avps[SESSION_ID]) + avp(AUTH_SESSION_STATE, 1) + body
    flags = asked.flags & PROXIABLE | ERROR * (result // 1000 == 3)
    return encode(flags, asked.command, asked.application, asked.hop, asked.end, body)


def air(imsi: str, count: int, resynchronisation: bytes = b"") -> bytes:
    wanted = avp(NUMBER_OF_VECTORS, count)
    if resynchronisation:
        wanted += avp(RESYNCHRONIZATION_INFO, resynchronisation)
    return avp(USER_NAME, imsi) + avp(VISITED_PLMN_ID, PLMN) + avp(REQUESTED_EUTRAN, wanted)


def ulr(imsi: str, mme_number: str, plmn: bytes = PLMN) -> bytes:
    attach = avp(RAT_TYPE, 1004) + avp(ULR_FLAGS, 0x22) + avp(VISITED_PLMN_ID, plmn)
    return avp(USER_NAME, imsi) + attach + avp(MME_NUMBER, tbcd(mme_number)) + avp(SMS_REGISTER_REQUEST, 0)


def _ims_user(imsi: str) -> bytes:
    return avp(USER_NAME, f"{imsi}@{IMS_DOMAIN}") + avp(PUBLIC_IDENTITY, f"sip:{imsi}@{IMS_DOMAIN}")


def uar(imsi: str) -> bytes:
    return _ims_user(imsi) + avp(VISITED_NETWORK, IMS_DOMAIN)


def lir(msisdn: str) -> bytes:
    return avp(PUBLIC_IDENTITY, f"tel:+{msisdn}")


def mar(imsi: str, scscf: str) -> bytes:
    wanted = avp(NUMBER_OF_ITEMS, 1) + avp(AUTH_DATA_ITEM, avp(SCHEME, "Digest-AKAv1-MD5"))
    return _ims_user(imsi) + avp(SERVER_NAME, f"sip:{scscf}") + wanted


def sar(imsi: str, scscf: str, kind: int) -> bytes:
    return _ims_user(imsi) + avp(SERVER_NAME, f"sip:{scscf}") + avp(ASSIGNMENT_TYPE, kind) + avp(DATA_AVAILABLE, 1)


def nor(imsi: str, notification: str) -> bytes:
    return avp(USER_NAME, imsi) + NOTIFICATIONS[notification]


def srr(msisdn: str, single_attempt: bool = True, centre: str = CENTRE_ADDRESS) -> bytes:
    """A single attempt for an absent subscriber leaves nothing behind."""
    flags = avp(SRR_FLAGS, SINGLE_ATTEMPT * single_attempt)
    return avp(MSISDN, tbcd(msisdn)) + avp(SC_ADDRESS, tbcd(centre)) + flags


def rdr(msisdn: str, cause: str, centre: str = CENTRE_ADDRESS, tried: str = "") -> bytes:
    outcome = avp(DELIVERY_OUTCOME, avp(MME_DELIVERY_OUTCOME, avp(DELIVERY_CAUSE, DELIVERY_CAUSES.index(cause))))
    node = avp(SERVING_NODE, avp(MME_NAME, tried) + avp(MME_REALM, REALM)) if tried else b""
    return avp(USER_IDENTIFIER, avp(MSISDN, tbcd(msisdn))) + avp(SC_ADDRESS, tbcd(centre)) + outcome + node
