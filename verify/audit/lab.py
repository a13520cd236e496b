"""A lab, as its operator reaches it: `hss lab`, the other commands, and the files."""

import asyncio
import contextlib
import json
import os
import signal
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from .links import Forecast
from .record import SITES

HSS = Path(__file__).resolve().parents[2] / "bin" / "hss"


def load_words(lab: Path, subscribers: int, part: int, rate: int) -> list[str]:
    """The options of an `hss load` on one half of these subscribers."""
    rates = f"--air {rate * 12 // 19} --ulr {rate * 5 // 19} --srr {rate * 2 // 19}"
    return ["--dir", str(lab), *f"--subscribers {subscribers} --parts 2 --part {part} {rates}".split()]


@dataclass
class Lab:
    folder: Path
    proxies: list[Connection]
    flood_words: list[str]
    """The options of the `hss load` that overloads it."""
    earlier: Path | None
    """The `bin/hss` of the release that it is upgraded from."""
    behind: set[str]
    """The sites that start with that release."""
    killed: set[str] = field(default_factory=set)
    """The processes that are down on purpose."""

    def described(self) -> dict[str, Any]:
        return json.loads((self.folder / "lab.json").read_text())

    def processes(self, target: str, role: str = "") -> list[dict[str, str]]:
        """The target is a site or a process."""
        return [p for p in self.described()["processes"] if target in (p["site"], p["name"]) and role in p["role"]]

    async def do(self, *words: str) -> None:
        if self.earlier and words[0] == "up":
            for site in sorted(self.behind):
                await self.do("start", site)
        if self.earlier:
            words += self._choose_release(*words)
        process = await asyncio.create_subprocess_exec(
            HSS, "lab", *words, "--dir", self.folder, stdout=asyncio.subprocess.DEVNULL
        )
        if await process.wait():
            raise RuntimeError(f"hss lab {' '.join(words)} failed")
        if words[0] in ("start", "up"):
            self.killed -= {p["name"] for target in words[1:] or SITES for p in self.processes(target)}

    def _choose_release(self, verb: str, target: str = "?", *_: str) -> tuple[str, ...]:
        """A lab starts every process with one release, which its `hosting.json` names. Returns further options."""
        file, launcher = self.folder / "hosting.json", str(self.earlier) if target[0] in self.behind else None
        file.write_text(json.dumps(json.loads(file.read_text()) | {"launcher": launcher}))
        return ("--launcher", launcher) if launcher and verb == "restart" else ()

    def _pid(self, name: str) -> int | None:
        """Only of the very process that the lab started, which its time of start tells."""
        try:
            pid, started = (self.folder / "run" / f"{name}.pid").read_text().split()
            state = Path("/proc", pid, "stat").read_text().rpartition(")")[2].split()
        except OSError:
            return None
        return int(pid) if state[19] == started and state[0] != "Z" else None

    def ended_by_themselves(self) -> list[str]:
        names = (p["name"] for p in self.described()["processes"])
        return [name for name in names if name not in self.killed and not self._pid(name)]

    def crash(self, target: str) -> bool:
        """`hss lab kill` takes a second to start, which would blur the moment. Whether a node was running."""
        pids = {pid: p["role"] for p in self.processes(target) if (pid := self._pid(p["name"]))}
        self.killed |= {p["name"] for p in self.processes(target)}
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        return "node" in pids.values()

    def forecast(self, forecast: Forecast) -> None:
        for proxy in self.proxies:
            proxy.send(forecast)

    async def operate(self, site: str, command: str) -> tuple[int, str]:
        """An operator's command at one site's agent: its exit status, and what it said."""
        admin = self.described()["sites"][SITES.index(site)]["admin"]
        return await self._hss(*command.split(), "--admin", admin, "--token-file", "deployment/authority/admin.token")

    async def flood(self, seconds: int) -> tuple[int, str]:
        return await self._hss("load", *self.flood_words, "--warm-up", "2", "--seconds", str(seconds))

    async def _hss(self, *words: str) -> tuple[int, str]:
        process = await asyncio.create_subprocess_exec(
            HSS, *words, cwd=self.folder, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
        )
        said, _ = await process.communicate()
        return await process.wait(), said.decode().strip()

    @contextlib.asynccontextmanager
    async def node_by_hand(self, name: str, *options: str) -> AsyncIterator[asyncio.subprocess.Process]:
        """A node that the lab knows nothing of. It is killed afterwards."""
        (file,) = self.folder.glob(f"deployment/hosts/*/{name}.yaml")
        with (self.folder / "logs" / f"{name}.log").open("a") as log:
            process = await asyncio.create_subprocess_exec(
                HSS, "node", "--config", file, *options, stdout=log, stderr=log
            )
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()
