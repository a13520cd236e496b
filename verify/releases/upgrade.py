"""Upgrades the lab of a release before 0.7.0, restores its backup, and exits 1 if anything was lost."""

import argparse
import collections
import contextlib
import itertools
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from audit.sim import imsi_of

from .lab import GOLD, SITES, THIS_RELEASE, Lab, wait_until
from .mme import Mme

SHAPE = "--partitions 16 --shards 2 --agent-threads 1"
RATES = "--air 1200 --ulr 500 --srr 200 --mmes 12 --threads 1"


class Upgrade:
    def __init__(self, work: Path, earlier: Path, loaded: int = 20_000, shape: str = SHAPE, rates: str = RATES) -> None:
        self.loaded = loaded  # Those of 'hss load'. Ours follow.
        self.ours = range(loaded, loaded + 160)
        self.newcomers = range(self.ours.stop, self.ours.stop + 5000)
        self.shape, self.rates = shape, rates
        self.work, self.lab = work, Lab(work / "lab", earlier)
        self.backup = work / "earlier.backup"
        self.sqns: dict[int, list[int]] = collections.defaultdict(list)
        self.serving: dict[int, str] = {}
        self.owed: dict[str, set[str]] = collections.defaultdict(set)
        self.deleted: set[int] = set()
        self.passed = True

    def report(self, kept: bool, what: str) -> None:
        print("kept  " if kept else "BROKEN", what, flush=True)
        self.passed &= kept

    def live(self, subscribers: range, first_mme: str) -> None:
        """All register at an MME that then goes away. Half move on, and some are changed or deleted."""
        with contextlib.closing(Mme(self.lab, first_mme, 0)) as gone:
            for index in subscribers:
                self.sqns[index] += gone.sqns(index)
                wait_until("a ULR succeeds", lambda: gone.register(index))
                self.serving[index] = gone.host
        with contextlib.closing(Mme(self.lab, "next", 1)) as following:
            for index in subscribers[::2]:
                self.sqns[index] += following.sqns(index)
                wait_until("a ULR succeeds", lambda: following.register(index))
                self.serving[index] = following.host
                self.owed[first_mme].add(imsi_of(index))
        for index in subscribers[1::16]:
            self.lab.api(f"subscribers/{imsi_of(index)}", "DELETE")
            self.owed[first_mme].add(imsi_of(index))
            self.deleted.add(index)
            del self.serving[index]
        for index in subscribers[3::16]:
            change = {"profile": "gold", "staticAddresses": {"internet": f"10.45.0.{index - self.loaded}"}}
            self.lab.api(f"subscribers/{imsi_of(index)}", "PATCH", change)

    def fill(self) -> None:
        """Half of the history is in snapshots, and half in the log."""
        self.lab.hss(f"lab up --subscribers {self.newcomers.stop} {self.shape}")
        self.lab.api("profiles/gold", "PUT", GOLD)
        self.live(self.ours[:80], "early")
        self.lab.write_snapshots()
        self.live(self.ours[80:], "late")
        self.lab.hss("backup", self.backup)

    def subscribers(self, lab: Lab, *state: str) -> dict[str, Any]:
        found, query = {}, ""
        while True:
            page = lab.api(f"subscribers?limit=10000{query}")
            for each in page["subscribers"]:
                fields = [each.get(name) for name in ("msisdn", "amf", "profile", "barred", "staticAddresses")]
                ours = int(each["imsi"][5:]) in self.ours
                found[each["imsi"]] = fields + [each["state"].get(name) for name in state if ours]
            if not page.get("next"):
                return found
            query = f"&cursor={page['next']}"

    def attach_until(self, done: threading.Event, site: int) -> None:
        """One that was refused is left for the next newcomer, so each has one ULR at most."""
        newcomers, known = iter(self.newcomers[site::3]), itertools.cycle(self.serving.copy())
        while not done.wait(0.2):
            with contextlib.suppress(OSError), contextlib.closing(Mme(self.lab, f"busy{site}", site)) as mme:
                while not done.wait(0.1):
                    index = next(known)
                    self.sqns[index].extend(mme.sqns(index))
                    if (index := next(newcomers, 0)) and mme.register(index):
                        self.serving[index] = mme.host

    @contextlib.contextmanager
    def traffic(self, seconds: int) -> Iterator[None]:
        rates = f"load --subscribers {self.loaded} {self.rates} --warm-up 5 --report {self.work}"
        output = self.work / "load.log"
        with output.open("w") as log:
            load = subprocess.Popen(self.lab.command(f"{rates} --seconds {seconds}"), stdout=log, stderr=log)
        done = threading.Event()
        threads = ThreadPoolExecutor(3)
        mmes = [threads.submit(self.attach_until, done, site) for site in range(3)]
        try:
            time.sleep(15)
            yield
            self.report(load.poll() is None, "the load outlasted the upgrade")
            load.wait()
            print(*(line for line in output.read_text().splitlines() if not line.endswith("failed 0")), sep="\n")
            self.report(load.returncode == 0, "every promise that 'hss load' checks")
        finally:
            load.kill()
            done.set()
            threads.shutdown()
        for mme in mmes:
            mme.result()

    def is_ready(self, site: int) -> bool:
        """The changelog's test for going on to the next site."""
        with contextlib.suppress(OSError):
            row = self.lab.api("status", site=site)["sites"][site]
            shards = all(shard["reachable"] for shard in row["shards"])
            return shards and row["recovering"] == 0 and row["state"] == ("SERVING" if site else "ISOLATED")
        return False

    def has_suspended(self) -> bool:
        """An operator may well take that long."""
        return any(alarm["name"] == "SUSPENDED" for alarm in self.lab.api("status")["alarms"])

    def upgrade(self, load_seconds: int) -> None:
        puts_off_suspension = load_seconds and self.lab.can_suspend()
        if puts_off_suspension:
            self.lab.suspend_after(86_400)
        self.lab.launcher = THIS_RELEASE
        if not load_seconds:
            self.lab.hss("lab down")
            self.lab.hss("lab up")
            self.lab.finalize()
            return
        with self.traffic(load_seconds):
            for site, name in enumerate(SITES):
                if name == SITES[1] and puts_off_suspension:
                    time.sleep(65)  # By default, the first site would be suspended by now.
                if name == SITES[-1] and not puts_off_suspension:
                    wait_until("the last site is suspended", self.has_suspended)
                began = time.monotonic()
                self.lab.stop(name)
                self.lab.hss("lab start", name)
                wait_until(f"site {name} is ready", lambda: self.is_ready(site))
                print(f"site {name} took {time.monotonic() - began:.0f} s", flush=True)
        if puts_off_suspension:
            self.lab.suspend_after(60)
        self.lab.finalize()

    def check_registrations(self) -> None:
        """Every one from before the upgrade, and one in five of those made during it."""
        asked = [index for index in self.serving if index in self.ours or index % 5 == 0]

        def count_wrong(site: int) -> int:
            with contextlib.closing(Mme(self.lab, "asking", site)) as centre:
                return sum(centre.serving_mme(index) != self.serving[index] for index in asked[site::3])

        wrong = sum(map(count_wrong, range(3)))
        self.report(not wrong, f"SRRs name the MME of {len(asked)} registrations, {wrong} wrongly")

    def check_cancels(self, name: str) -> None:
        owed = self.owed[name]
        with contextlib.closing(Mme(self.lab, name, 2)) as mme:
            with contextlib.suppress(TimeoutError):
                wait_until("the cancels have come", lambda: mme.cancelled >= owed, 60)
            self.report(mme.cancelled == owed, f"{len(mme.cancelled)} cancels came to {name}, of {len(owed)} owed")

    def check_sqns(self, lab: Lab) -> None:
        for site in range(3):
            with contextlib.closing(Mme(lab, "fresh", site)) as mme:
                for index in set(self.ours) - self.deleted:
                    wait_until("an AIR succeeds", lambda: self.fetch(mme, index))
        issued = sum(map(len, self.sqns.values()))
        repeats = issued - sum(len(set(sqns)) for sqns in self.sqns.values())
        self.report(not repeats, f"{repeats} of {issued} SQNs repeat")

    def fetch(self, mme: Mme, index: int) -> bool:
        """An SQN that no client saw may have been issued too, so each must be above all of its IND."""
        sqns = mme.sqns(index)
        if sqns and any(earlier >= sqns[0] for earlier in self.sqns[index] if earlier % 32 == sqns[0] % 32):
            self.report(False, f"{imsi_of(index)} got the stale SQN {sqns[0]}")
        self.sqns[index] += sqns
        return bool(sqns)

    def run(self, load_seconds: int) -> None:
        restored = Lab(self.work / "restored", THIS_RELEASE)
        state = "mme", "registeredForSms", "purged"
        try:
            self.fill()
            before, stored = self.subscribers(self.lab, *state), self.subscribers(self.lab)
            self.upgrade(load_seconds)
            self.report(self.subscribers(self.lab, *state) == before, f"{len(before)} subscribers read as before")
            self.check_registrations()
            for name in self.owed:
                self.check_cancels(name)
            self.check_sqns(self.lab)
            self.report(" 0 differ" in self.lab.hss("audit"), "the sites agree")
            self.lab.hss("lab down")

            restored.hss(f"lab up --subscribers 0 {self.shape}")
            restored.close_for_restore()
            restored.hss("restore --key", self.lab.deployment / "authority/backup.key", self.backup)
            restored.open()
            self.report(self.subscribers(restored) == stored, f"the backup gives {len(stored)} subscribers back")
            self.check_sqns(restored)
        finally:
            for lab in self.lab, restored:
                subprocess.run(lab.command("lab destroy"), capture_output=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", type=Path, help="the earlier release's bin/hss")
    parser.add_argument("--load", type=int, default=200, help="seconds of load; 0 stops all sites at once instead")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as work:
        upgrade = Upgrade(Path(work), arguments.launcher.resolve())
        upgrade.run(arguments.load)
    sys.exit(0 if upgrade.passed else 1)


if __name__ == "__main__":
    main()
