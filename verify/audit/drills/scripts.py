"""The drills. With two nodes a site, agents 2 and 3 are those of b-node1 and b-node2."""

import asyncio

from ..clients import TIMEOUT_SECONDS
from .customers import DOCUMENTS, EDITED, JUMPERS
from .moat import Moat
from .stage import Stage
from .tokens import Tokens, move_audit_logs


async def disasters(s: Stage) -> None:
    """All three sites are lost three times: with a follower, without one, and with one again."""
    async with s.in_service(await s.found(), restores=True) as customers:
        async with s.followed():
            await s.play(10, harmless=True)
            early = s.recorder.now()
            await s.play(5, s.rng.choice(("kill a", "pause a", "split a b,c", "wipe a")))
        async with s.followed():  # The first follower has been killed.
            await s.play(s.rng.uniform(8, 12), "up")
            end = await s.lose_everything()
        await s.found_anew(partitions=8)
        await s.restore(end)
        await s.open()
        await s.play(8)
        await s.lose_everything()
        await s.found_anew(partitions=16)
        await s.restore(end)
        await s.open()
        async with s.followed():
            await s.play(6)
            before_the_mistake = s.recorder.now()
            await s.play(6)
            customers.resting = {*JUMPERS[::2], *EDITED[::2], *DOCUMENTS[::2], *customers.created[-6:-2]}
            await asyncio.sleep(TIMEOUT_SECONDS)
            await s.restore(s.recorder.now(), before_the_mistake, sorted(customers.resting))
            customers.resting = set()
            await s.play(s.rng.uniform(8, 10))
            end = await s.lose_everything()
        await s.found_anew(partitions=12)
        await s.restore(end, early)
        await s.open()
        await s.play(8)


async def decline(s: Stage) -> None:
    """Two disks are lost, then two sites, and then the last. The restore is interrupted, and later gone back on."""
    async with s.in_service(await s.found(), restores=True) as customers:
        async with s.followed():
            await s.play(6)
            await s.pause()  # Two lost disks may lose what is under way.
            await s.play(0, "wipe a", "wipe b", "up")
            customers.held.clear()
            await s.resume()
            await s.play(s.rng.uniform(8, 12))
            end = s.recorder.now()
            s.lab.crash("a")
            s.lab.crash("b")
            await s.play(5)
            await s.lose_everything()
        await s.found_anew(partitions=8)
        await s.interrupt_a_restore()
        await s.restore(end, overwrite=True)
        async with s.followed():
            await s.open()
            await s.play(8)
            before_the_mistake = s.recorder.now()
            await s.play(8)
            await s.pause()
            await s.restore(s.recorder.now(), before_the_mistake, overwrite=True)
            await s.resume()
            await s.play(8)


async def _lose_sites(s: Stage) -> None:
    await s.play(10, harmless=True)
    for harm in s.rng.sample(["kill {0}", "pause {0}", "split {0} {1},{2}", "wipe {0}", "reboot {0}"], 5):
        seconds, sites = s.rng.uniform(3, 7), s.rng.sample("abc", 3)
        await s.play(seconds, harm.format(*sites), relays=s.customers.agents_at("".join(sites[1:])))
        await s.play(3, "up")
    s.customers.held.clear()  # No promise covers a second lost disk.
    await s.play(1, "wipe a", "kill b", "kill c")
    await s.play(15, "up")


async def outages(s: Stage) -> None:
    """Each site in turn is lost in some way, and then partitions move."""
    async with s.in_service(await s.found()):
        await _lose_sites(s)
        await s.play(3, "grow b", harmless=True)
        await s.play(3, "shrink b", harmless=True)


async def rights(s: Stage) -> None:
    """Tokens are created, used and revoked through the same losses."""
    admin = await s.found()
    await s.do("down")
    move_audit_logs(s.lab)
    await s.do("up")
    async with s.in_service(admin) as customers, asyncio.TaskGroup() as group:
        tokens = Tokens(s.lab, customers)
        playing = group.create_task(tokens.play())
        await _lose_sites(s)
        playing.cancel()
        await tokens.read_back()


async def lost_nodes(s: Stage, options: str = "--no-standbys") -> None:
    """A node is down in a split; is cut off with its MME, and replaced; and is lost beside a dead site."""
    admin = await s.found(f"--nodes-per-site 2 {options}")
    await s.do("down")
    for file in s.lab.folder.rglob("cluster.yaml"):
        text = file.read_text().replace("suspendAfterSeconds: 60", "suspendAfterSeconds: 20")
        file.write_text(text.replace("rebuildAfterSeconds: 300", "rebuildAfterSeconds: 20"))
    async with Moat(s.lab, "b-node1").dug() as moat:
        await s.do("up")
        async with s.in_service(admin) as customers:
            await s.play(8, harmless=True)
            await s.play(2, "kill b-node2", "split b a,c")
            await s.play(6, serves_its_own=[2], serves_all=[0, 5])
            await s.play(4, "kill b-node1", "start b-node1")
            await s.play(6, serves_its_own=[2], serves_all=[0, 5])
            await s.play(8, "up")
            with s.step("b-node1 is cut off"):
                cut = s.recorder.now()
                moat.open.clear()
                await s.await_alarm("STANDING_IN", True, 60)
                await asyncio.sleep(6)
            await s.play(8, serves_its_own=[2], serves_all=[0, 3, 5])
            await s.play(4, "kill b", "start b")
            await s.play(3, "split b a,c")
            await s.play(6, serves_its_own=[2], serves_all=[0, 3, 5])
            await s.play(5, "heal")
            with s.step("b-node1 returns"):
                moat.open.set()
                s.recorder.note("alone", s.recorder.now(), cut, cut, [2])
                await s.await_alarm("STANDING_IN", False, 90)
            await s.play(8)
            customers.held.clear()  # No promise covers a second rebuild.
            await s.play(25, "kill a")
            await s.play(22, "kill b-node2")
            await s.play(6, serves_all=[2, 5])
            with s.step("all return"):
                await s.do("up")
                await s.await_alarm("STANDING_IN", False, 90)
            await s.play(8)


async def standbys(s: Stage) -> None:
    await lost_nodes(s, "--standbys")


async def slow_nodes(s: Stage) -> None:
    """A node is drained, and another stalls until it is evicted."""
    async with s.in_service(await s.found("--nodes-per-site 2")):
        await s.play(10, harmless=True)
        with s.step("a drain and its end", harmless=True):
            await s.operate("c", "node drain b-node2")
            await asyncio.sleep(3)
            await s.operate("c", "node undrain b-node2")
            await s.await_alarm("STANDING_IN", False, 60)
        with s.step("b-node1 stalls"):
            stall = asyncio.create_task(s.do("stall b-node1 --duration 40s --burst 50ms"))
            await s.await_alarm("NODE_SLOW", True, 20)
            await s.await_alarm("STANDING_IN", True, 20)
        await s.play(4, "split b a,c")
        await s.play(1, "heal")
        with s.step("its probation"):
            await stall
            await s.await_alarm("STANDING_IN", False, 90)
        await s.play(8, harmless=True)


DRILLS = {drill.__name__: drill for drill in (disasters, decline, outages, rights, lost_nodes, standbys, slow_nodes)}
