"""Linearizability of one register, by carrying every possible state forward through time."""

import math
from typing import NamedTuple

UNKNOWN = "?"


class Operation(NamedTuple):
    """A write with no end may take effect at any later time, once, or never."""

    start: float
    end: float
    value: str | None
    writes: bool
    delay: float = 0
    """It adds to this write's allowance."""


class _State(NamedTuple):
    value: str | None
    written: float
    done: frozenset[int]


def first_misfit(operations: list[Operation], allowance: float = math.inf) -> Operation | None:
    """The first operation that fits no order. No write may replace one that began over `allowance` after it."""
    points = [(op.start, False, n) for n, op in enumerate(operations)]
    points += [(op.end, True, n) for n, op in enumerate(operations) if op.end < math.inf]
    states = {_State(UNKNOWN, -math.inf, frozenset())}
    begun: set[int] = set()
    doubtful: list[int] = []

    def steps(state: _State) -> list[_State]:
        reads = [n for n in begun - state.done if not operations[n].writes]
        if seen := [n for n in reads if operations[n].value == state.value]:
            return [state._replace(done=state.done.union(seen))]
        following = [state._replace(value=operations[n].value) for n in reads if state.value == UNKNOWN]
        writes = [n for n in begun - state.done if operations[n].writes]
        # A doubtful write matters only just before a read that needs it. The oldest that may go will do.
        for value in {operations[n].value for n in reads}:
            usable = (n for n in doubtful if n not in state.done and operations[n].value == value and may(state, n))
            writes += [n for n in (next(usable, None),) if n is not None]
        for n in writes:
            if may(state, n):
                following.append(_State(operations[n].value, operations[n].start, state.done | {n}))
        return following

    def may(state: _State, n: int) -> bool:
        return (
            operations[n].value == state.value or state.written <= operations[n].start + operations[n].delay + allowance
        )

    for _, ends, n in sorted(points):
        if not ends:
            doubtful.append(n) if operations[n].end == math.inf else begun.add(n)
            continue
        reached, frontier, fits = set(states), list(states), set()
        while frontier:
            state = frontier.pop()
            if n in state.done:
                fits.add(state._replace(done=state.done - {n}))
            else:
                new = set(steps(state)) - reached
                reached |= new
                frontier += new
        if not fits:
            return operations[n]
        begun.remove(n)
        states = _least_spent(fits, begun)
    return None


def _least_spent(states: set[_State], begun: set[int]) -> set[_State]:
    """Drops each state that differs from another only by having used more of the doubtful writes."""
    kept: dict[tuple[str | None, float, frozenset[int]], list[_State]] = {}
    for state in sorted(states, key=lambda each: len(each.done)):
        alike = kept.setdefault((state.value, state.written, state.done & begun), [])
        if not any(other.done <= state.done for other in alike):
            alike.append(state)
    return {state for alike in kept.values() for state in alike}
