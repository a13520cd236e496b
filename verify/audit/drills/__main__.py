"""The command line: `python3 -m audit.drills DRILL|check --dir FOLDER`."""

import argparse
import asyncio
import random
import sys
from pathlib import Path

from .. import record
from .checks import PROMISES, judge
from .scripts import DRILLS
from .stage import Stage


async def _play(options: argparse.Namespace, path: Path) -> None:
    path.parent.mkdir(parents=True)
    recorder = record.Recorder(path)
    shape = f"--shards 1 --base-port {options.base_port}"
    stage = Stage(path.parent, recorder, shape, options.load, random.Random(options.seed))
    try:
        await DRILLS[options.drill](stage)
    finally:
        await stage.load.stop()
        await stage.do("down")
        recorder.close()


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m audit.drills", description="Plays a drill, and checks it.")
    parser.add_argument("drill", choices=[*DRILLS, "check"])
    parser.add_argument("--dir", type=Path, required=True, help="a new folder for the lab and the record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--load", type=int, default=0, help="requests a second from `hss load` beside the drill")
    parser.add_argument("--base-port", default="15000")
    options = parser.parse_args()
    path = options.dir.resolve() / "drill.jsonl.gz"
    if options.drill != "check":
        if options.dir.exists():
            parser.error(f"{options.dir} exists")
        asyncio.run(_play(options, path))
    verdicts = judge(record.read(path))
    print(verdicts.report(PROMISES))
    return 1 if verdicts.broken else 0


if __name__ == "__main__":
    sys.exit(main())
