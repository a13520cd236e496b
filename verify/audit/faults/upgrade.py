"""The steps of a rolling upgrade, between which a campaign plays its other faults."""

import asyncio

from ..record import BLOCK_SECONDS, SITES
from .scene import Kind, Scene

FINALIZE = "cluster finalize"


async def _restart(s: Scene, site: str, earlier: bool = False) -> None:
    await asyncio.sleep(BLOCK_SECONDS)  # Until no earlier fault can refuse a request.
    s.lab.behind = s.lab.behind | {site} if earlier else s.lab.behind - {site}
    await s.inject(f"restart {site}", restarted=site, harmless=True)


async def upgrade_a_site(s: Scene) -> None:
    await _restart(s, s.rng.choice(sorted(s.lab.behind)))
    if s.lab.behind:
        await s.operate(min(set(SITES) - s.lab.behind), FINALIZE, "fails")


async def roll_a_site_back(s: Scene) -> None:
    await _restart(s, s.rng.choice(sorted(set(SITES) - s.lab.behind)), earlier=True)


async def _finalize(s: Scene, site: str, options: str = "") -> None:
    await s.operate(site, FINALIZE + options, "works")
    s.recorder.note("finalized")
    s.traffic.finalized = True


async def finalize_in_a_crash(s: Scene) -> None:
    """A site loses power while the level spreads. It may be the one that was asked."""
    await upgrade_a_site(s)
    with s.marked(stopped=s.site, restarted=s.site) as fault:
        asking = asyncio.create_task(s.traffic.ask_to_finalize(SITES.index(s.rng.choice((s.site, s.second)))))
        await asyncio.sleep(s.rng.uniform(0.05, 0.25))
        await s.harm(fault, f"reboot {s.site}")
        await asyncio.gather(asking, asyncio.sleep(s.seconds))
    await s.repair()
    await _finalize(s, s.third)
    await s.operate(s.site, "status", "is finalized")


async def finalize_without_a_site(s: Scene) -> None:
    """The last site is dead, and is first started again as it was."""
    (site,) = s.lab.behind
    other = s.rng.choice(SITES.replace(site, ""))
    with s.marked(stopped=site, restarted=site) as fault:
        await s.harm(fault, f"kill {site}")
        await s.operate(other, FINALIZE, "fails")
        await _finalize(s, other, f" --without {site}")
    await s.inject(f"start {site}", alone=site, restarted=site)
    await s.inject(split=True, alone=site)
    await s.inject(f"kill {site}", stopped=site, restarted=site)
    s.lab.behind = set()
    await s.repair()
    await s.operate(site, "status", "is finalized")


def around(faults: list[Kind], seed: int) -> list[Kind]:
    """A third of the faults meet one new site, a third two, and the rest the new level."""
    third = (len(faults) + 1) // 3
    second_site = [upgrade_a_site, roll_a_site_back, upgrade_a_site]
    finalize = finalize_in_a_crash if seed % 2 else finalize_without_a_site
    return [upgrade_a_site, *faults[:third], *second_site, *faults[third : 2 * third], finalize, *faults[2 * third :]]
