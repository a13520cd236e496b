"""What each request does to one subscriber, and what it is told, by the manual and TS 29.272 and 29.338."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from .. import diameter as d


class State(NamedTuple):
    mme: str | None = None
    enforces: bool = False
    sms: bool = False
    purged: bool = False
    barred: bool = False
    absent: bool = False
    full: bool = False
    waiting: bool = False
    registered: float = -math.inf
    """When the ULR that it rests on was sent."""

    def unregistered(self) -> "State":
        return self._replace(mme=None, enforces=False, sms=False, purged=False)

    def alerting(self) -> "State":
        return self._replace(absent=False, waiting=self.waiting and self.full)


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


UNDOING = {"register", "purge", "remove", "absent", "full"}


def by_itself(state: State) -> Iterator[State]:
    if state.barred and state.mme and not state.enforces:
        yield state.unregistered()


def outcomes(state: State, step: Step) -> Iterator[tuple[tuple[object, ...], State]]:
    """Each answer that is right in this state, with the state that follows."""
    serves, done = step.host == state.mme, (d.SUCCESS,)
    match step.action:
        case "register" if state.barred and not step.enforces:
            yield (d.NOT_ALLOWED,), state
        case "register":
            there = state._replace(mme=step.host, enforces=step.enforces, sms=True, purged=False)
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
            yield done, state.alerting()
        case "memory":
            yield done, state._replace(full=False).alerting()
        case "remove":
            yield done, state._replace(sms=False)
        case "absent":
            yield done, state._replace(absent=True, waiting=True)
        case "full":
            yield done, state._replace(full=True, absent=False, waiting=True)
        case "delivered":
            yield done, state._replace(full=False).alerting()
        case "query" | "text" if state.barred:
            yield (d.SERVICE_BARRED,), state
        case "query" | "text" if state.sms and not state.purged and not state.absent:
            yield (d.SUCCESS, state.mme, state.full), state
        case "query":
            yield (d.ABSENT, None, state.full), state
        case "text":
            yield (d.ABSENT, None, state.full), state._replace(absent=True, waiting=True)
        case "bar" | "unbar":
            yield (), state._replace(barred=step.action == "bar")
        case "detach":
            yield (), state.unregistered()
        case "show":
            yield (state.barred, state.mme, state.sms, state.purged, state.waiting), state
