"""Usage: fit.py SWITCHES WINDOWS FILE... Prints what each switch changes in a shard."""

import math
import statistics
import sys
from itertools import pairwise
from pathlib import Path

count, windows = int(sys.argv[1]), int(sys.argv[2])
nodes = [
    [[int(word) for word in line.split()] for line in Path(name).read_text().splitlines()]
    for name in sys.argv[3:]
]
nodes = [rows[-windows : -windows // 10] for rows in nodes if rows]
for column, title in (1, "share of the core"), (2, "ms beyond the round trip"):
    print(title, [statistics.median(row[column] for row in rows) / 1e6 for rows in nodes])
    for bit in range(count):
        # Differences of neighbouring windows leave out the host's slow changes.
        changes = [
            100 * flip * max(-0.5, min(0.5, math.log(two[column] / one[column])))
            for rows in nodes
            for one, two in pairwise(rows)
            if (flip := (two[0] >> bit & 1) - (one[0] >> bit & 1))
        ]
        error = statistics.stdev(changes) * math.sqrt(1.5 / len(changes))
        print(f"  switch {bit}: {statistics.mean(changes):+.1f}% ± {error:.1f}")
