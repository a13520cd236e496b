"""Writes this release's files for EarlierReleaseTest, and prints the row that the test needs."""

import json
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
SHOWN = ["catalogue", "tokens", *(f"subscribers/{imsi_of(index)}" for index in range(98))]
IGNORES_ITS_BAR, OWED_A_CANCEL, DELETED, CHANGED = map(imsi_of, (2, 3, 98, 99))


def use_every_record(lab: Lab, name: str, first: int) -> None:
    """Stores one of each kind that level 7 has brought, on three subscribers from the first on."""
    traveller, old, new = (f"subscribers/{imsi_of(first + offset)}" for offset in range(3))
    partner = {"plmns": ["20801"], "apns": ["internet"], "maxDownlink": 50_000_000}
    lab.api(f"roaming/{name}", "PUT", {"default": "deny", "partners": [partner]})
    lab.api(f"apns/{name}", "PUT", {"gateway": "192.0.2.17", "chargingCharacteristics": "0400"})
    lab.api(f"ims/{name}", "PUT", {"domain": "ims.example.org", "offlineCharging": ["aaa://cdf.example.org"]})
    lab.api(f"profiles/{name}", "PUT", {"roaming": name, "ims": name, "deniedRats": ["geran"], "rfsp": 7})
    token = {"name": name, "role": "care", "expires": "2099-01-01T00:00:00Z", "imsiPrefixes": ["00101"]}
    lab.api("tokens", "POST", token)
    document = {"serviceIndication": name, "serviceData": "<ServiceData><simservs/></ServiceData>"}
    own = {"profile": name, "extraApns": [name], "ims": {"stnSr": "4478", "repositoryData": [document]}}
    lab.api(traveller, "PATCH", own)
    lab.api(new, "PATCH", {"msisdn": "", "status": "stock", "iccid": f"89001010000000000{first}"})
    lab.api(f"{old}:swap", "POST", {"to": imsi_of(first + 2)})
    lab.hss(f"{LOAD} --subscribers 90 --air 100 --ulr 50 --srr 20 --seconds 2 --adversary ims --ims-rate 100")


def live(lab: Lab) -> None:
    lab.api("profiles/gold", "PUT", GOLD)
    use_every_record(lab, "snapshot", 90)
    lab.hss(f"{LOAD} --subscribers 90 --air 200 --ulr 100 --srr 20 --seconds 5")
    lab.write_snapshots()
    use_every_record(lab, "logged", 93)
    lab.api(f"subscribers/{CHANGED}", "PATCH", {"profile": "gold", "barred": True, "msisdn": "4477"})
    lab.api(f"subscribers/{DELETED}", "DELETE")
    lab.api(f"subscribers/{IGNORES_ITS_BAR}", "PATCH", {"barred": True})
    lab.hss(f"{LOAD} --subscribers 10 --air 5 --ulr 0 --srr 0 --seconds 8")
    lab.api(f"subscribers/{IGNORES_ITS_BAR}", "PATCH", {"barred": False})
    lab.hss("subscriber cancel", OWED_A_CANCEL)


def write(lab: Lab, out: Path) -> None:
    shown = {path: lab.api(path) for path in SHOWN}
    (out / "shown.json").write_text(json.dumps(shown) + "\n")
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
            lab.hss("lab up --partitions 8 --shards 1 --subscribers 100")
            with lab.followed(Path(work, "files/continuous")):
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
