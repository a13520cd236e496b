"""The record of a run: gzipped lines of JSON, each `[kind, seconds, fields...]`. README.md lists them."""

import functools
import gzip
import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

FORMAT = 2
SITES = "abc"
# For 12 s a cancel that may be on its way blocks its MME, whose ULR then waits a second for the refusal.
BLOCK_SECONDS = 13
# A site that is silent has been suspended after this time.
SUSPENSION_SECONDS = 62
# The followers' profile goes from the first rate to the second, and another is then edited for this long.
OLD_DOWNLINK, NEW_DOWNLINK, EDIT_SECONDS = 1_000_000, 2_000_000, 15
# The time between two looks at the alarms
SURVEY_SECONDS = 0.5
HUNG_UP = "the audit hung up"
Event = list[Any]
Outcome = Literal["works", "fails", "waives nothing", "is finalized", "either"]
"""What should come of an operator's command."""


@dataclass
class Plan:
    """Which subscribers a run uses for what, as indexes of test subscribers."""

    key_seed: int
    first: int
    count: int
    scratch: int
    """The first of the subscribers that the run creates itself."""

    def part(self, name: str) -> range:
        return self._parts[name]

    @functools.cached_property
    def _parts(self) -> dict[str, range]:
        end = self.first + self.count
        middle = self.first + self.count * 2 // 5
        return {
            "hot": range(self.first, self.first + 1),
            "contended": range(self.first + 1, self.first + 5),
            "phones": range(self.first + 5, self.first + 105),
            "races": range(self.first + 105, middle),
            "ledger": range(middle, end),
            "loaded": range(self.first, end),
            "churn": range(self.scratch, self.scratch + 8),
            "behind": range(self.scratch + 10, self.scratch + 14),
            "created": range(self.scratch + 100, self.scratch + 69_000),
            "late": range(self.scratch + 69_000, self.scratch + 70_000),
            "stories": range(self.scratch + 70_000, self.scratch + 95_000),
            "debts": range(self.scratch + 95_000, self.scratch + 98_000),
            "followers": range(self.scratch + 98_000, self.scratch + 100_000),
        }

    @property
    def profile(self) -> str:
        """That of the followers."""
        return f"audit-{self.scratch}"


@dataclass
class Fault:
    """It began between `start` and `sure`, and held until `until` at least. Sites are letters."""

    name: str
    start: float
    until: float
    sure: float = 0
    split: bool = False
    alone: str = ""
    stopped: str = ""
    restarted: str = ""
    rebuilt: str = ""
    impaired: str = ""
    """Sites whose links work only in part."""
    partial: bool = False
    """Whether it restarted only some of a site's nodes."""
    harmless: bool = False
    """Whether the manual says that it fails no request."""
    overloaded: bool = False
    """Whether others send more than the sites can serve."""
    crashes: dict[str, float] = field(default_factory=dict)
    """When each site's nodes were killed, where that is known to the millisecond."""
    peers: list[str] = field(default_factory=list)
    """The hosts of MMEs that were stopped, or had a bad path."""

    @property
    def out(self) -> set[str]:
        return set(self.stopped + self.alone + self.impaired)

    def __str__(self) -> str:
        return f"{self.name} of {''.join(sorted(self.out)) or '-'}, {self.start:.3f}..{self.until:.3f}"


@dataclass
class Recorder:
    path: Path
    began: float = field(default_factory=time.monotonic)

    def __post_init__(self) -> None:
        self._file = gzip.open(self.path, "xt", compresslevel=1)  # noqa: SIM115

    def now(self) -> float:
        return round(time.monotonic() - self.began, 6)

    def note(self, kind: str, *fields: object) -> None:
        self._file.write(json.dumps([kind, self.now(), *fields]) + "\n")

    def close(self) -> None:
        self._file.close()


def records_in(folder: Path) -> list[Path]:
    return sorted(folder.glob("run-*.jsonl.gz"))


def next_record_in(folder: Path) -> Path:
    return folder / f"run-{len(records_in(folder)) + 1:03}.jsonl.gz"


def load_log_of(path: Path) -> Path:
    """Where the output of the background load lies, for a record from a lab."""
    return path.with_name(path.name.replace(".jsonl.gz", ".load.log"))


def ims_record_of(path: Path) -> Path:
    """Where the record of the S-CSCFs lies."""
    return path.with_name(path.name.replace("run-", "ims-"))


def read(path: Path, *kinds: str) -> Iterator[Event]:
    """The events of these kinds, or all. A run that was killed is read as far as it goes."""
    prefixes = tuple(f'["{kind}"' for kind in kinds) or ("[",)
    with gzip.open(path, "rt") as lines:
        try:
            yield from (json.loads(line) for line in lines if line.startswith(prefixes))
        except EOFError:
            return
