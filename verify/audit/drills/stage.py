"""A lab with its customers, and the steps that drills are made of."""

import asyncio
import contextlib
import json
import random
import time
from collections.abc import AsyncIterator, Iterator
from datetime import UTC, datetime
from pathlib import Path

from .. import sim
from ..clients import TIMEOUT_SECONDS, Admin
from ..lab import HSS, Lab
from ..record import SITES, Recorder
from . import gx, readers
from .background import Background
from .contracts import Contracts
from .customers import Customers


class Stage:
    def __init__(self, folder: Path, recorder: Recorder, shape: str, load: int, rng: random.Random) -> None:
        self.folder, self.recorder, self.shape, self.rng = folder, recorder, shape, rng
        self.lab = Lab(folder / "lab", [], [], None, set())
        self.load = Background(self.lab.folder, recorder, load)
        self._split: tuple[float, float, list[int]] | None = None
        self._unix_offset = time.time() - recorder.now()
        recorder.note("drill", self._unix_offset)

    async def found(self, options: str = "", partitions: int = 12, empty: bool = False) -> Admin:
        subscribers = 0 if empty else self.load.subscribers
        await self.do(f"up {self.shape} --subscribers {subscribers} --partitions {partitions} {options}")
        if empty:  # A restore brings them back, and `hss load` goes by this count.
            described = self.lab.described() | {"subscribers": self.load.subscribers}
            (self.lab.folder / "lab.json").write_text(json.dumps(described))
        gx.admit(self.lab)
        return Admin(self.recorder, readers.admin_urls(self.lab), self.lab.described()["adminToken"], None)

    @contextlib.asynccontextmanager
    async def in_service(self, admin: Admin, restores: bool = False) -> AsyncIterator[Customers]:
        """At the end a partner is dropped as a site dies, and all is read back once the notices have had time."""
        addresses = [address for site in self.lab.described()["sites"] for address in site["diameter"]]
        customers = self.customers = Customers(self.recorder, admin, len(addresses), self.rng)
        async with asyncio.TaskGroup() as group:
            peers = *customers.mmes, customers.centre, *customers.servers
            tasks = [group.create_task(peer.stay_connected(*agent)) for peer in peers for agent in enumerate(addresses)]
            await asyncio.sleep(2)
            await self.load.start()
            await customers.prepare()
            tasks += [group.create_task(readers.follow(name, self.lab, customers)) for name in readers.READERS]
            tasks.append(group.create_task(customers.play()))
            if not restores:  # Their checks know nothing of a cluster that goes back in time.
                tasks += map(group.create_task, (Contracts(customers).play(), gx.play(self.lab, customers)))
            await self.play(4)  # The first requests meet code that is not compiled yet.
            yield customers
            with self.step("the last site's loss", relays=customers.agents_at("ab")):
                customers.paused = True
                await customers.agree(dropping=True)
                self.lab.crash("c")
                await asyncio.sleep(30)
                await customers.repeat_open_swaps()
                self.recorder.note("sweep")
                await customers.read_back(customers.known)
            await asyncio.sleep(TIMEOUT_SECONDS)  # That step's last relayed requests get their answers.
            for task in tasks:
                task.cancel()

    @contextlib.contextmanager
    def step(self, name: str, **promised: object) -> Iterator[None]:
        start = self.recorder.now()
        print(f"{start:7.1f} {name}", flush=True)
        yield
        self.recorder.note("step", start, name, promised)

    async def do(self, *commands: str) -> None:
        for command in commands:
            start, words = self.recorder.now(), command.split()
            await self.lab.do(*words)
            if words[0] == "split":
                self._split = start, self.recorder.now(), self.customers.agents_at(words[1])
            elif words[0] in ("heal", "up") and self._split:
                self.recorder.note("alone", start, *self._split)
                self._split = None

    async def pause(self) -> None:
        """Returns once nothing is under way."""
        await self.load.stop()
        self.customers.paused = True
        await asyncio.sleep(TIMEOUT_SECONDS)

    async def resume(self) -> None:
        await self.load.start()
        self.customers.paused = False

    async def play(self, seconds: float, *commands: str, **promised: object) -> None:
        with self.step(", ".join(commands) or "no change", **promised):
            await self.do(*commands)
            await asyncio.sleep(seconds)

    async def operate(self, site: str, command: str) -> None:
        status, said = await self.lab.operate(site, command)
        print(f"hss {command}\n{said[-1500:]}", flush=True)
        self.recorder.note("command", command, status, said)

    async def await_alarm(self, alarm: str, shown: bool, seconds: float) -> None:
        """As the last agent sees it."""
        start, agent, reached = self.recorder.now(), self.customers.agents - 1, False
        while not reached and self.recorder.now() < start + seconds:
            await asyncio.sleep(1)
            status, text = await self.customers.admin.request(agent, "GET /v1/status")
            reached = status == 200 and (alarm in text) == shown
        self.recorder.note("command", f"waiting for {alarm} to be {shown}", int(not reached), "")

    @contextlib.asynccontextmanager
    async def followed(self) -> AsyncIterator[None]:
        first, *others = readers.admin_urls(self.lab)
        words = ["backup", "--follow", "../backups", "--admin", first, "--also", ",".join(others)]
        words += ["--token-file", "deployment/authority/admin.token", "--full-every", "7s"]
        log = self.folder / f"follower-{self.recorder.now():.0f}.log"
        with log.open("w") as output:
            follower = await asyncio.create_subprocess_exec(
                HSS, *words, cwd=self.lab.folder, stdout=output, stderr=output
            )
        try:
            async with asyncio.timeout(90):
                while "following" not in log.read_text():
                    await asyncio.sleep(0.2)
            self.customers.jumping = True
            yield
        finally:
            with contextlib.suppress(ProcessLookupError):
                follower.kill()
            await follower.wait()

    async def lose_everything(self) -> float:
        moment = self.recorder.now()
        for site in SITES:
            self.lab.crash(site)
        await self.pause()
        self.customers.held.clear()
        return moment

    def _keep_key(self) -> str:
        """Each lab makes a backup key of its own. Returns the options that name all so far."""
        key = (self.lab.folder / "deployment/authority/backup.key").read_bytes()
        kept = self.folder / f"{self.lab.described()['adminToken'][:6]}.key"
        kept.touch(0o600)
        kept.write_bytes(key)
        return " ".join(f"--key ../{file.name}" for file in self.folder.glob("*.key"))

    async def found_anew(self, partitions: int) -> None:
        self._keep_key()
        await self.do("destroy")
        self.customers.admin = await self.found(partitions=partitions, empty=True)
        self._mark_restoring(True)
        await self.await_alarm("RESTORING", True, 20)

    async def open(self) -> None:
        self._mark_restoring(False)
        await self.await_alarm("RESTORING", False, 20)
        await asyncio.sleep(3)
        await self.customers.add_again(await self.customers.read_back(self.customers.created))
        await self.resume()

    def _mark_restoring(self, restoring: bool) -> None:
        line = "restoring: true\n"
        for file in self.lab.folder.glob("deployment/hosts/*/?-node*.yaml"):
            file.write_text(file.read_text().replace(line, "") + line * restoring)

    async def interrupt_a_restore(self) -> None:
        words = f"restore ../backups {self._keep_key()} --dir .".split()
        restore = await asyncio.create_subprocess_exec(HSS, *words, cwd=self.lab.folder)
        async with asyncio.timeout(60):
            while "imsi" not in (await self.customers.admin.request(0, "GET /v1/subscribers?limit=1"))[1]:
                await asyncio.sleep(0.05)
        restore.kill()
        await restore.wait()

    async def restore(
        self, end: float, until: float | None = None, only: list[int] | None = None, overwrite: bool = False
    ) -> None:
        """`end` is when the folder's follower last had a cluster to read."""
        start, command = self.recorder.now(), f"restore ../backups {self._keep_key()}"
        if until:
            command += f" --until {datetime.fromtimestamp(until + self._unix_offset, UTC):%Y-%m-%dT%H:%M:%S.%fZ}"
        if only:
            (self.folder / "only.txt").write_text("\n".join(map(sim.imsi_of, only)))
            command += " --only ../only.txt"
        await self.operate("b", command + " --overwrite" * overwrite)
        if not only:
            await self.customers.repeat_open_swaps()
        loaded = self.recorder.now()
        await self.customers.read_back(only or self.customers.known)
        self.recorder.note("restored", start, loaded, end, until or end, only, overwrite)
