"""Diameter peers and an HTTP client that record every byte and judge nothing."""

import asyncio
import contextlib
import http.client
import itertools
import json
import random
import ssl
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from . import diameter as d
from .record import Recorder

TIMEOUT_SECONDS = 3.0
_connection_ids = itertools.count()
# RFC 6733 section 3: the time in the high bits keeps End-to-End ids apart across runs.
_ids = itertools.count((int(time.time()) & 0xFFF) << 20)


def next_id() -> int:
    return next(_ids) & 0xFFFFFFFF


class Connection(asyncio.Protocol):
    def __init__(self, recorder: Recorder, host: str, site: int) -> None:
        self.recorder, self.host, self.site = recorder, host, site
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
        self.recorder.note("close", self.id, str(exc or ""))
        self.ready = False
        self.closed.set()
        for answer in self._waiting.values():
            if not answer.done():
                answer.set_result(None)

    def data_received(self, data: bytes) -> None:
        data = self._unread + data
        while len(data) >= 20 and len(data) >= (length := int.from_bytes(data[1:4])):
            self.recorder.note("received", self.id, data[:length].hex())
            self._take(d.Message(data[:length]))
            data = data[length:]
        self._unread = data

    def _take(self, message: d.Message) -> None:
        if message.flags & d.REQUEST:
            self.ready &= message.command != d.DPR
            self._send(d.success(self.host, message))
        elif message.command == d.CER:
            self.ready = message.result() == d.SUCCESS
        elif (answer := self._waiting.get(message.hop)) and not answer.done():
            answer.set_result(message)

    def _send(self, raw: bytes) -> None:
        self.recorder.note("sent", self.id, raw.hex())
        self.transport.write(raw)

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

    def __init__(self, recorder: Recorder, name: str, number: str, rng: random.Random) -> None:
        self.recorder, self.host, self.number, self._rng = recorder, f"{name}.{d.REALM}", number, rng
        self._connections: dict[str, Connection] = {}

    async def stay_connected(self, site: int, address: str) -> None:
        host, port = address.rsplit(":", 1)
        while True:
            try:
                dial = asyncio.get_running_loop().create_connection(
                    lambda: Connection(self.recorder, self.host, site), host, int(port)
                )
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

    async def ask(self, site: int, command: int, body: bytes, end: int = 0, copy: bool = False) -> d.Message | None:
        """One transmission, through any of the site's agents."""
        if ready := self.connections(site):
            return await self._rng.choice(ready).ask(command, body, end or next_id(), copy)
        await asyncio.sleep(0.02)
        return None


class Admin:
    def __init__(self, recorder: Recorder, urls: list[str], token: str, ca: str | None) -> None:
        self._recorder, self._urls, self._token = recorder, urls, token
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca))
        self._opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
        # One pool for each site, so that a frozen site holds up no other.
        self._threads = [ThreadPoolExecutor(24) for _ in urls]

    async def call(self, site: int, method: str, imsi: str, body: dict[str, object] | None = None) -> int:
        """The HTTP status; 0 if there was no answer, and -1 if the connection was refused."""
        start = self._recorder.now()
        status, text = await asyncio.get_running_loop().run_in_executor(
            self._threads[site], self._exchange, f"{self._urls[site]}/v1/subscribers/{imsi}", method, body
        )
        self._recorder.note("http", start, site, method, imsi, body, status, text)
        return status

    def _exchange(self, url: str, method: str, body: dict[str, object] | None) -> tuple[int, str]:
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": "application/json"}
        request = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers, method=method)
        try:
            try:
                answer = self._opener.open(request, timeout=TIMEOUT_SECONDS)
            except urllib.error.HTTPError as refusal:
                answer = refusal
            with answer:
                return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return -1 if isinstance(getattr(error, "reason", None), ConnectionRefusedError) else 0, str(error)
