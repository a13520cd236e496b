"""What a bad network does to one direction of a TCP stream: its bytes come late, and in order."""

import asyncio
import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

SEGMENT_BYTES = 1448
LEAST_TIMEOUT = 0.2


@dataclass(frozen=True)
class Weather:
    """Times are in seconds. The congestion window is not modelled, so loss costs time and no bandwidth."""

    delay: float = 0
    jitter: float = 0
    loss: float = 0
    round_trip: float = 0.06
    stalled_until: float = 0
    """By `time.monotonic`, which all processes share."""

    def arrival(self, now: float, size: int, rng: random.Random) -> float:
        due = max(now, self.stalled_until) + self.delay + rng.uniform(0, self.jitter)
        if rng.random() >= (1 - self.loss) ** (1 + size // SEGMENT_BYTES):
            due += 1.5 * self.round_trip  # A fast retransmission; if that is lost too, timeouts that double.
            timeout = LEAST_TIMEOUT + self.round_trip
            while rng.random() < self.loss:
                due, timeout = due + timeout, timeout * 2
        return due


class Line:
    """Hands each chunk on when it is due, behind all earlier ones."""

    def __init__(self, deliver: Callable[[bytes], None], rng: random.Random) -> None:
        self.weather: Weather | None = None
        self._deliver, self._rng = deliver, rng
        self._queue: deque[tuple[float, bytes]] = deque()

    @property
    def clear(self) -> bool:
        return not self.weather and not self._queue

    def send(self, data: bytes) -> None:
        if self.clear:
            self._deliver(data)
            return
        loop = asyncio.get_running_loop()
        due = self.weather.arrival(loop.time(), len(data), self._rng) if self.weather else 0
        if not self._queue:
            loop.call_at(due, self._release)
        self._queue.append((due, data))

    def _release(self) -> None:
        loop = asyncio.get_running_loop()
        while self._queue and self._queue[0][0] <= loop.time():
            self._deliver(self._queue.popleft()[1])
        if self._queue:
            loop.call_at(self._queue[0][0], self._release)
