"""A record decoded from its raw bytes into calls, for the checks to read."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from . import diameter as d
from . import sim
from .clients import TIMEOUT_SECONDS
from .record import FORMAT, Event, Fault, Outcome, Plan

# An agent notices a longer delay on the way to it.
UNNOTICED_SECONDS = 1.5
# A step that walks a card up has one vector on this IND, unless it is the last.
WALK_IND = 30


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
    index: int = 0
    wanted: int = 0
    resynchronises: bool = False
    answered: float = math.inf
    result: int = 0
    serving: str | None = None
    sqns: list[int] = field(default_factory=list)
    wrong: str = ""
    reason: str = ""
    action: str = ""
    enforces: bool = False
    tried: str | None = None
    """The MME that a report names."""
    told: tuple[object, ...] = ()
    unnoticed_delay: float = 0
    """How long the audit's own path held it, if that was too short for an agent to notice."""

    @property
    def ended(self) -> float:
        return min(self.answered, self.sent + TIMEOUT_SECONDS)

    def __str__(self) -> str:
        name = d.NAMES[self.command] + "+T" * self.copy
        found = short(self.serving) if self.serving else self.sqns or ""
        when = f"{self.sent:.3f}..{self.answered:.3f} at {'abc'[self.site]}"
        return (
            f"{when} {name} {self.index} {short(self.host)} #{self.end_to_end:x}: {self.result} {found or self.reason}"
        )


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
    action: str
    shown: tuple[object, ...] | None
    """From a GET: barred, MME, registered for SMS, purged, and the centres that wait."""

    @property
    def ended(self) -> float:
        return min(self.answered, self.sent + TIMEOUT_SECONDS)

    @property
    def in_doubt(self) -> bool:
        return self.method != "GET" and (self.status == 0 or self.status >= 500 and "may" in self.error)


class Command(NamedTuple):
    """What an operator typed at a site, and what came of it."""

    time: float
    site: str
    words: str
    expected: Outcome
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


class Bar(NamedTuple):
    """What a ULA or an IDR told an MME."""

    time: float
    host: str
    barred: bool
    downlink: int


class CancelAnswer(NamedTuple):
    """What was said to a CLR for `host`, and in whose name."""

    time: float
    host: str
    origin: str
    result: int


class ProfileEdit(NamedTuple):
    answered: float
    sent: float
    site: int
    name: str
    downlink: int
    status: int
    said: str


def short(host: str) -> str:
    return host.split(".")[0]


def _http(
    sent: float, answered: float, site: int, method: str, index: int, body: dict[str, Any], status: int, text: str
) -> Http:
    answer = json.loads(text) if status // 100 == 2 and text else {}
    msisdn, sqn = (body["msisdn"], body["sqn"]) if method == "PUT" else (answer.get("msisdn"), 0)
    action = {"GET": "show", "POST": "detach", "PATCH": "bar" if body.get("barred") else "unbar"}.get(method, "")
    shown = None
    if method == "GET" and (state := answer.get("state")):
        flags = state["registeredForSms"], state["purged"], frozenset(state["waitingCentres"])
        shown = answer["barred"], state.get("mme") or None, *flags
    error = "" if answer else text
    return Http(sent, answered, site, method, index, status, msisdn, sqn, answer.get("version"), error, action, shown)


def _action(request: d.Message) -> str:
    match request.command:
        case d.SRR:
            return "query" if request.number(d.SRR_FLAGS) & d.SINGLE_ATTEMPT else "text"
        case d.NOR:
            return ("present", "memory")[request.number(d.ALERT_REASON)] if d.ALERT_REASON in request.avps else "remove"
        case d.RDR:
            outcome = dict(d.members(request.group(d.DELIVERY_OUTCOME)[d.MME_DELIVERY_OUTCOME]))
            return d.DELIVERY_CAUSES[int.from_bytes(outcome[d.DELIVERY_CAUSE])]
    return {d.ULR: "register", d.PUR: "purge"}.get(request.command, "")


def _msisdn(message: d.Message) -> str:
    return d.digits_of(message.avps.get(d.MSISDN) or message.group(d.USER_IDENTIFIER).get(d.MSISDN, b""))


def _mme(message: d.Message) -> str | None:
    return message.group(d.SERVING_NODE).get(d.MME_NAME, b"").decode() or None


def _barred(message: d.Message) -> bool:
    return bool(int.from_bytes(message.group(d.SUBSCRIPTION_DATA).get(d.SUBSCRIBER_STATUS, b"")))


def _bar(time: float, host: str, message: d.Message) -> Bar:
    rates = dict(d.members(message.group(d.SUBSCRIPTION_DATA).get(d.AMBR, b"")))
    return Bar(time, host, _barred(message), int.from_bytes(rates.get(d.DOWNLINK, b"")))


class History:
    def __init__(self, events: Iterable[Event]) -> None:
        self.calls: list[Call] = []
        self.cx: list[Call] = []
        """Those of the S-CSCFs, which come from a record of their own."""
        self.http: list[Http] = []
        self.heard: defaultdict[int, list[Heard]] = defaultdict(list)
        self.bars: defaultdict[int, list[Bar]] = defaultdict(list)
        self.alerts: defaultdict[int, dict[str, list[float]]] = defaultdict(dict)
        self.finalized = -math.inf
        """From when the cluster surely has this release's level."""
        self.doubts: list[float] = []
        """When a site showed NUMBERS_IN_DOUBT."""
        self.floods: list[tuple[int, str]] = []
        """The exit status and the output of each."""
        self.cancel_answers: defaultdict[int, list[CancelAnswer]] = defaultdict(list)
        self.profile_edits: list[ProfileEdit] = []
        self.repairs: dict[float, list[str] | None] = {}
        """In a lab, each has the processes that had ended by themselves."""
        self.lost: dict[tuple[str, int], float] = {}
        self.card_events: list[Event] = []
        self.faults: list[Fault] = []
        self.commands: list[Command] = []
        self.closes: list[Close] = []
        self.misaimed: list[str] = []
        self.skipped: list[str] = []
        self.sweeps: list[float] = []
        self.stalls: list[float] = []
        self._peers: dict[int, tuple[str, int]] = {}
        self._open: dict[tuple[int, int], Call] = {}
        self._cancels: dict[tuple[int, int], int] = {}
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

    def http_by_subscriber(self) -> defaultdict[int, list[Http]]:
        calls = defaultdict(list)
        for call in self.http:
            calls[call.subscriber].append(call)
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
                self.http.append(_http(start, time, site, method, int(imsi[5:]), body or {}, status, text))
            case ["profile", *fields]:
                self.profile_edits.append(ProfileEdit(*fields))
            case ["released", time, connection, hop] if call := self._open.get((connection, hop)):
                call.unnoticed_delay = time - call.sent if time - call.sent <= UNNOTICED_SECONDS else 0
            case ["repaired", time, *ended]:
                self.repairs[time] = ended[0] if ended else None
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
            case ["upgrading", _]:
                self.finalized = math.inf
            case ["finalized", time]:
                self.finalized = time
            case ["doubt", time]:
                self.doubts.append(time)
            case ["flood", _, status, said]:
                self.floods.append((status, said))
            case ["skipped", _, kind]:
                self.skipped.append(kind)
            case ["sweep", time]:
                self.sweeps.append(time)
            case ["stall", _, seconds]:
                self.stalls.append(seconds)

    def _sent(self, time: float, connection: int, message: d.Message) -> None:
        if message.flags & d.REQUEST and message.command != d.CER:
            host, site = self._peers[connection]
            copy, imsi = bool(message.flags & d.RETRANSMITTED), message.text(d.USER_NAME)
            call = Call(message.command, host, site, connection, message.end, copy, imsi, time)
            call.msisdn = _msisdn(message)
            call.index = int(call.msisdn[3:] or imsi[5:])
            call.action, call.enforces = _action(message), d.SUPPORTED_FEATURES in message.avps
            call.tried = _mme(message)
            wanted = message.group(d.REQUESTED_EUTRAN)
            call.wanted = int.from_bytes(wanted.get(d.NUMBER_OF_VECTORS, b""))
            call.resynchronises = d.RESYNCHRONIZATION_INFO in wanted
            self.calls.append(call)
            self._open[connection, message.hop] = call
        elif message.command == d.CLR:
            answer = CancelAnswer(time, self._peers[connection][0], message.text(d.ORIGIN_HOST), message.result())
            if (index := self._cancels.pop((connection, message.hop), None)) is not None:
                self.cancel_answers[index].append(answer)

    def _received(self, time: float, connection: int, message: d.Message) -> None:
        host = self._peers[connection][0]
        if message.flags & d.REQUEST:
            if message.command == d.CLR:
                index = self._cancels[connection, message.hop] = int(message.text(d.USER_NAME)[5:])
                self.heard[index].append(Heard(time, host, True))
                if message.text(d.DESTINATION_HOST) != host:
                    self.misaimed.append(f"{time:.3f} {host} got a CLR for {message.text(d.DESTINATION_HOST)}")
            elif message.command == d.IDR:
                self.bars[int(message.text(d.USER_NAME)[5:])].append(_bar(time, host, message))
            elif message.command == d.ALR:
                self.alerts[int(_msisdn(message)[3:])].setdefault(host, []).append(time)
        elif call := self._open.pop((connection, message.hop), None):
            call.answered, call.result, call.reason = time, message.result(), message.text(d.ERROR_MESSAGE)
            if (message.command, message.end) != (call.command, call.end_to_end):
                call.wrong = "the answer's header is not the request's"
            if call.command == d.SRR:
                call.imsi = message.text(d.USER_NAME)
                call.serving = _mme(message)
                if call.result in (d.SUCCESS, d.ABSENT):
                    call.told = call.serving, bool(message.number(d.MWD_STATUS) & d.MEMORY_FULL_FLAG)
            elif call.command == d.RDR and (present := _mme(message)):
                call.told = (present,)
            elif call.command == d.AIR:
                self._verify(call, message.vectors())
            elif call.command == d.PUR and call.result == d.SUCCESS:
                call.told = (bool(message.number(d.PUA_FLAGS) & 1),)
            elif call.command == d.ULR and call.result == d.SUCCESS:
                call.told = (_barred(message),)
                self.heard[call.index].append(Heard(time, host, False))
                self.bars[call.index].append(_bar(time, host, message))
        elif message.command != d.CER:
            self.misaimed.append(f"{time:.3f} {host} got an answer to nothing, #{message.end:x}")

    def _verify(self, call: Call, vectors: list[d.Vector]) -> None:
        milenage = sim.milenage_of(self.plan.key_seed, call.imsi)
        for vector in vectors:
            call.sqns.append(milenage.sqn(vector.rand, vector.autn))
            if vector != milenage.vector(vector.rand, call.sqns[-1]):
                call.wrong = "a wrong MAC, AMF, XRES or KASME"
        walks = call.resynchronises and [sqn % sim.SLOTS for sqn in call.sqns] == [WALK_IND]
        wanted = 1 if walks else call.wanted
        if len(vectors) != (wanted if call.result == d.SUCCESS else 0):
            call.wrong = f"{len(vectors)} vectors for {call.wanted}"
