"""What each reader of the change feed heard."""

import json
import re
from collections import Counter
from datetime import datetime
from typing import Any

from ...checks.verdicts import Verdicts
from ..readers import READERS
from .log import Log
from .registers import CAP, Key, Registers, possible, rate_in, visit_in

_SECRET = re.compile(r'"(k|opc?|sqn|nextSeq)":|"[0-9a-fA-F]{32,}"')


def check(log: Log, registers: Registers, verdicts: Verdicts) -> None:
    readers = {name: _Reader(log, registers, verdicts, bool(include)) for name, (include, *_) in READERS.items()}
    for time, name, *fields in sorted(log.notes["resumed"] + log.notes["line"], key=lambda note: note[0]):
        verdicts.run = f"reader {name}"
        match fields:
            case [text]:
                verdicts.hold("feed_secrets", not _SECRET.search(text), text)
                readers[name].take(time, json.loads(text))
            case _:
                readers[name].resume()
    for name, reader in readers.items():
        verdicts.run = f"reader {name}"
        reader.check_events()
        verdicts.notes.append(f"reader {name}: {dict(reader.counts)}")
    verdicts.run = ""


class _Reader:
    def __init__(self, log: Log, registers: Registers, verdicts: Verdicts, registrations: bool) -> None:
        self._log, self._registers, self._verdicts = log, registers, verdicts
        self.counts: Counter[str] = Counter()
        kinds = ("rate", "cap") + ("mme", "visit") * registrations
        used = (key for key, operations in registers.operations.items() if any(each.value for each in operations))
        self._keys = [key for key in used if key[0] in kinds]
        self._mirror: dict[Key, str | None] = {}
        self._heard: set[tuple[Key, str | None]] = set()
        self._indexes: dict[tuple[str, str], int] = {}
        self._saved_indexes = dict(self._indexes)
        self._unbroken: list[list[float]] = [[]]
        """The times of completeAt, in runs with no `behind` or `reset` among them. Each begins as its catching up ends."""

    def resume(self) -> None:
        self.counts["resumed"] += 1
        self._indexes = dict(self._saved_indexes)

    def take(self, time: float, line: dict[str, Any]) -> None:
        self.counts[line["type"]] += 1
        values: dict[Key, str | None] = {}
        match line:
            case {"type": "reset"}:
                self._mirror, self._indexes = {}, {}
                self._unbroken.append([])
            case {"type": "behind"}:
                self._unbroken.append([])
            case {"type": "cursor"}:
                self._saved_indexes = dict(self._indexes)
                if "completeAt" in line:
                    complete = datetime.fromisoformat(line["completeAt"]).timestamp() - self._log.notes["drill"][0][1]
                    self._unbroken[-1].append(complete if self._unbroken[-1] else time)
                    self._check_state(complete, time)
            case {"type": "subscriber", "imsi": imsi}:
                values = {("rate", int(imsi[5:])): rate_in(line.get("subscriber", {}))}
            case {"type": "registration", "imsi": imsi, "mme": mme}:
                values = {("mme", int(imsi[5:])): mme, ("visit", int(imsi[5:])): visit_in(line)}
            case {"type": "item" | "catalogue"} if cap := re.search(r'"maxDownlink": (\d+)', json.dumps(line)):
                values = {CAP: cap[1]}
        self._mirror |= values
        self._heard.update(values.items())
        if "imsi" in line:
            last = self._indexes.get(subject := (line["type"], line["imsi"]), 0)
            self._verdicts.hold("feed_order", line["index"] >= last, time, last, line)
            self._indexes[subject] = line["index"]

    def _check_state(self, complete: float, now: float) -> None:
        if any(restore.folder_end < now and complete < restore.ended for restore in self._log.restores):
            return
        mirror, life = self._mirror, self._registers.life
        wrong = [key for key in self._keys if mirror.get(key) not in possible(life(key, now), complete, now)]
        self._verdicts.hold("feed_state", not wrong, complete, now, [(key, mirror.get(key)) for key in wrong[:5]])

    def check_events(self) -> None:
        for run in filter(None, self._unbroken):
            for key in (key for key in self._keys if key[0] != "mme"):
                for write in self._registers.operations[key]:
                    if write.writes and write.value and run[0] < write.start and write.end < run[-1]:
                        self._verdicts.hold("feed_events", (key, write.value) in self._heard, key, write)
