"""Counts the instructions that a running JVM's main thread executes, by compiled method.

Usage: count.py PID [STEPS]. It single-steps the thread, so it needs no hardware counter and a busy
host changes nothing. It works on x86-64, with jcmd on the PATH. Each figure is for one call of
UlrRules.updateLocation. See journal/instructions-of-a-ulr.md.
"""

import bisect
import collections
import ctypes
import os
import signal
import subprocess
import sys
import tempfile

PEEKUSER, SINGLESTEP, DETACH, SEIZE, INTERRUPT = 3, 9, 17, 0x4206, 0x4207
RIP_OFFSET = 16 * 8
ALL_THREADS = 0x40000000

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long] * 4
ptrace.restype = ctypes.c_long


def methods_of(pid: int) -> list[tuple[int, int, str]]:
    """The start, end and name of each piece of compiled code."""
    with tempfile.NamedTemporaryFile("r") as listing:
        subprocess.run(["jcmd", str(pid), "Compiler.perfmap", listing.name], check=True)
        lines = [line.rstrip().split(" ", 2) for line in listing]
    return sorted(
        (int(start, 16), int(start, 16) + int(size, 16), ".".join(name.split("(")[0].split(".")[-2:]))
        for start, size, name in lines
    )


def step(thread: int, steps: int) -> collections.Counter[int]:
    """How often each address was executed."""
    if ptrace(SEIZE, thread, 0, 0) != 0:
        sys.exit("cannot trace that process")
    ptrace(INTERRUPT, thread, 0, 0)
    os.waitpid(thread, ALL_THREADS)
    hits: collections.Counter[int] = collections.Counter()
    pending = 0
    for _ in range(steps):
        ptrace(SINGLESTEP, thread, 0, pending)
        stopped = os.WSTOPSIG(os.waitpid(thread, ALL_THREADS)[1])
        pending = 0 if stopped == signal.SIGTRAP else stopped
        hits[ptrace(PEEKUSER, thread, RIP_OFFSET, 0)] += 1
    ptrace(DETACH, thread, 0, pending)
    return hits


def main() -> None:
    pid = int(sys.argv[1])
    methods = methods_of(pid)
    starts = [start for start, _, _ in methods]
    thread = sorted(map(int, os.listdir(f"/proc/{pid}/task")))[1]  # The launcher's only waits.
    executed: collections.Counter[str] = collections.Counter()
    calls: dict[str, int] = {}
    for address, count in sorted(step(thread, int((sys.argv[2:] or [300_000])[0])).items()):
        start, end, name = methods[bisect.bisect(starts, address) - 1]
        name = name if start <= address < end else "native"
        executed[name] += count
        calls.setdefault(name, count)
    ulrs = calls["UlrRules.updateLocation"]
    for name, count in executed.most_common(80):
        print(f"{count / ulrs:6.0f} in {calls[name] / ulrs:4.1f} calls  {name}")


if __name__ == "__main__":
    main()
