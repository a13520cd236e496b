"""Links between sites that are cut, lossy or stalled, alone and beside a crash."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from itertools import permutations

from .. import diameter as d
from ..clients import Peer
from ..links import Forecast
from ..paths import Weather
from ..record import SITES
from .scene import Kind, Scene

# By then a site owns its partitions again.
HOMECOMING_SECONDS = 10
LOSSY = Forecast(Weather(loss=0.01, jitter=0.01), tuple(map("".join, permutations(SITES, 2))))


@contextlib.contextmanager
def _weather(s: Scene, forecast: Forecast) -> Iterator[None]:
    s.lab.forecast(forecast)
    yield
    s.lab.forecast(Forecast())


def _stalled(s: Scene, seconds: float) -> contextlib.AbstractContextManager[None]:
    links = s.site + s.second, s.second + s.site, s.site + s.third, s.third + s.site
    return _weather(s, Forecast(Weather(stalled_until=time.monotonic() + seconds), links))


async def isolate(s: Scene) -> None:
    await s.inject(s.isolate, split=True, alone=s.site)


async def split_all(s: Scene) -> None:
    await s.inject("split a b c", split=True, alone=SITES)


async def cut(s: Scene) -> None:
    await s.inject(f"cut {s.site} {s.second}", split=True, harmless=True)


async def restart_in_split(s: Scene) -> None:
    name = s.pick("node")["name"]
    await s.inject(s.isolate, f"kill {name}", f"start {name}", alone=s.site, restarted=s.site, partial=True)
    await isolate(s)


async def reboot_in_split(s: Scene) -> None:
    name = s.pick("node")["name"]
    await isolate(s)
    await s.inject(f"reboot {name}", f"start {name}", alone=s.site, restarted=s.site, partial=True)
    await isolate(s)


async def moving_split(s: Scene) -> None:
    """The site that has just come back is at once needed for the majority."""
    await isolate(s)
    await s.lab.do("heal")
    await s.inject(f"split {s.second} {s.site},{s.third}", split=True, alone=s.second)


async def cut_and_kill(s: Scene) -> None:
    """The site that the other two talk through dies."""
    await s.inject(f"cut {s.second} {s.third}", split=True)
    await s.inject(f"kill {s.site}", split=True, stopped=s.site, restarted=s.site, alone=s.second + s.third)


async def lossy_links(s: Scene) -> None:
    with _weather(s, LOSSY), s.marked(split=True, harmless=True):
        await asyncio.sleep(3 * s.seconds)


async def loss_and_kill(s: Scene) -> None:
    with _weather(s, LOSSY):
        await s.inject(f"kill {s.site}", stopped=s.site, restarted=s.site)


async def stalled_links(s: Scene) -> None:
    """A site is not heard; then it does not hear; then some of its streams stall and the rest flow."""
    outward = s.site + s.second, s.site + s.third
    inward = s.second + s.site, s.third + s.site
    for directions, share in (outward, 1.0), (inward, 1.0), (outward + inward, 0.3):
        stall = Weather(stalled_until=time.monotonic() + s.seconds)
        with _weather(s, Forecast(stall, directions, share)), s.marked(split=True, impaired=s.site):
            await asyncio.sleep(s.seconds)
        await asyncio.sleep(2)


async def brief_stalls(s: Scene) -> None:
    """Just long enough to depose a site's owners, whose last entries are then lost. PURs wait behind those."""
    site, elsewhere = SITES.index(s.site), SITES.index(s.second)
    mme, other = s.rng.sample(s.mmes, 2)

    async def register(peer: Peer, imsi: str, through: int) -> None:
        await peer.ask(through, d.ULR, d.ulr(imsi, peer.number))

    async def purge_and_return(imsi: str) -> None:
        await asyncio.sleep(0.06)
        purge = asyncio.create_task(mme.ask(site, d.PUR, d.avp(d.USER_NAME, imsi)))
        await asyncio.sleep(0.1)
        await asyncio.gather(purge, register(mme, imsi, elsewhere))

    for seconds in 0.27, 0.33, 0.39:
        returning = await s.traffic.attach_new(mme, 60)
        others = [imsi for _ in range(4) for imsi in await s.traffic.attach_new(other, 60)]
        await asyncio.sleep(1)
        with s.marked(split=True, impaired=s.site):
            with _stalled(s, seconds):
                await asyncio.gather(
                    *(register(other, imsi, site) for imsi in others), *map(purge_and_return, returning)
                )
            await asyncio.sleep(HOMECOMING_SECONDS)


async def late_writes(s: Scene) -> None:
    """Writes wait behind a site's stalled links, while later ones go through another site."""
    held, other = SITES.index(s.site), SITES.index(s.second)
    for seconds in 1.0, 1.3, 1.8:
        indexes = await s.traffic.create_for_late_writes(30)
        with s.marked(split=True, impaired=s.site), _stalled(s, seconds):
            writes = (s.traffic.overtake_a_write(index, held, other) for index in indexes)
            await asyncio.gather(asyncio.sleep(seconds), *writes)
        await asyncio.sleep(3)


KINDS: list[Kind] = [isolate, split_all, restart_in_split, moving_split, cut_and_kill, loss_and_kill, stalled_links]
KINDS += [reboot_in_split, late_writes]
ON_REQUEST: list[Kind] = [brief_stalls]
HARMLESS: list[Kind] = [cut, lossy_links]
