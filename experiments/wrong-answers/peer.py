"""A Diameter peer over TCP that records what it is sent."""

import itertools
import queue
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterator
from typing import NamedTuple

REALM = "epc.mnc001.mcc001.3gppnetwork.org"
HOME, ABROAD = bytes.fromhex("00f110"), bytes.fromhex("130014")
VENDOR, S6A, S6C = 10415, 16777251, 16777312
CER, DWR, DPR, ULR, CLR, AIR, IDR, DSR, RSR, NOR = 257, 280, 282, 316, 317, 318, 319, 320, 322, 323
SRR, ALR, RDR = 8388647, 8388648, 8388649
GROUPS = {297, 628, 1400, 1429, 1430, 1435, 2401}
IDS = itertools.count(1)


def avp(code: int, value: bytes | str | int) -> bytes:
    data = value.to_bytes(4) if isinstance(value, int) else value.encode() if isinstance(value, str) else value
    if code >= 628:
        head = struct.pack(">III", code, 0xC0 << 24 | 12 + len(data), VENDOR)
    else:
        head = struct.pack(">II", code, 0x40 << 24 | 8 + len(data))
    return head + data + bytes(-len(data) % 4)


def tbcd(digits: str) -> bytes:
    return bytes.fromhex((digits + "f" * (len(digits) % 2))[::-1])[::-1]


def walk(data: bytes) -> Iterator[tuple[int, bytes]]:
    at = 0
    while at < len(data):
        code, word = struct.unpack_from(">II", data, at)
        length = word & 0xFFFFFF
        value = data[at + (12 if word >> 31 else 8) : at + length]
        yield code, value
        if code in GROUPS:
            yield from walk(value)
        at += length + -length % 4


class Message(NamedTuple):
    flags: int
    command: int
    application: int
    hop: int
    end: int
    body: bytes

    def encode(self) -> bytes:
        return struct.pack(">5I", 1 << 24 | 20 + len(self.body), self.flags << 24 | self.command, *self[2:5]) + self.body

    def all(self, code: int) -> list[bytes]:
        return [value for each, value in walk(self.body) if each == code]

    def number(self, code: int) -> int | None:
        return next(map(int.from_bytes, self.all(code)), None)

    @property
    def result(self) -> int | None:
        return self.number(268) or self.number(298)


def origin(name: str, realm: str = REALM) -> bytes:
    return avp(264, f"{name}.{realm}") + avp(296, realm)


def cer(name: str, relay: bool = False) -> bytes:
    body = origin(name) + avp(257, bytes([0, 1, 127, 0, 0, 1])) + avp(266, 0) + avp(269, "walk")
    for application in [0xFFFFFFFF] if relay else [S6A, S6C]:
        body += avp(258, application)
    return Message(0x80, CER, 0, 0, 0, body).encode()


class Peer:
    """`verdict` gives the result for each request of the HSS, or None for an answer without one."""

    def __init__(self, port: int, name: str, verdict: Callable[[Message], int | None] = lambda _: 2001, relay: bool = False) -> None:
        self.name, self.verdict = name, verdict
        self.received: list[Message] = []
        self.closed = False
        self.answers: queue.Queue[Message] = queue.Queue()
        self.socket = socket.create_connection(("127.0.0.1", port), 5)
        self.socket.settimeout(None)
        threading.Thread(target=self.read, daemon=True).start()
        self.socket.sendall(cer(name, relay))
        assert self.answers.get(timeout=5).result == 2001

    def ask(self, command: int, body: bytes, end: int = 0, source: bytes = b"") -> Message:
        hop = next(IDS)
        head = avp(263, f"{self.name};{hop}") + avp(277, 1) + (source or origin(self.name)) + avp(283, REALM)
        self.socket.sendall(Message(0xC0, command, S6C if command >= SRR else S6A, hop, end or hop, head + body).encode())
        return self.answers.get(timeout=5)

    def heard(self, command: int, seconds: float = 2) -> list[Message]:
        time.sleep(seconds)
        return [each for each in self.received if each.command == command]

    def close(self) -> None:
        self.socket.shutdown(socket.SHUT_RDWR)

    def read(self) -> None:
        stream = self.socket.makefile("rb")
        try:
            while head := stream.read(20):
                first, second, application, hop, end = struct.unpack(">5I", head)
                message = Message(second >> 24, second & 0xFFFFFF, application, hop, end, stream.read((first & 0xFFFFFF) - 20))
                (self.answer if message.flags & 0x80 else self.answers.put)(message)
        except OSError:
            pass
        self.closed = True

    def answer(self, request: Message) -> None:
        result, body = 2001, origin(self.name)
        if request.application:
            self.received.append(request)
            result = self.verdict(request)
            body = avp(263, request.all(263)[0]) + avp(277, 1) + avp(264, request.all(293)[0]) + avp(296, REALM)
        flags = request.flags & 0x40 | (0x20 if result and result // 1000 == 3 else 0)
        self.socket.sendall(request._replace(flags=flags, body=body + (avp(268, result) if result else b"")).encode())
