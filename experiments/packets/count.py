"""Counts the TCP segments that each node of a lab's site b sends to other processes.

Usage: count.py LAB [SECONDS]
"""

import json
import re
import subprocess
import sys
import time
from pathlib import Path


def sent(lab: Path) -> dict[tuple[str, str, str], tuple[int, int]]:
    """All segments and those with data, by node and connection. Diameter is left out."""
    nodes = {path.read_text().split()[0]: path.stem for path in lab.glob("run/b-node*.pid")}
    sites = json.loads((lab / "lab.json").read_text())["sites"]
    diameter = {address.split(":")[-1] for site in sites for address in site["diameter"]}
    found = {}
    for line in subprocess.check_output(["ss", "-tinpHO"], text=True).splitlines():
        fields = dict(re.findall(r"\b(pid|segs_out|data_segs_out)[=:](\d+)", line))
        ours, theirs = line.split()[3:5]
        if fields.get("pid") in nodes and ours.split(":")[-1] not in diameter:
            counts = int(fields.get("segs_out", 0)), int(fields.get("data_segs_out", 0))
            found[nodes[fields["pid"]], ours, theirs] = counts
    return found


def main() -> None:
    lab = Path(sys.argv[1])
    before, start = sent(lab), time.monotonic()
    time.sleep(float(sys.argv[2]) if len(sys.argv) > 2 else 5)
    after = sent(lab)
    kept = before.keys() & after.keys()
    nodes = len({node for node, _, _ in kept})
    each = nodes * (time.monotonic() - start)
    segments, with_data = (sum(after[key][i] - before[key][i] for key in kept) / each for i in (0, 1))
    print(f"a node: connections={len(kept) / nodes:.0f} segments_per_s={segments:.0f} with_data={with_data:.0f}")


main()
