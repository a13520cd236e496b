"""Prints where the sampled attaches waited: python3 stages.py FOLDER SECONDS."""

import bisect
import collections
import pathlib
import statistics
import struct
import sys

events = sorted(
    (*event, file.name.split("-")[0])
    for file in pathlib.Path(sys.argv[1]).iterdir()
    for event in struct.iter_unpack("<4q", file.read_bytes())
    if event[0]
)
ulrs = [e[0] for e in events if e[1] == 1]
end = ulrs[len(ulrs) * 97 // 100]
begin = end - int(sys.argv[2]) * 10**9
times: dict[tuple[int, int, str], list[int]] = collections.defaultdict(list)
by_imsi: dict[int, list[tuple]] = collections.defaultdict(list)
for event in events:
    nanos, kind, place, imsi, node = event
    (by_imsi[imsi].append(event) if imsi else times[kind, place, node].append(nanos))


def following(kind: int, event: tuple, nanos: int) -> int:
    some = times[kind, event[2], event[4]]
    return some[bisect.bisect_left(some, nanos)]


def stages(seen: list[tuple], at: int) -> dict[str, float]:
    def find(kind: int, node: str | None = None) -> tuple:
        return next(e for e in seen[at:] if e[1] == kind and node in (None, e[4]))

    air, home = seen[at], seen[at][4]
    ulr, ordered, stored = find(1, home), find(3), find(4)
    forwarded = ordered[4] != home
    sealed, resealed = following(7, ordered, ordered[0]), following(7, stored, stored[0])
    steps = {
        "AIR: to its shard": find(12, home)[0],
        "AIR: back to the agent": find(16, home)[0],
        "AIA: its write": following(9, find(16, home), find(16, home)[0]),
        "the MME, and the ULR's read": ulr[0],
        "ULR: to its shard": find(2, home)[0],
        "to the owner": ordered[0],
        "the owner's batch": sealed,
        "its flush": following(8, ordered, sealed),
        "to the follower": stored[0],
        "the follower's batch": resealed,
        "the follower's flush": following(8, stored, resealed),
        "until it is applied": find(5, home)[0],
        "back to the agent": find(6, home)[0],
        "ULA: its write": following(9, find(6, home), find(6, home)[0]),
    }
    waits, last = {}, air[0]
    for name, nanos in steps.items():
        crosses = name in ("to the follower", "to the owner" if forwarded else "until it is applied")
        waits[name], last = (nanos - last) / 1e6 - (30 if crosses else 0), nanos
    return waits


attaches = []
for seen in by_imsi.values():
    for at, event in enumerate(seen):
        alone = [e[1] for e in seen if abs(e[0] - event[0]) < 10**9 and e[1] in (1, 11)] == [11, 1]
        if event[1] == 11 and begin < event[0] < end and alone:
            try:
                attaches.append(stages(seen, at))
            except (StopIteration, IndexError):
                pass  # The rings had not kept all its events.
attaches.sort(key=lambda waits: sum(waits.values()))
count = len(attaches)
groups = [attaches[count * 4 // 10 : count * 6 // 10], attaches[count * 9 // 10 : count * 99 // 100], attaches[count * 99 // 100 :]]
print(count, "attaches; mean ms of the middle fifth, the 90th to 99th percentile, the slowest 1%, and one at the 99th")
for name in attaches[0]:
    means = [statistics.mean(waits[name] for waits in group) for group in groups]
    print(f"{name:30}", *(f"{ms:6.1f}" for ms in [*means, attaches[count * 99 // 100][name]]))
print(f"{'all':30}", *(f"{statistics.mean(sum(w.values()) for w in group):6.1f}" for group in groups))
slices = collections.Counter(e[2] for e in events if e[1] == 10 and begin < e[0] < end)
print("turns by slices:", sorted(slices.items()))
