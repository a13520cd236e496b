"""The command line: `python3 -m audit record|check|lab`."""

import argparse
import asyncio
import gc
import json
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from . import links, record
from .campaign import DECKS, kinds_named
from .checks import ims, load
from .checks.judge import judge
from .history import History
from .lab import HSS, Lab, load_words
from .run import run

LOAD_SUBSCRIBERS = 160_000
# A run times resumption only while it has new subscribers, and each 1,000 of these last it 12 s.
AUDIT_SUBSCRIBERS = {"record": 40_000, "lab": 150_000}
SHAPES = {"inside": "--shards 2", "separate": "--shards 1 --agents-per-site 2 --agent-threads 1"}


def _names(deck: str) -> str:
    return ",".join(kind.__name__ for kind in DECKS[deck])


def _parser() -> argparse.ArgumentParser:
    traffic = argparse.ArgumentParser(add_help=False)
    traffic.add_argument("--seed", type=int, default=1, help="picks the traffic, and a lab's faults")
    traffic.add_argument("--key-seed", type=int, default=1, help="the seed of the test subscribers' keys")
    traffic.add_argument("--first", type=int, default=LOAD_SUBSCRIBERS, help="the first subscriber to use")
    traffic.add_argument("--count", type=int, help="how many; nobody else may use them")
    traffic.add_argument("--names", default="audit", help="the peers are NAMES-mme1 to 9, and NAMES-smsc, 2 and 3")
    traffic.add_argument("--scale", type=float, default=1, help="multiplies the open-loop rates")
    traffic.add_argument("--quiet", type=float, default=30, help="seconds to wait for the last cancels")
    parser = argparse.ArgumentParser(prog="python3 -m audit", description="Audits the promises from outside.")
    commands = parser.add_subparsers(dest="command", required=True)

    plain = commands.add_parser("record", parents=[traffic], help="record traffic against any three sites")
    plain.add_argument("records", type=Path, help="the folder of this cluster's records")
    plain.add_argument("--site", action="append", required=True, help="HOST:PORT[,HOST:PORT]; for a, b and c")
    plain.add_argument("--admin", action="append", help="URL[,URL]; for a, b and c")
    plain.add_argument("--token-file", type=Path)
    plain.add_argument("--ca", help="the admin API's certificate authority")
    plain.add_argument("--seconds", type=float, default=60)
    plain.add_argument("--faults", default="", help=f"played before those seconds; any of {_names('record')}")

    check = commands.add_parser("check", help="hold the records against the promises")
    check.add_argument("records", type=Path)
    check.add_argument("--marks", type=Path, help="faults that someone else injected, as lines of JSON")

    lab = commands.add_parser("lab", parents=[traffic], help="start a lab, record a schedule of faults, and check")
    lab.add_argument("--dir", type=Path, required=True, help="holds the lab and its records; may be used again")
    lab.add_argument("--agents", choices=SHAPES, default="inside", help="of a new lab: in the nodes, or on their own")
    lab.add_argument("--faults", help=f"default: all that the lab can have, of {_names('separate')}; also brief_stalls")
    lab.add_argument("--seconds", type=float, default=3000, help="no fault begins later; the report names the rest")
    lab.add_argument("--load", type=int, default=30_000, help="requests a second from `hss load` beside the audit")
    lab.add_argument("--flood", type=int, default=1_500_000, help="requests a second that overload two sites")
    lab.add_argument("--upgrade-from", type=Path, metavar="HSS", help="an earlier release, which makes a new lab")
    lab.add_argument("--base-port", default="15000")
    return parser


def _histories(folder: Path, marks: Path | None) -> Iterator[tuple[str, History]]:
    for path in record.records_in(folder):
        history = History(record.read(path))
        if (cx := record.ims_record_of(path)).exists():
            history.cx = ims.calls(record.read(cx))
        for line in marks.read_text().splitlines() if marks else ():
            fault = record.Fault(**json.loads(line))
            fault.sure = (fault.sure or fault.start + 1) - history.unix_offset
            fault.start -= history.unix_offset
            fault.until -= history.unix_offset
            fault.crashes = {site: time - history.unix_offset for site, time in fault.crashes.items()}
            if history.calls and 0 <= fault.start <= history.calls[-1].sent:
                history.faults.append(fault)
        yield path.name, history


def _check(folder: Path, marks: Path | None) -> int:
    gc.disable()  # Millions of calls stay alive, and would be scanned again and again.
    verdicts = judge(_histories(folder, marks))
    if not verdicts.checked:
        raise RuntimeError(f"{folder} holds no recorded request")
    for log in map(record.load_log_of, record.records_in(folder)):
        if log.exists():
            verdicts.run = log.name
            load.check(log.read_text(), verdicts)
    for path in filter(Path.exists, map(record.ims_record_of, record.records_in(folder))):
        verdicts.run = path.name
        ims.check(record.read(path), verdicts)
    print(verdicts.report())
    return 1 if verdicts.broken else 0


def _record(options: argparse.Namespace) -> None:
    if len(options.site) != 3 or options.admin and (len(options.admin) != 3 or not options.token_file):
        raise RuntimeError("give --site three times, and --admin three times with --token-file or not at all")
    for url in (url for site in options.admin or () for url in site.split(",")):
        if not re.fullmatch(r"https://.+|http://(localhost|127(\.\d+){3}|\[::1])(:\d+)?/?", url):
            raise RuntimeError(f"{url} would carry the token and keys in clear: use https://")
    if options.admin and options.token_file.stat().st_mode & 0o077:
        raise RuntimeError(f"{options.token_file} is open to other users; run 'chmod 600 {options.token_file}'")
    options.token = options.token_file.read_text().strip() if options.admin else ""
    options.kinds = kinds_named(options.faults, "record")
    asyncio.run(run(options, None))


def _admin_beside(diameter: str) -> str:
    """A lab's agent has its admin API on the next port."""
    host, _, port = diameter.rpartition(":")
    return f"http://{host}:{int(port) + 1}"


def _audit_a_lab(options: argparse.Namespace) -> int:
    options.kinds = kinds_named(options.faults or _names(options.agents), options.agents)
    lab, options.records = options.dir.resolve() / "lab", options.dir / "records"
    shape = f"--subscribers {options.first + options.count} --seed {options.key_seed} --base-port {options.base_port}"
    shape += f" --nodes-per-site 2 --partitions 64 {SHAPES[options.agents]}"
    earlier = options.upgrade_from and options.upgrade_from.resolve()
    if earlier and lab.exists():
        raise RuntimeError("--upgrade-from needs a new --dir")
    up = [HSS, "lab", "up", "--dir", lab, *(["--launcher", earlier] if earlier else [])]
    subprocess.run([*up, *shape.split()], check=True)
    described = json.loads((lab / "lab.json").read_text())
    options.site = [",".join(site["diameter"]) for site in described["sites"]]
    options.admin = [",".join(map(_admin_beside, site["diameter"])) for site in described["sites"]]
    options.token, options.ca = described["adminToken"], None
    words = [*load_words(lab, options.first, 1, options.load), "--seconds", "3600", "--threads", "2"]
    flood = load_words(lab, options.first, 2, options.flood)
    options.records.mkdir(exist_ok=True)
    log, background = record.load_log_of(record.next_record_in(options.records)), None
    subprocess.run([HSS, "lab", "down", "--dir", lab], check=True)  # So that it starts again through the proxy.
    with links.in_front_of(lab, options.seed) as proxies:
        try:
            subprocess.run(up, check=True)
            if options.load:
                with log.open("w") as output:
                    background = subprocess.Popen([HSS, "load", *words], stdout=output, stderr=output)
            asyncio.run(run(options, Lab(lab, proxies, flood, earlier, set(record.SITES if earlier else ()))))
            ended_early = background and background.poll() is not None
        finally:
            if background:
                background.kill()
                background.wait()
            subprocess.run([HSS, "lab", "down", "--dir", lab], check=True)
    status = _check(options.records, None)
    if ended_early and not status:
        raise RuntimeError(f"the background load ended early; see {log}")
    return status


def main() -> int:
    options = _parser().parse_args()
    try:
        if options.command == "check":
            return _check(options.records, options.marks)
        if options.count is None:
            options.count = AUDIT_SUBSCRIBERS[options.command]
        if options.count < 1000:
            raise RuntimeError("--count must be 1000 or more")
        if options.command == "record":
            _record(options)
            return 0
        return _audit_a_lab(options)
    except (OSError, RuntimeError, ValueError, subprocess.CalledProcessError) as error:
        print(f"audit: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
