"""S-CSCFs that contend for a few subscribers on Cx. They keep a record of their own."""

import asyncio
import random

from . import diameter as d
from . import sim
from .clients import Peer
from .record import Plan, Recorder, ims_record_of

SCSCFS = 3
SUBSCRIBERS = 4


async def play(beside: Recorder, plan: Plan, sites: list[str], rng: random.Random) -> None:
    """Until it is cancelled."""
    recorder = Recorder(ims_record_of(beside.path), beside.began)
    recorder.note("ims", plan.key_seed)
    scscfs = [Peer(recorder, "", "", rng) for _ in range(SCSCFS)]
    try:
        async with asyncio.TaskGroup() as group:
            for number, scscf in enumerate(scscfs):
                scscf.host = f"audit-scscf{number}.{d.IMS_DOMAIN}"
                for site, addresses in enumerate(sites):
                    for address in addresses.split(","):
                        group.create_task(scscf.stay_connected(site, address))
            for index in plan.part("phones")[:SUBSCRIBERS]:
                group.create_task(_phone(index, scscfs, rng))
    finally:
        await asyncio.sleep(0)  # The connections note their ends.
        recorder.close()


async def _phone(index: int, scscfs: list[Peer], rng: random.Random) -> None:
    imsi = sim.imsi_of(index)
    while True:
        scscf = rng.choice(scscfs)
        writes = [(d.MAR, d.mar(imsi, scscf.host)), (d.SAR, d.sar(imsi, scscf.host, d.REGISTRATION))]
        writes += [(d.SAR, d.sar(imsi, scscf.host, d.DEREGISTRATION))] * (rng.random() < 0.3)
        for write in writes:
            await scscf.ask(rng.randrange(3), *write)
            query = rng.choice([(d.UAR, d.uar(imsi)), (d.LIR, d.lir(sim.msisdn_of(index)))])
            await rng.choice(scscfs).ask(rng.randrange(3), *query)
        await asyncio.sleep(rng.uniform(0.2, 1))
