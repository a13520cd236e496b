"""What each request does to one subscriber, and what it is told, by the manual and TS 29.272 and 29.338."""

import math
from collections.abc import Iterator
from typing import Literal, NamedTuple

from .. import diameter as d

RETURNED, HAS_MEMORY = 1, 2
NEWS_SECONDS = 70
Sighting = Literal["none", "attach", "move", "again", "unsure"]
"""How the serving MME came to see the phone last."""


class State(NamedTuple):
    mme: str | None = None
    enforces: bool = False
    sms: bool = False
    purged: bool = False
    barred: bool = False
    absent: bool = False
    full: bool = False
    waiting: frozenset[str] = frozenset()
    registered: float = -math.inf
    """When the ULR that it rests on was sent."""
    news: int = 0
    """What an MME has said that a report of a failed text may be older than: RETURNED or HAS_MEMORY."""
    heard: float = -math.inf
    """When the last ULR or NOR was sent."""

    sighting: Sighting = "none"

    @property
    def reachable(self) -> bool:
        return self.sms and not self.purged and not self.absent

    def sighted_at(self, host: str) -> Sighting:
        """What a ULR makes of it. The manual leaves open how a move counts after a return or a detach."""
        if host == self.mme:
            return "again"
        if self.sighting == "none":
            return "attach"
        return "move" if self.sighting == "attach" and self.mme else "unsure"

    def unregistered(self) -> "State":
        return self._replace(mme=None, enforces=False, sms=False, purged=False)

    def hearing(self, news: int, time: float) -> "State":
        return self._replace(news=max(news, self.news), heard=max(time, self.heard))

    def alerting(self) -> "State":
        return self._replace(absent=False, waiting=self.waiting if self.full else frozenset())


class Step(NamedTuple):
    """One transmission. With no `told`, it may take effect at any later time, or never."""

    start: float
    end: float
    action: str
    host: str
    told: tuple[object, ...] | None
    first_sent: float
    latest: float
    """It undoes no registration whose ULR was sent after this."""
    copy: bool = False
    enforces: bool = False
    tried: str | None = None
    finalized: bool = True
    """If not, it may meet the rules of either level."""


UNDOING = {"register", "purge", "remove", "absent", "full"}


def by_itself(state: State) -> Iterator[State]:
    if state.barred and state.mme and not state.enforces:
        yield state.unregistered()


def owed_alerts(before: State, after: State) -> frozenset[str]:
    """The centres that leave the list, or join it by a report that is doubted."""
    return before.waiting ^ after.waiting if after.reachable and not after.full else before.waiting - after.waiting


def outcomes(state: State, step: Step) -> Iterator[tuple[tuple[object, ...], State]]:
    """Each answer that is right in this state, with the state that follows."""
    serves, done = step.host == state.mme, (d.SUCCESS,)
    waiting = state.waiting | {step.host}
    match step.action:
        case "register" if state.barred and not step.enforces:
            yield (d.NOT_ALLOWED,), state
        case "register":
            there = state._replace(mme=step.host, enforces=step.enforces, sms=True, purged=False)
            there = there.hearing(RETURNED, step.first_sent)._replace(sighting=state.sighted_at(step.host))
            yield (
                (d.SUCCESS, state.barred),
                there._replace(registered=max(step.first_sent, state.registered)).alerting(),
            )
            if step.copy and serves:
                yield (d.SUCCESS, state.barred), state
        case "purge":
            yield (d.SUCCESS, serves), state._replace(purged=state.purged or serves)
        case "present" | "memory" | "remove" if not serves:
            yield (d.UNKNOWN_NODE,), state
        case "present":
            yield done, state.hearing(RETURNED, step.start)._replace(sighting="again").alerting()
        case "memory":
            yield done, state.hearing(HAS_MEMORY, step.start)._replace(full=False, sighting="again").alerting()
        case "remove":
            yield done, state._replace(sms=False)
        case "absent" | "full" if step.tried and state.mme not in (None, step.tried):
            yield (d.SUCCESS, state.mme) if state.reachable else done, state._replace(waiting=waiting)
        case "absent" | "full":
            full = step.action == "full"
            if full and not state.mme:  # From level 8 on, it may be of a former SIM.
                yield done, state._replace(waiting=waiting)
                if step.finalized:
                    return
            doubted = state.sms and not state.purged and state.news >= (HAS_MEMORY if full else RETURNED)
            sighting = state.sighting if step.tried and not full else "again"
            if doubted and sighting in ("again", "unsure"):
                yield done, state._replace(waiting=waiting)
            if not doubted or sighting != "again" or step.end > state.heard + NEWS_SECONDS:
                news = min(state.news, RETURNED) if full else 0
                yield done, state._replace(full=state.full or full, absent=not full, waiting=waiting, news=news)
        case "delivered":
            delivered = state._replace(full=False).alerting()
            if not state.news:  # From level 8 on, a report of an absence may be older than this text.
                yield done, delivered._replace(news=RETURNED, sighting="unsure")
            if state.news or not step.finalized:
                yield done, delivered
        case "query" | "text" if state.barred:
            yield (d.SERVICE_BARRED,), state
        case "query" | "text" if state.reachable:
            yield (d.SUCCESS, state.mme, state.full), state
        case "query":
            yield (d.ABSENT, None, state.full), state
        case "text":
            yield (d.ABSENT, None, state.full), state._replace(absent=True, waiting=waiting)
        case "bar" | "unbar":
            yield (), state._replace(barred=step.action == "bar")
        case "detach":
            yield (), state.unregistered()
        case "show":
            yield (state.barred, state.mme, state.sms, state.purged, state.waiting), state
