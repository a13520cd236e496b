"""Says what a machine did between two times, from the lines that `machine.py watch` printed.

Usage: usage.py WATCH.log FROM TO, in Unix seconds, or negative for seconds before the last line
"""

import json
import sys
from pathlib import Path

samples = [json.loads(line) for line in Path(sys.argv[1]).read_text().splitlines()]
begin, end = (float(word) + (samples[-1]["time"] if float(word) <= 0 else 0) for word in sys.argv[2:4])
span = [sample for sample in samples if begin <= sample["time"] <= end]
first, last = span[0], span[-1]
seconds = last["time"] - first["time"]
ticks = [after - before for before, after in zip(first["host"], last["host"])]
states = zip("user nice system idle iowait irq softirq steal".split(), ticks)
threads = {name: (count - first["threads"].get(name, 0)) / seconds for name, count in last["threads"].items()}
# The kernel renames its workers, so their ticks cannot be followed by name.
threads = {name: share for name, share in threads.items() if not name.startswith("kworker")}
sent = {name: (count - first["bytes_sent"][name]) / seconds / 1e6 for name, count in last["bytes_sent"].items()}
print(f"{seconds:.0f} s, % of the machine:", *(f"{name} {100 * count / sum(ticks):.1f}" for name, count in states if count))
print("% of a core:", *(f"{name} {share:.0f}" for name, share in sorted(threads.items()) if share >= 3))
print("MB/s sent:", *(f"{name} {rate:.0f}" for name, rate in sent.items() if rate >= 1), end="; ")
print(*(f"{key}/s {(last[key] - first[key]) / seconds:.0f}" for key in ("segments", "retransmitted")), end="; ")
print(*(f"least {key} {min(sample[key] for sample in span) / 1e9:.1f} GB" for key in ("memory_free", "disk_free")))
