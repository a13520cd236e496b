"""A record decoded from its raw bytes into calls, for the checks to read."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from . import diameter as d
from . import sim
from .record import FORMAT, Event, Fault, Plan


@dataclass(slots=True)
class Call:
    """One transmission of a request, and its answer if one came."""

    command: int
    host: str
    site: int
    connection: int
    end_to_end: int
    copy: bool
    imsi: str
    sent: float
    msisdn: str = ""
    wanted: int = 0
    resynchronises: bool = False
    answered: float = math.inf
    result: int = 0
    serving: str | None = None
    sqns: list[int] = field(default_factory=list)
    wrong: str = ""

    @property
    def index(self) -> int:
        return int(self.msisdn[3:] if self.command == d.SRR else self.imsi[5:])

    def __str__(self) -> str:
        name = {d.AIR: "AIR", d.ULR: "ULR", d.SRR: "SRR"}[self.command] + "+T" * self.copy
        found = short(self.serving) if self.serving else self.sqns or ""
        when = f"{self.sent:.3f}..{self.answered:.3f} at {'abc'[self.site]}"
        return f"{when} {name} {self.index} {short(self.host)} #{self.end_to_end:x}: {self.result} {found}"


class Http(NamedTuple):
    sent: float
    answered: float
    site: int
    method: str
    subscriber: int
    status: int
    msisdn: str | None
    imported_sqn: int
    version: int | None
    error: str


class Command(NamedTuple):
    """What an operator typed at a site, and what came of it."""

    time: float
    site: str
    words: str
    mistaken: bool
    status: int
    said: str


class Close(NamedTuple):
    time: float
    host: str
    site: int
    error: str


class Heard(NamedTuple):
    """A successful ULA or a CLR, in the order that its MME read them."""

    time: float
    host: str
    cancel: bool


def short(host: str) -> str:
    return host.split(".")[0]


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        self.calls: list[Call] = []
        self.http: list[Http] = []
        self.heard: defaultdict[int, list[Heard]] = defaultdict(list)
        self.lost: dict[tuple[str, int], float] = {}
        self.card_events: list[Event] = []
        self.faults: list[Fault] = []
        self.commands: list[Command] = []
        self.closes: list[Close] = []
        self.misaimed: list[str] = []
        self.sweeps: list[float] = []
        self.stalls: list[float] = []
        self._peers: dict[int, tuple[str, int]] = {}
        self._open: dict[tuple[int, int], Call] = {}
        for event in events:
            self._take(event)

    def of(self, command: int) -> list[Call]:
        return [call for call in self.calls if call.command == command]

    def by_subscriber(self, *commands: int) -> defaultdict[int, list[Call]]:
        calls = defaultdict(list)
        for call in self.calls:
            if call.command in commands:
                calls[call.index].append(call)
        return calls

    def _take(self, event: Event) -> None:
        match event:
            case ["sent", time, connection, raw]:
                self._sent(time, connection, d.Message(bytes.fromhex(raw)))
            case ["received", time, connection, raw]:
                self._received(time, connection, d.Message(bytes.fromhex(raw)))
            case ["challenge" | "advance", *_]:
                self.card_events.append(event)
            case ["http", time, start, site, method, imsi, body, status, text]:
                answer = json.loads(text) if status // 100 == 2 and text else {}
                msisdn, sqn = (body["msisdn"], body["sqn"]) if body else (answer.get("msisdn"), 0)
                version, error = answer.get("version"), "" if answer else text
                self.http.append(Http(start, time, site, method, int(imsi[5:]), status, msisdn, sqn, version, error))
            case ["run", time, version, unix_time, plan]:
                if version != FORMAT:
                    raise ValueError(f"the record has format {version}, and this program reads {FORMAT}")
                self.plan, self.unix_offset = Plan(**plan), unix_time - time
            case ["open", _, connection, host, site]:
                self._peers[connection] = host, site
            case ["close", time, connection, error]:
                self.closes.append(Close(time, *self._peers[connection], error))
            case ["command", *fields]:
                self.commands.append(Command(*fields))
            case ["lost", time, host, end_to_end, _]:
                self.lost[host, end_to_end] = time
            case ["fault", _, fault]:
                self.faults.append(Fault(**fault))
            case ["sweep", time]:
                self.sweeps.append(time)
            case ["stall", _, seconds]:
                self.stalls.append(seconds)

    def _sent(self, time: float, connection: int, message: d.Message) -> None:
        if message.flags & d.REQUEST and message.command != d.CER:
            host, site = self._peers[connection]
            copy, imsi = bool(message.flags & d.RETRANSMITTED), message.text(d.USER_NAME)
            call = Call(message.command, host, site, connection, message.end, copy, imsi, time)
            call.msisdn = d.digits_of(message.avps.get(d.MSISDN, b""))
            wanted = message.group(d.REQUESTED_EUTRAN)
            call.wanted = int.from_bytes(wanted.get(d.NUMBER_OF_VECTORS, b""))
            call.resynchronises = d.RESYNCHRONIZATION_INFO in wanted
            self.calls.append(call)
            self._open[connection, message.hop] = call

    def _received(self, time: float, connection: int, message: d.Message) -> None:
        host = self._peers[connection][0]
        if message.flags & d.REQUEST:
            if message.command == d.CLR:
                self.heard[int(message.text(d.USER_NAME)[5:])].append(Heard(time, host, True))
                if message.text(d.DESTINATION_HOST) != host:
                    self.misaimed.append(f"{time:.3f} {host} got a CLR for {message.text(d.DESTINATION_HOST)}")
        elif call := self._open.pop((connection, message.hop), None):
            call.answered, call.result = time, message.result()
            if (message.command, message.end) != (call.command, call.end_to_end):
                call.wrong = "the answer's header is not the request's"
            if call.command == d.SRR:
                call.imsi = message.text(d.USER_NAME)
                call.serving = message.group(d.SERVING_NODE).get(d.MME_NAME, b"").decode() or None
            elif call.command == d.AIR:
                self._verify(call, message.vectors())
            elif call.result == d.SUCCESS:
                self.heard[call.index].append(Heard(time, host, False))
        elif message.command != d.CER:
            self.misaimed.append(f"{time:.3f} {host} got an answer to nothing, #{message.end:x}")

    def _verify(self, call: Call, vectors: list[d.Vector]) -> None:
        milenage = sim.milenage_of(self.plan.key_seed, call.imsi)
        for vector in vectors:
            call.sqns.append(milenage.sqn(vector.rand, vector.autn))
            if vector != milenage.vector(vector.rand, call.sqns[-1]):
                call.wrong = "a wrong MAC, AMF, XRES or KASME"
        if len(vectors) != (call.wanted if call.result == d.SUCCESS else 0):
            call.wrong = f"{len(vectors)} vectors for {call.wanted}"
