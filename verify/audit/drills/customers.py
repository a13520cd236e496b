"""A drill's traffic. Each write has a value of its own, so that a read tells which one it saw."""

import asyncio
import itertools
import json
import random
import re
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from typing import Any

from .. import diameter as d
from .. import sim
from ..clients import Admin, Peer
from ..record import SITES, Recorder
from ..traffic import succeeded

KEY_SEED = 1
PHONES, JUMPERS, EDITED, MOVERS = range(40), range(40, 46), range(50, 70), range(70, 90)
STAYERS, SWAPPED, DOCUMENTS, CONTACTS = range(90, 110), range(110, 118), range(120, 132), range(140, 150)
LOADED, FIRST_NEW = 150, 800_000_000
HOME, CAPPED, DROPPED, DENIED = "00101", "20801", "21407", "26201"
PLMNS = {HOME: d.PLMN, CAPPED: b"\x02\xf8\x10", DROPPED: b"\x12\xf4\x70", DENIED: b"\x62\xf2\x10"}
AGREEMENT, RATE, SWAPPED_RATE = "/v1/roaming/audit", "downlinkBitsPerSecond", 777_000
_RESTORES = d.features(4)


def path_of(index: int) -> str:
    return f"/v1/subscribers/{sim.imsi_of(index)}"


def keys_of(index: int, seed: int = KEY_SEED) -> dict[str, object]:
    k, opc = sim.keys_of(seed, sim.imsi_of(index))
    return {"k": k.hex(), "opc": opc.hex()}


def user_of(index: int) -> bytes:
    return d.avp(d.USER_IDENTITY, d.avp(d.PUBLIC_IDENTITY, f"tel:+{sim.msisdn_of(index)}"))


def repository(index: int) -> bytes:
    return user_of(index) + d.avp(d.DATA_REFERENCE, 0)


def document(number: int, value: int) -> bytes:
    data = f"<SequenceNumber>{number}</SequenceNumber><ServiceData><v>{value}</v></ServiceData>"
    named = f"<RepositoryData><ServiceIndication>audit</ServiceIndication>{data}</RepositoryData>"
    return d.avp(d.USER_DATA, f"<Sh-Data>{named}</Sh-Data>")


def contact(imsi: str, value: int) -> bytes:
    binding = d.avp(d.RESTORATION, d.avp(d.PATH, "sip:pcscf") + d.avp(d.CONTACT, f"<v>{value}</v>"))
    return d.avp(d.SCSCF_RESTORATION, d.avp(d.USER_NAME, f"{imsi}@{d.IMS_DOMAIN}") + binding)


class Customers:
    """Its clients number the agents, where the audit's others number the sites."""

    def __init__(self, recorder: Recorder, admin: Admin, agents: int, rng: random.Random) -> None:
        self.recorder, self.admin, self.agents, self.rng = recorder, admin, agents, rng
        homes = 0, agents // 3, 2 * agents // 3 - 1, agents - 1
        self.mmes = {Peer(recorder, f"mme{n}.roaming", f"9980000{n}", rng): home for n, home in enumerate(homes)}
        self.centre = Peer(recorder, "smsc", d.CENTRE_ADDRESS, rng)
        self.servers = [Peer(recorder, "", "", rng) for _ in range(3)]
        for number, server in enumerate(self.servers):
            server.host = f"server{number}.{d.IMS_DOMAIN}"
        self.known = set(range(LOADED))
        self.created: list[int] = []
        self.resting: set[int] = set()
        """Nothing is written to these, though they go on authenticating."""
        self.paused = self.jumping = False
        self.held: defaultdict[tuple[int, Peer], deque[d.Vector]] = defaultdict(deque)
        self._cards: defaultdict[int, sim.Card] = defaultdict(sim.Card)
        self._holders = {index: index for index in SWAPPED}
        self._successors: dict[int, int] = {}
        self._values, self._new = itertools.count(1_000_000), itertools.count(FIRST_NEW)

    def agents_at(self, sites: str) -> list[int]:
        return [agent for agent in range(self.agents) if SITES[3 * agent // self.agents] in sites]

    async def prepare(self) -> None:
        await self.agree()
        await asyncio.gather(
            *(self.insist(f"PATCH {path_of(index)}", {"roaming": "audit"}) for index in (*MOVERS, *STAYERS)),
            *(self.insist(f"PATCH {path_of(index)}", {RATE: SWAPPED_RATE}) for index in SWAPPED),
        )
        await asyncio.gather(*(self._visit(index, (CAPPED, DROPPED)[index % 2]) for index in STAYERS))

    async def play(self) -> None:
        """Until it is cancelled."""
        await asyncio.gather(
            *map(self._phone, (*PHONES, *JUMPERS, *EDITED)),
            *map(self._edit, (*JUMPERS, *EDITED)),
            *map(self._move, MOVERS),
            *map(self._swap, SWAPPED),
            *(self._write_documents(index, server) for index in DOCUMENTS for server in self.servers[:2]),
            *map(self._subscribe, DOCUMENTS),
            *map(self._register_in_the_ims, CONTACTS),
            self._create(),
            self._renegotiate(),
        )

    async def turn(self, index: int, seconds: float) -> bool:
        await asyncio.sleep(self.rng.uniform(0, seconds))
        while self.paused or index in self.resting:
            await asyncio.sleep(self.rng.uniform(0.1, 1))
        return True

    async def ask(self, peer: Peer, command: int, body: bytes, home: int = -1) -> d.Message | None:
        ready = [agent for agent in range(self.agents) if peer.connections(agent)]
        return await peer.ask(home if home in ready else self.rng.choice(ready or [0]), command, body)

    async def _call(self, line: str, body: Mapping[str, object] | None = None) -> bool:
        return (await self.admin.request(self.rng.randrange(self.agents), line, body))[0] // 100 == 2

    async def insist(self, line: str, body: Mapping[str, object] | None = None) -> dict[str, Any]:
        """It waits out two minutes in which the drill has stopped the agents, but only 100 failed calls."""
        failures = 0
        for _ in range(400):
            status, text = await self.admin.request(self.rng.randrange(self.agents), line, body)
            if 200 <= status < 500:
                return dict(json.loads(text or "{}"))
            failures += status >= 0
            if failures == 100:
                break
            await asyncio.sleep(0.3)
        raise RuntimeError(f"{line} kept failing: {text}")

    async def _put(self, index: int, **fields: object) -> bool:
        self.known.add(index)
        return await self._call(f"PUT {path_of(index)}", keys_of(index) | fields)

    async def _authenticate(self, index: int) -> None:
        (mme, home), imsi = self.rng.choice(list(self.mmes.items())), sim.imsi_of(index)
        held, card, milenage = self.held[index, mme], self._cards[index], sim.milenage_of(KEY_SEED, imsi)
        auts = b""
        for _ in range(2):
            if not held and (answer := await self.ask(mme, d.AIR, d.air(imsi, self.rng.randint(1, 3), auts), home)):
                held.extend(answer.vectors())
            if not held:
                return
            vector = held.popleft()
            self.recorder.note("challenge", mme.host, imsi, vector.rand.hex(), vector.autn.hex())
            if not card.challenge(milenage.sqn(vector.rand, vector.autn)):
                return
            auts = vector.rand + milenage.auts(vector.rand, card.highest_sqn)
            held.clear()

    async def _phone(self, index: int) -> None:
        while await self.turn(-1, 0.6):
            if self.jumping and index in JUMPERS and self.rng.random() < 0.5:
                seq = self._cards[index].highest_sqn // sim.SLOTS + self.rng.choice((5_000_000, 1 << 26, 1 << 30))
                self.recorder.note("advance", sim.imsi_of(index), seq)
                self._cards[index].advance(seq)
            await self._authenticate(index)

    async def _edit(self, index: int) -> None:
        while await self.turn(index, 3):
            if index in EDITED and self.rng.random() < 0.2:
                await self._call(f"DELETE {path_of(index)}")
            else:
                await self._put(index, msisdn=sim.msisdn_of(index), **{RATE: next(self._values)})
            await self._call(f"GET {path_of(index)}")

    async def _add(self, index: int) -> None:
        if await self._put(index, **{RATE: next(self._values)}):
            await self._authenticate(index)

    async def _create(self) -> None:
        while await self.turn(-1, 0.2):
            self.created.append(next(self._new))
            await self._add(self.created[-1])

    async def _visit(self, index: int, network: str) -> None:
        mme, device = self.rng.choice(list(self.mmes)), d.avp(d.TERMINAL, d.avp(d.IMEI, f"{next(self._values):014}"))
        await self.ask(mme, d.ULR, d.ulr(sim.imsi_of(index), mme.number, PLMNS[network]) + device)

    async def _move(self, index: int) -> None:
        while await self.turn(index, 2):
            await self._visit(index, self.rng.choice((HOME, HOME, CAPPED, CAPPED, DENIED)))
            await self._call(f"GET {path_of(index)}")

    async def agree(self, dropping: bool = False, insisting: bool = True) -> None:
        partners = [{"plmns": [CAPPED], "maxDownlink": next(self._values)}, {"plmns": [DROPPED], "deny": dropping}]
        await (self.insist if insisting else self._call)(f"PUT {AGREEMENT}", {"default": "deny", "partners": partners})

    async def _renegotiate(self) -> None:
        while await self.turn(-1, 8):
            await self.agree(insisting=False)

    async def _swap(self, number: int) -> None:
        while await self.turn(number, 0.5):
            if number not in self._successors:
                if await self._put(new := next(self._new), status="stock"):
                    self._successors[number] = new
                continue
            self.recorder.note("successor", number, new := self._successors[number])
            if await self._call(f"POST {path_of(self._holders[number])}:swap", {"to": sim.imsi_of(new)}):
                self._holders[number] = self._successors.pop(number)
            await self.ask(self.centre, d.SRR, d.srr(sim.msisdn_of(number)))

    async def _write_documents(self, index: int, server: Peer) -> None:
        while await self.turn(index, 1.2):
            answer = await self.ask(server, d.UDR, repository(index) + d.avp(d.SERVICE_INDICATION, "audit"))
            if answer and succeeded(answer):
                last = re.search(r"<SequenceNumber>(\d+)", answer.text(d.USER_DATA))
                following = document(int(last[1]) + 1 if last else 0, next(self._values))
                await self.ask(server, d.SH_PUR, repository(index) + following)

    async def _subscribe(self, index: int) -> None:
        body = repository(index) + d.avp(d.SERVICE_INDICATION, "audit") + d.avp(d.SUBSCRIPTION_TYPE, 0)
        while await self.turn(index, 1) and not succeeded(await self.ask(self.servers[2], d.SNR, body)):
            pass

    async def _register_in_the_ims(self, index: int) -> None:
        """The S-CSCF then restarts, or another takes its place, and asks for what it had stored."""
        imsi, (scscf, spare) = sim.imsi_of(index), self.servers[:2]
        while await self.turn(index, 0.5):
            await self.ask(scscf, d.MAR, d.mar(imsi, scscf.host))
            stored = d.sar(imsi, scscf.host, d.REGISTRATION) + _RESTORES + contact(imsi, next(self._values))
            if not succeeded(await self.ask(scscf, d.SAR, stored)):
                continue
            await self.turn(index, 5)
            if self.rng.random() < 0.3:
                scscf, spare = spare, scscf
                await self.ask(scscf, d.LIR, d.lir(sim.msisdn_of(index)) + _RESTORES + d.avp(d.AUTHORIZATION_TYPE, 2))
            await self.ask(scscf, d.SAR, d.sar(imsi, scscf.host, d.UNREGISTERED_USER) + _RESTORES)

    async def read_back(self, indexes: Iterable[int]) -> dict[int, dict[str, Any]]:
        unread, found = list(indexes), {}

        async def read() -> None:
            while unread:
                index = unread.pop()
                found[index] = await self.insist(f"GET {path_of(index)}")

        await asyncio.gather(self.insist(f"GET {AGREEMENT}"), *(read() for _ in range(30)))
        return found

    async def repeat_open_swaps(self) -> None:
        found = await self.read_back(self.known.difference(self.created))
        self._successors.clear()
        for number in SWAPPED:
            index = number
            while successor := found[index].get("swappedTo"):
                if found[index]["status"] == "swapping":
                    await self.insist(f"POST {path_of(index)}:swap", {"to": successor})
                index = int(successor[5:])
            self._holders[number] = index

    async def add_again(self, found: Mapping[int, Mapping[str, Any]]) -> None:
        """The latest of the new subscribers that a restore has lost."""
        lost = [index for index in self.created if "error" in found.get(index, ())]
        await asyncio.gather(*map(self._add, lost[-40:]))
