"""Upgrades the last release's lab under load, rolls it back, upgrades it for good, and exits 1 if a request fails."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .lab import THIS_RELEASE, Lab, wait_until
from .upgrade import RATES, SHAPE, Upgrade

LEVEL = 10


class Rolling(Upgrade):
    def restart(self, options: str) -> None:
        began = time.monotonic()
        self.lab.hss(f"lab restart {options}")
        print(f"'lab restart {options}' took {time.monotonic() - began:.0f} s", flush=True)

    def upgrade(self, load_seconds: int) -> None:
        earlier, self.lab.launcher = self.lab.launcher, THIS_RELEASE
        with self.traffic(load_seconds):
            self.restart("a")
            self.report("b-node1 (" in self.lab.refusal("cluster finalize"), "finalizing names a node that is behind")
            self.restart("--no-finalize")
            self.report("NOT_FINALIZED" in self.lab.refusal("status"), "an alarm asks for finalizing")
            self.lab.write_snapshots()
            self.lab.hss("backup", self.backup.with_name("unfinalized.backup"))
            self.restart(f"--launcher {earlier}")
            self.report(" 0 differ" in Lab(self.lab.folder, earlier).hss("audit"), "the sites agree after the rollback")
            self.lab.write_snapshots()
            self.restart("")
            self.report(self.lab.api("status")["level"] == LEVEL, f"the cluster is at level {LEVEL}")
            self.lab.write_snapshots()
        self.check_requests()
        logs = [log.read_text() for log in self.lab.folder.glob("logs/*-node*.log")]
        restarts = "".join(log.partition("the disk is vouched for")[2] for log in logs)
        self.report(bool(restarts) and "recovering from" not in restarts, "each release trusts the other's witness")
        key = self.lab.deployment / "authority/backup.key"
        export = [earlier, "export", "--clear-keys", "--key", key, "--backup", self.work / "unfinalized.backup"]
        exported = subprocess.run([*export, self.work / "cards.csv"], capture_output=True)
        self.report(exported.returncode == 0, "the earlier release reads a backup from before finalizing")

    def check_requests(self) -> None:
        phases = json.loads((self.work / "report.json").read_text())["phases"]
        tallies = [tally for phase in phases for tally in phase["traffic"]["requests"].items()]
        kinds = [tally["all"] for kind, tally in tallies if kind != "ATTACH"]  # An attach is an AIR and a ULR.
        failed, sent = (sum(kind[name] for kind in kinds) for name in ("failed", "count"))
        longest = max(kind["maxMillis"] for kind in kinds)
        self.report(sent > 0 and not failed, f"{failed} of {sent} requests failed; the longest took {longest:.0f} ms")


class Away(Upgrade):
    """Site c is down through the upgrade, and is first started again as it was."""

    def start(self, site: str, launcher: Path) -> None:
        hosting = self.lab.folder / "hosting.json"
        program = None if launcher == THIS_RELEASE else str(launcher)
        hosting.write_text(json.dumps(json.loads(hosting.read_text()) | {"launcher": program}))
        self.lab.hss("lab start", site)

    def states(self) -> list[str]:
        return [site["state"] for site in self.lab.api("status")["sites"]]

    def has_logged(self, process: str, words: str) -> bool:
        return words in (self.lab.folder / f"logs/{process}.log").read_text()

    def upgrade(self, load_seconds: int) -> None:
        earlier, self.lab.launcher = self.lab.launcher, THIS_RELEASE
        self.lab.stop("c")
        for site in "ab":
            self.lab.stop(site)
            self.start(site, THIS_RELEASE)
            wait_until("two sites serve", lambda: self.states()[:2] == ["SERVING"] * 2)
        self.report("c-node1" in self.lab.refusal("cluster finalize"), "finalizing names a node that is not heard")
        self.lab.hss("cluster finalize --without c")

        self.start("c", earlier)
        for process in "a-node1", "c-node1":
            wait_until(f"{process} says why there is no link", lambda: self.has_logged(process, "upgrade the older"))
        self.report(self.states() == ["SERVING", "SERVING", "UNREACHABLE"], "the earlier release is shut out")
        self.lab.stop("c")
        self.start("c", THIS_RELEASE)
        wait_until("all sites serve", lambda: self.states() == ["SERVING"] * 3)
        self.report("Not heard" not in self.lab.hss("cluster finalize"), "the site rejoins with this release")

        self.lab.stop("c")
        try:
            self.start("c", earlier)
        except RuntimeError:
            self.lab.hss("lab kill c")
        self.report(self.has_logged("c-node1", f"has format version {LEVEL}"), "the earlier release refuses its files")
        self.start("c", THIS_RELEASE)
        wait_until("all sites serve", lambda: self.states() == ["SERVING"] * 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("launcher", type=Path, help="the last release's bin/hss")
    parser.add_argument("--away", action="store_true", help="instead, upgrade and finalize while a site is down")
    parser.add_argument("--load", type=int, default=300, help="seconds of load, which must outlast the restarts")
    parser.add_argument("--subscribers", type=int, default=20_000)
    parser.add_argument("--shape", default=SHAPE, help="options of 'hss lab up' (default: %(default)s)")
    parser.add_argument("--rates", default=RATES, help="options of 'hss load' (default: %(default)s)")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as work:
        story = Away if options.away else Rolling
        upgrade = story(Path(work), options.launcher.resolve(), options.subscribers, options.shape, options.rates)
        upgrade.run(options.load)
    sys.exit(0 if upgrade.passed else 1)


if __name__ == "__main__":
    main()
