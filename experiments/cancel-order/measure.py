"""Races, stalls and slow MMEs against a fresh lab. What fails, who is reset, and who believes wrongly?

Run it as root in a network namespace of its own, with any release's launcher and, if wanted, names of cases:
  PYTHONPATH=verify unshare -n python3 experiments/cancel-order/measure.py bin/hss [--tls] [CASE...]
"""

import asyncio
import itertools
import json
import ssl
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import TypeVar

from audit import diameter as d
from audit.sim import imsi_of, msisdn_of
from paths import Tunnel
from tls import PORT_OFFSET, add_listeners, context_for

T = TypeVar("T")
DWR = 280
A, B, C = range(3)
ids = itertools.count(1)
phones = itertools.count(1)


class Connection(asyncio.Protocol):
    def __init__(self, mme: "Mme") -> None:
        self.mme = mme
        self.waiting: dict[int, asyncio.Future[d.Message | None]] = {0: asyncio.Future()}
        self.closed = asyncio.Event()
        self._unread = b""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport
        transport.write(d.capabilities(self.mme.host))

    def connection_lost(self, exc: Exception | None) -> None:
        self.closed.set()
        for answer in self.waiting.values():
            answer.set_result(None)
        self.waiting.clear()

    def data_received(self, data: bytes) -> None:
        data, at = self._unread + data, 0
        while len(data) - at >= 20 and len(data) - at >= (length := int.from_bytes(data[at + 1 : at + 4])):
            self._take(d.Message(data[at : at + length]))
            at += length
        self._unread = data[at:]

    def _take(self, message: d.Message) -> None:
        mme = self.mme
        if not message.flags & d.REQUEST:
            if message.command == d.ULR and message.result() == d.SUCCESS:
                mme.serves[mme.asked[message.hop]] = True
            if answer := self.waiting.pop(message.hop, None):
                answer.set_result(message)
            return
        mme.requests[message.command] += 1
        reply = d.success(mme.host, message, b"")
        if message.command == DWR and mme.dwa_seconds:
            asyncio.get_running_loop().call_later(mme.dwa_seconds, self.transport.write, reply)
            return
        if message.command == d.CLR and mme.cla is not None:
            reply = d.encode(d.PROXIABLE, d.CLR, d.S6A, message.hop, message.end, mme.cla + d.origin(mme.host))
        elif message.command == d.CLR:
            mme.serves[int(message.text(d.USER_NAME)[5:])] = False
        self.transport.write(reply)


class Mme:
    """It believes the last thing that it heard, and never retransmits."""

    def __init__(self, lab: "Lab") -> None:
        self.lab = lab
        self.host = f"mme{next(ids)}.{d.REALM}"
        self.paths = [lab.tunnel.new_path() for _ in lab.ports]
        self.tls: ssl.SSLContext | None = context_for(lab.folder, self.host) if lab.tls else None
        self.connections: dict[int, Connection] = {}
        self.serves: dict[int, bool] = {}
        self.asked: dict[int, int] = {}
        self.requests: Counter[int] = Counter()
        self.resets = 0
        self.dwa_seconds = 0.0
        self.cla: bytes | None = None
        self._dialling: list[asyncio.Task[None]] = []

    async def connect(self) -> None:
        self._dialling = [asyncio.create_task(self._stay_connected(site)) for site in (A, B, C)]
        while len(self.connections) < 3:
            await asyncio.sleep(0.01)

    async def leave(self) -> None:
        for task in self._dialling:
            task.cancel()
        for connection in self.connections.values():
            connection.transport.abort()
        self.connections.clear()
        await asyncio.sleep(0.5)

    async def _stay_connected(self, site: int) -> None:
        while True:
            try:
                _, connection = await asyncio.get_running_loop().create_connection(
                    lambda: Connection(self), self.paths[site].address, self.lab.ports[site], ssl=self.tls
                )
                if await connection.waiting[0]:
                    self.connections[site] = connection
                    await connection.closed.wait()
                    self.resets += 1
            except OSError:
                pass
            await asyncio.sleep(0.2)

    async def ask(self, site: int, command: int, phone: int, body: bytes) -> d.Message | None:
        connection, hop = self.connections[site], next(ids)
        if connection.closed.is_set():
            return None
        self.asked[hop] = phone
        answer = connection.waiting[hop] = asyncio.Future()
        connection.transport.write(d.request(self.host, command, hop, hop, body, False))
        await asyncio.wait([answer], timeout=15)
        return answer.result() if answer.done() else None

    async def register(self, phone: int, site: int, after: float = 0) -> "Result":
        await asyncio.sleep(after)
        start = time.monotonic()
        answer = await self.ask(site, d.ULR, phone, d.ulr(imsi_of(phone), "99800001"))
        return answer.result() if answer else 0, time.monotonic() - start

    async def attach(self, phone: int, site: int) -> "Result":
        answer = await self.ask(site, d.AIR, phone, d.air(imsi_of(phone), 1))
        if answer and answer.result() == d.SUCCESS:
            return await self.register(phone, site)
        return answer.result() if answer else 0, 0


Result = tuple[int, float]


class Lab:
    def __init__(self, launcher: str, folder: str, tls: bool) -> None:
        self.launcher, self.folder, self.tls, self.tunnel = launcher, folder, tls, Tunnel()
        self.manifest = json.loads(Path(folder, "lab.json").read_text())
        self.ports = [int(site["diameter"][0].rsplit(":")[1]) + PORT_OFFSET * tls for site in self.manifest["sites"]]
        self.mmes: list[Mme] = []

    async def run(self, *words: str) -> None:
        process = await asyncio.create_subprocess_exec(
            self.launcher, "lab", *words, "--dir", self.folder, stdout=subprocess.DEVNULL
        )
        await process.wait()

    async def new_mmes(self, count: int) -> list[Mme]:
        await asyncio.gather(*(mme.leave() for mme in self.mmes))
        self.mmes = [Mme(self) for _ in range(count)]
        await asyncio.gather(*(mme.connect() for mme in self.mmes))
        await asyncio.sleep(1.5)
        return self.mmes

    async def wrong_beliefs(self, group: list[int]) -> int:
        """MMEs that serve a phone which is registered elsewhere, or that are registered and cancelled."""

        async def check(phone: int) -> int:
            answer = await self.mmes[1].ask(B, d.SRR, phone, d.srr(msisdn_of(phone)))
            assert answer and answer.result() in (d.SUCCESS, d.ABSENT), answer and answer.result()
            serving = answer.group(d.SERVING_NODE).get(d.MME_NAME, b"").decode()
            return sum(mme.serves[phone] != (mme.host == serving) for mme in self.mmes if phone in mme.serves)

        return sum(await paced(group, 1000, check))

    async def report(self, name: str, results: list[Result], group: list[int], quiet: float) -> None:
        await asyncio.sleep(quiet)
        waits = sorted(seconds * 1000 for code, seconds in results if code == d.SUCCESS) or [0]
        failed = dict(Counter(code for code, _ in results if code != d.SUCCESS))
        print(
            f"{name:44} {len(results):5} sent, failed {failed or 0}; p50 {waits[len(waits) // 2]:.0f},"
            f" p99 {waits[len(waits) * 99 // 100]:.0f} ms; resets {sum(mme.resets for mme in self.mmes)};"
            f" wrong beliefs {await self.wrong_beliefs(group)}",
            flush=True,
        )


def take(count: int) -> list[int]:
    return list(itertools.islice(phones, count))


async def paced(group: Iterable[int], per_second: float, action: Callable[[int], Awaitable[T]]) -> list[T]:
    async def one(place: int, phone: int) -> T:
        await asyncio.sleep(place / per_second)
        return await action(phone)

    return await asyncio.gather(*(one(place, phone) for place, phone in enumerate(group)))


async def at_home(mme: Mme, count: int) -> list[int]:
    group = take(count)
    await paced(group, 1000, lambda phone: mme.register(phone, A))
    return group


async def races(lab: Lab) -> None:
    home, other, third = await lab.new_mmes(3)
    await at_home(other, 2000)
    gaps = [0, 0.01, 0.025, 0.05, 0.1, 0.25, 0.4]
    kinds = {
        "two-way race": [(other, B), (third, C)],
        "three-way race": [(other, B), (third, C), (home, A)],
        "A-B-A by the same connection": [(other, B), (home, A)],
        "A-B-A through another site": [(other, B), (home, C)],
    }
    for name, steps in kinds.items():
        group = await at_home(home, 100 * len(gaps))

        async def race(phone: int) -> list[Result]:
            gap = gaps[phone % len(gaps)]
            return await asyncio.gather(*(mme.register(phone, site, gap * n) for n, (mme, site) in enumerate(steps)))

        results = dict(zip(group, await paced(group, 200, race)))
        await lab.report(name, [one for each in results.values() for one in each], group, 3)
        worst = [max(results[p][-1][1] for p in group if p % len(gaps) == n) for n in range(len(gaps))]
        print("  the last ULR's longest wait by gap:", *(f"{g * 1000:.0f}: {w * 1000:.0f}" for g, w in zip(gaps, worst)), sep="  ")


async def leave_and_return(lab: Lab, name: str, fault: Callable[[Mme], Awaitable[None]]) -> None:
    """For 8 s, phones leave an MME. Half of them return through another site. The fault begins after 1 s."""
    home, other = await lab.new_mmes(2)
    group = await at_home(home, 800)

    async def move(phone: int) -> list[Result]:
        away = await other.register(phone, B)
        return [away] + ([await home.register(phone, C, 0.3)] if phone % 2 else [])

    traffic = asyncio.create_task(paced(group, 100, move))
    await asyncio.sleep(1)
    await fault(home)
    await lab.report(name, [one for each in await traffic for one in each], group, 16)


async def stalls(lab: Lab) -> None:
    for seconds in (2, 5):

        async def pause(mme: Mme) -> None:
            transports = [connection.transport for connection in mme.connections.values()]
            for transport in transports:
                transport.pause_reading()
            await asyncio.sleep(seconds)
            for transport in transports:
                transport.resume_reading()

        async def lose(mme: Mme) -> None:
            for path in mme.paths:
                path.loss = 1
            await asyncio.sleep(seconds)
            for path in mme.paths:
                path.loss = 0

        await leave_and_return(lab, f"an MME reads nothing for {seconds} s", pause)
        await leave_and_return(lab, f"its paths lose everything for {seconds} s", lose)


async def frozen(lab: Lab) -> None:
    async def hold(mme: Mme) -> None:
        mme.paths[A].held_until = time.monotonic() + 5

    async def hold_and_freeze(mme: Mme) -> None:
        pid = subprocess.check_output(["ss", "-Hltnp", f"sport = {lab.ports[A]}"], text=True).split("pid=")[1].split(",")[0]
        await hold(mme)
        await asyncio.sleep(0.2)
        subprocess.run(["kill", "-STOP", pid], check=True)
        await asyncio.sleep(5)
        subprocess.run(["kill", "-CONT", pid], check=True)

    await leave_and_return(lab, "packets from site a held for 5 s", hold)
    await leave_and_return(lab, "the same, and its agent frozen for 5 s", hold_and_freeze)


async def far(lab: Lab) -> None:
    home, other = await lab.new_mmes(2)
    group = await at_home(home, 5000)
    await home.leave()
    await paced(group, 1000, lambda phone: other.register(phone, B))
    for path in home.paths:
        path.one_way, path.loss = 0.2, 0.01
    await home.connect()
    start = time.monotonic()
    returning, fresh = group[-500:], take(500)
    traffic = asyncio.gather(*(paced(each, 50, lambda phone: home.attach(phone, A)) for each in (returning, fresh)))
    while (left := sum(home.serves[phone] for phone in group[:-500])) and time.monotonic() - start < 60:
        await asyncio.sleep(0.1)
    print(f"400 ms away, 1% loss, 5,000 cancels owed: {left} left after {time.monotonic() - start:.1f} s")
    back, new = await traffic
    await lab.report("  attaches of other phones", new, fresh, 14)
    await lab.report("  attaches of phones whose cancel is owed", back, group, 0)


async def watchdogs(lab: Lab) -> None:
    home, other = await lab.new_mmes(2)
    await home.leave()
    home.dwa_seconds = 0.6
    await home.connect()
    group = await at_home(other, 1000)
    await asyncio.sleep(3)
    await paced(group[:100], 100, lambda phone: home.register(phone, A))
    other.requests.clear()

    async def move(phone: int) -> Result:
        await other.register(phone, phone % 3)
        return await home.register(phone, A, 0.1)

    await lab.report("DWAs take 0.6 s; phones moved 0.1 s ago", await paced(group, 100, move), group, 0.3)
    print(f"  the other MME got {other.requests[d.CLR]} CLRs and {other.requests[DWR]} DWRs on 3 connections")


async def refusals(lab: Lab) -> None:
    for name, cla in (("3001", d.avp(d.RESULT_CODE, 3001)), ("no result", b"")):
        home, other = await lab.new_mmes(2)
        home.cla = cla
        await paced(await at_home(home, 1), 100, lambda phone: other.register(phone, B))
        await asyncio.sleep(30)
        print(f"one cancel answered with {name}: {home.requests[d.CLR]} copies in 30 s, {home.resets} resets")
    subprocess.run([lab.launcher, "status", "--dir", lab.folder], check=False)


async def dead_site(lab: Lab) -> None:
    home, other = await lab.new_mmes(2)
    moving, staying = await at_home(home, 1000), await at_home(home, 1000)
    await lab.run("kill", "a")
    await asyncio.sleep(1)
    home.resets = other.resets = 0
    moved, stayed = await asyncio.gather(
        paced(moving, 500, lambda phone: other.register(phone, B)), paced(staying, 500, lambda phone: home.register(phone, C))
    )
    await lab.report("site a is dead: its phones at another MME", moved, moving, 1)
    await lab.report("  at their own MME, through another site", stayed, staying, 0)


async def main(launcher: str, folder: str, words: list[str]) -> None:
    lab, names = Lab(launcher, folder, "--tls" in words), set(words) - {"--tls"}
    if lab.tls:
        await lab.run("down")
        add_listeners(folder)
        await lab.run("up")
    for case in (races, stalls, frozen, far, watchdogs, refusals, dead_site):
        if not names or case.__name__ in names:
            await case(lab)


if __name__ == "__main__":
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    hss, lab_folder = sys.argv[1], tempfile.mkdtemp(prefix="cancel-order-")
    try:
        subprocess.run([hss, "lab", "up", "--dir", lab_folder, "--subscribers", "30000", "--agents-per-site", "1"], check=True)
        asyncio.run(main(hss, lab_folder, sys.argv[2:]))
    finally:
        subprocess.run([hss, "lab", "destroy", "--dir", lab_folder], check=False)
