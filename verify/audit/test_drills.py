"""Each check of the drills catches a doctored record."""

import json
import unittest
from datetime import UTC, datetime

from . import diameter as d
from . import sim
from .drills import customers as c
from .drills.checks import PROMISES, judge
from .drills.contracts import CHARGING, CONTRACTS, NEW_KEY_SEED, T_ADS
from .drills.gx import SESSIONS
from .drills.tokens import FOREIGN, OWN, OWN_NEW

PHONE, EDITED, MOVER, DOCUMENT, CONTACT = c.PHONES[0], c.EDITED[0], c.MOVERS[0], c.DOCUMENTS[0], c.CONTACTS[0]
OLD, NEW = c.SWAPPED[0], c.FIRST_NEW
OUTAGE_FLAWS = {
    "repeated SQN": "unique_sqn",
    "spoiled vector": "fresh",
    "refused AIR": "split",
    "silent node": "split",
    "failed UDR": "harmless",
    "failed GET": "harmless",
    "swap that never ends": "harmless",
    "SAR refused beside its RTR": "harmless",
    "internal error in a fault": "reasons",
    "failed command": "commands",
    "lost write": "latest",
    "stale device": "latest",
    "stale UDA": "latest",
    "stored despite 5105": "latest",
    "lost contact": "latest",
    "unknown number": "latest",
    "two winners": "one_pur",
    "stale PNR": "notified",
    "no cap": "agreement",
    "no refusal": "agreement",
    "no IDR": "renegotiated",
    "no CLR": "renegotiated",
    "old refusal": "last_refusal",
    "swapped lines": "feed_order",
    "missing step": "feed_events",
    "gap while behind": "feed_state",
    "key": "feed_secrets",
    "old keys beside a split": "old_keys",
    "old keys after a split": "old_keys",
    "vector after a deletion": "old_keys",
    "new keys repeat an SQN": "unique_sqn",
    "refused change": "commands",
    "SIM stays attached": "mme_told",
    "former MME cancelled": "mme_told",
    "number not inserted": "mme_told",
    "no RTR": "scscf_told",
    "wrong reason": "scscf_told",
    "old service pushed": "scscf_told",
    "former MME asked": "t_ads",
    "voice unknown in a calm": "t_ads",
    "AVP lost": "relayed_whole",
    "two Route-Records": "relayed_whole",
    "another host": "relayed_whole",
    "repeat without the T flag": "relayed_once",
    "four copies": "relayed_once",
    "success of nobody": "relayed_back",
    "never answered": "relayed_back",
    "no failover": "failover",
    "LIA in a split": "alone",
    "the load's violation": "load",
    "the load's end": "load",
    "new token unknown": "token_works",
    "care adds a subscriber": "roles",
    "care may not bar": "roles",
    "tenant finds another's number": "roles",
    "tenant lists another's subscriber": "roles",
    "token outlives its day": "expiry",
    "revoked token reads": "revocation",
    "revoked token reads in a split": "revocation",
    "revoked token writes in a split": "revocation",
    "feed goes on": "revocation",
    "stored despite 403": "refused_write",
    "change not logged": "audit_log",
    "look-up not logged": "audit_log",
    "failed login not logged": "audit_log",
    "secret logged": "audit_log",
}
DISASTER_FLAWS = {
    "short jump": "past_the_loss",
    "too old": "restored",
    "too new": "restored",
    "no plan": "whole_swaps",
    "old SIM in service": "whole_swaps",
}


class Record:
    def __init__(self, flaw):
        self.flaw, self.time = flaw, 0
        self.events = [["drill", 0, 0], ["open", 0, 0, "mme", 0], ["open", 0, 1, "mme", 1], ["open", 0, 2, "pcrf", 2]]

    def unless(self, flaw, right, wrong):
        return wrong if flaw == self.flaw else right

    def note(self, kind, *fields):
        self.time += 10
        self.events.append([kind, self.time, *fields])

    def clock(self):
        return datetime.fromtimestamp(self.time + 1, UTC).isoformat()

    def ask(self, command, body, result=d.SUCCESS, more=b"", agent=0, meanwhile=lambda request: (), by="hss"):
        request = d.request("mme", command, self.time, self.time, body, False)
        self.note("sent", agent, request.hex())
        for message in meanwhile(request):
            self.note("received", 2, message.hex())
        if result:
            self.note("received", agent, d.answer(by, d.Message(request), result, more).hex())

    def tell(self, command, body):
        self.note("received", 0, d.request("hss", command, 0, 0, body, False).hex())

    def call(self, line, body=None, shown=None):
        self.note("api", self.time + 1, 0, line, body, 200, json.dumps(shown or {}))

    def show(self, index, **shown):
        self.call(f"GET {c.path_of(index)}", shown=shown)

    def put(self, rate):
        self.call(f"PUT {c.path_of(EDITED)}", {c.RATE: rate})

    def line(self, kind, **fields):
        self.note("line", "billing", json.dumps({"type": kind, **fields}))

    def fetch(self, sqn, index=PHONE, seed=c.KEY_SEED, agent=0):
        vector = sim.milenage_of(seed, sim.imsi_of(index)).vector(self.time.to_bytes(16), sqn)
        group = d.avp(d.EUTRAN_VECTOR, b"".join(map(d.avp, (d.RAND, d.XRES, d.AUTN, d.KASME), vector)))
        self.ask(d.AIR, d.air(sim.imsi_of(index), 1), more=d.avp(d.AUTHENTICATION_INFO, group), agent=agent)
        return vector

    def visit(self, index, network, result=d.SUCCESS, cap=9):
        body = d.ulr(sim.imsi_of(index), "1", c.PLMNS[network]) + d.avp(d.TERMINAL, d.avp(d.IMEI, "7"))
        self.ask(d.ULR, body, result, rates(cap))

    def read_swaps_back(self):
        self.show(OLD, **self.unless("old SIM in service", {"status": "swapped", "swappedTo": sim.imsi_of(NEW)}, {}))
        self.show(NEW, msisdn=sim.msisdn_of(OLD), **self.unless("no plan", {c.RATE: c.SWAPPED_RATE}, {}))
        for number in c.SWAPPED[1:]:
            self.show(number, msisdn=sim.msisdn_of(number), **{c.RATE: c.SWAPPED_RATE})

    def swap(self):
        self.note("successor", OLD, NEW)
        self.call(f"POST {c.path_of(OLD)}:swap", {"to": sim.imsi_of(NEW)})
        self.ask(d.SRR, d.srr(sim.msisdn_of(OLD)), self.unless("unknown number", d.ABSENT, d.USER_UNKNOWN))


def rates(downlink):
    return d.avp(d.SUBSCRIPTION_DATA, d.avp(d.AMBR, d.avp(d.DOWNLINK, downlink)))


def authenticate(r):
    for vector in reversed([r.fetch(32), r.fetch(r.unless("spoiled vector", 65, 64))]):
        r.note("challenge", "mme", sim.imsi_of(PHONE), vector.rand.hex(), vector.autn.hex())
    r.fetch(r.unless("repeated SQN", 96, 32))
    for agent, flaw in enumerate(("refused AIR", "silent node")):
        r.ask(d.AIR, d.air(sim.imsi_of(PHONE), 1), r.unless(flaw, d.SUCCESS, d.NO_VECTOR), agent=agent)
    r.note("step", 0, "split", {"serves_all": [0], "serves_its_own": [1]})
    r.note("command", "node drain", r.unless("failed command", 0, 1), "")


def follow(r):
    r.line("cursor", completeAt=r.clock())
    for rate in 1, 2:
        r.put(rate)
        subscriber = {c.RATE: r.unless("missing step", rate, 2)} | r.unless("key", {}, {"k": "00" * 16})
        r.line(
            "subscriber", imsi=sim.imsi_of(EDITED), index=r.unless("swapped lines", 1, 3 - rate), subscriber=subscriber
        )
    r.line("cursor", completeAt=r.clock())
    r.put(3)
    r.line("behind")
    if r.flaw != "gap while behind":
        r.line("subscriber", imsi=sim.imsi_of(EDITED), index=3, subscriber={c.RATE: 3})
    r.line("cursor", completeAt=r.clock())
    r.show(EDITED, **{c.RATE: r.unless("lost write", 3, 2)})


def use_the_ims(r):
    named, imsi = c.repository(DOCUMENT), sim.imsi_of(CONTACT)
    r.ask(d.SNR, named)
    r.ask(d.SH_PUR, named + c.document(0, 1), r.unless("two winners", d.OUT_OF_SYNC, d.SUCCESS))
    r.ask(d.SH_PUR, named + c.document(0, 2), r.unless("stored despite 5105", d.SUCCESS, d.OUT_OF_SYNC))
    r.ask(d.UDR, named, r.unless("failed UDR", d.SUCCESS, d.SHED), r.unless("stale UDA", c.document(0, 2), b""))
    start = r.time - 10
    r.note("api", r.time + 1, 0, "GET /v1/status", None, r.unless("failed GET", 200, 503), "{}")
    for _ in range(r.unless("swap that never ends", 1, 2)):
        r.note("api", r.time + 1, 0, f"POST {c.path_of(OLD)}:swap", {"to": sim.imsi_of(NEW)}, 0, "")
    if r.flaw == "SAR refused beside its RTR":
        rtr = d.request("hss", d.RTR, 0, 0, to(CONTACT), False)
        r.ask(d.SAR, d.sar(imsi, "mme", d.REGISTRATION), d.SHED, meanwhile=lambda _: [rtr])
    r.note("step", start, "calm", {"harmless": True})
    reason = r.unless("internal error in a fault", "no_node", "internal_error")
    r.ask(d.UDR, named, d.SHED, d.avp(d.ERROR_MESSAGE, reason))
    r.tell(d.PNR, named + c.document(0, r.unless("stale PNR", 2, 1)))
    r.ask(d.SAR, d.sar(imsi, "one", d.REGISTRATION) + c.contact(imsi, 5))
    stored = r.unless("lost contact", c.contact(imsi, 5), b"")
    r.ask(d.SAR, d.sar(imsi, "one", d.UNREGISTERED_USER), d.WRONG_ASSIGNMENT, stored)


def roam(r):
    r.call(f"PUT {c.AGREEMENT}", {"partners": [{"maxDownlink": 1}]})
    r.visit(c.STAYERS[0], c.CAPPED, cap=r.unless("no cap", 1, 9))
    r.visit(c.STAYERS[1], c.DROPPED)
    r.visit(MOVER + 1, c.DENIED, r.unless("no refusal", d.NOT_ALLOWED, d.SUCCESS))
    earlier = r.clock()
    r.visit(MOVER, c.HOME)
    r.visit(MOVER, c.DENIED, d.NOT_ALLOWED)
    refusal = {"result": 5004, "visitedPlmn": c.DENIED, "time": r.unless("old refusal", r.clock(), earlier)}
    device = r.unless("stale device", "7", "6")
    r.show(MOVER, state={"mme": "mme", "imeisv": device, "visitedPlmn": c.HOME, "lastRefusal": refusal})
    r.call(f"PUT {c.AGREEMENT}", {"partners": [{"maxDownlink": 2}]})
    for flaw, command, index in ("no IDR", d.IDR, c.STAYERS[0]), ("no CLR", d.CLR, c.STAYERS[1]):
        if r.flaw != flaw:
            r.tell(command, d.avp(d.USER_NAME, sim.imsi_of(index)) + rates(2))


def contract(r, index, change):
    imsi, start = sim.imsi_of(index), r.time
    r.fetch(32, index)
    r.ask(d.ULR, d.ulr(imsi, "1"))
    r.ask(d.SAR, d.sar(imsi, "mme", d.REGISTRATION))
    question = to(index, r.unless("former MME asked", "mme", "former")) + d.avp(d.IDR_FLAGS, d.T_ADS_FLAG)
    voice = d.avp(d.USER_DATA, "<IMSVoiceOverPSSessionSupport>" + r.unless("voice unknown in a calm", "1", "2"))
    udr = c.user_of(index) + d.avp(d.DATA_REFERENCE, T_ADS)
    r.ask(d.UDR, udr, more=voice, meanwhile=lambda _: [d.request("hss", d.IDR, 0, 0, question, False)])
    r.note("step", start, "calm", {"harmless": True})
    r.note("changed", r.time, index, change, r.unless("refused change", {}, {"error": "no"}))


def to(index, host="mme"):
    return d.avp(d.USER_NAME, sim.imsi_of(index)) + d.avp(d.DESTINATION_HOST, host)


def change_contracts(r):
    rekeyed, deleted, renumbered, upgraded = CONTRACTS[:4]
    for index, change in (rekeyed, "keys"), (deleted, "deletion"), (renumbered, "number"), (upgraded, "service"):
        contract(r, index, change)
    cut = r.time
    r.fetch(64, rekeyed, agent=r.unless("old keys beside a split", 0, 1))
    r.ask(d.LIR, d.lir(sim.msisdn_of(rekeyed)), r.unless("LIA in a split", d.SHED, d.NOT_REGISTERED))
    r.note("alone", r.time + 1, cut, cut, [0])
    r.fetch(r.unless("new keys repeat an SQN", 96, 32), rekeyed, r.unless("old keys after a split", NEW_KEY_SEED, 1))
    r.ask(d.AIR, d.air(sim.imsi_of(deleted), 1), d.USER_UNKNOWN)
    if r.flaw == "vector after a deletion":
        r.fetch(64, deleted)
    r.tell(r.unless("SIM stays attached", d.CLR, d.IDR), to(rekeyed))
    r.tell(d.CLR, to(deleted, r.unless("former MME cancelled", "mme", "former")))
    r.tell(d.IDR, to(r.unless("number not inserted", renumbered, upgraded)))
    for index, reason in (rekeyed, 0), (r.unless("no RTR", deleted, rekeyed), 0), (renumbered, 2):
        why = d.avp(d.DEREGISTRATION_REASON, d.avp(d.REASON_CODE, r.unless("wrong reason", reason, 0)))
        r.tell(d.RTR, to(index) + why)
    r.tell(d.PPR, to(upgraded) + d.avp(d.CHARGING_INFORMATION, r.unless("old service pushed", CHARGING, "")))


def relay(r):
    def copies(request):
        raw = request[: r.unless("AVP lost", None, -12)] + d.avp(d.ROUTE_RECORD, "mme") * r.unless(
            "two Route-Records", 1, 2
        )
        repeat = raw[:4] + bytes([raw[4] | r.unless("repeat without the T flag", d.RETRANSMITTED, 0)]) + raw[5:]
        return [raw] + [repeat] * r.unless("four copies", 2, 3)

    start, named = r.time, to(SESSIONS[0], r.unless("another host", "pcrf", "other")) + d.avp(d.CLASS, 7)
    r.ask(d.CCR, named, meanwhile=copies, by=r.unless("success of nobody", "pcrf", "hss"))
    r.ask(d.RAR, to(SESSIONS[1]), r.unless("never answered", d.UNKNOWN_FATE, 0))
    routed = d.avp(d.USER_NAME, sim.imsi_of(SESSIONS[2])) + d.avp(d.CLASS, 7)
    r.ask(d.CCR, routed, r.unless("no failover", d.SUCCESS, d.UNKNOWN_FATE), meanwhile=copies, by="pcrf")
    r.note("step", start, "a site's loss", {"relays": [0]})
    second = "   1 s  AIR 1/s p99 1 ms  failed 0" + r.unless("the load's violation", "", "  VIOLATIONS 1")
    r.note("load", r.flaw == "the load's end", second)


def use_tokens(r):
    logged, start, new = [], r.time, c.path_of(OWN_NEW[0])

    def use(name, action, line, status, text="", agent=0, unlogged=None):
        r.note("used", r.time + 1, name, agent, action, line, status, text)
        method, path = line.split()
        for each in {102, status} - {unlogged and unlogged.get(r.flaw)}:
            logged.append(json.dumps({"token": name, "method": method, "path": path, "status": each}))

    r.note("token", "desk", "care", 1e6, "secret1")
    r.note("token", "mvno", "care-tenant", 100, "secret2")
    use("desk", "read", "GET /d", r.unless("new token unknown", 200, 401), unlogged={"look-up not logged": 200})
    use("desk", "bar", "PATCH /d", r.unless("care may not bar", 200, 403), unlogged={"change not logged": 102})
    use("desk", "add", f"PUT {new}", r.unless("care adds a subscriber", 403, 201))
    r.note("api", r.time, 0, f"GET {new}", None, r.unless("stored despite 403", 404, 200), "{}")
    use("mvno", "find foreign", "GET /b", r.unless("tenant finds another's number", 404, 200))
    listed = r.unless("tenant lists another's subscriber", OWN, FOREIGN)[0]
    use("mvno", "list", "GET /c", 200, json.dumps({"imsi": sim.imsi_of(listed)}))
    r.note("step", start, "calm", {"harmless": True})
    r.note("revoking", "desk")
    use("desk", "read", "GET /a", 401, unlogged={"failed login not logged": 401})
    r.note("revoked", "desk")
    cut = r.time
    use("desk", "read", "GET /a", r.unless("revoked token reads", 503, 200))
    use("desk", "read", "GET /a", r.unless("revoked token reads in a split", 503, 200), agent=1)
    use("desk", "bar", "PATCH /a", r.unless("revoked token writes in a split", 503, 200), agent=1)
    r.note("fed", r.unless("feed goes on", "mvno", "desk"), 1)
    r.note("alone", r.time, cut, cut, [1])
    use("mvno", "read", "GET /a", r.unless("token outlives its day", 401, 200), agent=1)
    r.note("audit_log", 0, "\n".join(logged[:-2]).replace("/c", r.unless("secret logged", "/c", '/c", "a": "secret2')))
    r.note("audit_log", 1, "\n".join(logged))


def outage(flaw):
    r = Record(flaw)
    for part in authenticate, follow, use_the_ims, roam, Record.swap, change_contracts, relay, use_tokens:
        part(r)
    r.note("sweep")
    r.show(DOCUMENT, state={"ims": {"repositoryData": [{"sequenceNumber": 0, "serviceData": "<v>2</v>"}]}})
    r.read_swaps_back()
    return judge(r.events)


def disaster(flaw):
    r = Record(flaw)
    r.swap()
    r.put(1)
    r.put(2)
    r.fetch(64)
    until = r.time
    r.put(3)
    end = r.time
    r.fetch(r.unless("short jump", 96, 32))
    loaded = r.time
    r.show(EDITED, **{c.RATE: {"too old": 1, "too new": 3}.get(flaw, 2)})
    r.read_swaps_back()
    r.note("restored", end, loaded, end, until, None)
    return judge(r.events)


class DrillsTest(unittest.TestCase):
    def test_correct_records_pass_every_check(self):
        first, second = outage(""), disaster("")
        self.assertEqual((first.broken, second.broken), ({}, {}))
        self.assertEqual(set(first.checked + second.checked), set(PROMISES))

    def test_each_flaw_is_caught_by_its_own_check(self):
        self.assertEqual({*OUTAGE_FLAWS.values(), *DISASTER_FLAWS.values()}, set(PROMISES))
        for story, flaws in (outage, OUTAGE_FLAWS), (disaster, DISASTER_FLAWS):
            for flaw, promise in flaws.items():
                with self.subTest(flaw):
                    self.assertEqual(set(story(flaw).broken), {promise})
