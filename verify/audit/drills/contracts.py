"""New subscribers, each of which attaches, registers in the IMS, is called, and then meets one change."""

import asyncio
import itertools
from collections import deque

from .. import diameter as d
from .. import sim
from ..clients import Peer
from ..traffic import succeeded
from .customers import Customers, keys_of, path_of, user_of

CONTRACTS = range(810_000_000, 830_000_000)
# A subscriber's new SIM, or its new number, lies this far above it.
SUCCESSOR = 10_000_000
NEW_KEY_SEED = 2
CHANGES = "keys", "deletion", "swap", "bar", "number", "service"
CHARGING = "aaa://audit.example.org"
T_ADS = 26
_ANNOUNCES_T_ADS = d.features(1 << 26)


class Contracts:
    def __init__(self, customers: Customers) -> None:
        self._c, self._rng = customers, customers.rng
        self._revoked: deque[int] = deque(maxlen=20)

    async def play(self) -> None:
        """Until it is cancelled."""
        await self._c.insist("PUT /v1/ims/audit", {"domain": d.IMS_DOMAIN, "offlineCharging": [CHARGING]})
        await self._c.insist("PUT /v1/profiles/audit", {"ims": "audit"})
        async with asyncio.TaskGroup() as self._group:
            self._group.create_task(self._keep_trying_old_sims())
            for index, change in zip(CONTRACTS, itertools.cycle(CHANGES)):
                await self._c.turn(index, 0.5)
                self._group.create_task(self._live(index, change))

    async def _live(self, index: int, change: str) -> None:
        c, imsi, scscf = self._c, sim.imsi_of(index), self._rng.choice(self._c.servers[:2])
        await c.insist(f"PUT {path_of(index)}", keys_of(index) | {"msisdn": sim.msisdn_of(index)})
        self._fetch_everywhere(index)
        for mme in self._rng.sample(list(c.mmes), 2):
            await self._insist(mme, d.ULR, d.ulr(imsi, mme.number) + _ANNOUNCES_T_ADS)
        await self._insist(scscf, d.MAR, d.mar(imsi, scscf.host))
        await self._insist(scscf, d.SAR, d.sar(imsi, scscf.host, d.REGISTRATION))
        await self._insist(c.servers[2], d.UDR, user_of(index) + d.avp(d.DATA_REFERENCE, T_ADS))
        await c.turn(index, 6)  # So that a site can fail which has the old keys.
        start, shown = c.recorder.now(), await self._change(index, change)
        c.recorder.note("changed", start, index, change, shown)
        self._fetch_everywhere(index)
        if change in ("keys", "deletion"):
            self._revoked.append(index)

    async def _change(self, index: int, change: str) -> dict[str, object]:
        path, successor = path_of(index), index + SUCCESSOR
        if change == "deletion":
            return await self._c.insist(f"DELETE {path}")
        if change == "swap":
            await self._c.insist(f"PUT {path_of(successor)}", keys_of(successor))
            return await self._c.insist(f"POST {path}:swap", {"to": sim.imsi_of(successor)})
        fields: dict[str, dict[str, object]] = {
            "keys": keys_of(index, NEW_KEY_SEED),
            "bar": {"barred": True},
            "number": {"msisdn": sim.msisdn_of(successor)},
            "service": {"profile": "audit"},
        }
        return await self._c.insist(f"PATCH {path}", fields[change])

    async def _insist(self, peer: Peer, command: int, body: bytes) -> None:
        for _ in range(300):
            if succeeded(await self._c.ask(peer, command, body)):
                return
            await asyncio.sleep(0.7)  # A request that is in doubt yields from then on.
        raise RuntimeError(f"command {command} of {peer.host} kept failing")

    def _fetch_everywhere(self, index: int) -> None:
        """It waits for no answer, so that AIRs pile up at a frozen node, and are the first thing that it meets."""
        mme = self._rng.choice(list(self._c.mmes))
        for agent in range(self._c.agents):
            self._group.create_task(mme.ask(agent, d.AIR, d.air(sim.imsi_of(index), 1)))

    async def _keep_trying_old_sims(self) -> None:
        while await self._c.turn(-1, 0.15):
            if self._revoked:
                self._fetch_everywhere(self._rng.choice(self._revoked))
