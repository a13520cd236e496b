"""Usage: compare.py LAB HSS_FOR_B HSS_FOR_C. Prints the CPU time of two builds under one load."""

import json
import os
import socket
import statistics
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from pathlib import Path

RATES = {"air": 90_000, "ulr": 37_500, "srr": 15_000}
WARM_UP_SECONDS = 35
SECONDS = 25
TRADES_A_SECOND = 4


def start(stack: ExitStack, command: list[str], log: Path) -> subprocess.Popen[bytes]:
    output = stack.enter_context(log.open("w"))
    process = stack.enter_context(subprocess.Popen(command, stdout=output, stderr=output))
    stack.callback(process.kill)
    return process


def await_listening(node: subprocess.Popen[bytes], address: str) -> None:
    host, port = address.split(":")
    while node.poll() is None:
        with suppress(OSError), socket.create_connection((host, int(port))):
            return
        time.sleep(0.3)
    sys.exit("a node has ended; see the lab's logs")


def threads(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").iterdir())


def pin(pid: int, core: int, spare: list[int]) -> None:
    for thread in threads(pid):
        with suppress(OSError):
            compiles = "Compiler" in (thread / "comm").read_text()
            os.sched_setaffinity(int(thread.name), spare if compiles else [core])


def shard_nanos(pid: int) -> int:
    for thread in threads(pid):
        with suppress(OSError):
            if (thread / "comm").read_text() == "shard-0\n":
                return int((thread / "schedstat").read_text().split()[0])
    sys.exit("a node has ended; see the lab's logs")


def one_second(pids: list[int], cores: list[int]) -> list[float]:
    """Each shard's µs a request. The nodes trade cores, since one core may be the slower."""
    began, before = time.monotonic(), [shard_nanos(pid) for pid in pids]
    for trade in range(TRADES_A_SECOND):
        for place, pid in enumerate(pids):
            pin(pid, cores[(trade + place) % 2], cores[2:])
        time.sleep(1 / TRADES_A_SECOND)
    requests = (time.monotonic() - began) * sum(RATES.values()) / 2
    return [(shard_nanos(p) - n) / 1000 / requests for p, n in zip(pids, before, strict=True)]


def compare(lab: Path, launchers: list[str], stack: ExitStack) -> None:
    cores = sorted(os.sched_getaffinity(0))
    described = json.loads((lab / "lab.json").read_text())
    addresses = [site["diameter"][0] for site in described["sites"][1:]]
    nodes = []
    for site, hss in zip("bc", launchers, strict=True):
        config = lab / f"deployment/hosts/127.0.0.1/{site}-node1.yaml"
        nodes.append(start(stack, [hss, "node", f"--config={config}"], lab / f"logs/{site}.log"))
    for node, address in zip(nodes, addresses, strict=True):
        await_listening(node, address)

    load = ["taskset", "-c", ",".join(map(str, cores[2:])), launchers[0], "load", "--mmes=50"]
    load += ["--threads=2", "--racing-percent=3", "--seconds=600"]
    load += [f"--subscribers={described['subscribers']}"]
    load += [f"--site={address}" for address in addresses]
    load += [f"--{kind}={rate}" for kind, rate in RATES.items()]
    start(stack, load, lab / "logs/load.log")

    pids = [node.pid for node in nodes]
    costs = [one_second(pids, cores) for _ in range(WARM_UP_SECONDS + SECONDS)][-SECONDS:]
    b, c = (statistics.mean(site) for site in zip(*costs, strict=True))
    ratio = statistics.median(second[1] / second[0] for second in costs)
    print(f"µs a request: b {b:.2f}, c {c:.2f}; median of c/b {ratio:.3f}")
    print((lab / "logs/load.log").read_text().splitlines()[-1])


with ExitStack() as processes:
    compare(Path(sys.argv[1]), sys.argv[2:], processes)
