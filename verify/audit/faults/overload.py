"""More traffic than two sites can serve."""

import asyncio

from .scene import Kind, Scene

FLOOD_SECONDS = 15


async def overload_beside_dead_site(s: Scene) -> None:
    await s.inject(f"kill {s.site}", stopped=s.site, restarted=s.site)
    with s.marked(stopped=s.site, overloaded=True):
        s.recorder.note("flood", *await s.lab.flood(FLOOD_SECONDS))
    await s.inject(stopped=s.site)  # Times registration at the other two.
    await asyncio.sleep(2)


KINDS: list[Kind] = [overload_beside_dead_site]
