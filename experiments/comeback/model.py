"""When the last phone is back after an outage, by what the HSS does with the AIRs that it has no room for.

The HSS is one queue that serves RATE attaches a second, and its refusals cost nothing. A phone tries again 10 s after a failure,
and 12 minutes after its fifth (TS 24.301 5.5.1.2.6). Times are in ticks of 20 ms. journal/comeback.md has the results.
"""

import heapq
import random
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass

SECOND, EACH_TICK = 50, 4
RATE = SECOND * EACH_TICK
T3410, T3411, T3402 = 15 * SECOND, 10 * SECOND, 720 * SECOND
PATIENCE, BACKLOG, SHORT = 125, 75 * EACH_TICK, 2 * EACH_TICK


@dataclass
class Phone:
    failures: int = 0
    began: int = 0
    sent: int = 0


Refuse = Callable[[Phone], None]


class Policy:
    """Refuses at once what does not fit a short queue."""

    room = SHORT

    def __init__(self, refuse: Refuse) -> None:
        self.refuse, self.queue = refuse, deque[Phone]()

    def held(self) -> int:
        return len(self.queue)

    def offer(self, phone: Phone, now: int) -> None:
        self.queue.append(phone) if len(self.queue) < self.room else self.shed(phone, now)

    def shed(self, phone: Phone, now: int) -> None:
        self.refuse(phone)

    def take(self) -> Phone | None:
        return self.queue.popleft() if self.queue else None

    def review(self, now: int) -> None:
        self.expire(self.queue, now - PATIENCE)

    def expire(self, queue: deque[Phone], before: int) -> None:
        while queue and queue[0].sent <= before:
            self.refuse(queue.popleft())


class Silence(Policy):
    """What does not fit gets no answer, and its MME gives up after 3 s."""

    def __init__(self, refuse: Refuse) -> None:
        super().__init__(refuse)
        self.ignored = deque[Phone]()

    def shed(self, phone: Phone, now: int) -> None:
        self.ignored.append(phone)

    def review(self, now: int) -> None:
        self.expire(self.ignored, now - 3 * SECOND)


class PatientThenDump(Policy):
    """Holds all until the backlog is 0.5 s old and 1.5 s long. Then refuses it, and keeps a short queue until 0.6 s are calm."""

    room, calm_at = 10**9, 0

    def shed(self, phone: Phone, now: int) -> None:
        self.calm_at = now + 30
        self.refuse(phone)

    def review(self, now: int) -> None:
        if self.room > SHORT and len(self.queue) > BACKLOG and now - self.queue[0].sent > 25:
            self.room, self.calm_at = SHORT, now + 30
            self.begin(now)
        elif now > self.calm_at:
            self.room = 10**9
        super().review(now)

    def begin(self, now: int) -> None:
        self.expire(self.queue, now - 2)


class PatientThenDrain(PatientThenDump):
    """The same, but the backlog is served for as long as its MMEs wait."""

    def begin(self, now: int) -> None:
        pass


class Chosen(Policy):
    """The rules of release 0.8, for attaches alone, which are half of its calls. Its memory holds 4 s of them."""

    room, began, calm_at = 4 * RATE, 0, -1

    def shed(self, phone: Phone, now: int) -> None:
        self.overload(now)
        self.refuse(phone)

    def overload(self, now: int) -> None:
        self.began = now if now > self.calm_at else self.began
        self.calm_at = now + 45

    def review(self, now: int) -> None:
        if self.queue and now - self.queue[0].sent > (25 if len(self.queue) > 3 * RATE else PATIENCE - 1):
            self.overload(now)
        self.room = 4 * RATE if now > self.calm_at else 2 * RATE if now - self.began < 12 * SECOND else SHORT
        super().review(now)


class LateRefusals(Chosen):
    """The rules of journal/late-refusals.md: the backlog shrinks slowly, and refusals are held for longer and longer."""

    first, last = 0, -(10**9)

    def __init__(self, refuse: Refuse) -> None:
        super().__init__(refuse)
        self.late = deque[Phone]()

    def shed(self, phone: Phone, now: int) -> None:
        self.overload(now)
        self.first = now if now - self.last > 3 * SECOND else self.first
        self.last = now
        self.late.append(phone)

    def review(self, now: int) -> None:
        super().review(now)
        shrunk = (now - self.began) * EACH_TICK * 2 // 17
        self.room = 12 * RATE // 5 if now > self.calm_at else max(RATE, 12 * RATE // 5 - shrunk)
        self.expire(self.late, now - max(0, min(9 * SECOND // 5, (now - self.first - SECOND) // 5)))


class ChosenNewestFirst(Chosen):
    """The same, but once it is an overload, the newest go first. The others wait for a gap."""

    turned = False

    def review(self, now: int) -> None:
        super().review(now)
        self.turned = now <= self.calm_at or (self.turned and bool(self.queue))

    def take(self) -> Phone | None:
        return self.queue.pop() if self.turned and self.queue else super().take()


class LongQueue(Policy):
    """Always holds 1.5 s of work, and refuses the rest at once."""

    room = BACKLOG


class HoldAll(Policy):
    """Holds each AIR for 2.5 s, and serves the oldest."""

    room = 10**9


class NewestFirst(HoldAll):
    def take(self) -> Phone | None:
        return self.queue.pop() if self.queue else None


class BoundedNewestFirst(NewestFirst):
    """The same, in the memory for 3 s of work. What does not fit pushes the oldest out."""

    def review(self, now: int) -> None:
        while len(self.queue) > 2 * BACKLOG:
            self.refuse(self.queue.popleft())
        super().review(now)


class LastAttemptFirst(Policy):
    """Remembers each phone's failures, and of each tick's AIRs serves those with the most."""

    room = 10**9

    def review(self, now: int) -> None:
        self.queue = deque(sorted(self.queue, key=lambda phone: -phone.failures))
        while len(self.queue) > SHORT:
            self.refuse(self.queue.pop())


class Standby(Policy):
    """A short queue. Of the rest, so many for each that is served wait 2.5 s for idle time, and the others are refused at once."""

    each = 1

    def __init__(self, refuse: Refuse) -> None:
        super().__init__(refuse)
        self.standby, self.places = deque[Phone](), BACKLOG

    def held(self) -> int:
        return len(self.queue) + len(self.standby)

    def shed(self, phone: Phone, now: int) -> None:
        if self.places > 0:
            self.places -= 1
            self.standby.append(phone)
        else:
            self.refuse(phone)

    def take(self) -> Phone | None:
        return super().take() or (self.standby.popleft() if self.standby else None)

    def review(self, now: int) -> None:
        self.places = min(BACKLOG, self.places + self.each * EACH_TICK)
        self.expire(self.standby, now - PATIENCE)


def play(policy: type[Policy], work: int, over: int, window: int = 10**9, doic: bool = False) -> tuple[float, float]:
    """Returns when the last phone attached, and the most that the HSS held, both in seconds (of work).

    The MMEs have at most `window` AIRs open, and queue the others until the phone gives up. With `doic` they reject the share
    of phones that the HSS asks for, which it sets every 240 ms as the product does.
    """
    rng, due, times = random.Random(1), defaultdict[int, list[Phone]](list), list[int]()
    away, now, opened, most = work * RATE, 0, 0, 0
    passing, offered, refused = 1.0, 0, 0
    at_mme = deque[Phone]()

    def wake(phone: Phone, at: int) -> None:
        if at not in due:
            heapq.heappush(times, at)
        due[at].append(phone)

    def fail(phone: Phone) -> None:
        phone.failures = (phone.failures + 1) % 5
        wake(phone, now + (T3411 if phone.failures else T3402))

    def refuse(phone: Phone) -> None:
        nonlocal opened, refused
        opened, refused = opened - 1, refused + 1
        fail(phone)

    hss = policy(refuse)
    for _ in range(away):
        wake(Phone(), rng.randrange(over * SECOND))
    while away:
        if times and times[0] == now:
            arrivals = due.pop(heapq.heappop(times))
            rng.shuffle(arrivals)
            for phone in arrivals:
                phone.began = now
                at_mme.append(phone) if rng.random() < passing else fail(phone)
        while at_mme and now - at_mme[0].began >= T3410:
            fail(at_mme.popleft())
        while at_mme and opened < window:
            phone = at_mme.popleft()
            phone.sent, opened, offered = now, opened + 1, offered + 1
            hss.offer(phone, now)
        hss.review(now)
        served = sum(hss.take() is not None for _ in range(EACH_TICK))
        away, opened, most = away - served, opened - served, max(most, hss.held())
        if doic and now % 12 == 0:
            aim = passing * 1.1 * (offered - refused) / offered if refused and offered else passing * 1.5 + 0.05
            passing, offered, refused = max(0.05, min(1, aim, passing + 0.1)), 0, 0
        now += 1
    return now / SECOND, most / RATE


def bound(work: int, over: int, hold: float) -> float:
    """No HSS that holds an attempt for at most `hold` seconds is done sooner: it can work only while some phone may be trying."""
    left, end = float(work), 0.0
    for attempt in range(1000):
        start = attempt // 5 * 760 + attempt % 5 * 10
        begin, end = max(start, end), start + over + (attempt + 1) * hold
        if left <= end - begin:
            return max(over, begin + left)
        left -= end - begin
    raise ValueError(work)


CASES = [(8, 1), (15, 1), (25, 1), (15, 10), (25, 10), (45, 10), (55, 10), (90, 10), (170, 10), (90, 60)]
POLICIES = [PatientThenDump, PatientThenDrain, Chosen, LateRefusals, ChosenNewestFirst, Policy, LastAttemptFirst, Silence, LongQueue, Standby, BoundedNewestFirst, NewestFirst, HoldAll]


def row(name: str, cells: list[float]) -> None:
    print(f"{name:26}", *(f"{cell:7.0f}" for cell in cells), flush=True)


if __name__ == "__main__":
    print(f"{'seconds of work/over':26}", *(f"{work}/{over}".rjust(7) for work, over in CASES), "   held")
    for hold in (0, 2.5, 15):
        row(f"bound, holding {hold} s", [bound(work, over, hold) for work, over in CASES])
    for title, options in {"MMEs with no window": {}, "with DOIC": {"doic": True}, "with a window of 0.2 s of work": {"window": RATE // 5}}.items():
        print(title)
        for policy in POLICIES:
            runs = [play(policy, work, over, **options) for work, over in CASES]
            row(policy.__name__, [last for last, _ in runs] + [max(held for _, held in runs)])
