"""A seeded schedule of faults on a lab, through `hss lab` and the operator's commands."""

import asyncio
import json
import random
import shutil
from dataclasses import asdict
from pathlib import Path
from typing import Any

from .clients import Peer
from .record import SITES, Fault, Recorder

HSS = Path(__file__).resolve().parents[2] / "bin" / "hss"
KINDS = [
    "kill_site",
    "kill_node",
    "kill_agent",
    "pause_site",
    "pause_node",
    "pause_agent",
    "wipe_site",
    "reboot_site",
    "reboot_all",
    "old_disk",
    "isolate",
    "split_all",
    "cut",
    "restart_in_split",
    "wipe_and_crash",
    "resize",
    "reboots_beside_dead_site",
    "deaf_mme",
    "mistaken_waivers",
    "waiver",
]
NEED_SEPARATE_AGENTS = {"kill_agent", "pause_agent"}
CALM_SECONDS = 20
SUSPENSION_SECONDS = 62
RECOVERY_SECONDS = 5


class Campaign:
    def __init__(self, recorder: Recorder, lab: Path, mmes: list[Peer], seed: int) -> None:
        self._recorder, self._lab, self._mmes, self._rng = recorder, lab, mmes, random.Random(seed)

    def _described(self) -> dict[str, Any]:
        return json.loads((self._lab / "lab.json").read_text())

    async def _operate(self, site: str, command: str, mistaken: bool = False) -> None:
        """Types an operator's command at one site's agent, and records what it says."""
        admin = self._described()["sites"][SITES.index(site)]["admin"]
        token = self._lab / "deployment" / "authority" / "admin.token"
        words = *command.split(), "--admin", admin, "--token-file", token
        process = await asyncio.create_subprocess_exec(
            HSS, *words, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.STDOUT
        )
        said, _ = await process.communicate()
        self._recorder.note("command", site, command, mistaken, process.returncode, said.decode().strip())

    async def _waive_by_mistake(self, through: str, sites: str) -> None:
        await asyncio.gather(*(self._operate(through, f"site waive {s} --confirm {s}", True) for s in sites))

    async def compare_sites(self) -> None:
        await self._operate(SITES[0], "audit")

    async def _hss(self, *words: str) -> None:
        process = await asyncio.create_subprocess_exec(
            HSS, "lab", *words, "--dir", self._lab, stdout=asyncio.subprocess.DEVNULL
        )
        if await process.wait():
            raise RuntimeError(f"hss lab {' '.join(words)} failed")

    async def _inject(self, fault: Fault, commands: list[str], seconds: float) -> None:
        print(f"{fault.start:7.1f} {fault.name}: {'; '.join(commands)}", flush=True)
        for command in commands:
            await self._hss(*command.split())
            fault.sure = fault.sure or self._recorder.now()
        await asyncio.sleep(seconds)
        fault.until = self._recorder.now()
        self._recorder.note("fault", asdict(fault))

    async def repair(self) -> None:
        """Heals, starts what is down, and returns when all sites serve."""
        await self._hss("up")

    async def play(self, kinds: list[str]) -> None:
        await asyncio.sleep(CALM_SECONDS)
        for kind in self._rng.sample(kinds, len(kinds)):
            await asyncio.sleep(2)
            await self._play(kind)
            await self.repair()

    async def lose_a_site(self) -> None:
        await asyncio.sleep(2)
        site = self._rng.choice(SITES)
        await self._inject(Fault("lose_site", self._recorder.now(), 0, stopped=site, rebuilt=site), [f"wipe {site}"], 4)

    async def _play(self, kind: str) -> None:
        site, second, third = self._rng.sample(SITES, 3)
        processes = [p for p in self._described()["processes"] if p["site"] == site]
        node = self._rng.choice([p for p in processes if p["role"] == "node"])
        agent = self._rng.choice([p for p in processes if p["role"] == "agent"] or [node])
        name, seconds = node["name"], self._rng.uniform(2, 4.5)
        isolate = f"split {site} {second},{third}"

        async def inject(*commands: str, split: bool = False, **sites: str) -> None:
            await self._inject(Fault(kind, self._recorder.now(), 0, 0, split, **sites), list(commands), seconds)

        match kind:
            case "kill_site":
                await inject(f"kill {site}", stopped=site, restarted=site)
            case "kill_node":
                await inject(f"kill {name}", stopped=site, restarted=site)
            case "kill_agent":
                await inject(f"kill {agent['name']}", stopped=site)
            case "pause_site" | "pause_node" | "pause_agent":
                target = {"pause_site": site, "pause_node": name, "pause_agent": agent["name"]}[kind]
                await inject(f"pause {target}", stopped=site)
                await self._hss("resume", target)
            case "wipe_site":
                await inject(f"wipe {site}", stopped=site, rebuilt=site)
            case "reboot_site":
                await inject(f"reboot {site}", stopped=site, restarted=site)
            case "reboot_all":
                await inject(*(f"reboot {each}" for each in SITES), stopped=SITES, restarted=SITES)
            case "isolate":
                await inject(isolate, split=True, alone=site)
            case "split_all":
                await inject("split a b c", split=True, alone=SITES)
            case "cut":
                await inject(f"cut {site} {second}", split=True)
            case "restart_in_split":
                await inject(isolate, f"kill {name}", f"start {name}", alone=site, restarted=site)
                await inject(isolate, split=True, alone=site)
            case "wipe_and_crash":  # What is acknowledged must now come from the other two sites' disks.
                crash = (f"kill {second}", f"kill {third}", f"start {second}", f"start {third}")
                await inject(f"wipe {site}", *crash, stopped=SITES, restarted=second + third, rebuilt=site)
            case "old_disk":
                data, copy = Path(node["dataDir"]), self._lab / "audit-old-disk"
                await inject(f"kill {name}", stopped=site, restarted=site)
                await asyncio.to_thread(shutil.copytree, data, copy)
                await self.repair()
                await asyncio.sleep(2)
                await inject(f"kill {name}", stopped=site, rebuilt=site)
                await asyncio.to_thread(shutil.rmtree, data)
                copy.rename(data)
            case "reboots_beside_dead_site":
                await inject(f"kill {site}", stopped=site, restarted=site)
                await asyncio.sleep(SUSPENSION_SECONDS)
                for harm, rebuilt in (("reboot", ""), ("wipe", second)):
                    cut = (f"{harm} {second}", f"reboot {third}", f"start {second}", f"start {third}")
                    restarted = third if rebuilt else second + third
                    await inject(*cut, stopped=SITES, restarted=restarted, rebuilt=rebuilt)
                    await asyncio.sleep(RECOVERY_SECONDS)
                    await inject(f"kill {site}", stopped=site)  # Times registration at the other two.
                    await asyncio.sleep(2)
            case "deaf_mme":
                mme = self._rng.choice(self._mmes)
                with mme.deaf():
                    await inject(deaf=mme.host)
            case "mistaken_waivers":  # Of sites that are well, and then of the only ones that have the data.
                await self._waive_by_mistake(site, SITES)
                for harm, state in (("wipe", "rebuilt"), ("reboot", "restarted")):
                    await inject(isolate, split=True, alone=site)  # Apart, so that the next mark times the crash.
                    await inject(f"{harm} {site}", f"start {site}", alone=site, stopped=site, **{state: site})
                    await self._waive_by_mistake(site, second + third)
                    await self._waive_by_mistake(second, third)
                    await self.repair()
                    await asyncio.sleep(2)
            case "waiver":  # A site is lost for good, and a second reboots before that one is suspended.
                lost = f"wipe {site}", f"reboot {second}", f"start {second}"
                await inject(*lost, stopped=site + second, restarted=second, rebuilt=site)
                await self._operate(third, f"site waive {site} --confirm {site}")
                await asyncio.sleep(RECOVERY_SECONDS)
                await inject(f"kill {site}", stopped=site)  # Times registration at the other two.
            case "resize":
                await inject(f"grow {site}", restarted=site)
                await inject(f"shrink {site}", restarted=site)
