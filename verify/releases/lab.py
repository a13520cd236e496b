"""A lab that any release's launcher can drive."""

import json
import os
import re
import select
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

CHECKOUT = Path(__file__).resolve().parents[2]
THIS_RELEASE = CHECKOUT / "bin/hss"
SITES = "abc"
GOLD = {"apns": [{"name": "internet"}, {"name": "ims"}]}


def wait_until(what: str, condition: Callable[[], bool], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s until {what}")
        time.sleep(0.2)


class Lab:
    def __init__(self, folder: Path, launcher: Path) -> None:
        self.folder, self.launcher = folder, launcher
        self.deployment = folder / "deployment"

    def command(self, words: str, *more: str | Path) -> list[str | Path]:
        edits_files = words.startswith("cluster") and "finalize" not in words
        place = ["--out", self.deployment] if edits_files else ["--dir", self.folder]
        return [self.launcher, *words.split(), *more, *place]

    def hss(self, words: str, *more: str | Path) -> str:
        run = subprocess.run(self.command(words, *more), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if run.returncode:
            raise RuntimeError(f"hss {words}: {run.stdout}")
        return run.stdout.strip()

    def refusal(self, words: str, *more: str | Path) -> str:
        """What a command says if it fails, and nothing if it succeeds."""
        try:
            self.hss(words, *more)
        except RuntimeError as error:
            return str(error)
        return ""

    @contextmanager
    def followed(self, folder: Path) -> Iterator[None]:
        """The continuous backup in that folder has all that happens meanwhile."""
        with subprocess.Popen(self.command("backup --follow", folder), stdout=subprocess.PIPE, text=True) as follower:
            try:
                if "following\n" not in (follower.stdout or ()):
                    raise RuntimeError("the follower has ended")
                yield
                time.sleep(5)  # It may trail by so much.
            finally:
                follower.terminate()

    def finalize(self) -> None:
        self.hss("cluster finalize")

    def manifest(self) -> Any:
        return json.loads((self.folder / "lab.json").read_text())

    def api(self, path: str, method: str = "GET", body: object = None, site: int = 0) -> Any:
        manifest = self.manifest()
        request = urllib.request.Request(
            f"{manifest['sites'][site]['admin']}/v1/{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {manifest['adminToken']}"},
            method=method,
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as answer:
            return json.loads(answer.read() or "null")

    def udm(self, path: str, method: str, body: object) -> None:
        """Python's library has no HTTP/2."""
        address = self.manifest()["sites"][0]["udm"][0]
        curl = "curl --silent --show-error --fail-with-body --noproxy * --http2-prior-knowledge".split()
        run = subprocess.run([*curl, "-X", method, "--json", json.dumps(body), f"{address}/{path}"], capture_output=True)
        if run.returncode:
            raise RuntimeError(f"{method} {path}: {run.stdout + run.stderr!r}")

    def write_snapshots(self) -> None:
        """A new master key has every partition rewritten."""

        def counters(name: str) -> set[int]:
            return {shard["counters"][name] for site in self.api("status")["sites"] for shard in site["shards"]}

        before = counters("master_key_id")
        self.hss("cluster add-master-key")
        wait_until("every shard has the new key", lambda: not before & counters("master_key_id"))
        wait_until("no file needs the old key", lambda: counters("old_key_needed") == {0})

    def stop(self, site: str) -> None:
        """SIGTERM, as from systemd."""
        pids = [int(file.read_text().split()[0]) for file in (self.folder / "run").glob(f"{site}-*.pid")]
        handles = [os.pidfd_open(pid) for pid in pids]
        for handle in handles:
            signal.pidfd_send_signal(handle, signal.SIGTERM)
        for handle in handles:
            select.select([handle], [], [])
            os.close(handle)

    def can_suspend(self) -> bool:
        return "suspendAfterSeconds" in next(self.deployment.glob("**/cluster.yaml")).read_text()

    def suspend_after(self, seconds: int) -> None:
        """The setting needs a rolling restart."""
        for file in self.deployment.glob("**/cluster.yaml"):
            file.write_text(re.sub(r"(?<=suspendAfterSeconds: )\d+", str(seconds), file.read_text()))
        for site in SITES:
            self.stop(site)
            self.hss("lab start", site)
            wait_until("all sites serve", lambda: {row["state"] for row in self.api("status")["sites"]} == {"SERVING"})

    def close_for_restore(self) -> None:
        agents = list(self.deployment.glob("hosts/*/*-agent*.yaml"))
        for file in agents or self.deployment.glob("hosts/*/*-node*.yaml"):
            file.write_text(file.read_text() + "restoring: true\n")
        wait_until("the agents are closed", lambda: self._restoring() == {True})

    def open(self) -> None:
        self.hss("cluster open --dir", self.folder)
        wait_until("the agents are open", lambda: self._restoring() == {False})

    def _restoring(self) -> set[bool]:
        alarms = (self.api("status", site=site)["alarms"] for site in range(len(SITES)))
        return {any(alarm["name"] == "RESTORING" for alarm in raised) for raised in alarms}
