"""Adds up the generators' reports of one run. Waits are those of the worst generator.

Usage: summary.py [--every SECONDS] REPORT.json...
"""

import argparse
import json
from pathlib import Path


def line(tallies: list[dict[str, float]], seconds: float) -> str:
    count, failed, on_time = (sum(one[key] for one in tallies) for key in ("count", "failed", "onTime"))
    waits = " / ".join(f"{max(one[key + 'Millis'] for one in tallies):.0f}" for key in ("p50", "p99", "p999"))
    return f"{count / seconds:10,.0f}/s  failed {failed:10,}  on time {on_time / max(count, 1):7.2%}  {waits} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--every", type=int, help="also list the attaches that ended in each such span")
    parser.add_argument("reports", type=Path, nargs="+")
    options = parser.parse_args()
    reports = [json.loads(path.read_text()) for path in options.reports]
    for phases in zip(*(report["phases"] for report in reports)):
        if phases[0]["name"] in ("steady", "stress", "after"):
            late = max(phase["traffic"]["lateness"]["p99Millis"] for phase in phases)
            stolen = " ".join(f"{phase['stolenPercent']:.0f}" for phase in phases)
            print(f"{phases[0]['name']}: written {late:.0f} ms late at p99; % stolen: {stolen}")
            for kind in phases[0]["traffic"]["requests"]:
                tallies = [phase["traffic"]["requests"][kind]["all"] for phase in phases]
                print(f"  {kind:10}", line(tallies, phases[0]["seconds"]))
    if options.every:
        for first in range(0, max(len(report["seconds"]) for report in reports), options.every):
            seconds = [second["ended"] for report in reports for second in report["seconds"][first : first + options.every]]
            if tallies := [second["ATTACH"] for second in seconds if "ATTACH" in second]:
                print(f"  {first:8} s", line(tallies, options.every))
    for verdicts in zip(*(report["verdicts"] for report in reports)):
        checks, violations = (sum(one[key] for one in verdicts) for key in ("checks", "violations"))
        if checks:
            print(f"{verdicts[0]['promise']}: {violations} violations in {checks:,}")


main()
