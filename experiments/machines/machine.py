"""One machine's steps in a run on several, with site c dead. See README.md."""

import argparse
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

REALM = "epc.mnc001.mcc001.3gppnetwork.org"
PEAK = {"--air": 60_000, "--ulr": 25_000, "--srr": 10_000}


class Machine:
    """It runs a node of site a or b, and the generator of that node's MMEs."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.hosts: list[str] = options.hosts.split(",")
        self.each = len(self.hosts) // 2
        self.site, self.place = divmod(options.index, self.each)
        self.host = self.hosts[options.index]
        self.name = f"{'ab'[self.site]}-node{self.place + 1}"
        self.files: Path = options.plan / "deployment"
        self.out: Path = options.out
        self.card_file: Path = options.witness / f"{self.name}.csv"
        self.admin = f"http://127.0.0.1:{options.port + 100 + options.index}"
        self.token = self.files / "authority/admin.token"
        os.environ.update(HSS_ADMIN=self.admin, HSS_TOKEN_FILE=str(self.token))

    def init(self, shards: str) -> None:
        """Site c shares the machines of site b, since it only has to found the cluster."""
        port = self.options.port
        sites = []
        for site, name in enumerate("abc"):
            nodes = []
            for place, host in enumerate(self.hosts_at(min(site, 1))):
                first = port + 40 * (site // 2)
                agent = {"diameter": f"{host}:{first}", "admin": f"127.0.0.1:{port + 100 + site * self.each + place}"}
                nodes.append({"id": place + 1, "host": host, "port": first + 1, "shards": int(shards), "agent": agent})
            sites.append({"name": name, "nodes": nodes})
        peer = {"host": "*." + REALM, "roles": ["mme", "sms-centre"], "addresses": ["10.0.0.0/8", "127.0.0.0/8"]}
        cluster = {"realm": REALM, "hssHost": "hss." + REALM, "partitions": 96, "standbys": False, "sites": sites}
        self.options.plan.mkdir(parents=True)
        (self.options.plan / "cluster.yaml").write_text(json.dumps(cluster | {"diameter": {"peers": [peer]}}, indent=1))
        roots = ["--data-root", str(self.options.data), "--witness-root", str(self.options.witness)]
        subprocess.check_call([self.options.hss, "init", *roots], cwd=self.options.plan)

    def found(self) -> None:
        for name in [self.name] + [f"c-node{self.place + 1}"] * self.site:
            self.spawn(name, "node", "--config", self.config(name), "--create")

    def start(self) -> None:
        self.spawn(self.name, "node", "--config", self.config(self.name))

    def end_c(self) -> None:
        if self.site == 1:
            self.lose(f"c-node{self.place + 1}")

    def lose(self, name: str = "") -> None:
        """Kills a node, and takes its disk and its witness."""
        os.kill(self.pid(name or self.name), signal.SIGKILL)
        for root in self.options.data, self.options.witness:
            shutil.rmtree(root / (name or self.name))

    def stop(self) -> None:
        pid = self.pid(self.name)
        os.kill(pid, signal.SIGTERM)
        while Path(f"/proc/{pid}/exe").exists():
            time.sleep(0.2)

    def cards(self) -> None:
        """Writes this machine's share of the test subscribers, in memory, since the disk is small."""
        share = self.options.subscribers // len(self.hosts)
        self.options.witness.mkdir(parents=True, exist_ok=True)
        with self.card_file.open("w") as rows:
            rows.write("imsi,msisdn,ki,opc\n")
            for i in range(self.options.index * share, (self.options.index + 1) * share):
                keys = hashlib.sha256(b"1:00101%010d" % i).hexdigest()
                rows.write(f"00101{i:010},999{i:09},{keys[:32]},{keys[32:]}\n")

    def provision(self) -> None:
        began = time.monotonic()
        subprocess.check_call([self.options.hss, "import", str(self.card_file)])
        print(f"imported in {time.monotonic() - began:.0f} s")
        self.card_file.unlink()

    def load(self, name: str, scale: str, attaches: str, *more: str) -> None:
        """Plays its share of a multiple of the peak, and of further attaches a second.

        Its MMEs use this node. It keeps to the upper half of the cores, or its start makes the node look slow.
        """
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[len(cores) // 2 :])
        sites = [[self.host], [self.host]]
        if self.options.failover:
            sites[1 - self.site] = self.hosts_at(1 - self.site)
        words = ["--site=" + ",".join(f"{host}:{self.options.port}" for host in hosts) for hosts in sites]
        for kind, rate in PEAK.items():
            total = rate * float(scale) + (0 if kind == "--srr" else int(attaches))
            words.append(f"{kind}={round(total / len(self.hosts))}")
        words += [f"--parts={len(self.hosts)}", f"--part={self.options.index + 1}", f"--home={self.site + 1}"]
        words += [f"--subscribers={self.options.subscribers}", f"--report={self.out / name}"]
        self.spawn(name, "load", *words, *more)

    def pin(self, *names: str) -> None:
        """Gives the node's shards, and then these loads' threads, a core each."""
        cores = iter(sorted(os.sched_getaffinity(0)))
        for name in self.name, *names:
            for task in sorted(Path(f"/proc/{self.pid(name)}/task").iterdir()):
                if re.fullmatch(r"(shard|load)-\d+\n", (task / "comm").read_text()):
                    os.sched_setaffinity(int(task.name), [next(cores)])

    def watch(self) -> None:
        """Prints a line of JSON every 5 s: each thread's ticks, the host's, and its TCP segments."""
        while True:
            threads: dict[str, int] = {}
            for stat in Path("/proc").glob("[0-9]*/task/*/stat"):
                try:
                    head, _, rest = stat.read_text().rpartition(") ")
                except OSError:
                    continue
                name = head.partition("(")[2]
                threads[name] = threads.get(name, 0) + sum(map(int, rest.split()[11:13]))
            tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
            sample = {
                "time": time.time(),
                "threads": {name: ticks for name, ticks in threads.items() if ticks > 100},
                "host": list(map(int, Path("/proc/stat").read_text().split()[1:9])),
                "segments": int(dict(zip(*tcp))["OutSegs"]),
                "bytes_sent": {
                    line.split(":")[0].strip(): int(line.split(":")[1].split()[8])
                    for line in Path("/proc/net/dev").read_text().splitlines()[2:]
                },
                "retransmitted": int(dict(zip(*tcp))["RetransSegs"]),
                "disk_free": shutil.disk_usage(self.options.data).free,
                "memory_free": int(Path("/proc/meminfo").read_text().split()[7]) << 10,
            }
            print(json.dumps(sample), flush=True)
            time.sleep(5)

    def metrics(self) -> None:
        headers = {"Authorization": "Bearer " + self.token.read_text().strip()}
        with urllib.request.urlopen(urllib.request.Request(self.admin + "/metrics", headers=headers)) as answer:
            sys.stdout.buffer.write(answer.read())

    def status(self) -> None:
        subprocess.call([self.options.hss, "status"])

    def compare(self) -> None:
        sys.exit(subprocess.call([self.options.hss, "partition", "compare"]))

    def hosts_at(self, site: int) -> list[str]:
        return self.hosts[site * self.each : (site + 1) * self.each]

    def config(self, name: str) -> str:
        return str(self.files / "hosts" / self.host / f"{name}.yaml")

    def pid(self, name: str) -> int:
        return int((self.out / f"{name}.pid").read_text())

    def spawn(self, name: str, *words: str) -> None:
        self.out.mkdir(parents=True, exist_ok=True)
        with (self.out / f"{name}.log").open("a") as log:
            child = subprocess.Popen([self.options.hss, *words], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.out / f"{name}.pid").write_text(str(child.pid))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", required=True, help="site a's machines and then site b's, with commas")
    parser.add_argument("--index", type=int, default=0, help="which of them this is")
    parser.add_argument("--hss", required=True, help="the launcher, by its full path")
    parser.add_argument("--port", type=int, default=7400, help="the first of 200")
    parser.add_argument("--subscribers", type=int, default=200_000_000)
    parser.add_argument("--failover", action="store_true", help="connect its MMEs to the other site too")
    for folder in "plan", "data", "witness", "out":
        parser.add_argument("--" + folder, type=Path, required=True)
    steps = "init found end_c cards provision load pin lose start stop watch metrics status compare".split()
    parser.add_argument("step", choices=steps)
    parser.add_argument("words", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    getattr(Machine(options), options.step)(*options.words)


main()
