#!/usr/bin/env python3
"""Compares the ways to keep a given-up node from spoiling vectors. See journal/self-healing.md.

One replica's node hears no other site for long. The model tries every history of a site of 2 to 5
nodes: each sibling is with that node, on the far side of the cut, or down; the far side reaches the
other sites or not; and the node and its successor each restart or not. It counts histories, and
does not weigh them.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import product


@dataclass(frozen=True)
class History:
    nodes: int
    heard: int
    far: int
    far_side_is_linked: bool
    holder_restarts: bool
    successor_restarts: bool

    def is_rebuilt(self) -> bool:
        return self.far_side_is_linked and 2 * self.far >= self.nodes

    def shares_a_half(self) -> bool:
        """A successor begins on the other half of the INDs, and each restart changes halves."""
        return self.holder_restarts != self.successor_restarts


def unguarded(history: History) -> str:
    return "stale" if history.is_rebuilt() and history.shares_a_half() else "sound"


def other_half(history: History) -> str:
    """The successor keeps its half, so its crash forgets slots that it gives out again."""
    if history.is_rebuilt() and history.holder_restarts:
        return "stale"
    return "spoiled" if history.is_rebuilt() and history.successor_restarts else "sound"


def tenure(history: History) -> str:
    needed = history.nodes if history.holder_restarts else history.nodes // 2 + 1
    if history.heard + 1 >= needed:
        return unguarded(history)
    return "sound" if history.is_rebuilt() else "needless"


def histories(nodes: int) -> Iterator[History]:
    for places in product(("heard", "far", "down"), repeat=nodes - 1):
        for linked, holder, successor in product((False, True), repeat=3):
            yield History(nodes, places.count("heard"), places.count("far"), linked, holder, successor)


def main() -> None:
    ways: tuple[Callable[[History], str], ...] = (unguarded, other_half, tenure)
    print("nodes way         histories stale spoiled needless")
    for nodes, way in product(range(2, 6), ways):
        counts = Counter(map(way, histories(nodes)))
        figures = f"{counts.total():9} {counts['stale']:5} {counts['spoiled']:7} {counts['needless']:8}"
        print(f"{nodes:5} {way.__name__:11} {figures}")


if __name__ == "__main__":
    main()
