"""One fault's victims, and the means to harm them and mark the record."""

import asyncio
import contextlib
import random
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import asdict, dataclass
from typing import Any

from ..lab import Lab
from ..record import SITES, Fault, Outcome
from ..traffic import Traffic


@dataclass
class Scene:
    kind: str
    traffic: Traffic
    rng: random.Random
    lab_or_none: Lab | None

    def __post_init__(self) -> None:
        self.recorder, self.plan, self.mmes = self.traffic.recorder, self.traffic.plan, self.traffic.mmes
        self.site, self.second, self.third = self.rng.sample(SITES, 3)
        self.seconds = self.rng.uniform(2, 4.5)
        self._lab_harmed = False
        self.isolate = f"split {self.site} {self.second},{self.third}"

    @property
    def lab(self) -> Lab:
        assert self.lab_or_none
        return self.lab_or_none

    def pick(self, role: str) -> dict[str, str]:
        return self.rng.choice(self.lab.processes(self.site, role))

    @contextlib.contextmanager
    def marked(self, **marks: Any) -> Iterator[Fault]:
        fault = Fault(self.kind, self.recorder.now(), 0, **marks)
        print(f"{fault.start:7.1f} {self.kind}: {marks}", flush=True)
        yield fault
        fault.sure, fault.until = fault.sure or fault.start, self.recorder.now()
        self.recorder.note("fault", asdict(fault))

    async def harm(self, fault: Fault, *commands: str) -> None:
        for command in commands:
            self._lab_harmed = True
            verb, _, target = command.partition(" ")
            if verb in ("kill", "wipe", "reboot"):
                if self.lab.crash(target):
                    fault.crashes.setdefault(target[0], self.recorder.now())
                fault.sure = fault.sure or self.recorder.now()
            await self.lab.do(*command.split())
            fault.sure = fault.sure or self.recorder.now()

    async def inject(self, *commands: str, **marks: Any) -> None:
        with self.marked(**marks) as fault:
            await self.harm(fault, *commands)
            await asyncio.sleep(self.seconds)
        if fault.split:  # The requests that this mark covers must end before a crash can follow.
            await asyncio.sleep(1)

    async def operate(self, site: str, command: str, expected: Outcome) -> None:
        self.recorder.note("command", site, command, expected, *await self.lab.operate(site, command))

    async def repair(self) -> None:
        """Heals, starts what is down, and returns when all sites serve."""
        ended = self.lab.ended_by_themselves() if self.lab_or_none else None
        if ended or self._lab_harmed:
            await self.lab.do("up")
        await self.traffic.probe()
        self.recorder.note("repaired", ended)


Kind = Callable[[Scene], Awaitable[None]]
