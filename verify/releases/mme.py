"""An MME that asks one thing at a time, and notes the cancels that it gets."""

import contextlib
import itertools
import queue
import socket
import threading

from audit import diameter as d
from audit import sim

from .lab import Lab

_ids = itertools.count(1)


class Mme:
    def __init__(self, lab: Lab, name: str, site: int) -> None:
        self.host = f"{name}.{d.REALM}"
        self.cancelled: set[str] = set()
        self._answers: queue.Queue[d.Message] = queue.Queue()
        host, port = lab.manifest()["sites"][site]["diameter"][0].split(":")
        self._socket = socket.create_connection((host, int(port)))
        threading.Thread(target=self._read, daemon=True).start()
        if self._exchange(d.capabilities(self.host)).result() != d.SUCCESS:
            raise ConnectionRefusedError(self.host)

    def close(self) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)
        self._socket.close()

    def sqns(self, index: int) -> list[int]:
        """Those of three new vectors, or none after a refusal."""
        imsi = sim.imsi_of(index)
        card = sim.Milenage(*sim.keys_of(1, imsi))  # Not the cached one, whose buffer threads would share.
        vectors = self._ask(d.AIR, d.air(imsi, 3)).vectors()
        sqns = [card.sqn(vector.rand, vector.autn) for vector in vectors]
        if vectors != [card.vector(vector.rand, sqn) for vector, sqn in zip(vectors, sqns)]:
            raise AssertionError(f"{imsi} got a vector of other keys")
        return sqns

    def register(self, index: int) -> bool:
        return self._ask(d.ULR, d.ulr(sim.imsi_of(index), "99811")).result() == d.SUCCESS

    def serving_mme(self, index: int) -> str:
        return self._ask(d.SRR, d.srr(sim.msisdn_of(index))).group(d.SERVING_NODE).get(d.MME_NAME, b"").decode()

    def _ask(self, command: int, body: bytes) -> d.Message:
        number = next(_ids)
        return self._exchange(d.request(self.host, command, number, number, body, False))

    def _exchange(self, request: bytes) -> d.Message:
        self._socket.sendall(request)
        try:
            return self._answers.get(timeout=10)
        except queue.Empty:
            raise TimeoutError(f"{self.host} got no answer") from None

    def _read(self) -> None:
        with contextlib.suppress(OSError), self._socket.makefile("rb") as stream:
            while len(head := stream.read(4)) == 4:
                message = d.Message(head + stream.read(int.from_bytes(head[1:]) - 4))
                if not message.flags & d.REQUEST:
                    self._answers.put(message)
                    continue
                if message.command == d.CLR:
                    self.cancelled.add(message.text(d.USER_NAME))
                self._socket.sendall(d.success(self.host, message, b""))
