"""An operator's procedures, and an operator's mistakes."""

import asyncio
import contextlib
import tempfile
from pathlib import Path

from .. import sim
from ..record import SITES
from .processes import RECOVERY_SECONDS
from .scene import Kind, Scene

BY_HAND_SECONDS = 10


async def resize(s: Scene) -> None:
    await s.inject(f"grow {s.site}", restarted=s.site, partial=True, harmless=True)
    await s.traffic.probe()
    await s.inject(f"shrink {s.site}", restarted=s.site, partial=True, harmless=True)


async def rolling_restart(s: Scene) -> None:
    await s.inject(f"restart {s.site}", restarted=s.site, harmless=True)


async def drain(s: Scene) -> None:
    with s.marked(harmless=True):
        await s.operate(s.second, f"site drain {s.site}", "works")
        await s.operate(s.third, f"site undrain {s.site}", "works")
        await asyncio.sleep(s.seconds)


def _waiver_of(site: str) -> str:
    return f"site waive {site} --confirm {site} --accept-loss"


async def waiver(s: Scene) -> None:
    """A site is lost for good, and a second reboots before that one is suspended."""
    lost = f"wipe {s.site}", f"reboot {s.second}", f"start {s.second}"
    await s.inject(*lost, stopped=s.site + s.second, restarted=s.second, rebuilt=s.site)
    await s.operate(s.third, _waiver_of(s.site), "works")
    await asyncio.sleep(RECOVERY_SECONDS)
    await s.inject(stopped=s.site)  # Times registration at the other two.


async def mistaken_waivers(s: Scene) -> None:
    """Of sites that are well, and then of the only ones that have the data."""

    async def waive(through: str, sites: str) -> None:
        await asyncio.gather(*(s.operate(through, _waiver_of(n), "waives nothing") for n in sites))

    await waive(s.site, SITES)
    for harm, state in ("wipe", "rebuilt"), ("reboot", "restarted"):
        await s.inject(s.isolate, split=True, alone=s.site)
        await s.inject(f"{harm} {s.site}", f"start {s.site}", alone=s.site, stopped=s.site, **{state: s.site})
        await asyncio.gather(waive(s.site, s.second + s.third), waive(s.second, s.third))
        await s.repair()
        await asyncio.sleep(2)


async def mistaken_drains(s: Scene) -> None:
    """Of the only two sites that are left."""
    with s.marked(stopped=s.site, restarted=s.site) as fault:
        await s.harm(fault, f"kill {s.site}")
        left = s.second, s.third
        await asyncio.gather(*(s.operate(n, f"site drain {n} --wait-seconds 2", "either") for n in left))
        await asyncio.gather(*(s.operate(n, f"site undrain {n}", "either") for n in left))
    await s.repair()
    await asyncio.gather(*(s.operate(n, f"site undrain {n}", "works") for n in left))


async def mistaken_founding(s: Scene) -> None:
    """A site that has lost its disks is started with `--create`, first cut off and then in touch."""
    await s.inject(s.isolate, split=True, alone=s.site)
    with s.marked(stopped=s.site, rebuilt=s.site) as fault:
        await s.harm(fault, f"wipe {s.site}")
        async with contextlib.AsyncExitStack() as running:
            for node in s.lab.processes(s.site, "node"):
                await running.enter_async_context(s.lab.node_by_hand(node["name"], "--create"))
            if agents := [agent["name"] for agent in s.lab.processes(s.site, "agent")]:
                await s.lab.do("start", agents[0])
            await asyncio.sleep(BY_HAND_SECONDS)
            await s.lab.do("heal")
            await asyncio.sleep(BY_HAND_SECONDS / 2)
    with s.marked(stopped=s.site, restarted=s.site):
        pass  # Those nodes have just been killed.


async def mistaken_commands(s: Scene) -> None:
    """None of these may change anything on a cluster that is in service."""
    with s.marked(harmless=True), tempfile.TemporaryDirectory() as folder:
        cards, seed = Path(folder, "cards.csv"), s.plan.key_seed
        rows = ["imsi,msisdn,k,opc,sqn"]
        for index in s.plan.part("phones"):
            k, opc = sim.keys_of(seed, sim.imsi_of(index))
            rows.append(f"{sim.imsi_of(index)},{sim.msisdn_of(index)},{k.hex()},{opc.hex()},0")
        cards.write_text("\n".join(rows))
        cards.chmod(0o600)
        await s.operate(s.site, f"import {cards} --update --sqn-base decimal", "works")
        await s.operate(s.second, f"backup {folder}/backup", "works")
        await s.operate(s.third, f"restore {folder}/backup --key deployment/authority/backup.key", "fails")
        await s.operate(s.site, f"forget {s.mmes[0].host} --confirm {s.mmes[1].host}", "fails")
        await s.operate(s.second, "profile delete default", "fails")
        name = s.pick("node")["name"]
        async with s.lab.node_by_hand(name) as twin:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(twin.wait(), 6 * BY_HAND_SECONDS)
            s.recorder.note("command", s.site, f"node {name}, which runs", "fails", twin.returncode or 0, "")


KINDS: list[Kind] = [waiver, mistaken_waivers, mistaken_drains, mistaken_founding]
HARMLESS: list[Kind] = [resize, rolling_restart, drain, mistaken_commands]
