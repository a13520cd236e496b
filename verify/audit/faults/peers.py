"""MMEs that stop, restart or have a bad path. All but the last need no lab."""

import asyncio
import time

from ..paths import Weather
from ..record import SITES
from .scene import Kind, Scene

AWAY_SECONDS = 5


async def deaf_mme(s: Scene) -> None:
    mme = s.rng.choice(s.mmes)
    with mme.deaf():
        await s.inject(peers=[mme.host])


async def mme_restart(s: Scene) -> None:
    """One closes its connections. The other's machine falls silent, and resets them when it is back."""
    closing, silent = s.rng.sample(s.mmes, 2)
    with s.marked(peers=[closing.host, silent.host]):
        with closing.away(), silent.blacked_out(AWAY_SECONDS + 0.5):
            await asyncio.sleep(AWAY_SECONDS)
            silent.hang_up()
        await asyncio.sleep(1)


async def stalled_path(s: Scene) -> None:
    """Three MMEs' paths to one site hold what comes, what goes, and both. Their other paths are clear."""
    site, stall = SITES.index(s.site), Weather(stalled_until=time.monotonic() + s.seconds)
    a, b, c = s.rng.sample(s.mmes, 3)
    with a.under(None, stall, site), b.under(stall, None, site), c.under(stall, stall, site):
        await s.inject(peers=[a.host, b.host, c.host])


async def lossy_path(s: Scene) -> None:
    """One MME is 400 ms away by round trip, with 1% loss. Another's path loses everything for a time."""
    far, dark = s.rng.sample(s.mmes, 2)
    weather = Weather(delay=0.2, loss=0.01, round_trip=0.4)
    with s.marked(peers=[far.host, dark.host]):
        with far.under(weather, weather):
            with dark.blacked_out(s.seconds):
                await asyncio.sleep(s.seconds)
            await asyncio.sleep(s.seconds)  # The agent's TCP has backed off for as long.
        await asyncio.sleep(1)


async def stall_and_kill(s: Scene) -> None:
    """A site dies with ULAs and CLRs on the wire, which arrive seconds later."""
    site, stall = SITES.index(s.site), Weather(stalled_until=time.monotonic() + 5)
    a, b = s.rng.sample(s.mmes, 2)
    marked = s.marked(stopped=s.site, restarted=s.site, peers=[a.host, b.host])
    with a.under(None, stall, site), b.under(None, stall, site), marked as fault:
        await asyncio.sleep(1)
        await s.harm(fault, f"kill {s.site}")
        await asyncio.sleep(stall.stalled_until - time.monotonic())


WITHOUT_A_LAB: list[Kind] = [deaf_mme, mme_restart, stalled_path, lossy_path]
KINDS: list[Kind] = [*WITHOUT_A_LAB, stall_and_kill]
