"""A seeded schedule of faults."""

import asyncio
import random
from collections.abc import Callable

from .faults import network, operator, overload, peers, processes, upgrade
from .faults.scene import Kind, Scene
from .record import BLOCK_SECONDS

CALM_SECONDS = 20
HARMLESS = network.HARMLESS + operator.HARMLESS
INSIDE = processes.KINDS + network.KINDS + peers.KINDS + operator.KINDS + overload.KINDS + HARMLESS
DECKS = {"record": peers.WITHOUT_A_LAB, "inside": INSIDE, "separate": INSIDE + processes.OF_SEPARATE_AGENTS}


def kinds_named(names: str, deck: str) -> list[Kind]:
    known = {kind.__name__: kind for kind in DECKS[deck] + network.ON_REQUEST * (deck != "record")}
    if unknown := [name for name in names.split(",") if name and name not in known]:
        raise RuntimeError(f"no such fault here: {', '.join(unknown)}; there are {', '.join(known)}")
    return [known[name] for name in names.split(",") if name]


def order(kinds: list[Kind], rng: random.Random, upgrade_seed: int | None) -> list[Kind]:
    """Those that may fail no request go together. Late writes yield only once an upgrade is finalized."""
    shuffled = rng.sample(kinds, len(kinds))
    harmless, rest = [k for k in shuffled if k in HARMLESS], [k for k in shuffled if k not in HARMLESS]
    if upgrade_seed is not None:
        early = [k for k in rest if k is not network.late_writes]
        return upgrade.around(early, upgrade_seed) + [k for k in rest if k not in early] + harmless
    at = rng.randint(0, len(rest))
    return rest[:at] + harmless + rest[at:]


async def play(kinds: list[Kind], scene_for: Callable[[str], Scene], seconds: float) -> None:
    """Those that may fail no request begin after a calm, in which every earlier fault's blocks have ended."""
    await asyncio.sleep(CALM_SECONDS)
    for last, kind in zip([None, *kinds], kinds):
        scene = scene_for(kind.__name__)
        if scene.recorder.now() > seconds:
            scene.recorder.note("skipped", scene.kind)
            continue
        await asyncio.sleep(BLOCK_SECONDS + 5 if last and last not in HARMLESS and kind in HARMLESS else 2)
        await kind(scene)
        await scene.repair()
