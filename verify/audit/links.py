"""A proxy in front of a lab's WAN, which makes links between sites lossy, or stalls them one way."""

import asyncio
import contextlib
import multiprocessing
import random
import re
from collections.abc import Iterator
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from .paths import Line, Weather
from .record import SITES

LAB_GATEWAY, OWN_GATEWAY = "127.0.1.", "127.0.2."


@dataclass(frozen=True)
class Forecast:
    """Weather for a share of the streams that flow in these directions, such as "ab". The rest are clear."""

    weather: Weather | None = None
    directions: tuple[str, ...] = ()
    share: float = 1


class _End(asyncio.Protocol):
    """One socket of a proxied connection. What it reads flows in `direction`."""

    def __init__(self, proxy: "_Proxy", direction: str) -> None:
        self.proxy, self.direction = proxy, direction
        self.line = Line(self._pass_on, proxy.rng)
        self.other: _End = self

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport
        transport.pause_reading()

    def data_received(self, data: bytes) -> None:
        self.line.send(data)

    def connection_lost(self, exc: Exception | None) -> None:
        self.proxy.ends.discard(self)
        self.line.send(b"")

    def pause_writing(self) -> None:
        self.other.transport.pause_reading()

    def resume_writing(self) -> None:
        self.other.transport.resume_reading()

    def _pass_on(self, data: bytes) -> None:
        if not data:
            self.other.transport.close()
        elif not self.other.transport.is_closing():
            self.other.transport.write(data)


class _Caller(_End):
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._dialling = asyncio.create_task(self._dial())

    async def _dial(self) -> None:
        host, port = self.transport.get_extra_info("sockname")
        try:
            _, self.other = await asyncio.get_running_loop().create_connection(
                lambda: _End(self.proxy, self.direction[::-1]), host.replace(OWN_GATEWAY, LAB_GATEWAY), port
            )
        except OSError:
            self.transport.close()
            return
        self.other.other = self
        for end in self, self.other:
            self.proxy.ends.add(end)
            self.proxy.apply(end)
            end.transport.resume_reading()


class _Proxy:
    """Carries the connections that one site dials."""

    def __init__(self, seed: int) -> None:
        self.rng, self.forecast = random.Random(seed), Forecast()
        self.ends: set[_End] = set()

    def apply(self, end: _End) -> None:
        hit = end.direction in self.forecast.directions and self.rng.random() < self.forecast.share
        end.line.weather = self.forecast.weather if hit else None

    async def serve(self, site: str, ports: dict[int, str], orders: Connection) -> None:
        loop, host = asyncio.get_running_loop(), f"{OWN_GATEWAY}{SITES.index(site) + 1}"
        for port, callee in ports.items():
            await loop.create_server(lambda way=site + callee: _Caller(self, way), host, port)  # type: ignore[misc]
        orders.send("listening")
        with contextlib.suppress(EOFError):
            while True:
                self.forecast = await asyncio.to_thread(orders.recv)
                for end in self.ends:
                    self.apply(end)


def _carry(site: str, ports: dict[int, str], orders: Connection, seed: int) -> None:
    asyncio.run(_Proxy(seed).serve(site, ports, orders))


def shard_ports(cluster_file: str) -> dict[int, str]:
    """With the site of each. The last 16 are spare, for a node that joins; weather passes those by."""
    ports: dict[int, str] = {}
    for site, text in zip(
        SITES, re.split(r"^ *- name: \W?[abc]\W?$", cluster_file, flags=re.MULTILINE)[1:], strict=True
    ):
        for port, shards in re.findall(r"port: (\d+)\W+shards: (\d+)", text):
            ports |= dict.fromkeys(range(int(port), int(port) + int(shards)), site)
    return ports | dict.fromkeys(range(max(ports) + 1, max(ports) + 17), "?")


def _point_at(lab: Path, old: str, new: str) -> None:
    for file in lab.glob("deployment/hosts/*/*.yaml"):
        file.write_text(file.read_text().replace(old, new))


@contextlib.contextmanager
def in_front_of(lab: Path, seed: int) -> Iterator[list[Connection]]:
    """Processes that start meanwhile dial through it. Send each of these pipes a `Forecast`."""
    ports, pipes, processes = shard_ports((lab / "cluster.yaml").read_text()), [], []
    try:
        for site in SITES:
            ours, theirs = multiprocessing.Pipe()
            processes.append(
                multiprocessing.get_context("spawn").Process(target=_carry, args=(site, ports, theirs, seed))
            )
            processes[-1].start()
            theirs.close()
            ours.recv()
            pipes.append(ours)
        _point_at(lab, LAB_GATEWAY, OWN_GATEWAY)
        yield pipes
    finally:
        _point_at(lab, OWN_GATEWAY, LAB_GATEWAY)
        for process in processes:
            process.kill()
            process.join()
