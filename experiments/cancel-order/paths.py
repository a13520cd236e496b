"""Real TCP between MMEs and a lab, through a tunnel that can delay, lose or hold each MME's packets."""

import asyncio
import fcntl
import os
import random
import socket
import struct
import subprocess
import time
from collections import deque
from pathlib import Path as File

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
MME_SIDE, LAB_SIDE = socket.inet_aton("10.9.0.1"), socket.inet_aton("127.0.0.1")


class Path:
    """One MME's way to one site."""

    def __init__(self, address: str) -> None:
        self.address = address
        self.one_way = 0.0
        self.loss = 0.0
        # Until then, packets to the MME wait in the network, where no reset reaches them.
        self.held_until = 0.0
        self.queues: tuple[deque[bytes], deque[bytes]] = (deque(), deque())


class Tunnel:
    def __init__(self) -> None:
        self._fd = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self._fd, TUNSETIFF, struct.pack("16sH", b"paths", IFF_TUN_NO_PI))
        subprocess.run("ip addr add 10.9.0.1/16 dev paths && ip link set paths txqueuelen 20000 up", shell=True, check=True)
        File("/proc/sys/net/ipv4/conf/paths/route_localnet").write_text("1")
        self._paths: dict[bytes, Path] = {}
        self._random = random.Random(1)
        asyncio.get_running_loop().add_reader(self._fd, self._read)

    def new_path(self) -> Path:
        path = Path(f"10.9.{1 + len(self._paths)}.1")
        self._paths[socket.inet_aton(path.address)] = path
        return path

    def _read(self) -> None:
        for _ in range(256):
            try:
                packet = os.read(self._fd, 2048)
            except BlockingIOError:
                return
            path = self._paths.get(packet[16:20]) if packet[0] == 0x45 else None
            if path is None or self._random.random() < path.loss:
                continue
            to_mme = packet[12:16] == LAB_SIDE
            wait = max(path.one_way, path.held_until - time.monotonic() if to_mme else 0)
            queue = path.queues[to_mme]
            queue.append(_turn(packet, MME_SIDE if to_mme else LAB_SIDE))
            asyncio.get_running_loop().call_later(wait, self._write_next, queue)

    def _write_next(self, queue: deque[bytes]) -> None:
        os.write(self._fd, queue.popleft())


def _turn(packet: bytes, to: bytes) -> bytes:
    """Sends a packet on from the path's address, and mends both checksums (RFC 1624)."""
    change = int.from_bytes(packet[12:16]) - int.from_bytes(to)

    def mended(at: int) -> bytes:
        return ((int.from_bytes(packet[at : at + 2]) + change) % 0xFFFF).to_bytes(2)

    return packet[:10] + mended(10) + packet[16:20] + to + packet[20:36] + mended(36) + packet[38:]
