"""New subscribers whose short lives mix bars, purges, notifications and texts with moves."""

import asyncio
import random
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from . import diameter as d
from . import sim
from .clients import Admin, Peer, next_id

STEPS = 8
# Each unknown outcome doubles the orders that the check must try.
MOST_UNKNOWN = 3


@dataclass
class Story:
    index: int
    mmes: list[Peer]
    centres: list[Peer]
    admin: Admin
    rng: random.Random
    names_mmes: bool
    """Whether half of its reports name the MME that was tried."""
    unknown: int = 0
    earlier: list[tuple[Peer, int, bytes, int]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.imsi, self.msisdn = sim.imsi_of(self.index), sim.msisdn_of(self.index)
        self.latest = self.mmes[0]

    async def play(self, stopping: Callable[[], bool]) -> None:
        actions: dict[Callable[[], Awaitable[None]], int] = {self._move: 5, self._bar: 3, self._purge: 2}
        actions |= {self._notify: 2, self._text: 2, self._report: 2, self._repeat: 2, self._detach: 1}
        await self._move()
        for _ in range(STEPS):
            if stopping() or self.unknown >= MOST_UNKNOWN:
                return
            first, second = self.rng.choices(list(actions), list(actions.values()), k=2)
            await asyncio.gather(first(), *([self._soon(second)] if self.rng.random() < 0.4 else []))
            await self._read()
            await asyncio.sleep(self.rng.uniform(0, 0.8))

    async def _soon(self, action: Callable[[], Awaitable[None]]) -> None:
        await asyncio.sleep(self.rng.uniform(0, 0.15))
        await action()

    async def _ask(self, peer: Peer, command: int, body: bytes, end: int = 0) -> None:
        """With an End-to-End id, a copy. Whatever goes unanswered is sent once more through another site."""
        site, copy, end = self.rng.randrange(3), bool(end), end or next_id()
        if command not in (d.ULR, d.SRR):
            self.earlier.append((peer, command, body, end))
        for through in site, (site + 1) % 3:
            if peer.connections(through):
                answer, copy = await peer.ask(through, command, body, end, copy), True
                self.unknown += answer is None or answer.result() == d.UNKNOWN_FATE
                if answer:
                    return

    async def _call(self, method: str, body: dict[str, object] | None = None) -> None:
        self.unknown += await self.admin.call(self.rng.randrange(3), method, self.imsi, body) in (0, 503)

    def _usually_the_latest(self) -> Peer:
        return self.latest if self.rng.random() < 0.75 else self.rng.choice(self.mmes)

    async def _move(self) -> None:
        mme = self.latest = self.rng.choice(self.mmes)
        await self._ask(mme, d.ULR, d.ulr(self.imsi, mme.number) + d.BARRING_FEATURE * mme.enforces_bars)

    async def _bar(self) -> None:
        await self._call("PATCH", {"barred": self.rng.random() < 0.45})

    async def _detach(self) -> None:
        await self._call("POST")

    async def _purge(self) -> None:
        await self._ask(self._usually_the_latest(), d.PUR, d.avp(d.USER_NAME, self.imsi))

    async def _notify(self) -> None:
        await self._ask(self._usually_the_latest(), d.NOR, d.nor(self.imsi, self.rng.choice(list(d.NOTIFICATIONS))))

    async def _text(self) -> None:
        centre = self.rng.choice(self.centres)
        await self._ask(centre, d.SRR, d.srr(self.msisdn, single_attempt=False, centre=centre.number))

    async def _report(self) -> None:
        centre = self.rng.choice(self.centres)
        tried = self._usually_the_latest().host if self.names_mmes and self.rng.random() < 0.5 else ""
        await self._ask(centre, d.RDR, d.rdr(self.msisdn, self.rng.choice(d.DELIVERY_CAUSES), centre.number, tried))

    async def _repeat(self) -> None:
        """A copy of a purge, notification or report that was answered long ago."""
        if self.earlier:
            await self._ask(*self.rng.choice(self.earlier))

    async def _read(self) -> None:
        site = self.rng.randrange(3)
        await asyncio.gather(
            self.centres[0].ask(site, d.SRR, d.srr(self.msisdn)), self.admin.call((site + 1) % 3, "GET", self.imsi)
        )
