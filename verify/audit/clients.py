"""Diameter peers and an HTTP client that record every byte and judge nothing."""

import asyncio
import contextlib
import ctypes
import itertools
import json
import random
import re
import socket
import ssl
import struct
import time
from collections.abc import Iterator, Mapping
from urllib.parse import SplitResult, urlsplit

from . import diameter as d
from .paths import Line, Weather
from .record import HUNG_UP, Recorder

TIMEOUT_SECONDS = 3.0
SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
_ACCEPT_NO_PACKET = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
_connection_ids = itertools.count()
# RFC 6733 section 3: the time in the high bits keeps End-to-End ids apart across runs.
_ids = itertools.count((int(time.time()) & 0xFFF) << 20)


def next_id() -> int:
    return next(_ids) & 0xFFFFFFFF


class Connection(asyncio.Protocol):
    """The record is made at the peer's end of the path."""

    def __init__(self, peer: "Peer", site: int) -> None:
        self.recorder, self.host, self.site = peer.recorder, peer.host, site
        self.outward, self.inward = Line(self._write, peer.rng), Line(self._read, peer.rng)
        self.error = ""
        self._answer = peer.answer
        self._held: set[bytes] = set()
        self.id = next(_connection_ids)
        self.ready = False
        self.closed = asyncio.Event()
        self._unread = b""
        self._waiting: dict[int, asyncio.Future[d.Message | None]] = {}

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        assert isinstance(transport, asyncio.Transport)
        self.transport = transport
        self.recorder.note("open", self.id, self.host, self.site)
        self._send(d.capabilities(self.host))

    def connection_lost(self, exc: Exception | None) -> None:
        self.error = self.error or str(exc or "")
        self.inward.send(b"")

    def _end(self) -> None:
        self.recorder.note("close", self.id, self.error)
        self.ready = False
        self.closed.set()
        for answer in self._waiting.values():
            if not answer.done():
                answer.set_result(None)

    def data_received(self, data: bytes) -> None:
        self.inward.send(data)

    def _read(self, data: bytes) -> None:
        if not data:
            self._end()
        data = self._unread + data
        while len(data) >= 20 and len(data) >= (length := int.from_bytes(data[1:4])):
            self.recorder.note("received", self.id, data[:length].hex())
            self._take(d.Message(data[:length]))
            data = data[length:]
        self._unread = data

    def _take(self, message: d.Message) -> None:
        if message.flags & d.REQUEST:
            self.ready &= message.command != d.DPR
            self._send(self._answer(message))
        elif message.command == d.CER:
            self.ready = message.result() == d.SUCCESS
        elif (answer := self._waiting.get(message.hop)) and not answer.done():
            answer.set_result(message)

    def _send(self, raw: bytes) -> None:
        self.recorder.note("sent", self.id, raw.hex())
        if not self.outward.clear and raw[4] & d.REQUEST:
            self._held.add(raw)
        self.outward.send(raw)

    def _write(self, raw: bytes) -> None:
        if raw in self._held:
            self._held.remove(raw)
            self.recorder.note("released", self.id, d.Message(raw).hop)
        if not self.transport.is_closing():
            self.transport.write(raw)

    def set_filter(self, option: int, value: bytes | int) -> None:
        if not self.transport.is_closing():
            self.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, option, value)

    async def ask(self, command: int, body: bytes, end: int, copy: bool) -> d.Message | None:
        hop = next_id()
        self._waiting[hop] = asyncio.get_running_loop().create_future()
        self._send(d.request(self.host, command, hop, end, body, copy))
        try:
            return await asyncio.wait_for(self._waiting[hop], TIMEOUT_SECONDS)
        except TimeoutError:
            return None
        finally:
            del self._waiting[hop]


class Peer:
    """An MME or SMS centre. It never gives up on a silent connection, so stragglers can arrive."""

    def __init__(
        self, recorder: Recorder, name: str, number: str, rng: random.Random, enforces_bars: bool = False
    ) -> None:
        self.recorder, self.host, self.number, self.rng = recorder, f"{name}.{d.REALM}", number, rng
        self.enforces_bars, self._away = enforces_bars, False
        self._connections: dict[str, Connection] = {}

    def answer(self, request: d.Message) -> bytes:
        if request.number(d.IDR_FLAGS) & d.T_ADS_FLAG:
            voice = d.avp(d.VOICE_SUPPORTED, 1) + d.avp(d.LAST_ACTIVITY, 4_000_000_000) + d.avp(d.RAT_TYPE, 1004)
            return d.success(self.host, request, voice)
        return d.success(self.host, request, d.BARRING_FEATURE * (self.enforces_bars and request.command == d.IDR))

    async def stay_connected(self, site: int, address: str) -> None:
        host, port = address.rsplit(":", 1)
        while True:
            while self._away:
                await asyncio.sleep(0.1)
            try:
                dial = asyncio.get_running_loop().create_connection(lambda: Connection(self, site), host, int(port))
                _, connection = await asyncio.wait_for(dial, TIMEOUT_SECONDS)
            except OSError:
                await asyncio.sleep(0.3)
                continue
            self._connections[address] = connection
            try:
                await connection.closed.wait()
            finally:
                connection.transport.abort()
            await asyncio.sleep(0.1)

    def connections(self, site: int) -> list[Connection]:
        return [c for c in self._connections.values() if c.site == site and c.ready]

    @contextlib.contextmanager
    def deaf(self) -> Iterator[None]:
        """Reads nothing meanwhile, and goes on sending."""
        transports = [connection.transport for connection in self._connections.values()]
        for transport in transports:
            transport.pause_reading()
        try:
            yield
        finally:
            for transport in transports:
                transport.resume_reading()

    @contextlib.contextmanager
    def under(self, outward: Weather | None, inward: Weather | None, site: int | None = None) -> Iterator[None]:
        """Weather on its paths to one site, or to all."""
        connections = [c for c in self._connections.values() if site in (None, c.site)]
        for connection in connections:
            connection.outward.weather, connection.inward.weather = outward, inward
        yield
        for connection in connections:
            connection.outward.weather = connection.inward.weather = None

    @contextlib.contextmanager
    def blacked_out(self, seconds: float) -> Iterator[None]:
        """Its sockets drop every packet, so the agents' TCP hears nothing. What it sends waits for these seconds."""
        connections = list(self._connections.values())
        for connection in connections:
            connection.set_filter(SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(_ACCEPT_NO_PACKET)))
        with self.under(Weather(stalled_until=time.monotonic() + seconds), None):
            yield
        for connection in connections:
            connection.set_filter(SO_DETACH_FILTER, 0)

    def hang_up(self) -> None:
        for connection in self._connections.values():
            connection.error = HUNG_UP
            connection.transport.abort()

    @contextlib.contextmanager
    def away(self) -> Iterator[None]:
        self._away = True
        self.hang_up()
        yield
        self._away = False

    async def ask(self, site: int, command: int, body: bytes, end: int = 0, copy: bool = False) -> d.Message | None:
        """One transmission, through any of the site's agents."""
        if ready := self.connections(site):
            return await self.rng.choice(ready).ask(command, body, end or next_id(), copy)
        await asyncio.sleep(0.02)
        return None


class EvasiveMme(Peer):
    """It refuses each subscriber's first CLR, or lets another host accept it, as a relay that misroutes would."""

    def __init__(self, recorder: Recorder, name: str, number: str, rng: random.Random) -> None:
        super().__init__(recorder, name, number, rng)
        refusals = [(self.host, result) for result in (d.SHED, d.UNSUPPORTED, d.BUSY)]
        self._evasions = itertools.cycle([(f"other-{self.host}", d.SUCCESS), *refusals])
        self._evaded: set[str] = set()

    def answer(self, request: d.Message) -> bytes:
        if request.command != d.CLR or request.text(d.USER_NAME) in self._evaded:
            return super().answer(request)
        self._evaded.add(request.text(d.USER_NAME))
        host, result = next(self._evasions)
        return d.answer(host, request, result)


class Admin:
    """HTTP on the event loop: threads would delay the Diameter peers, and read back too slowly."""

    def __init__(self, recorder: Recorder, urls: list[str], token: str, ca: str | None) -> None:
        """Each site's URLs are one string, with commas between them."""
        self._recorder, self.token = recorder, token
        self._urls = [[urlsplit(url) for url in site.split(",")] for site in urls]
        self._tls = ssl.create_default_context(cafile=ca)

    async def call(self, site: int, method: str, imsi: str, body: dict[str, object] | None = None) -> int:
        """A POST cancels. The HTTP status; 0 if there was no answer, and -1 if the connection was refused."""
        start, path = self._recorder.now(), f"/v1/subscribers/{imsi}" + "/cancel" * (method == "POST")
        status, text = await self.attempt(site, f"{method} {path}", body)
        self._recorder.note("http", start, site, method, imsi, body, status, text)
        return status

    async def request(self, site: int, line: str, body: Mapping[str, object] | None = None) -> tuple[int, str]:
        """Any call, as in `GET /v1/status`."""
        start = self._recorder.now()
        status, text = await self.attempt(site, line, body)
        self._recorder.note("api", start, site, line, body, status, text)
        return status, text

    async def put_profile(self, site: int, name: str, downlink: int) -> bool:
        start, body = self._recorder.now(), {"downlinkBitsPerSecond": downlink, "apns": [{"name": "internet"}]}
        status, text = await self.attempt(site, f"PUT /v1/profiles/{name}", body)
        self._recorder.note("profile", start, site, name, downlink, status, text)
        return status // 100 == 2

    async def survey(self, site: int) -> None:
        if "NUMBERS_IN_DOUBT" in (await self.attempt(site, "GET /v1/status", None))[1]:
            self._recorder.note("doubt")

    async def finalize(self, site: int) -> None:
        self._recorder.note("finalize", site, *await self.attempt(site, "POST /v1/cluster/finalize", None))

    async def attempt(self, site: int, request: str, body: Mapping[str, object] | None) -> tuple[int, str]:
        """Unlike the others, it records nothing."""
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                return await self._exchange(site, request, json.dumps(body) if body else "")
        except (OSError, EOFError) as error:
            return -1 if isinstance(error, ConnectionRefusedError) else 0, repr(error)

    async def _exchange(self, site: int, request: str, body: str) -> tuple[int, str]:
        """A refused connection has carried nothing, so the site's next agent is tried, as an MME tries its next link."""
        *first, last = self._urls[site]
        for url in first:
            with contextlib.suppress(ConnectionRefusedError):
                return await self._exchange_with(url, request, body)
        return await self._exchange_with(last, request, body)

    async def _exchange_with(self, url: SplitResult, request: str, body: str) -> tuple[int, str]:
        tls, port = (self._tls, 443) if url.scheme == "https" else (None, 80)
        reader, writer = await asyncio.open_connection(url.hostname, url.port or port, ssl=tls)
        try:
            head = f"{request} HTTP/1.1\r\nHost: {url.netloc}\r\nAuthorization: Bearer {self.token}\r\n"
            writer.write(f"{head}Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
            head = (await reader.readuntil(b"\r\n\r\n")).decode()
            length = re.search(r"content-length: *(\d+)", head, re.IGNORECASE)
            return int(head.split()[1]), (await reader.readexactly(int(length[1]) if length else 0)).decode()
        finally:
            writer.transport.abort()
