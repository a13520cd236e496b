"""Writes this release's files for EarlierReleaseTest, and prints the row that the test needs."""

import shutil
import subprocess
import sys
import tempfile
import zipfile
from pathlib import Path

from audit.sim import imsi_of

from .lab import CHECKOUT, GOLD, THIS_RELEASE, Lab

FIXTURES = CHECKOUT / "verify/system-tests/src/test/fixtures"
LOAD = "load --mmes 3 --threads 1 --warm-up 0"
IGNORES_ITS_BAR, OWED_A_CANCEL, DELETED, CHANGED = map(imsi_of, (2, 3, 98, 99))


def live(lab: Lab) -> None:
    lab.hss("lab up --partitions 8 --shards 1 --subscribers 100")
    lab.api("profiles/gold", "PUT", GOLD)
    lab.hss(f"{LOAD} --subscribers 90 --air 200 --ulr 100 --srr 20 --seconds 5")
    lab.write_snapshots()
    lab.api(f"subscribers/{CHANGED}", "PATCH", {"profile": "gold", "barred": True, "msisdn": "4477"})
    lab.api(f"subscribers/{DELETED}", "DELETE")
    lab.api(f"subscribers/{IGNORES_ITS_BAR}", "PATCH", {"barred": True})
    lab.hss(f"{LOAD} --subscribers 10 --air 5 --ulr 0 --srr 0 --seconds 8")
    lab.api(f"subscribers/{IGNORES_ITS_BAR}", "PATCH", {"barred": False})
    lab.hss("subscriber cancel", OWED_A_CANCEL)


def write(lab: Lab, out: Path) -> None:
    out.mkdir()
    lab.hss("backup", out / "subscribers.backup")
    lab.hss("lab down")
    authority, data = lab.deployment / "authority", lab.folder / "data"
    shutil.copyfile(authority / "backup.key", out / "backup.key")
    shutil.copyfile(next(authority.glob("master-2*.key")), out / "master.key")
    with zipfile.ZipFile(out / "data.zip", "w", zipfile.ZIP_DEFLATED) as archive:
        # This leaves out the locks, the reserve and the audit log.
        for file in sorted(data.glob("*/*/*-*")):
            archive.write(file, file.relative_to(data))


def main() -> None:
    with tempfile.TemporaryDirectory() as work:
        lab = Lab(Path(work, "lab"), THIS_RELEASE)
        release = subprocess.check_output([THIS_RELEASE, "--version"], text=True).split()[-1]
        out = Path(sys.argv[1]) if sys.argv[1:] else FIXTURES / release
        if out.exists():
            sys.exit(f"{out} exists. Raise the version first, or name another folder.")
        try:
            live(lab)
            states = [lab.api(f"subscribers/{imsi_of(0)}", site=site)["state"] for site in range(3)]
            write(lab, Path(work, "files"))
        finally:
            lab.hss("lab destroy")
        shutil.move(Path(work, "files"), out)
    seq, mme = max(state["nextSeq"] for state in states) - 1, states[0]["mme"].split(".")[0]
    print(f'Wrote {out}. Add to EarlierReleaseTest:\n  "{release}, {seq}, {mme}, {IGNORES_ITS_BAR}, 1"')


if __name__ == "__main__":
    main()
