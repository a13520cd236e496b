"""One recorded run: connect, play traffic while faults happen, fall quiet, read everything back."""

import asyncio
import gc
import math
import random
import time
from argparse import Namespace
from collections import defaultdict
from dataclasses import asdict
from pathlib import Path

from . import campaign, ims, record, sim
from . import diameter as d
from .clients import Admin, EvasiveMme, Peer
from .faults import processes
from .faults.scene import Scene
from .lab import Lab
from .traffic import Traffic

MMES = 8
CENTRES = {"smsc": d.CENTRE_ADDRESS, "smsc2": d.CENTRE_ADDRESS, "smsc3": d.OTHER_CENTRE_ADDRESS}


def _cards_after(earlier: list[Path], key_seed: int) -> defaultdict[str, sim.Card]:
    cards: defaultdict[str, sim.Card] = defaultdict(sim.Card)
    for path in earlier:
        for event in record.read(path, "challenge", "advance"):
            match event:
                case ["advance", _, imsi, seq]:
                    cards[imsi].advance(seq)
                case ["challenge", _, _, imsi, rand, autn]:
                    cards[imsi].challenge(sim.milenage_of(key_seed, imsi).sqn(bytes.fromhex(rand), bytes.fromhex(autn)))
    return cards


async def _note_stalls(recorder: record.Recorder) -> None:
    while True:
        due = recorder.now() + 0.02
        await asyncio.sleep(0.02)
        if (late := recorder.now() - due) > 0.05:
            recorder.note("stall", late)


async def run(options: Namespace, lab: Lab | None) -> None:
    options.records.mkdir(parents=True, exist_ok=True)
    earlier = record.records_in(options.records)
    cards = _cards_after(earlier, options.key_seed)
    scratch = 800_000_000 + int(time.time()) // 10 % 900 * 100_000
    plan = record.Plan(options.key_seed, options.first, options.count, scratch)
    recorder = record.Recorder(record.next_record_in(options.records))
    recorder.note("run", record.FORMAT, time.time(), asdict(plan))
    rng = random.Random(options.seed)
    mmes = [Peer(recorder, f"{options.names}-mme{n}", f"9980000{n}", rng, n % 2 == 1) for n in range(1, MMES + 1)]
    evasive = EvasiveMme(recorder, f"{options.names}-mme{MMES + 1}", f"9980000{MMES + 1}", rng)
    centres = [Peer(recorder, f"{options.names}-{name}", address, rng) for name, address in CENTRES.items()]
    admin = Admin(recorder, options.admin, options.token, options.ca) if options.admin else None
    traffic = Traffic(recorder, plan, mmes, evasive, centres, admin, cards, rng)
    if lab and lab.behind:
        recorder.note("upgrading")
        traffic.finalized = False
    gc.freeze()  # The cards of earlier runs need not be scanned again.
    background = [asyncio.create_task(_note_stalls(recorder))] + [
        asyncio.create_task(peer.stay_connected(site, address))
        for peer in (*mmes, evasive, *centres)
        for site, addresses in enumerate(options.site)
        for address in addresses.split(",")
    ]
    if lab and not lab.behind:
        cx = ims.play(recorder, plan, options.site, random.Random(options.seed))
        background.append(asyncio.create_task(cx))
    try:
        await asyncio.sleep(1)
        if not any(centres[0].connections(site) for site in range(3)):
            raise RuntimeError("no site took a connection; check the addresses and the allow list")
        dice = random.Random(options.seed)

        def scene_for(kind: str) -> Scene:
            return Scene(kind, traffic, dice, lab)

        async with asyncio.TaskGroup() as group:
            group.create_task(traffic.play(options.scale))
            if lab or options.kinds:
                order = campaign.order(options.kinds, dice, None if traffic.finalized else options.seed)
                await campaign.play(order, scene_for, options.seconds if lab else math.inf)
            if lab:
                await asyncio.sleep(2)
                await processes.wipe_site(last := scene_for("lose_site"))
            else:
                print(f"recording for {options.seconds:g} s from Unix time {time.time():.1f}", flush=True)
                await asyncio.sleep(options.seconds)
            traffic.stopping = True
        await traffic.sweep()
        if lab:
            await last.repair()
            await traffic.sweep()
            await last.operate(last.second, "audit", "works")
        await asyncio.gather(asyncio.sleep(options.quiet), traffic.change_a_profile())
    finally:
        for task in background:
            task.cancel()
        await asyncio.wait(background)
        await asyncio.sleep(0)
        recorder.close()
