"""A correct record passes, and each check catches the same record once it is doctored."""

import gzip
import itertools
import json
import math
import random
import subprocess
import sys
import tempfile
import unittest
from dataclasses import asdict
from pathlib import Path

from . import diameter as d
from . import sim
from .checks.judge import judge
from .checks.linear import Operation, first_misfit
from .checks.verdicts import PROMISES, Verdicts
from .history import History
from .record import EDIT_SECONDS, FORMAT, HUNG_UP, NEW_DOWNLINK, OLD_DOWNLINK, Event, Fault, Plan

PLAN = Plan(key_seed=1, first=0, count=1000, scratch=800_000_000)
PHONE, MOVER, LEDGER, NEW, OTHER = 5, 200, 900, PLAN.scratch, PLAN.scratch + 1
TALE, DEBTOR, FOLLOWER, LATE = (PLAN.part(name)[0] for name in ("stories", "debts", "followers", "late"))
REPORTED = TALE + 1
A, B, CENTRE, SECOND_CENTRE = "a.example", "b.example", "smsc.example", "smsc2.example"


def subscription(barred: bool, downlink: int = OLD_DOWNLINK) -> bytes:
    rates = d.avp(d.AMBR, d.avp(d.DOWNLINK, downlink))
    return d.avp(d.SUBSCRIPTION_DATA, d.avp(d.SUBSCRIBER_STATUS, int(barred)) + rates)


class Story:
    """Writes raw events, as a run against a correct HSS would, except for the one named flaw."""

    def __init__(self, flaw: str = "") -> None:
        self.flaw, self.time = flaw, 0.0
        self.ids = itertools.count(1)
        self.events: list[Event] = [["run", 0, FORMAT, 0, asdict(PLAN)]]
        self.connections = {key: n for n, key in enumerate(itertools.product((A, B, CENTRE, SECOND_CENTRE), range(3)))}
        for key, n in self.connections.items():
            self.note("open", n, *key)
        self.vectors()
        self.registrations()
        self.numbers()
        self.split()
        self.commands()
        self.bars()
        self.texts()
        self.named_reports()
        self.late_write()
        self.debts()
        self.bad_paths()
        self.drain()
        self.reboot_in_split()
        self.overload()
        self.doubt()
        self.note("sweep")
        for site in range(1 if flaw == "one copy" else 3):
            self.query(site, MOVER, B)
            self.query(site, LEDGER, None if flaw == "lost registration" else A)
            self.http("GET", NEW, 404, site=site)
            self.http("GET", OTHER, 404 if flaw == "lost subscriber" else 200, site=site)
            self.show_reported(site)
            self.http("GET", LATE, 200 if flaw == "late write" else 404, site=site)
            self.show(site)
        self.profile()

    def note(self, kind: str, *fields: object) -> None:
        self.time += 0.01
        self.events.append([kind, self.time, *fields])

    def call(
        self, host: str, site: int, command: int, body: bytes, result: int, more: bytes = b"", copy_of: int = 0
    ) -> int:
        hop, connection = next(self.ids), self.connections[host, site]
        end = copy_of or hop
        self.note("sent", connection, d.request(host, command, hop, end, body, bool(copy_of)).hex())
        experimental = d.avp(d.EXPERIMENTAL_RESULT, d.avp(d.EXPERIMENTAL_RESULT_CODE, abs(result)))
        code = d.avp(d.RESULT_CODE, result) if result > 0 else experimental
        self.note("received", connection, d.encode(0, command, 0, hop, end, code + more).hex())
        return end

    def fetch(
        self, host: str, site: int, seq: int, ind: int, auts: bytes = b"", amf: bytes = sim.AMF, wanted: int = 1
    ) -> d.Vector:
        imsi = sim.imsi_of(PHONE)
        vector = sim.milenage_of(1, imsi).vector(next(self.ids).to_bytes(16), seq * sim.SLOTS + ind, amf)
        fields = b"".join(map(d.avp, (d.RAND, d.XRES, d.AUTN, d.KASME), vector))
        info = d.avp(d.AUTHENTICATION_INFO, d.avp(d.EUTRAN_VECTOR, fields))
        self.call(host, site, d.AIR, d.air(imsi, wanted, auts), d.SUCCESS, info)
        return vector

    def use(self, host: str, vector: d.Vector) -> None:
        self.note("challenge", host, sim.imsi_of(PHONE), vector.rand.hex(), vector.autn.hex())

    def update(self, host: str, site: int, index: int, result: int = d.SUCCESS, copy_of: int = 0) -> int:
        return self.call(host, site, d.ULR, d.ulr(sim.imsi_of(index), "1"), result, copy_of=copy_of)

    def query(self, site: int, index: int, host: str | None) -> None:
        found = d.avp(d.USER_NAME, sim.imsi_of(index)) + d.avp(d.SERVING_NODE, d.avp(d.MME_NAME, host or ""))
        self.call(CENTRE, site, d.SRR, d.srr(sim.msisdn_of(index)), d.SUCCESS if host else d.ABSENT, found)

    def cancel(self, host: str, index: int) -> None:
        body = d.avp(d.USER_NAME, sim.imsi_of(index)) + d.avp(d.DESTINATION_HOST, host)
        self.note("received", self.connections[host, 0], d.request("hss", d.CLR, 0, 0, body, False).hex())

    def http(self, method: str, index: int, status: int, site: int = 0) -> None:
        body = {"msisdn": sim.msisdn_of(LATE if index == LATE else NEW), "sqn": 0, "version": 1}
        sent = body if method == "PUT" else None
        self.note("http", self.time + 0.001, site, method, sim.imsi_of(index), sent, status, json.dumps(body))

    def vectors(self) -> None:
        held = self.fetch(A, 0, 1, 0)
        self.use(B, self.fetch(B, 0, 2, 0 if self.flaw == "shared IND" else 1))
        self.use(A, held)
        self.fetch(A, 0, 4, 2, amf=bytes(2) if self.flaw == "wrong AMF" else sim.AMF)
        self.fetch(A, 0, 3 if self.flaw == "reordered" else 5, 2)
        self.fetch(A, 1, 5, 2 if self.flaw == "repeated SQN" else 10)
        self.note("advance", sim.imsi_of(PHONE), 100)
        self.use(A, self.fetch(A, 0, 6, 0))
        self.use(A, self.fetch(A, 0, 100 if self.flaw == "short jump" else 101, 0, auts=bytes(30)))
        self.use(B, self.fetch(B, 0, 200 + (sim.DELTA if self.flaw == "beyond delta" else 0), 3))
        self.fetch(A, 0, 201, 30, b"" if self.flaw == "a walk that no card asked for" else bytes(30), wanted=3)

    def registrations(self) -> None:
        if self.flaw == "refused in the calm":
            self.update(A, 0, MOVER, d.BUSY)
        self.note("fault", asdict(Fault("kill_agent", self.time, self.time, self.time, stopped="c")))
        self.note("close", self.connections[A, 1 if self.flaw == "reset" else 2], "")
        self.note("close", self.connections[B, 0], HUNG_UP)
        self.call(A, 1 if self.flaw == "bystander refused" else 2, d.AIR, d.air(sim.imsi_of(PHONE), 1), d.BUSY)
        first = self.update(A, 0, MOVER)
        self.update(B, 1, MOVER)
        self.query(2, MOVER, A if self.flaw == "stale read" else B)
        self.update(A, 2, MOVER, d.SUCCESS if self.flaw == "copy succeeds" else 3002, copy_of=first)
        self.update(A, 0, MOVER, d.BUSY)
        self.query(2, MOVER, A if self.flaw == "busy took effect" else B)
        self.update(A, 0, MOVER, 3002)
        self.time += 1
        self.update(B, 1, MOVER)
        self.query(2, MOVER, A if self.flaw == "straggler" else B)
        self.update(B, 1, MOVER)

    def numbers(self) -> None:
        self.http("PUT", NEW, 201)
        if self.flaw == "new and unknown":
            self.call(A, 1, d.AIR, d.air(sim.imsi_of(NEW), 1), d.USER_UNKNOWN)
        self.http("PUT", OTHER, 201 if self.flaw == "two holders" else 409)
        self.http("GET", OTHER, 200 if self.flaw == "two holders" else 404)
        self.http("GET", NEW, 200)
        self.http("DELETE", NEW, 200)
        self.http("GET", NEW, 200 if self.flaw == "undeleted" else 404)
        self.http("PUT", OTHER, 201)
        if self.flaw == "unknown":
            self.call(A, 1, d.AIR, d.air(sim.imsi_of(PHONE), 1), d.USER_UNKNOWN)

    def split(self) -> None:
        start = self.time
        for site in range(3):
            self.fetch(A, site, 300, site * 10)
        if self.flaw == "refused in a split":
            self.call(A, 0, d.AIR, d.air(sim.imsi_of(PHONE), 1), -4181)
        self.update(B, 0, MOVER, d.SUCCESS if self.flaw == "guessed" else d.BUSY)
        self.update(A, 1, LEDGER, d.BUSY)
        self.time += 1.1 if self.flaw == "slow handover" else 0.5
        self.update(A, 1, LEDGER)
        self.note("fault", asdict(Fault("isolate", start, self.time, start, split=True, alone="a")))

    def commands(self) -> None:
        said = "the cluster is busy" if self.flaw == "vague refusal" else "nothing was waived"
        self.note("command", "a", "site waive b", "waives nothing", int(self.flaw != "mistake obeyed"), said)
        self.note("command", "a", "audit", "works", int(self.flaw == "sites differ"), "")
        alarm = "ALARM NOT_FINALIZED" * (self.flaw == "not finalized")
        self.note("command", "a", "status", "is finalized", 1, f"Feature level: 7 {alarm}")
        self.note("command", "a", "restore", "fails", int(self.flaw != "restored in service"), "")

    def tell(self, host: str, command: int, body: bytes) -> None:
        self.note("received", self.connections[host, 0], d.request("hss", command, 0, 0, body, False).hex())

    def admin(self, method: str, body: object, status: int, answer: object, site: int = 0) -> None:
        self.note("http", self.time + 0.001, site, method, sim.imsi_of(TALE), body, status, json.dumps(answer))

    def register(self, host: str, barred: bool, result: int = d.SUCCESS) -> None:
        """A enforces bars, and B does not."""
        body = d.ulr(sim.imsi_of(TALE), "1") + d.BARRING_FEATURE * (host == A)
        self.call(host, 0, d.ULR, body, result, subscription(barred))

    def show(self, site: int) -> None:
        state = {"mme": A, "registeredForSms": True, "purged": False, "waitingCentres": []}
        answer = {"msisdn": sim.msisdn_of(TALE), "version": 9, "barred": self.flaw != "lost bar", "state": state}
        self.admin("GET", None, 200, answer, site)

    def bars(self) -> None:
        self.admin("PUT", {"msisdn": sim.msisdn_of(TALE), "sqn": 0}, 201, {"version": 1})
        self.register(B, False)
        self.call(CENTRE, 0, d.RDR, d.rdr(sim.msisdn_of(TALE), "full"), d.SUCCESS)
        status = d.avp(d.MWD_STATUS, 0 if self.flaw == "lost report" else d.MEMORY_FULL_FLAG)
        route = d.avp(d.USER_NAME, sim.imsi_of(TALE)) + d.avp(d.SERVING_NODE, d.avp(d.MME_NAME, B))
        self.call(CENTRE, 2, d.SRR, d.srr(sim.msisdn_of(TALE)), d.SUCCESS, route + status)
        self.call(B, 1, d.NOR, d.nor(sim.imsi_of(TALE), "memory"), d.SUCCESS)
        self.admin("PATCH", {"barred": True}, 200, {"version": 2})
        if self.flaw != "barred and still served":
            self.cancel(B, TALE)
        self.register(B, False, d.SUCCESS if self.flaw == "bar left to chance" else d.NOT_ALLOWED)
        self.register(A, self.flaw != "bar not in the ULA")
        routed = self.flaw == "text for a barred phone"
        self.call(CENTRE, 1, d.SRR, d.srr(sim.msisdn_of(TALE)), d.ABSENT if routed else d.SERVICE_BARRED)
        self.admin("PATCH", {"barred": False}, 200, {"version": 3})
        self.tell(A, d.IDR, d.avp(d.USER_NAME, sim.imsi_of(TALE)) + subscription(False))

    def texts(self) -> None:
        imsi, msisdn = sim.imsi_of(TALE), sim.msisdn_of(TALE)
        name, freeze = d.avp(d.USER_NAME, imsi), d.avp(d.PUA_FLAGS, 1)
        self.call(CENTRE, 1, d.PUR, name, d.SUCCESS)
        self.query(2, TALE, None if self.flaw == "a stranger's purge" else A)
        self.call(B, 1, d.NOR, d.nor(imsi, "remove"), d.SUCCESS if self.flaw == "a stranger's NOR" else d.UNKNOWN_NODE)
        self.call(CENTRE, 0, d.RDR, d.rdr(msisdn, "absent"), d.SUCCESS)
        self.query(2, TALE, None if self.flaw == "outdated report believed" else A)
        self.call(SECOND_CENTRE, 0, d.RDR, d.rdr(msisdn, "full"), d.SUCCESS)
        self.call(A, 1, d.NOR, d.nor(imsi, "memory"), d.SUCCESS)
        for centre, flaw in (CENTRE, "no alert"), (SECOND_CENTRE, "one centre of two alerted"):
            for _ in range({flaw: 0, "one alert": 1}.get(self.flaw, 2)):
                self.tell(centre, d.ALR, d.avp(d.USER_IDENTIFIER, d.avp(d.MSISDN, d.tbcd(msisdn))))
        purge = self.call(A, 1, d.PUR, name, d.SUCCESS, freeze)
        self.query(2, TALE, A if self.flaw == "lost purge" else None)
        self.time += 1
        self.register(A, False)
        self.call(A, 2, d.PUR, name, d.UNKNOWN_FATE, copy_of=purge)
        self.query(2, TALE, None if self.flaw == "a purge's copy" else A)
        self.call(A, 1, d.PUR, name, d.SUCCESS, freeze)
        answer = self.events.pop()
        self.time += 0.1
        self.register(A, False)
        self.note("received", *answer[2:])
        self.query(2, TALE, None if self.flaw == "late purge" else A)
        self.register(A, False)
        self.admin("PATCH", {"barred": True}, 200, {"version": 4})
        if self.flaw != "no IDR":
            self.tell(A, d.IDR, name + subscription(True))

    def named_reports(self) -> None:
        """A phone moves from A to B. Reports name the one, and then the other."""
        index = REPORTED
        imsi, msisdn = sim.imsi_of(index), sim.msisdn_of(index)
        self.note("http", self.time + 0.001, 0, "PUT", imsi, {"msisdn": msisdn, "sqn": 0}, 201, '{"version": 1}')
        for host in A, B:
            self.update(host, 0, index)
        present = d.avp(d.SERVING_NODE, d.avp(d.MME_NAME, B)) * (self.flaw != "RDA names no MME")
        former = self.call(CENTRE, 0, d.RDR, d.rdr(msisdn, "absent", tried=A), d.SUCCESS, present)
        self.query(1, index, None if self.flaw == "former MME believed" else B)
        self.call(CENTRE, 0, d.RDR, d.rdr(msisdn, "absent", tried=B), d.SUCCESS)
        self.query(1, index, B if self.flaw == "present MME doubted" else None)
        self.call(B, 1, d.NOR, d.nor(imsi, "present"), d.SUCCESS)
        report = self.call(CENTRE, 0, d.RDR, d.rdr(msisdn, "absent", tried=B), d.SUCCESS)
        self.query(1, index, None if self.flaw == "believed after a return" else B)
        self.time += 1
        self.update(B, 0, index)
        if self.flaw == "late copy of a named report":
            self.call(CENTRE, 0, d.RDR, d.rdr(msisdn, "absent", tried=B), d.SUCCESS, copy_of=report)
        self.call(CENTRE, 0, d.RDR, d.rdr(msisdn, "absent", tried=A), d.SUCCESS, present, copy_of=former)
        self.cancel(A, index)
        for _ in range(2):
            self.tell(CENTRE, d.ALR, d.avp(d.USER_IDENTIFIER, d.avp(d.MSISDN, d.tbcd(msisdn))))

    def show_reported(self, site: int) -> None:
        state = {"mme": B, "registeredForSms": True, "purged": False, "waitingCentres": [CENTRE]}
        answer = {"msisdn": sim.msisdn_of(REPORTED), "version": 1, "barred": False, "state": state}
        self.note("http", self.time + 0.001, site, "GET", sim.imsi_of(REPORTED), None, 200, json.dumps(answer))

    def late_write(self) -> None:
        """A PUT is held up while the subscriber is deleted."""
        self.http("PUT", LATE, 201)
        self.http("PUT", LATE, 201 if self.flaw == "late write" else 200)
        held = self.events.pop()
        self.time += 0.8
        self.http("DELETE", LATE, 200)
        self.note("http", *held[2:])

    def overload(self) -> None:
        if self.flaw == "5012 with no overload":
            self.call(CENTRE, 1, d.SRR, d.srr(sim.msisdn_of(MOVER)), d.SHED)
        self.time += 2
        start = self.time
        self.time += 1
        self.update(A, 1, LEDGER, {"light sender refused": d.BUSY, "doubt in overload": 3002}.get(self.flaw, d.SUCCESS))
        self.update(A, 1, LEDGER)
        shed = PHONE if self.flaw == "quiet phone shed" else PLAN.part("hot")[0]
        reason = d.avp(d.ERROR_MESSAGE, "internal_error") * (self.flaw == "internal error in an overload")
        self.call(A, 1, d.AIR, d.air(sim.imsi_of(shed), 1), d.BUSY, reason)
        second = "   1 s  AIR   1,000/s p99 1 ms  ULR     500/s p99 1 ms  SRR  0/s p99 1 ms  on time 1%  failed 1,000"
        self.note("flood", int(self.flaw == "flood found a violation"), second)
        self.note("fault", asdict(Fault("overload", start, self.time, start, stopped="c", overloaded=True)))

    def doubt(self) -> None:
        rebuilt = "" if self.flaw == "doubt without a loss" else "c"
        self.note("fault", asdict(Fault("waiver", self.time, self.time, self.time, stopped="c", rebuilt=rebuilt)))
        self.note("repaired", [])
        self.time += 31 if self.flaw == "lasting doubt" else 2
        self.note("doubt")
        self.time += 1.1 if self.flaw == "refused after the mending" else 0
        held = {"stored number refused in a doubt": LEDGER, "held number refused in a doubt": NEW}
        self.call(CENTRE, 0, d.SRR, d.srr(sim.msisdn_of(held.get(self.flaw, OTHER))), d.BUSY)
        subscriber = OTHER if self.flaw == "own number refused in a doubt" else OTHER + 1
        self.http("GET" if self.flaw == "read refused in a doubt" else "PUT", subscriber, 503)

    def debts(self) -> None:
        clr = d.request(
            "hss", d.CLR, 0, 0, d.avp(d.USER_NAME, sim.imsi_of(DEBTOR)) + d.avp(d.DESTINATION_HOST, A), False
        )
        answers = [(B, d.SUCCESS), (A, d.SHED), (A, d.SUCCESS)]
        for host, result in answers[: {"another host ends a cancel": 1, "a refusal ends a cancel": 2}.get(self.flaw)]:
            self.cancel(A, DEBTOR)
            self.note("sent", self.connections[A, 0], d.answer(host, d.Message(clr), result).hex())

    def profile(self) -> None:
        imsi = sim.imsi_of(FOLLOWER)
        self.note("profile", self.time, 0, PLAN.profile, OLD_DOWNLINK, 201, "")
        self.http("PUT", FOLLOWER, 201)
        self.call(A, 0, d.ULR, d.ulr(imsi, "1"), d.SUCCESS, subscription(False))
        self.note("profile", self.time, 0, PLAN.profile, NEW_DOWNLINK, 503 if self.flaw == "edit refused" else 200, "")
        self.time += EDIT_SECONDS - (self.flaw != "change told once the edits stop")
        if self.flaw != "change never told":
            host = B if self.flaw == "change told to another MME" else A
            self.tell(host, d.IDR, d.avp(d.USER_NAME, imsi) + subscription(False, NEW_DOWNLINK))
        if self.flaw == "change undone":
            self.tell(A, d.IDR, d.avp(d.USER_NAME, imsi) + subscription(False))

    def bad_paths(self) -> None:
        """A's ULR is held on its way while B registers. An agent cannot notice a short delay."""
        self.note("fault", asdict(Fault("stalled_path", self.time, self.time, self.time, peers=[A])))
        hop = self.update(A, 0, MOVER)
        answer = self.events.pop()
        self.time += 0.9
        self.update(B, 1, MOVER)
        self.time += 1 if self.flaw == "held ULR takes back" else 0
        self.note("released", self.connections[A, 0], hop)
        self.note("received", *answer[2:])
        self.query(2, MOVER, A)
        self.update(B, 1, MOVER)
        if self.flaw != "no cancel":
            self.cancel(A, MOVER)
        if self.flaw == "winner cancelled":
            self.cancel(B, MOVER)

    def drain(self) -> None:
        self.time += 14 if self.flaw == "refused though its cancel came long ago" else 0
        self.note("fault", asdict(Fault("waiver", self.time, self.time, self.time, stopped="bc")))
        self.call(CENTRE, 0, d.SRR, d.srr(sim.msisdn_of(PHONE)), d.BUSY)
        auts = b"" if self.flaw == "the last site refuses" else bytes(30)
        self.call(A, 0, d.AIR, d.air(sim.imsi_of(PHONE), 1, auts), d.NO_VECTOR)
        self.note("repaired", ["a-node1"] if self.flaw == "a node ended" else [])
        self.time += 11
        self.blocked(A, 0, MOVER, 0 if self.flaw == "refused with no wait" else 1)
        if self.flaw == "refused at a new MME":
            self.blocked(B, 0, PHONE, 1)
        if self.flaw == "refused with no notice owed":
            self.blocked(A, 0, LEDGER, 1)
        self.time += 2
        if self.flaw == "still refused":
            self.blocked(A, 0, MOVER, 1)
        if self.flaw == "API call failed":
            self.http("GET", OTHER, 503)
        self.note("fault", asdict(Fault("drain", self.time, self.time, self.time, harmless=True)))
        self.call(
            CENTRE, 0, d.SRR, d.srr(sim.msisdn_of(PHONE)), d.BUSY if self.flaw == "refused in a drain" else d.ABSENT
        )
        if self.flaw == "new subscriber refused":
            self.call(A, 0, d.AIR, d.air(sim.imsi_of(PLAN.part("created")[0]), 1), d.NO_VECTOR)
        if self.flaw == "API call failed in a drain":
            self.http("GET", OTHER, 0)
        self.note("fault", asdict(Fault("kill_site", self.time, self.time, self.time, stopped="c")))
        self.time += 1 if self.flaw == "bystander's ULR refused" else 0
        self.update(B, 0, PHONE, d.BUSY)

    def reboot_in_split(self) -> None:
        self.note("fault", asdict(Fault("reboot_in_split", self.time, self.time, alone="a", restarted="a")))
        self.time += 0.01
        start = self.time
        for site in range(1 if self.flaw == "the other node refuses" else 0, 3):
            self.fetch(A, site, 400, site * 10)
        if self.flaw != "the known issue has gone":
            self.call(A, 0, d.AIR, d.air(sim.imsi_of(MOVER), 1), d.NO_VECTOR)
        if self.flaw == "the other node fails once":
            self.call(A, 0, d.AIR, d.air(sim.imsi_of(PHONE), 1), d.NO_VECTOR)
        self.note("fault", asdict(Fault("reboot_in_split", start, self.time, start, split=True, alone="a")))

    def blocked(self, host: str, site: int, index: int, seconds: float) -> None:
        reason = "node_busy" if self.flaw == "refused for another reason than a notice" else d.NOTICE_IN_FLIGHT
        self.call(host, site, d.ULR, d.ulr(sim.imsi_of(index), "1"), d.BUSY, d.avp(d.ERROR_MESSAGE, reason))
        answer = self.events.pop()
        self.time += seconds
        self.note("received", *answer[2:])


FLAWS = {
    "late copy of a named report": {"take_back"},
    "not finalized": {"commands"},
    "doubt without a loss": {"mending"},
    "lasting doubt": {"mending"},
    "refused after the mending": {"spared"},
    "stored number refused in a doubt": {"spared"},
    "read refused in a doubt": {"spared"},
    "RDA names no MME": {"stories"},
    "former MME believed": {"stories"},
    "present MME doubted": {"stories"},
    "believed after a return": {"stories"},
    "one alert": {"alerts"},
    "late write": {"late_writes"},
    "light sender refused": {"overload", "spared"},
    "doubt in overload": {"overload", "spared"},
    "quiet phone shed": {"spared"},
    "internal error in an overload": {"right_answer", "spared"},
    "own number refused in a doubt": {"spared"},
    "held number refused in a doubt": {"spared"},
    "5012 with no overload": {"shed", "spared"},
    "flood found a violation": {"load"},
    "refused with no wait": {"calm"},
    "refused for another reason than a notice": {"calm"},
    "refused at a new MME": {"calm"},
    "API call failed": {"calm"},
    "API call failed in a drain": {"harmless"},
    "new subscriber refused": {"harmless"},
    "bystander's ULR refused": {"spared"},
    "refused with no notice owed": {"calm"},
    "the known issue has gone": {"split"},
    "the other node refuses": {"split"},
    "the other node fails once": {"split"},
    "a walk that no card asked for": {"right_answer"},
    "repeated SQN": {"unique_sqn"},
    "wrong AMF": {"right_answer"},
    "reordered": {"vector_order"},
    "shared IND": {"fresh"},
    "beyond delta": {"fresh"},
    "short jump": {"resynchronisation"},
    "stale read": {"latest_mme"},
    "busy took effect": {"busy"},
    "copy succeeds": {"take_back"},
    "straggler": {"take_back"},
    "no cancel": {"cancels"},
    "winner cancelled": {"cancels"},
    "one copy": {"durable"},
    "lost registration": {"durable", "latest_mme", "cancels"},
    "lost subscriber": {"durable", "provisioning"},
    "undeleted": {"provisioning"},
    "two holders": {"one_holder"},
    "unknown": {"known"},
    "new and unknown": {"known"},
    "refused in a split": {"split"},
    "guessed": {"alone"},
    "slow handover": {"resumes"},
    "refused in the calm": {"calm"},
    "reset": {"connections"},
    "mistake obeyed": {"commands"},
    "vague refusal": {"commands"},
    "sites differ": {"commands"},
    "restored in service": {"commands"},
    "a node ended": {"running"},
    "lost bar": {"stories"},
    "bar left to chance": {"stories"},
    "bar not in the ULA": {"stories"},
    "text for a barred phone": {"stories"},
    "barred and still served": {"cancels"},
    "no IDR": {"bars"},
    "a stranger's purge": {"stories"},
    "a stranger's NOR": {"stories"},
    "lost report": {"stories"},
    "outdated report believed": {"stories"},
    "lost purge": {"stories"},
    "no alert": {"alerts"},
    "one centre of two alerted": {"alerts"},
    "late purge": {"purges"},
    "another host ends a cancel": {"debts"},
    "a refusal ends a cancel": {"debts"},
    "edit refused": {"profiles"},
    "change never told": {"profiles"},
    "change told once the edits stop": {"profiles"},
    "change told to another MME": {"profiles"},
    "change undone": {"profiles"},
    "a purge's copy": {"take_back"},
    "held ULR takes back": {"take_back"},
    "bystander refused": {"spared"},
    "the last site refuses": {"spared"},
    "still refused": {"calm"},
    "refused though its cancel came long ago": {"calm"},
    "refused in a drain": {"harmless"},
}

# The IND that each kind is served on, and its wait. "slow" is just over the limit, and "quick" just under.
AIRS_TO_B = {"slow": (24, 0.2), "quick": (24, 0.18), "spare": (30, 0.3), "local": (14, 0.3)}
# The site that each kind of AIR gets 4181 from, and its wait.
REFUSED_AIRS = {"4181": (1, 0.2), "4181-quick": (1, 0.18), "4181-here": (0, 0.3)}


def scripted(script: str, run: int = 0) -> Story:
    """What site a does for one phone, and nothing else.

    `p3` is a fetch by MME p on IND 3, and H is the holder; h is too, but
    uses that vector first. `x:slow` is an AIR to b that c answers late. `+1` and `jump` skip SEQs. At `use`, or else
    at the end, the card gets the others' vectors and then the held one. At `spoil` it gets the others' alone.
    `kill:node` strikes one of the site's nodes, and `kill:timed` is marked early but has the time of its crash.
    The mark of `wipe:long` lasts beyond the fetches that follow it.
    """
    story, seq = Story(), run * 10**7
    story.events = [event for event in story.events if event[0] in ("run", "open")]
    held: list[tuple[str, d.Vector]] = []
    others, words = held.copy(), script.split()
    faults = {
        "kill": Fault("kill", 0, 0, stopped="a", restarted="a"),
        "move": Fault("move", 0, 0, restarted="a"),
        "wipe": Fault("wipe", 0, 0, stopped="a", rebuilt="a"),
        "old": Fault("old_disk", 0, 0, stopped="a", rebuilt="a"),
    }
    for word, _, how in (word.partition(":") for word in words + ["use"] * ("use" not in words)):
        if word in faults:
            start = story.time + {"now": 0.01, "began": -0.5, "timed": -0.5}.get(how, 0.03)
            marks = {"partial": how == "node", "crashes": {"a": story.time + 0.03} if how == "timed" else {}}
            sure = story.time + 0.1 if how == "timed" else start + 0.1
            story.time += 2
            until = story.time + (60 if how == "long" else 0)
            story.note("fault", asdict(faults[word]) | marks | {"start": start, "sure": sure, "until": until})
            seq += 2**14
        elif word == "split":
            story.note("fault", asdict(Fault("isolate", story.time, story.time + 60, story.time, True, alone="a")))
        elif word == "spoil":
            while others:
                story.use(*others.pop(0))
        elif word == "wait":
            story.time += 20
        elif word == "jump" or word[0] == "+":
            seq += 17 * 2**14 if word == "jump" else int(word)
        elif word == "use":
            for host, vector in others + held:
                story.use(host, vector)
        else:
            host, site = f"{word[0].lower()}.example", int(how in AIRS_TO_B or how == "3002")
            site, wait = REFUSED_AIRS.get(how, (site, 0))
            if (host, site) not in story.connections:
                story.connections[host, site] = len(story.connections)
                story.note("open", story.connections[host, site], host, site)
            if how == "3002":
                story.call(host, site, d.AIR, d.air(sim.imsi_of(PHONE), 1), 3002)
                continue
            if how in REFUSED_AIRS:
                story.call(host, site, d.AIR, d.air(sim.imsi_of(PHONE), 1), d.NO_VECTOR)
                story.events[-1][1] = story.time = story.time + wait
                continue
            if site:
                ind, wait = AIRS_TO_B[how]
                story.fetch(host, site, next(story.ids), ind)
                story.events[-1][1] = story.time = story.time + wait
                continue
            seq += 1
            vector = story.fetch(host, site, seq, int(word[1]), bytes(30) if how == "auts" else b"")
            if word[0] == "H":
                held = [(host, vector)]
            else:
                others.append((host, vector))
    return story


def verdicts_on(*stories: Story) -> Verdicts:
    return judge((f"run {n}", History(story.events)) for n, story in enumerate(stories))


def fits_some_order(left: list[Operation], value: str | None) -> bool:
    if all(op.end == math.inf for op in left):
        return True
    return any(
        fits_some_order([other for other in left if other is not op], op.value)
        for op in left
        if (op.writes or op.value == value) and all(op.start < other.end for other in left)
    )


class ChecksTest(unittest.TestCase):
    def test_the_search_agrees_with_trying_every_order(self) -> None:
        rng, outcomes = random.Random(1), set()
        for _ in range(3000):
            operations = [Operation(-2, -1, "A", True)]
            for _ in range(7):
                start, writes = rng.uniform(0, 4), rng.random() < 0.5
                end = math.inf if writes and rng.random() < 0.4 else start + rng.uniform(0, 2)
                operations.append(Operation(start, end, rng.choice("ABC"), writes))
            outcomes.add(fits := fits_some_order(operations, None))
            self.assertEqual(first_misfit(operations) is None, fits, operations)
        self.assertEqual(outcomes, {True, False})

    def test_a_correct_record_passes_every_check(self) -> None:
        verdicts = verdicts_on(Story())
        self.assertEqual(verdicts.broken, {})
        self.assertEqual(set(+verdicts.checked), set(PROMISES))

    def test_each_flaw_is_caught_by_its_own_check(self) -> None:
        self.assertEqual(set[str]().union(*FLAWS.values()), set(PROMISES))
        for flaw, promises in FLAWS.items():
            with self.subTest(flaw):
                self.assertEqual(set(verdicts_on(Story(flaw)).broken), promises)

    def test_only_a_ulr_that_took_effect_across_the_cut_excuses_a_pur(self) -> None:
        for site, result, excused in ((2, d.SUCCESS, True), (2, d.BUSY, False), (1, d.SUCCESS, False)):
            with self.subTest(site=site, result=result):
                story = scripted("")
                story.note("fault", asdict(Fault("isolate", story.time, story.time + 60, split=True, alone="c")))
                story.update(A, site, TALE, result)
                answer = story.events.pop()
                reason = d.avp(d.ERROR_MESSAGE, d.STRAGGLER)
                story.call(A, 0, d.PUR, d.avp(d.USER_NAME, sim.imsi_of(TALE)), d.BUSY, reason)
                story.note("received", *answer[2:])
                self.assertEqual(bool(verdicts_on(story).known), excused)

    def test_a_move_after_the_repair_excuses_no_blocked_phone(self) -> None:
        for seconds, excused in ((0, True), (2, False)):
            with self.subTest(seconds=seconds):
                story = scripted("")
                story.update(A, 0, MOVER)
                story.note("fault", asdict(Fault("kill_site", story.time, story.time, story.time, stopped="c")))
                story.note("repaired", [])
                story.time += seconds
                story.update(B, 1, MOVER)
                story.time += 2
                story.blocked(A, 0, MOVER, 1)
                self.assertEqual(bool(verdicts_on(story).known), excused)

    def test_the_last_site_may_refuse_only_a_subscriber_that_it_need_not_hold(self) -> None:
        old = ("PUT", 201, 0), "wait"
        cases: dict[str, tuple[tuple[object, ...], str, int, bool]] = {
            "deleted": ((*old, ("DELETE", 200, 0), "wait", "crash"), "ab", d.NO_VECTOR, True),
            "perhaps deleted": ((*old, ("DELETE", 0, 0), "crash"), "ab", d.NO_VECTOR, True),
            "just created": ((("PUT", 201, 0), "crash"), "ab", d.NO_VECTOR, True),
            "just created through this site": ((("PUT", 201, 2), "crash"), "ab", d.NO_VECTOR, False),
            "just changed": ((*old, ("PUT", 200, 0), "crash"), "ab", d.NO_VECTOR, False),
            "created earlier": ((*old, "crash"), "ab", d.NO_VECTOR, False),
            "created again": ((*old, ("DELETE", 200, 0), *old, "crash"), "ab", d.NO_VECTOR, False),
            "loaded": (("crash",), "ab", d.NO_VECTOR, False),
            "its deletion was refused": ((*old, ("DELETE", 503, 0), "crash"), "ab", d.NO_VECTOR, False),
            "its deletion came too late": ((*old, "crash", ("DELETE", 0, 2)), "ab", d.NO_VECTOR, False),
            "created after the crash": ((("DELETE", 200, 0), "crash", ("PUT", 201, 2)), "ab", d.NO_VECTOR, False),
            "as the waiver ends": ((("DELETE", 200, 0), "crash", "waive"), "ab", d.NO_VECTOR, True),
            "after the waiver": ((("DELETE", 200, 0), "crash", "waive", "wait", "wait"), "ab", d.NO_VECTOR, False),
            "two sites are left": ((*old, ("DELETE", 200, 0), "crash"), "a", d.NO_VECTOR, False),
            "another refusal": ((*old, ("DELETE", 200, 0), "crash"), "ab", d.BUSY, False),
        }
        for name, (steps, stopped, result, excused) in cases.items():
            with self.subTest(name):
                story = scripted("")
                for step in steps:
                    match step:
                        case (str(method), int(status), int(site)):
                            story.http(method, NEW, status, site)
                        case "wait":
                            story.time += 1
                        case "waive":
                            story.note("command", "c", "site waive a --confirm a", "works", 0, "")
                        case _:
                            now, crashes = story.time, dict.fromkeys(stopped, story.time)
                            story.note("fault", asdict(Fault("waiver", now, now + 9, stopped=stopped, crashes=crashes)))
                story.call(A, 2, d.AIR, d.air(sim.imsi_of(NEW), 1), result)
                refusals = [case for case in verdicts_on(story).broken["spared"] if "AIR" in case]
                self.assertEqual(len(refusals), 0 if excused else 1)

    def test_an_sqn_from_an_earlier_run_is_caught(self) -> None:
        self.assertIn("unique_sqn", verdicts_on(Story(), Story()).broken)

    def test_only_the_import_excuses_a_card_that_is_out_of_range(self) -> None:
        cases = (3, 3.002, True), (0.999, 1.001, True), (3, 3.1, False), (3, 3.6, False), (0.1, 1.1, False)
        for imported, seq, excused in cases:
            story = Story()
            body = {"msisdn": sim.msisdn_of(PHONE), "sqn": int(imported * sim.DELTA) * sim.SLOTS, "version": 1}
            story.note("http", story.time + 0.001, 0, "PUT", sim.imsi_of(PHONE), body, 200, json.dumps(body))
            story.use(A, story.fetch(A, 0, int(seq * sim.DELTA), 0))
            with self.subTest(imported=imported, seq=seq):
                self.assertEqual("fresh" not in verdicts_on(story).broken, excused)

    def test_an_air_that_failed_over_counts_only_at_a_site_that_it_tried(self) -> None:
        # Five other MMEs ask site a. Some are served on another IND, and a spends some SEQs that nobody sees.
        cases = {
            "tried": ((14,), 1, True),
            "skipped": ((14,), 0, False),
            "both tried": ((14, 24), 2, True),
            "one of two skipped": ((14, 24), 1, False),
            "a spare IND, which names no site": ((30,), 1, False),
        }
        for name, (other_inds, unseen, excused) in cases.items():
            story = Story()
            hosts = [f"other{n}.example" for n in range(5)]
            for host in hosts:
                story.connections[host, 0] = 100 + len(story.connections)
                story.note("open", story.connections[host, 0], host, 0)
            held = story.fetch(A, 0, 301, 4)
            for ind in other_inds:
                story.fetch(hosts.pop(), 0, 400, ind)
            seqs = itertools.count(302 + unseen)
            for ind, host in enumerate(hosts[1:]):
                story.fetch(host, 0, next(seqs), ind)
            story.use(hosts[0], story.fetch(hosts[0], 0, next(seqs), 4))
            story.use(A, held)
            with self.subTest(name):
                self.assertEqual(set(verdicts_on(story).broken), set() if excused else {"fresh"})

    def test_an_air_between_the_other_two_sites_counts_only_if_it_was_slow_and_left_a_gap(self) -> None:
        self.hold(
            {
                "slow, with a gap": ("H4 x:slow +1 p0 q1 r2 s4", "over 4"),
                "slow, with no gap": ("H4 x:slow p0 q1 r2 s4", ""),
                "quick": ("H4 x:quick +1 p0 q1 r2 s4", ""),
                "a spare IND, which names no site": ("H4 x:spare +1 p0 q1 r2 s4", ""),
                "served where it was sent": ("H4 x:local +1 p0 q1 r2 s4", ""),
            }
        )

    def hold(self, cases: dict[str, tuple[str, str]]) -> None:
        """Each script's held vector is refused: with an excuse that has these words, or else as a violation."""
        for name, (script, words) in cases.items():
            with self.subTest(name):
                verdicts = verdicts_on(*(scripted(run, n) for n, run in enumerate(script.split("|"))))
                excuses = [excuse for excuse in verdicts.excused if "held" in excuse]
                self.assertEqual("fresh" in verdicts.broken, not words)
                self.assertEqual([words in excuse for excuse in excuses], [True] if words else [])

    def test_only_a_gap_that_a_further_mme_fills_exactly_shows_an_unseen_fetch(self) -> None:
        self.hold(
            {
                "its own gap": ("H4 p3 q2 r1 x:slow +1 s4", "over 4"),
                "one that got 3002": ("H4 p3 q2 r1 x:3002 +1 s4", "over 4"),
                "served on a spare IND": ("H4 p3 q2 r1 x:spare +1 s4", ""),
                "too large a gap": ("H4 p3 q2 r1 x:slow +2 s4", ""),
                "a gap before the AIR": ("H4 +1 p3 q2 r1 x:slow s4", ""),
                "a gap long after the AIR": ("H4 x:slow wait p3 q2 r1 +1 s4", ""),
                "an AIR before the hold": ("x:slow H4 +1 p3 q2 r1 s4", ""),
                "an AIR after the refusal": ("H4 p3 q2 r1 s4 use x:slow +1 s4", ""),
                "a gap that a known MME may have left": ("H4 p3 q2 r1 x:slow p:slow +1 s4", ""),
                "a card that was a little ahead": ("H4 p3 q2 r1 x:slow +1 s4:auts", ""),
            }
        )

    def test_behind_a_jump_only_the_later_inds_show_an_unseen_fetch(self) -> None:
        self.hold(
            {
                "nothing follows": ("H4 p3 q2 r1 x:slow jump s4", ""),
                "the unused IND is passed over again": ("H4 p3 q2 r1 x:slow jump s4 use t3 x0", "later INDs"),
                "the unused IND is given next": ("H4 p3 q2 r1 x:slow jump s4 use t0", ""),
                "the next is not the oldest": ("H4 p3 q2 r1 x:slow jump s4 use t2 x0", ""),
                "an MME loses its IND": ("H4 p3 q2 r1 x:slow jump s4 use q3 x0", ""),
                "the unused IND never has its turn": ("H4 p3 q2 r1 x:slow jump s4 use t3 u2 v1 w4", ""),
                "another IND changed hands": ("H4 p3 q2 r1 h4 x:slow jump s3 use t2 x0", ""),
                "no AIR to explain it": ("H4 p3 q2 r1 jump s4 use t3 x0", ""),
                "no room in the SEQs": ("H4 p3 q2 r1 x:slow s4 use t3 x0", ""),
                "room for one of two": ("H4 p3 q2 x:3002 y:3002 +1 s4 use t3 u2 x1 y0", ""),
                "room for both": ("H4 p3 q2 x:3002 y:3002 +3 s4 use t3 u2 x1 y0", "later INDs"),
                "the fifth IND is never seen": ("H4 p3 q2 r1 x:slow jump s4 use t3 u2 v1", ""),
                "an AIR before the hold": ("x:slow H4 jump p3 q2 r1 s4 use t0 u3", ""),
            }
        )

    def test_the_seqs_of_an_air_that_was_sent_after_the_refusal_are_no_gap(self) -> None:
        story = scripted("H4 p3 q2 r1 s4 x:3002 use z0 p3")
        overtaken = story.events.pop(-2)
        refusal = max(n for n, event in enumerate(story.events) if event[0] == "challenge")
        overtaken[1] = story.events[refusal][1] - 0.001
        story.events.insert(refusal, overtaken)
        self.assertEqual(set(verdicts_on(story).broken), {"fresh"})

    def test_the_report_names_an_air_that_a_jump_may_hide(self) -> None:
        report = verdicts_on(scripted("H4 p3 q2 r1 x:slow jump s4")).report()
        self.assertRegex(report, "may also have served .* at b AIR 5 x ")

    def test_a_restart_and_an_empty_disk_leave_4_other_mmes_in_all(self) -> None:
        self.hold(
            {
                "4": ("p0 H1 q2 kill wipe r4 s1", ""),
                "5": ("p0 H1 q2 kill wipe r4 s3 t1", "in all"),
                "5, the loss first": ("p0 H1 q2 wipe kill r4 s3 t1", "in all"),
                "one on both sides counts twice": ("p0 H1 q2 kill wipe p4 q3 r1", "in all"),
                "also before the loss's mark has ended": ("p0 H1 q2 kill wipe:long p4 q3 r1", "in all"),
                "one that fetches twice on one side does not": ("p0 H1 p0 q2 kill wipe r4 r4 s1", ""),
                "the holder does not count": ("H1 p0 H1 q2 kill wipe r4 s1", ""),
                "one is unseen": ("p0 x:slow +1 H1 q2 kill wipe r4 s1", "in all"),
                "one was before the last empty disk": ("t0 wipe p0 H1 q2 kill wipe r4 s1", ""),
                "one was in an earlier run": ("t0 | p0 H1 q2 kill wipe r4 s1", "in all"),
                "one was in an earlier run, on an earlier disk": ("t0 wipe | p0 H1 q2 kill wipe r4 s1", ""),
                "no restart besides": ("p0 H1 q2 wipe r4 s3 t1", ""),
                "no disk lost": ("p0 H1 q2 kill kill r4 s3 t1", ""),
                "a restart that nobody heard of": ("kill split p0 H1 q2 wipe r4 s3 t1", "in all"),
                "a restart that was heard of": ("kill wait split p0 H1 q2 wipe r4 s3 t1", ""),
            }
        )

    def test_only_two_rows_promise_nothing(self) -> None:
        self.hold(
            {
                "two lost disks": ("H1 wipe wipe p1", "two lost disks"),
                "one before the vector": ("wipe wait H1 kill wipe p1", ""),
                "one that nobody heard of": ("wipe split H1 wipe p1", "two lost disks"),
                "an old disk and a restart": ("H1 kill old p1", "back in time"),
                "an old disk alone": ("H1 old p1", ""),
                "a disk that was once old": ("old wait H1 kill kill p1", "back in time"),
                "in an earlier run": ("old | H1 kill kill p1", "back in time"),
                "and has been replaced": ("old wipe wait H1 kill kill p1", ""),
                "a crash at once, and a restart": ("H1 kill:now kill p1", "a crash just after"),
                "a crash at once, alone": ("H1 kill:now p1", ""),
                "a crash a little later": ("H1 kill kill p1", ""),
                "a crash just before the vector": ("H1 kill:began kill p1", ""),
                "a move at once": ("H1 move:now kill p1", ""),
            }
        )

    def test_a_crash_excuses_only_a_slot_that_was_new_in_its_last_20_ms(self) -> None:
        self.hold(
            {
                "the mark began before the vector, and the crash came later": ("H1 kill:timed kill p1", ""),
                "the MME had the slot already": ("H1 wait H1 kill:now kill p1", ""),
                "another MME came between": ("H1 wait q2 H1 kill:now kill p1", "a crash just after"),
            }
        )

    def test_a_fault_at_another_node_excuses_nothing(self) -> None:
        self.hold(
            {
                "its own disk was old": ("p0 old:node wait H5 kill kill q5", "back in time"),
                "another node's was": ("p0 old:node wait H1 kill kill q1", ""),
                "in an earlier run": ("p0 old:node p0 | H1 kill kill q1", ""),
                "its own, in an earlier run": ("p0 old:node p5 | H1 kill kill q1", "back in time"),
                "another node's, during the hold": ("H1 old:node p2 kill q1", ""),
                "no answer between two restarts tells": ("H1 old:node kill q1", "back in time"),
            }
        )

    def test_what_follows_the_spoiling_excuses_nothing(self) -> None:
        self.hold(
            {
                "a second restart": ("H1 old p1 spoil kill", ""),
                "more MMEs": ("H1 p1 spoil q2 r3 s4 t0", ""),
                "before the card took it": ("H1 old p1 kill spoil", "back in time"),
            }
        )

    def test_a_violation_that_the_background_load_finds_fails_the_check(self) -> None:
        second = "  12 s  AIR   3,158/s p99    3.1 ms  on time 100.00%  failed 0"
        for count, status, word in ("", 0, "held"), ("  VIOLATIONS 2", 1, "BROKEN"):
            with self.subTest(word), tempfile.TemporaryDirectory() as folder:
                with gzip.open(Path(folder, "run-001.jsonl.gz"), "wt") as file:
                    file.writelines(json.dumps(event) + "\n" for event in Story().events)
                Path(folder, "run-001.load.log").write_text(f"starting\n{second}\n{second}{count}\n{second}{count}\n")
                command = sys.executable, "-m", "audit", "check", folder
                done = subprocess.run(command, capture_output=True, text=True, check=False)
                self.assertEqual(done.returncode, status)
                self.assertIn(f"{word:9}{PROMISES['load']}: {status} violations in 4 checks", done.stdout)

    def test_milenage_matches_ts_35_208_set_1(self) -> None:
        k, opc = bytes.fromhex("465b5ce8b199b49faa5f0a2ee238a6bc"), bytes.fromhex("cd63cb71954a9f4e48a5994e37a02baf")
        vector = sim.Milenage(k, opc).vector(
            bytes.fromhex("23553cbe9637a89d218ae64dae47bf35"), 0xFF9BB4D0B607, b"\xb9\xb9"
        )
        self.assertEqual(vector.autn.hex(), "55f328b43577b9b94a9ffac354dfafb3")
        self.assertEqual(vector.xres.hex(), "a54211d5e3ba50bf")
