"""A lab of one release, as its operator sees it."""

import itertools
import json
import subprocess
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

K, OPC = "465b5ce8b199b49faa5f0a2ee238a6bc", "cd63cb71954a9f4e48a5994e37a02baf"
SERIALS = itertools.count(100)


def http(method: str, url: str, body: object = None, token: str = "") -> tuple[int, Any]:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"}, method=method)
    try:
        with urllib.request.urlopen(request, timeout=30) as answer:
            return answer.status, json.loads(answer.read() or "null")
    except urllib.error.HTTPError as refusal:
        return refusal.code, json.loads(refusal.read())


def new_imsi() -> str:
    return f"001019000000{next(SERIALS):03}"


def msisdn(imsi: str) -> str:
    return "447700900" + imsi[-3:]


class Lab:
    def __init__(self, launcher: str, work: Path, *options: str) -> None:
        self.launcher, self.work, self.dir = launcher, work, work / "lab"
        status, output = self.hss("lab", "up", *options)
        assert status == 0, output
        self.description = json.loads((self.dir / "lab.json").read_text())
        self.token: str = self.description["adminToken"]

    def __enter__(self) -> "Lab":
        return self

    def __exit__(self, *_: object) -> None:
        self.hss("lab", "destroy")

    def hss(self, *arguments: str | Path) -> tuple[int, str]:
        return self.run(*arguments, "--dir", self.dir)

    def hss_at_a(self, *arguments: str) -> tuple[int, str]:
        """The lab's folder would lead the command to a site that is well."""
        token = self.work / "token"
        token.touch(0o600)
        token.write_text(self.token)
        return self.run(*arguments, "--admin", self.admin(), "--token-file", token)

    def run(self, *arguments: str | Path) -> tuple[int, str]:
        run = subprocess.run([self.launcher, *arguments], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, cwd=self.work, timeout=180)
        return run.returncode, " / ".join(run.stdout.strip().splitlines())

    def port(self, site: int = 0) -> int:
        return int(self.description["sites"][site]["diameter"][0].split(":")[1])

    def admin(self, site: int = 0) -> str:
        return str(self.description["sites"][site]["admin"])

    def api(self, method: str, path: str, body: object = None, site: int = 0) -> tuple[int, Any]:
        return http(method, f"{self.admin(site)}/v1/{path}", body, self.token)

    def alarms(self) -> list[str]:
        return sorted({alarm["name"] for alarm in self.api("GET", "status")[1]["alarms"]})

    def pid(self, process: str) -> int:
        return int((self.dir / "run" / f"{process}.pid").read_text().split()[0])

    def profile(self, name: str, **fields: object) -> int:
        return self.api("PUT", f"profiles/{name}", {"apns": [{"name": "internet"}]} | fields)[0]

    def card(self, **profile: object) -> str:
        """Adds a subscriber with a profile of its own, which is named after it."""
        imsi = new_imsi()
        assert self.profile(f"p{imsi}", **profile) < 300
        assert self.api("PUT", f"subscribers/{imsi}", {"k": K, "opc": OPC, "msisdn": msisdn(imsi), "profile": f"p{imsi}"})[0] < 300
        return imsi

    def load(self, text: str, *options: str) -> str:
        (self.work / "cards").write_text(text)
        return "exit %d: %s" % self.hss("import", "cards", *options)
