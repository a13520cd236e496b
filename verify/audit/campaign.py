"""A seeded schedule of faults."""

import asyncio
import random
from collections.abc import Callable

from .faults import network, operator, peers, processes
from .faults.scene import Kind, Scene
from .record import BLOCK_SECONDS

CALM_SECONDS = 20
HARMLESS = network.HARMLESS + operator.HARMLESS
INSIDE = processes.KINDS + network.KINDS + peers.KINDS + operator.KINDS + HARMLESS
DECKS = {"record": peers.WITHOUT_A_LAB, "inside": INSIDE, "separate": INSIDE + processes.OF_SEPARATE_AGENTS}


def kinds_named(names: str, deck: str) -> list[Kind]:
    known = {kind.__name__: kind for kind in DECKS[deck] + network.ON_REQUEST * (deck != "record")}
    if unknown := [name for name in names.split(",") if name and name not in known]:
        raise RuntimeError(f"no such fault here: {', '.join(unknown)}; there are {', '.join(known)}")
    return [known[name] for name in names.split(",") if name]


async def play(kinds: list[Kind], rng: random.Random, scene_for: Callable[[str], Scene], seconds: float) -> None:
    """Those that may fail no request go together, after a calm in which every earlier fault's blocks have ended."""
    order = rng.sample(kinds, len(kinds))
    harmless, rest = [k for k in order if k in HARMLESS], [k for k in order if k not in HARMLESS]
    at = rng.randint(0, len(rest))
    await asyncio.sleep(CALM_SECONDS)
    for kind in rest[:at] + harmless + rest[at:]:
        scene = scene_for(kind.__name__)
        if scene.recorder.now() > seconds:
            scene.recorder.note("skipped", scene.kind)
            continue
        await asyncio.sleep(BLOCK_SECONDS + 5 if at and [kind] == harmless[:1] else 2)
        await kind(scene)
        await scene.repair()
