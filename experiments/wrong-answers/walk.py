#!/usr/bin/env python3
"""Plays the faults of journal/wrong-answers.md on labs of one release, and prints what it sees.

    walk.py PATH/bin/hss [CHECK...]
"""

import fcntl
import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from lab import OPC, K, Lab, http, msisdn, new_imsi
from peer import ABROAD, AIR, ALR, CLR, DSR, HOME, IDR, NOR, RDR, REALM, RSR, SRR, ULR, Message, Peer, avp, cer, origin, tbcd

Seen = Iterator[tuple[str, object]]
SMS = avp(1645, tbcd("99800001")) + avp(1648, 0)
CENTRE = avp(3300, tbcd("99700001"))


def ulr(imsi: str, more: bytes = SMS, rat: int = 1004, flags: int = 0x22, plmn: bytes = HOME) -> bytes:
    return avp(1, imsi) + avp(1032, rat) + avp(1405, flags) + avp(1407, plmn) + more


def air(imsi: str, plmn: bytes = HOME) -> bytes:
    return avp(1, imsi) + avp(1407, plmn) + avp(1408, avp(1410, 1))


def srr(imsi: str) -> bytes:
    return avp(701, tbcd(msisdn(imsi))) + CENTRE


def rdr(imsi: str, cause: int) -> bytes:
    return avp(3102, avp(701, tbcd(msisdn(imsi)))) + CENTRE + avp(3316, avp(3317, avp(3321, cause)))


def lab_imsi(number: int) -> str:
    return f"00101{number:010}"


def encrypt(key: str, iv: str, clear: str) -> str:
    command = ["openssl", "enc", "-aes-128-cbc", "-nopad", "-K", key, "-iv", iv]
    return subprocess.run(command, input=bytes.fromhex(clear), capture_output=True, check=True).stdout.hex()


def document(imsi: str, **fields: object) -> str:
    ambr = {"downlink": {"value": 1, "unit": 3}, "uplink": {"value": 1, "unit": 3}}
    session = {"name": "internet", "type": 3, "ambr": ambr, "qos": {"index": 9, "arp": {"priority_level": 8}}, "ue": fields.pop("ue", {})}
    slices = [{"sst": 1, "session": [session | {"name": name}]} for name in str(fields.pop("slices", "internet")).split()]
    whole = {"imsi": imsi, "security": {"k": K, "opc": OPC, "amf": "8000"}, "ambr": ambr, "slice": slices, "subscribed_rau_tau_timer": 12}
    return json.dumps({name: value for name, value in (whole | fields).items() if value is not None}) + "\n"


def encrypted_keys(lab: Lab) -> Seen:
    key, zeros = "00112233445566778899aabbccddeeff", "0" * 32

    def batch(imsi: str, heading: str) -> str:
        return f"{heading}\nvar_Out: IMSI/KI/OPC\n{imsi} {encrypt(key, zeros, K)} {encrypt(key, zeros, OPC)}\n"

    for heading in "TRANSPORT_ALG: AES", "TRANSPORT_KEY_NUM: 001":
        yield heading, lab.load(batch(new_imsi(), heading), "--format", "vendor")
    imsi = new_imsi()
    for name, text in ("transport.hex", key), ("card.json", json.dumps({"imsi": imsi, "k": K, "opc": OPC})):
        (lab.work / name).write_text(text)
        (lab.work / name).chmod(0o600)
    options = ["--format", "vendor", "--transport-key-file", "transport.hex", "--transport-cipher", "aes_cbc", "--transport-check", encrypt(key, zeros, zeros)[:6]]
    yield "IV of zeros", lab.load(batch(imsi, "Transport_key: 001"), *options)
    options += ["--known-card", "card.json"]
    yield "with a known card", lab.load(batch(imsi, "Transport_key: 001"), *options)
    yield "and the right IV", lab.load(batch(imsi, "Transport_key: 001"), *options, "--transport-iv", zeros)


def ordinary_files(lab: Lab) -> Seen:
    mme = Peer(lab.port(), "files")
    yield "07700900001", lab.load(f"imsi,msisdn,ki,opc\n{new_imsi()},07700900001,{K},{OPC}\n")
    cases: list[tuple[str, int, dict[str, object]]] = [
        ("network_access_mode 2", 1417, {"network_access_mode": 2}),
        ("second slice", 493, {"slices": "internet factory"}),
        ("no ambr", 515, {"ambr": None}),
        ("IPv4 and IPv6", 848, {"ue": {"ipv4": "10.45.0.7", "ipv6": "2001:db8::"}}),
        ("two MSISDNs", 701, {"msisdn": ["447700900001", "447700900002"]}),
        ("$numberDouble", 1619, {"subscribed_rau_tau_timer": {"$numberDouble": "12.0"}}),
    ]
    for name, code, fields in cases:
        imsi = new_imsi()
        said = lab.load(document(imsi, **fields), "--format", "open5gs")
        yield name, f"{said}; AVP {code} of the ULA: {[value.hex() for value in mme.ask(ULR, ulr(imsi)).all(code)]}"
    for name, auth in ("srsLTE, 8 columns", ""), ("srsLTE, 9 columns", "mil,"):
        yield name, lab.load(f"ue1,{auth}{new_imsi()},{K},opc,{OPC},8000,000000001234,9\n", "--format", "srsran")
    yield "Ctrl-Z", lab.load(f"imsi,ki,opc\r\n{new_imsi()},{K},{OPC}\r\n\x1a")
    twice = "imsi,msisdn,ki,opc\n" + "".join(f"{new_imsi()},447700900003,{K},{OPC}\n" for _ in range(2))
    yield "a number twice, dry", lab.load(twice, "--dry-run")
    yield "a number twice", lab.load(twice)


def s6d(lab: Lab) -> Seen:
    mme, sgsn, imsi = Peer(lab.port(), "s6d-mme"), Peer(lab.port(), "s6d-sgsn"), lab.card()
    mme.ask(ULR, ulr(imsi))
    results = [sgsn.ask(ULR, ulr(imsi, b"", rat, 0)).result for rat in (1002, 1003)]
    yield "S6a bit clear", f"{results}, {len(mme.heard(CLR))} CLRs"


def sms_registration(lab: Lab) -> Seen:
    mme, centre = Peer(lab.port(), "sms-mme"), Peer(lab.port(1), "sms-centre")
    imsi = lab.card()
    mme.ask(ULR, ulr(imsi))
    mme.ask(ULR, ulr(imsi, b"", flags=2))
    yield "SRR after a ULR without the SMS AVPs", centre.ask(SRR, srr(imsi)).result
    imsi = lab.card(sms=False)
    flags = mme.ask(ULR, ulr(imsi)).number(1406)
    lab.profile(f"p{imsi}", sms=True)
    time.sleep(2)
    yield "SRR after the profile gains SMS", f"{centre.ask(SRR, srr(imsi)).result}, ULA-Flags were {flags}"
    yield "NO_PREFERENCE", f"ULA-Flags {mme.ask(ULR, ulr(lab.card(), avp(1645, tbcd('99800001')) + avp(1648, 2))).number(1406)}"
    mme, imsi = Peer(lab.port(), "sms-loser"), lab.card()
    mme.ask(ULR, ulr(imsi))
    lab.profile(f"p{imsi}", sms=False)
    yield "IDR-Flags when SMS is withdrawn", [each.number(1490) for each in mme.heard(IDR)]
    yield "Supported-Features in its IDR and DSR", [bool(each.all(628)) for each in mme.received]


def features(lab: Lab) -> Seen:
    mme, imsi = Peer(lab.port(), "plain"), lab.card(downlinkBitsPerSecond=10**10, accessRestrictions=0x300)
    answer = mme.ask(ULR, ulr(imsi, b""))
    lab.api("PATCH", f"subscribers/{imsi}", {"msisdn": ""})
    yield "to an MME that announced nothing", f"extended rate {answer.number(554)}, restrictions {answer.number(1426)}, DSR-Flags {[each.number(1421) for each in mme.heard(DSR)]}"
    yield "Vendor-Specific-Application-Id in the ULA and IDR", [bool(each.all(260)) for each in [answer, *mme.heard(IDR, 0)]]
    doic = avp(621, avp(622, bytes(7) + b"\1"))
    refusals = [mme.ask(AIR, doic + body) for body in (air(lab_imsi(99999)), avp(1, imsi))]
    yield "OC-Supported-Features in refusals", {each.result: bool(each.all(621)) for each in refusals}
    imsi = lab.card(accessRestrictions=0x1FFFFFF)
    yield "satellite radios, all barred", {mme.ask(ULR, ulr(imsi, rat=rat)).result for rat in (1011, 1014, 1021, 1024, 1031, 1034)}
    answer = mme.ask(ULR, ulr(lab.card(apns=[])))
    yield "no APN", f"{answer.result}, Error-Diagnostic {answer.number(1614)}"


def provisioning(lab: Lab) -> Seen:
    yield "wildcard default APN", lab.profile("bad1", apns=[{"name": "*"}])
    yield "GBR QCI", lab.profile("bad2", apns=[{"name": "internet", "qci": 1}])
    yield "zero UE-AMBR", lab.profile("bad3", uplinkBitsPerSecond=0, downlinkBitsPerSecond=0)
    imsi = lab.card(apns=[{"name": "internet", "pdnType": "ipv4"}])
    yield "IPv6 address on an IPv4 APN", lab.api("PATCH", f"subscribers/{imsi}", {"staticAddresses": {"internet": "2001:db8::"}})[0]


def serving_networks(lab: Lab) -> Seen:
    relay, imsi = Peer(lab.port(), "networks", relay=True), lab.card()
    for realm in "epc.mnc410.mcc310.3gppnetwork.org", "localdomain":
        yield f"AIRs from {realm} for our network and for 310/410", [relay.ask(AIR, air(imsi, plmn), source=origin("mme", realm)).result for plmn in (HOME, ABROAD)]


def waiting_texts(lab: Lab) -> Seen:
    mme, centre, imsi = Peer(lab.port(), "text-mme"), Peer(lab.port(), "text-centre"), lab.card()
    mme.ask(ULR, ulr(imsi))
    yield "MWD-Status of a successful SRA", centre.ask(SRR, srr(imsi)).number(3312)
    centre.ask(RDR, rdr(imsi, 1))
    answer = centre.ask(SRR, srr(imsi))
    yield "SRR after an absence", f"{answer.result}, diagnostic {answer.number(3313)}"
    centre.ask(RDR, rdr(imsi, 2))
    yield "ALRs when a late 'delivered' meets its centre's next request", len(centre.heard(ALR))
    centre.received.clear()
    centre.ask(RDR, rdr(imsi, 1))
    mme.ask(NOR, avp(1, imsi) + avp(1434, 0))
    yield "ALRs after an Alert-Reason without bit 6", len(centre.heard(ALR))
    gateway = avp(486, avp(334, bytes([0, 1, 192, 0, 2, 1])))
    yield "gateway for an unsubscribed APN, and a subscribed one", [mme.ask(NOR, avp(1, imsi) + gateway + avp(493, apn)).result for apn in ("other", "internet")]


def cut_off(lab: Lab) -> Seen:
    mme, imsi = Peer(lab.port(), "swap"), lab.card()
    mme.ask(ULR, ulr(imsi))
    lab.api("PATCH", f"subscribers/{imsi}", {"k": OPC, "opc": K})
    yield "CLRs for new keys", len(mme.heard(CLR))
    mme, imsi = Peer(lab.port(), "abroad"), lab.card()
    mme.ask(ULR, ulr(imsi, plmn=ABROAD))
    lab.profile(f"p{imsi}", roaming=False)
    yield "CLRs for a roamer who may no longer roam", len(mme.heard(CLR))
    mme, imsi = Peer(lab.port(), "cancelled"), lab.card()
    mme.ask(ULR, ulr(imsi))
    yield "subscriber cancel", f"{lab.hss('subscriber', 'cancel', imsi)}, {len(mme.heard(CLR))} CLRs"


def refusals(lab: Lab) -> Seen:
    mme = Peer(lab.port(), "no-dsr", lambda request: 3001 if request.command == DSR else 2001)
    imsi = lab.card(apns=[{"name": "internet"}, {"name": "ims"}])
    mme.ask(ULR, ulr(imsi))
    lab.profile(f"p{imsi}")
    yield "DSRs in 30 s to an MME that answers 3001", f"{len(mme.heard(DSR, 30))}, alarms {lab.alarms()}"
    relay, imsi = Peer(lab.port(), "mute-relay", lambda _: None, relay=True), lab.card()
    relay.ask(ULR, ulr(imsi), source=origin("mute"))
    Peer(lab.port(), "next").ask(ULR, ulr(imsi))
    yield "a CLA without a result", f"{len(relay.heard(CLR, 15))} CLRs in 15 s, relay's connection closed: {relay.closed}"


def console(lab: Lab) -> Seen:
    first, second = lab.card(), lab.card()
    driver = subprocess.Popen(["chromedriver", "--port=0"], stdout=subprocess.PIPE, text=True)
    assert driver.stdout
    port = next(found[1] for line in driver.stdout if (found := re.search(r"successfully on port (\d+)", line)))
    options = {"goog:chromeOptions": {"args": ["--headless", "--no-sandbox", f"--user-data-dir={lab.work}/browser"]}}
    session = f"http://127.0.0.1:{port}/session"
    session += "/" + http("POST", session, {"capabilities": {"alwaysMatch": options}})[1]["value"]["sessionId"]

    def run(script: str) -> None:
        enter = "const enter = (field, text) => { field.value = text; field.form.requestSubmit(); };"
        assert http("POST", f"{session}/execute/sync", {"script": enter + script, "args": []})[0] == 200
        time.sleep(2)

    try:
        http("POST", f"{session}/url", {"url": lab.admin()})
        run(f"enter(document.getElementById('token'), '{lab.token}')")
        run(f"enter(query, '{msisdn(first)}'); enter(query, '{second}')")
        run("edit.barred.click(); edit.requestSubmit()")
    finally:
        http("DELETE", session)
        driver.terminate()
    yield "barred: the first found, and the second", [lab.api("GET", f"subscribers/{imsi}")[1]["barred"] for imsi in (first, second)]


def admission(lab: Lab, name: str) -> str:
    try:
        return f"a new MME's AIR gets {Peer(lab.port(), name).ask(AIR, air(lab_imsi(1))).result}"
    except Exception as failure:
        return f"a new MME is kept out ({type(failure).__name__})"


def hold(port: int, count: int, first: bytes) -> list[subprocess.Popen[str]]:
    """Each process holds its connections until its input ends."""
    holders = [subprocess.Popen([sys.executable, __file__, "--hold", str(port), str(count // 20), first.hex()], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) for _ in range(20)]
    for holder in holders:
        assert holder.stdout
        holder.stdout.readline()
    return holders


def be_holder(port: int, count: int, first: bytes) -> None:
    held, deadline = [], time.monotonic() + 25
    while len(held) < count and time.monotonic() < deadline:
        held.append(caller := socket.socket())
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        caller.settimeout(0.003)
        if caller.connect_ex(("127.0.0.1", port)) == 0:
            caller.send(first)
    print(flush=True)
    sys.stdin.read()


def idle_callers(lab: Lab) -> Seen:
    link = re.search(r" port: (\d+)", (lab.dir / "cluster.yaml").read_text())
    assert link
    for name, port, count, first in [
        ("half-sent CERs", lab.port(), 2100, cer("half")[:40]),
        ("idle admin connections", int(lab.admin().rsplit(":", 1)[1]), 22000, b""),
        ("silent callers at the link port", int(link[1]), 6000, b""),
    ]:
        holders = hold(port, count, first)
        most = max(len(os.listdir(f"/proc/{lab.pid(each['name'])}/fd")) for each in lab.description["processes"])
        yield f"{count} {name}", f"{admission(lab, f'late{count}')}; a process has {most} descriptors"
        for holder in holders:
            holder.communicate()
        time.sleep(5)


def hung_log(lab: Lab) -> Seen:
    role = "agent" if any(each["role"] == "agent" for each in lab.description["processes"]) else "node"
    command = Path(f"/proc/{lab.pid(f'a-{role}1')}/cmdline").read_text().split("\0")[:-1]
    lab.hss("lab", "kill", f"a-{role}1")
    reader, writer = os.pipe()
    process = subprocess.Popen([word for word in command if word != "--create"], stdout=writer, stderr=writer)
    try:
        time.sleep(25)
        os.read(reader, 1 << 16)
        os.write(writer, bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        yield "log output hangs", f"{admission(lab, 'unlogged')}; /readyz {http('GET', lab.admin() + '/readyz')[0]}"
    finally:
        process.kill()
        process.wait()


def reused_id(lab: Lab) -> Seen:
    first, second, imsi = Peer(lab.port(1), "reuser"), Peer(lab.port(1), "between"), lab.card()
    first.ask(ULR, ulr(imsi), end=0x7000_0000)
    second.ask(ULR, ulr(imsi))
    time.sleep(255)
    yield "an End-to-End id again after 255 s", first.ask(ULR, ulr(imsi), end=0x7000_0000).result


def restore(launcher: str, work: Path) -> Seen:
    with Lab(launcher, work, "--subscribers", "100") as lab:
        mme = Peer(lab.port(), "survivor")
        for number in 1, 2:
            mme.ask(ULR, ulr(lab_imsi(number)))
        lab.hss("backup", "saved")
        shutil.copy(lab.dir / "deployment/authority/backup.key", work)
    with Lab(launcher, work, "--subscribers", "0", "--agents-per-site", "1") as lab:
        for file in (lab.dir / "deployment/hosts").glob("**/*agent*.yaml"):
            file.write_text(file.read_text() + "restoring: true\n")
        time.sleep(6)
        status, output = lab.hss("restore", "saved", "--key", "backup.key")
        assert status == 0, output
        subprocess.run([launcher, "cluster", "open", "--out", lab.dir / "deployment"], capture_output=True, check=True)
        time.sleep(6)
        mme = Peer(lab.port(), "survivor", lambda request: 3001 if request.command == RSR else 2001)
        lab.api("DELETE", f"subscribers/{lab_imsi(1)}")
        lab.api("PATCH", f"subscribers/{lab_imsi(2)}", {"barred": True})
        yield "CLRs for a deletion and a bar after a restore", len(mme.heard(CLR, 4))
        yield "Reset answered with 3001", lab.hss("reset")
        mme.verdict = lambda _: 2001
        relay = Peer(lab.port(), "relay", relay=True)
        relay.ask(ULR, ulr(lab_imsi(3)), source=origin("hidden"))
        relay.close()
        time.sleep(1)
        yield "Reset with the relay away", lab.hss("reset")
        relay = Peer(lab.port(), "relay", relay=True)
        yield "Reset once it has reconnected", f"{lab.hss('reset')}, RSRs for {[each.all(293)[0].split(b'.')[0] for each in relay.heard(RSR, 0)]}"


def forget(launcher: str, work: Path) -> Seen:
    with Lab(launcher, work, "--subscribers", "100", "--agents-per-site", "1", "--wan-delay", "100ms") as lab:
        gone = Peer(lab.port(), "gone")
        for number in range(30):
            gone.ask(ULR, ulr(lab_imsi(number)))
        gone.close()
        successor = Peer(lab.port(), "successor")
        for number in range(30):
            successor.ask(ULR, ulr(lab_imsi(number)))
        time.sleep(2)
        lab.api("DELETE", f"peers/nobody.{REALM}/notices?confirm=nobody.{REALM}")
        threading.Timer(0.12, os.kill, [lab.pid("a-node1"), signal.SIGKILL]).start()
        yield "forget of 30 cancels, while its node dies", lab.api("DELETE", f"peers/gone.{REALM}/notices?confirm=gone.{REALM}")


def waivers(launcher: str, work: Path) -> Seen:
    for fault in "wipe", "reboot":
        with Lab(launcher, work, "--subscribers", "2000") as lab:
            lab.hss("lab", "split", "a", "b,c")
            time.sleep(3)
            mme = Peer(lab.port(1), "majority")
            registered = [number for number in range(20) if mme.ask(ULR, ulr(lab_imsi(number))).result == 2001]
            lab.hss("lab", fault, "a-node1")
            lab.hss("lab", "start", "a-node1")
            time.sleep(12)
            yield f"{fault}: alarms that name a waiver", {json.dumps(alarm) for alarm in lab.api("GET", "status")[1]["alarms"] if "waive" in json.dumps(alarm)}
            for site in "bc":
                yield f"{fault}: waive {site}", lab.hss_at_a("site", "waive", site, "--confirm", site)
            lab.hss("lab", "heal")
            time.sleep(20)
            kept = [lab.api("GET", f"subscribers/{lab_imsi(number)}", site=1)[1].get("state", {}).get("mme") for number in registered]
            air_result = Peer(lab.port(1), "after").ask(AIR, air(lab_imsi(50))).result
            yield f"{fault}: after the heal", f"{lab.api('GET', 'status')[1]['subscribers']} subscribers, {sum(map(bool, kept))} of {len(registered)} ULRs kept, AIR {air_result}"


SHARED: list[Callable[[Lab], Seen]] = [encrypted_keys, ordinary_files, s6d, sms_registration, features, provisioning, serving_networks, waiting_texts, cut_off, refusals, console]
HARMFUL: list[Callable[[Lab], Seen]] = [idle_callers, hung_log]
OWN_LABS: list[Callable[[str, Path], Seen]] = [restore, forget, waivers]


def report(name: str, seen: Seen) -> None:
    try:
        for what, value in seen if sys.argv[2:] == [] or name in sys.argv[2:] else []:
            print(f"{name}: {what}: {value}", flush=True)
    except Exception as failure:
        print(f"{name}: BROKE OFF: {failure!r}", flush=True)


def main(launcher: str) -> None:
    with tempfile.TemporaryDirectory(prefix="hss-walk-") as folder:
        if not sys.argv[2:] or set(sys.argv[2:]) - {check.__name__ for check in OWN_LABS}:
            with Lab(launcher, Path(folder), "--subscribers", "2000") as lab:
                (slow := threading.Thread(target=report, args=["reused_id", reused_id(lab)])).start()
                for check in SHARED:
                    report(check.__name__, check(lab))
                slow.join()
                for check in HARMFUL:
                    report(check.__name__, check(lab))
        for story in OWN_LABS:
            report(story.__name__, story(launcher, Path(folder)))


if sys.argv[1] == "--hold":
    be_holder(int(sys.argv[2]), int(sys.argv[3]), bytes.fromhex(sys.argv[4]))
else:
    main(os.path.abspath(sys.argv[1]))
