"""Each check of Cx catches a doctored record."""

import unittest
from dataclasses import asdict

from . import diameter as d
from . import sim
from .checks import ims
from .checks.judge import judge
from .checks.verdicts import IMS_PROMISES, Verdicts
from .history import Call, History
from .record import Event, Fault
from .test_checks import scripted

IMSI = sim.imsi_of(7)
FLAWS = {
    "repeated SQN": "ims_sqn",
    "an MME's IND": "ims_sqn",
    "stale LIA": "latest_scscf",
    "LIA after only a MAR": "latest_scscf",
    "5003 for a registered user": "latest_scscf",
    "stored despite 5005": "latest_scscf",
    "5005 for the user's own S-CSCF": "ims_results",
    "unknown user": "ims_results",
    "internal error": "ims_results",
    "no RTR": "terminations",
}


def vector(sqn: int) -> bytes:
    rand, xres, autn, _ = sim.milenage_of(1, IMSI).vector(bytes(16), sqn, bytes(2))
    return d.avp(d.AUTH_DATA_ITEM, d.avp(d.AUTHENTICATE, rand + autn) + d.avp(d.AUTHORIZATION, xres))


def verdicts_on(flaw: str) -> Verdicts:
    events: list[Event] = [["ims", 0, 1]]
    named = {"stale LIA": "sip:one", "stored despite 5005": "sip:three"}.get(flaw, "sip:two")
    refusal = {"5005 for the user's own S-CSCF": d.ALREADY_REGISTERED, "unknown user": d.USER_UNKNOWN}.get(flaw, d.SHED)
    reason = "internal_error" if flaw == "internal error" else "node_busy"
    lir = d.LIR, d.lir(sim.msisdn_of(7))
    found, unregistered = (*lir, d.SUCCESS, d.avp(d.SERVER_NAME, "sip:one")), (*lir, d.NOT_REGISTERED, b"")
    exchanges = [
        (d.SAR, d.sar(IMSI, "one", d.DEREGISTRATION), d.SUCCESS, b""),
        (d.MAR, d.mar(IMSI, "one"), d.SUCCESS, vector(63)),
        found if flaw == "LIA after only a MAR" else unregistered,
        (d.SAR, d.sar(IMSI, "one", d.REGISTRATION), d.SUCCESS, b""),
        unregistered if flaw == "5003 for a registered user" else found,
        (d.MAR, d.mar(IMSI, "two"), d.SUCCESS, vector({"repeated SQN": 63, "an MME's IND": 96}.get(flaw, 95))),
        (d.SAR, d.sar(IMSI, "three", d.REGISTRATION), d.ALREADY_REGISTERED, b""),
        (d.LIR, d.lir(sim.msisdn_of(7)), d.SUCCESS, d.avp(d.SERVER_NAME, named)),
        (d.SAR, d.sar(IMSI, "two", d.REGISTRATION), refusal, d.avp(d.ERROR_MESSAGE, reason)),
    ]
    for hop, (command, body, result, more) in enumerate(exchanges):
        request = d.request("one", command, hop, hop, body, False)
        answer = d.answer("hss", d.Message(request), result, more)
        events += [["sent", hop, 0, request.hex()], ["received", hop + 0.5, 0, answer.hex()]]
    if flaw != "no RTR":
        rtr = d.request("hss", d.RTR, 9, 9, d.uar(IMSI) + d.avp(d.DESTINATION_HOST, "one"), False)
        events.append(["received", 9, 0, rtr.hex()])
    verdicts = Verdicts()
    ims.check([*events, ["close", 200, 0, ""]], verdicts)
    return verdicts


class ImsTest(unittest.TestCase):
    def test_a_correct_record_passes_every_check(self) -> None:
        verdicts = verdicts_on("")
        self.assertEqual((verdicts.broken, set(verdicts.checked)), ({}, set(IMS_PROMISES)))

    def test_each_flaw_is_caught_by_its_own_check(self) -> None:
        for flaw, promise in FLAWS.items():
            with self.subTest(flaw):
                self.assertEqual(set(verdicts_on(flaw).broken), {promise})

    def test_only_a_site_that_a_fault_has_struck_may_refuse(self) -> None:
        request = d.request("one", d.UAR, 1, 1, d.uar(IMSI), False)
        answer = d.answer("hss", d.Message(request), d.SHED, d.avp(d.ERROR_MESSAGE, "no_node"))
        for time, site, broken in (50, 2, {"calm"}), (105, 0, {"spared"}), (105, 2, set()):
            with self.subTest(time=time, site=site):
                story = scripted("")
                story.note("fault", asdict(Fault("kill_node", 100, 110, 100, stopped="c")))
                history = History(story.events)
                exchange = ["sent", time, 0, request.hex()], ["received", time + 0.1, 0, answer.hex()]
                history.cx = ims.calls([["open", 0, 0, "one", site], *exchange])
                self.assertEqual(set(judge([("run", history)]).broken), broken)

    def test_a_lost_rtr_holds_back_only_a_replaced_scscf_and_only_for_a_while(self) -> None:
        cases = {
            "it was replaced": ("one", 105, 1.2, d.NOTICE_IN_FLIGHT, set()),
            "it never had the user": ("three", 105, 1.2, d.NOTICE_IN_FLIGHT, {"spared"}),
            "without a wait": ("one", 105, 0.1, d.NOTICE_IN_FLIGHT, {"spared"}),
            "for another reason": ("one", 105, 1.2, "node_busy", {"spared"}),
            "long after the repair": ("one", 124, 1.2, d.NOTICE_IN_FLIGHT, {"spared"}),
        }
        for name, (host, sent, took, reason, broken) in cases.items():
            with self.subTest(name):
                story = scripted("")
                story.note("fault", asdict(Fault("kill_node", 100, 110, 100, stopped="c")))
                history = History([*story.events, ["repaired", 110, []]])
                mars = ("one", 98, 0.1, d.SUCCESS, ""), ("two", 99.9, 0.1, d.SUCCESS, "")
                history.cx = [
                    Call(d.MAR, who, 0, 0, 0, False, IMSI, time, answered=time + wait, result=result, reason=why)
                    for who, time, wait, result, why in (*mars, (host, sent, took, d.SHED, reason))
                ]
                self.assertEqual(set(judge([("run", history)]).broken), broken)
