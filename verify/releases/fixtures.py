"""Writes this release's files for EarlierReleaseTest, and prints the row that the test needs."""

import json
import re
import shutil
import subprocess
import sys
import tempfile
import zipfile
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from urllib.error import HTTPError

from audit.sim import imsi_of

from .lab import CHECKOUT, GOLD, SITES, THIS_RELEASE, Lab, wait_until

FIXTURES = CHECKOUT / "verify/system-tests/src/test/fixtures"
LOAD = "load --mmes 3 --threads 1 --warm-up 0"
SHOWN = ["catalogue", "tokens", *(f"subscribers/{imsi_of(index)}" for index in range(96))]
IGNORES_ITS_BAR, OWED_A_CANCEL, DELETED, CHANGED = map(imsi_of, (2, 3, 98, 99))
SET_ASIDE, LONG_GONE = ([imsi_of(first), imsi_of(first + 1)] for first in (96, 100))
LONG_GONE_SQN = 1 << 30


def register_on_5g(lab: Lab, imsi: str) -> None:
    plmn = {"mcc": "001", "mnc": "01"}
    callback = f"http://127.0.0.1:9/imsi-{imsi}"
    registrations = f"nudm-uecm/v1/imsi-{imsi}/registrations"
    amf = {"amfInstanceId": "amf-1", "ratType": "NR", "guami": {"plmnId": plmn, "amfId": "cafe00"}}
    lab.udm(f"{registrations}/amf-3gpp-access", "PUT", {**amf, "deregCallbackUri": f"{callback}/deregistered"})
    data = f"nudm-sdm/v2/imsi-{imsi}"
    wish = {"nfInstanceId": "amf-1", "callbackReference": f"{callback}/changed"}
    lab.udm(f"{data}/sdm-subscriptions", "POST", {**wish, "monitoredResourceUris": [f"/{data}/am-data"]})
    address = {"name": "smsf.example.org", "realm": "example.org"}
    smsf = {"smsfInstanceId": "smsf-1", "plmnId": plmn, "smsfMAPAddress": "4479", "smsfDiameterAddress": address}
    lab.udm(f"{registrations}/smsf-3gpp-access", "PUT", smsf)


def set_aside(lab: Lab, imsi: str) -> None:
    lab.hss("lab poison", imsi)
    with suppress(HTTPError):
        lab.api(f"subscribers/{imsi}", "PATCH", {"amf": "9001"})
    wait_until(f"{imsi} is set aside", lambda: re.search(f"All sites.*{imsi}", lab.hss("partition faults")) is not None)


def use_and_delete(lab: Lab, imsi: str) -> None:
    lab.api(f"subscribers/{imsi}", "PUT", {"k": "0f" * 16, "opc": "e1" * 16, "sqn": LONG_GONE_SQN})
    network = {"servingNetworkName": "5G:mnc001.mcc001.3gppnetwork.org"}
    lab.udm(f"nudm-ueau/v1/imsi-{imsi}/security-information/generate-auth-data", "POST", network)
    lab.api(f"subscribers/{imsi}", "DELETE")


def use_every_record(lab: Lab, name: str, first: int) -> None:
    """Stores one of each kind that levels 7 and 9 have brought, on three subscribers from the first on."""
    traveller, old, new = (f"subscribers/{imsi_of(first + offset)}" for offset in range(3))
    partner = {"plmns": ["20801"], "apns": ["internet"], "maxDownlink": 50_000_000}
    lab.api(f"roaming/{name}", "PUT", {"default": "deny", "partners": [partner]})
    lab.api(f"apns/{name}", "PUT", {"gateway": "192.0.2.17", "chargingCharacteristics": "0400"})
    lab.api(f"ims/{name}", "PUT", {"domain": "ims.example.org", "offlineCharging": ["aaa://cdf.example.org"]})
    lab.api(f"profiles/{name}", "PUT", {"roaming": name, "ims": name, "deniedRats": ["geran"], "rfsp": 7})
    token = {"name": name, "role": "care", "expires": "2099-01-01T00:00:00Z", "imsiPrefixes": ["00101"]}
    lab.api("tokens", "POST", token)
    document = {"serviceIndication": name, "serviceData": "<ServiceData><simservs/></ServiceData>"}
    nodes = [
        {"kind": "ip-sm-gw", "host": "gateway.example.org", "realm": "example.org", "number": "4476"},
        {"kind": "aaa-server", "host": "aaa.example.org", "realm": "example.org"},
    ]
    ims = {"stnSr": "4478", "repositoryData": [document], "servingNodes": nodes}
    lab.api(traveller, "PATCH", {"profile": name, "extraApns": [name], "ims": ims})
    lab.api(new, "PATCH", {"msisdn": "", "status": "stock", "iccid": f"89001010000000000{first}"})
    lab.api(f"{old}:swap", "POST", {"to": imsi_of(first + 2)})
    lab.hss(f"{LOAD} --subscribers 90 --air 100 --ulr 50 --srr 20 --seconds 2 --adversary ims --ims-rate 100")
    register_on_5g(lab, imsi_of(first))


def live(lab: Lab) -> None:
    use_and_delete(lab, LONG_GONE[0])
    lab.api("profiles/gold", "PUT", GOLD)
    use_every_record(lab, "snapshot", 90)
    lab.hss(f"{LOAD} --subscribers 90 --air 200 --ulr 100 --srr 20 --seconds 5")
    set_aside(lab, SET_ASIDE[0])
    lab.write_snapshots()
    use_and_delete(lab, LONG_GONE[1])
    use_every_record(lab, "logged", 93)
    set_aside(lab, SET_ASIDE[1])
    lab.api(f"subscribers/{CHANGED}", "PATCH", {"profile": "gold", "barred": True, "msisdn": "4477"})
    lab.api(f"subscribers/{DELETED}", "DELETE")
    lab.api(f"subscribers/{IGNORES_ITS_BAR}", "PATCH", {"barred": True})
    lab.hss(f"{LOAD} --subscribers 10 --air 5 --ulr 0 --srr 0 --seconds 8")
    lab.api(f"subscribers/{IGNORES_ITS_BAR}", "PATCH", {"barred": False})
    lab.hss("subscriber cancel", OWED_A_CANCEL)


def write(lab: Lab, out: Path) -> None:
    shown = {path: lab.api(path) for path in SHOWN}
    (out / "shown.json").write_text(json.dumps(shown) + "\n")
    warning = lab.refusal("backup", out / "subscribers.backup")
    if not all(imsi in warning for imsi in SET_ASIDE):
        raise RuntimeError(f"the backup does not name those that it withholds: {warning}")
    for site in SITES:
        lab.hss("lab kill", site)
    authority, data = lab.deployment / "authority", lab.folder / "data"
    shutil.copyfile(authority / "backup.key", out / "backup.key")
    shutil.copyfile(next(authority.glob("master-2*.key")), out / "master.key")
    # This leaves out the locks, the reserve, the reports of faults and the audit log.
    pack(out / "data.zip", data, (file for file in data.glob("*/*/*-*") if file.parent.name != "faults"))
    pack(out / "witness.zip", lab.folder / "run", lab.folder.glob("run/*/node-*"))


def pack(out: Path, root: Path, files: Iterable[Path]) -> None:
    with zipfile.ZipFile(out, "w", zipfile.ZIP_DEFLATED) as archive:
        for file in sorted(files):
            archive.write(file, file.relative_to(root))


def main() -> None:
    with tempfile.TemporaryDirectory() as work:
        lab = Lab(Path(work, "lab"), THIS_RELEASE)
        release = subprocess.check_output([THIS_RELEASE, "--version"], text=True).split()[-1]
        out = Path(sys.argv[1]) if sys.argv[1:] else FIXTURES / release
        if out.exists():
            sys.exit(f"{out} exists. Raise the version first, or name another folder.")
        try:
            lab.hss("lab up --5g --partitions 8 --shards 1 --subscribers 100")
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
