"""What a lab's background `hss load` found. It is killed, so all that it tells is a running count each second."""

import re

from .verdicts import Verdicts


def _numbers(pattern: str, text: str) -> list[int]:
    return [int(number.replace(",", "")) for number in re.findall(pattern, text, re.MULTILINE)]


def failures(output: str) -> list[int]:
    """In each second."""
    return _numbers(r"^ *\d+ s .* failed ([\d,]+)", output)


def served(output: str) -> int:
    return sum(_numbers(r"(?:AIR|ULR|SRR) +([\d,]+)/s p99", output))


def check(text: str, verdicts: Verdicts) -> None:
    """Each second is one check, which fails if the count has risen."""
    found, failed = 0, failures(text)
    verdicts.notes.append(
        f"the background load: {sum(failed)} requests failed, in {sum(map(bool, failed))} of {len(failed)} seconds"
    )
    for line in text.splitlines():
        if match := re.search(r"VIOLATIONS (\d+)", line):
            verdicts.hold("load", int(match[1]) <= found, line.strip())
            found = max(found, int(match[1]))
        elif re.match(r" *\d+ s ", line):
            verdicts.hold("load", True)
