"""Tokens of every role, which call every agent before and after they expire or are revoked."""

import asyncio
import itertools
import json
import time
from collections.abc import Mapping
from datetime import UTC, datetime

from .. import sim
from ..clients import Admin
from ..lab import Lab
from . import readers
from .customers import Customers, keys_of, path_of

# A tenant's prefixes cover the first of each pair.
OWN, FOREIGN = range(200, 300), range(300, 400)
OWN_NEW, FOREIGN_NEW = range(850_000_000, 860_000_000), range(860_000_000, 870_000_000)
PREFIXES = sim.imsi_of(OWN[0])[:-2], sim.imsi_of(OWN_NEW[0])[:-7]
HOLDERS = "monitor", "care", "provisioning", "backup", "operator", "care-tenant", "provisioning-tenant"


def move_audit_logs(lab: Lab) -> None:
    """Out of the data folders, which the drill wipes. Each rotates several times."""
    for file in lab.folder.glob("deployment/hosts/*/?-node*.yaml"):
        log = lab.folder.with_name(f"audit-{file.stem[0]}.log")
        file.write_text(f"{file.read_text()}auditLog: {{file: {log}, megabytes: 2}}\n")


class Tokens:
    def __init__(self, lab: Lab, customers: Customers) -> None:
        self._lab, self._c, self._rng, self._recorder = lab, customers, customers.rng, customers.recorder
        self._urls, self._new = readers.admin_urls(lab), itertools.count()
        self._unadded: list[str] = []

    async def play(self) -> None:
        """Until it is cancelled."""
        async with asyncio.TaskGroup() as self._group:
            for number, holder in enumerate(itertools.cycle(HOLDERS)):
                await self._c.turn(-1, 2)
                self._group.create_task(self._live(f"{holder}-{number}", holder))

    async def read_back(self) -> None:
        for batch in range(0, len(self._unadded), 30):
            await asyncio.gather(*(self._c.insist(f"GET {path}") for path in self._unadded[batch : batch + 30]))
        for agent, site in enumerate("abc"):
            for file in self._lab.folder.parent.glob(f"audit-{site}.log*"):
                self._recorder.note("audit_log", agent, file.read_text())

    async def _live(self, name: str, holder: str) -> None:
        role, _, tenant = holder.partition("-")
        expires = int(time.time()) + self._rng.choice((8, 3600, 3600))
        body: dict[str, object] = {"name": name, "role": role}
        if tenant:
            body |= {"imsiPrefixes": PREFIXES, "grants": ["profile:default", "msisdn:*"]}
        body["expires"] = f"{datetime.fromtimestamp(expires, UTC):%Y-%m-%dT%H:%M:%SZ}"
        status, text = await self._c.admin.attempt(self._rng.randrange(3), "POST /v1/tokens", body)
        if status != 201:
            self._recorder.note("command", f"creating {name}", int(status // 100 == 4), text)
            await self._revoke(name)
            return
        secret = json.loads(text)["secret"]
        self._recorder.note("token", name, holder, expires - time.time(), secret)
        uses = [self._group.create_task(self._use(name, Admin(self._recorder, self._urls, secret, None)))]
        uses += [self._group.create_task(self._follow(name, secret, agent)) for agent in range(3) if holder == "care"]
        await asyncio.sleep(self._rng.uniform(2, 12))
        await self._revoke(name)
        await asyncio.sleep(20)  # Long enough for a site that was killed meanwhile to return.
        for task in uses:
            task.cancel()

    async def _revoke(self, name: str) -> None:
        self._recorder.note("revoking", name)
        line = f"DELETE /v1/tokens/{name}"
        while (await self._c.admin.attempt(self._rng.randrange(3), line, None))[0] not in (200, 404):
            await asyncio.sleep(0.3)
        self._recorder.note("revoked", name)

    async def _use(self, name: str, admin: Admin) -> None:
        while True:
            for agent in range(3):
                self._group.create_task(self._call(name, admin, agent))
            await asyncio.sleep(self._rng.uniform(0, 2))

    async def _call(self, name: str, admin: Admin, agent: int) -> None:
        own, foreign, new = self._rng.choice(OWN), self._rng.choice(FOREIGN), next(self._new)
        calls: dict[str, tuple[str, Mapping[str, object] | None]] = {
            "status": ("GET /v1/status", None),
            "tokens": ("GET /v1/tokens", None),
            "list": ("GET /v1/subscribers?limit=5", None),
            "read": (f"GET {path_of(own)}", None),
            "read foreign": (f"GET {path_of(foreign)}", None),
            "find foreign": (f"GET /v1/numbers/{sim.msisdn_of(foreign)}", None),
            "bar": (f"PATCH {path_of(own)}", {"barred": self._rng.random() < 0.5}),
            "add": (f"PUT {path_of(OWN_NEW[new])}", keys_of(OWN_NEW[new])),
            "add foreign": (f"PUT {path_of(FOREIGN_NEW[new])}", keys_of(FOREIGN_NEW[new])),
        }
        start, (action, (line, body)) = self._recorder.now(), self._rng.choice(list(calls.items()))
        status, text = await admin.attempt(agent, line, body)
        self._recorder.note("used", start, name, agent, action, line, status, text[:5000])
        if line.startswith("PUT") and status not in (201, -1):
            self._unadded.append(line.split()[1])

    async def _follow(self, name: str, secret: str, agent: int) -> None:
        async for line in readers.feed(self._urls[agent], secret, ""):
            if '"imsi"' in line:
                self._recorder.note("fed", name, agent)
