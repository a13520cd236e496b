"""Processes that die or freeze, and disks that are lost."""

import asyncio
import shutil
from pathlib import Path

from ..record import SITES, SUSPENSION_SECONDS
from .scene import Kind, Scene

RECOVERY_SECONDS = 5


async def kill_site(s: Scene) -> None:
    await s.inject(f"kill {s.site}", stopped=s.site, restarted=s.site)


async def kill_node(s: Scene) -> None:
    await s.inject(f"kill {s.pick('node')['name']}", stopped=s.site, restarted=s.site, partial=True)


async def kill_agent(s: Scene) -> None:
    await s.inject(f"kill {s.pick('agent')['name']}", stopped=s.site)


async def _pause(s: Scene, target: str) -> None:
    await s.inject(f"pause {target}", stopped=s.site)
    await s.lab.do("resume", target)


async def pause_site(s: Scene) -> None:
    await _pause(s, s.site)


async def pause_node(s: Scene) -> None:
    await _pause(s, s.pick("node")["name"])


async def pause_agent(s: Scene) -> None:
    await _pause(s, s.pick("agent")["name"])


async def wipe_site(s: Scene) -> None:
    await s.inject(f"wipe {s.site}", stopped=s.site, rebuilt=s.site)


async def reboot_site(s: Scene) -> None:
    await s.inject(f"reboot {s.site}", stopped=s.site, restarted=s.site)


async def reboot_all(s: Scene) -> None:
    await s.inject(*(f"reboot {each}" for each in SITES), stopped=SITES, restarted=SITES)


async def old_disk(s: Scene) -> None:
    node = s.pick("node")
    data, copy = Path(node["dataDir"]), s.lab.folder / "audit-old-disk"
    await s.inject(f"kill {node['name']}", stopped=s.site, restarted=s.site, partial=True)
    await asyncio.to_thread(shutil.copytree, data, copy)
    await s.repair()
    await asyncio.sleep(2)
    await s.inject(f"kill {node['name']}", stopped=s.site, rebuilt=s.site, partial=True)
    await asyncio.to_thread(shutil.rmtree, data)
    copy.rename(data)


async def wipe_and_crash(s: Scene) -> None:
    """What is acknowledged must now come from the other two sites' disks."""
    crash = f"kill {s.second}", f"kill {s.third}", f"start {s.second}", f"start {s.third}"
    await s.inject(f"wipe {s.site}", *crash, stopped=SITES, restarted=s.second + s.third, rebuilt=s.site)


async def reboots_beside_dead_site(s: Scene) -> None:
    await kill_site(s)
    await asyncio.sleep(SUSPENSION_SECONDS)
    for harm, rebuilt in ("reboot", ""), ("wipe", s.second):
        cut = f"{harm} {s.second}", f"reboot {s.third}", f"start {s.second}", f"start {s.third}"
        await s.inject(*cut, stopped=SITES, restarted=s.third if rebuilt else s.second + s.third, rebuilt=rebuilt)
        await asyncio.sleep(RECOVERY_SECONDS)
        await s.inject(stopped=s.site)  # Times registration at the other two.
        await asyncio.sleep(2)


KINDS: list[Kind] = [kill_site, kill_node, pause_site, pause_node, wipe_site, reboot_site, reboot_all, old_disk]
KINDS += [wipe_and_crash, reboots_beside_dead_site]
OF_SEPARATE_AGENTS: list[Kind] = [kill_agent, pause_agent]
