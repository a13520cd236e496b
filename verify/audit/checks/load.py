"""What a lab's background `hss load` found. It is killed, so all that it tells is a running count each second."""

import re
from pathlib import Path

from .verdicts import Verdicts


def check(log: Path, verdicts: Verdicts) -> None:
    """Each second is one check, which fails if the count has risen."""
    found = 0
    for line in log.read_text().splitlines():
        if match := re.search(r"VIOLATIONS (\d+)", line):
            verdicts.hold("load", int(match[1]) <= found, line.strip())
            found = max(found, int(match[1]))
        elif re.match(r" *\d+ s ", line):
            verdicts.hold("load", True)
