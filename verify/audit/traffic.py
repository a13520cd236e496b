"""What the clients do. Nothing here decides whether an answer is right."""

import asyncio
import itertools
import random
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine, Iterable, Iterator
from typing import Any

from . import diameter as d
from . import sim
from .clients import Admin, Connection, Peer, next_id
from .record import EDIT_SECONDS, NEW_DOWNLINK, OLD_DOWNLINK, SURVEY_SECONDS, Plan, Recorder
from .stories import Story

Job = Coroutine[Any, Any, object]
ATTACH_SECONDS = 8
UNUSED_PROFILE = "audit-unused"


def succeeded(answer: d.Message | None) -> bool:
    return answer is not None and answer.result() == d.SUCCESS


class Traffic:
    def __init__(
        self,
        recorder: Recorder,
        plan: Plan,
        mmes: list[Peer],
        evasive: Peer,
        centres: list[Peer],
        admin: Admin | None,
        cards: defaultdict[str, sim.Card],
        rng: random.Random,
    ) -> None:
        self.recorder, self.plan, self.mmes, self.evasive = recorder, plan, mmes, evasive
        self.centres, self.centre = centres, centres[0]
        self.admin, self.cards, self.rng = admin, cards, rng
        self.stopping = False
        self.finalized = True
        self.registered: set[int] = set()
        self.provisioned: set[int] = set()
        self._usual_mmes: dict[str, Peer] = {}
        self._hot_connections: dict[int, list[Connection]] = {}

    async def play(self, scale: float) -> None:
        """Runs until `stopping` is set and all that was under way has ended."""
        part = self.plan.part
        jobs = [self._phone(index) for index in part("phones")]
        jobs += [self._contend(index) for index in part("contended") for _ in range(3)]
        jobs += [
            self._every(scale * 90, part("hot"), self._hot),
            self._every(scale * 25, part("races"), self._race),
            self._every(scale * 50, part("ledger"), self._register_once),
        ]
        if self.admin:
            jobs += [self._churn(self.admin, index) for index in part("churn")]
            jobs += [self._behind(self.admin, index) for index in part("behind")]
            jobs.append(self._every(scale * 20, part("created"), self._create_once))
            jobs.append(self._every(scale * 6, part("stories"), self._story))
            jobs.append(self._every(scale * 0.7, part("debts"), self._leave_the_evasive_mme))
            jobs += [self._survey(self.admin, site) for site in range(3)]
        await asyncio.gather(*jobs)

    async def _every(self, rate: float, indexes: range, job: Callable[[int], Job]) -> None:
        due = self.recorder.now()
        async with asyncio.TaskGroup() as group:
            for index in itertools.cycle(indexes):
                if self.stopping:
                    break
                group.create_task(job(index))
                due += self.rng.expovariate(rate)
                await asyncio.sleep(due - self.recorder.now())

    async def _survey(self, admin: Admin, site: int) -> None:
        while not self.stopping:
            await asyncio.gather(admin.survey(site), asyncio.sleep(SURVEY_SECONDS))

    def _site(self) -> int:
        return self.rng.randrange(3)

    async def _query(self, index: int, sites: Iterable[int] = range(3)) -> None:
        await asyncio.gather(*(self.centre.ask(site, d.SRR, d.srr(sim.msisdn_of(index))) for site in sites))

    async def _update(self, mme: Peer, index: int, site: int, end: int = 0, copy: bool = False) -> bool:
        """A ULR, retransmitted through the other sites while unanswered, then a query elsewhere."""
        self.registered.add(index)
        body, end = d.ulr(sim.imsi_of(index), mme.number), end or next_id()
        answer = None
        for through in (site, (site + 1) % 3, (site + 2) % 3):
            if answer is None and mme.connections(through):
                answer, copy = await mme.ask(through, d.ULR, body, end, copy), True
        await self._query(index, [(site + self.rng.choice((1, 2))) % 3])
        return succeeded(answer)

    async def _race(self, index: int) -> None:
        a, b, c = self.rng.sample(self.mmes, 3)
        first = next_id()
        match self.rng.randrange(7):
            case 0:  # Two or three MMEs within a millisecond.
                racers = zip((a, b, c), self.rng.sample(range(3), self.rng.choice((2, 3))))
                await asyncio.gather(*(self._update(mme, index, site) for mme, site in racers))
            case 1:  # A, B, A, each after the last.
                for mme in (a, b, a):
                    await self._update(mme, index, self._site())
            case 2:  # A, B, A, overlapping.
                async with asyncio.TaskGroup() as group:
                    for mme in (a, b, a):
                        group.create_task(self._update(mme, index, self._site()))
                        await asyncio.sleep(self.rng.uniform(0, 0.13))
            case 3 | 4 as story:  # A's ULR comes again after others have registered.
                await self._update(a, index, self._site(), first)
                for mme in (b, c, b, c, b, c)[: 1 if story == 3 else 6]:
                    await self._update(mme, index, self._site())
                await asyncio.sleep(self.rng.uniform(0, 3))
                await self._update(a, index, self._site(), first, copy=True)
            case 5:  # A's ULR is lost on the way, and its copy comes after B's ULR.
                self.recorder.note("lost", a.host, first, sim.imsi_of(index))
                await asyncio.sleep(1)
                await self._update(b, index, self._site())
                await self._update(a, index, self._site(), first, copy=True)
            case _:  # A's ULR and its copy race B's.
                await asyncio.gather(
                    self._update(a, index, self._site(), first),
                    self._update(b, index, self._site()),
                    self._update(a, index, self._site(), first, copy=True),
                )
        await self._query(index)

    async def _contend(self, index: int) -> None:
        while not self.stopping:
            await self._update(self.rng.choice(self.mmes), index, self._site())
            await asyncio.sleep(self.rng.uniform(0, 0.2))

    async def _register_once(self, index: int) -> None:
        """Nothing overwrites this, so a loss stays visible. Staying at one site times its outages."""
        mme, site = self.rng.choice(self.mmes), self._site()
        self.registered.add(index)
        await mme.ask(site, d.AIR, d.air(sim.imsi_of(index), 1))
        for attempt in range(30):
            if succeeded(await mme.ask(site, d.ULR, d.ulr(sim.imsi_of(index), mme.number))) or self.stopping:
                break
            await asyncio.sleep(0.05 if attempt < 20 else 0.5)
        await asyncio.sleep(2)
        await self._query(index, [(site + 1) % 3, (site + 2) % 3])

    def _challenge(self, mme: Peer, imsi: str, vector: d.Vector) -> bytes:
        """Nothing if the card takes the vector, or else RAND and AUTS."""
        self.recorder.note("challenge", mme.host, imsi, vector.rand.hex(), vector.autn.hex())
        milenage, card = sim.milenage_of(self.plan.key_seed, imsi), self.cards[imsi]
        if card.challenge(milenage.sqn(vector.rand, vector.autn)):
            return vector.rand + milenage.auts(vector.rand, card.highest_sqn)
        return b""

    async def _authenticate(self, mme: Peer, imsi: str, held: deque[d.Vector]) -> None:
        resynchronisation = b""
        for _ in range(2):
            if not held:
                answer = await mme.ask(self._site(), d.AIR, d.air(imsi, self.rng.randint(1, 5), resynchronisation))
                held.extend(answer.vectors() if answer else ())
            if not held or not (resynchronisation := self._challenge(mme, imsi, held.popleft())):
                return
            held.clear()

    async def _phone(self, index: int) -> None:
        """Moves among 5 or 7 MMEs. The rarely visited ones hold their vectors for a long time."""
        imsi = sim.imsi_of(index)
        mmes = self.rng.sample(self.mmes, 7 if index % 4 == 0 else 5)
        self._usual_mmes[imsi] = mmes[0]
        held: defaultdict[Peer, deque[d.Vector]] = defaultdict(deque)
        while not self.stopping:
            await asyncio.sleep(self.rng.uniform(0, 1.2))
            if index % 5 == 0 and self.rng.random() < 0.05:
                seq = self.cards[imsi].highest_sqn // sim.SLOTS + self.rng.choice((50, 20_000, 10**6, 1 << 27))
                self.recorder.note("advance", imsi, seq)
                self.cards[imsi].advance(seq)
            (mme,) = self.rng.choices(mmes, (12, 8, 4, 2, 1, 4, 4)[: len(mmes)])
            await self._authenticate(mme, imsi, held[mme])
            if self.rng.random() < 0.3:
                await self._update(mme, index, self._site())

    async def probe(self) -> None:
        """A vector that is never used, for each phone at each site. Its IND tells whether that replica has restarted."""
        phones = self._usual_mmes.items()
        await asyncio.gather(*(mme.ask(site, d.AIR, d.air(imsi, 1)) for imsi, mme in phones for site in range(3)))

    async def _hot(self, index: int) -> None:
        """Bursts that cross the windows of SEQs. One connection for each MME keeps them in order."""
        site, imsi = self._site(), sim.imsi_of(index)
        mme = self.mmes[site]
        if all(connection.closed.is_set() for connection in self._hot_connections.get(site, ())):
            self._hot_connections[site] = mme.connections(site)[:1]

        async def fetch() -> None:
            for connection in (c for c in self._hot_connections[site] if c.ready):
                if (answer := await connection.ask(d.AIR, d.air(imsi, 5), next_id(), False)) and answer.vectors():
                    self._challenge(mme, imsi, answer.vectors()[0])

        await asyncio.gather(fetch(), fetch())

    async def _put(self, admin: Admin, site: int, index: int, number: int, sqn: int = 0, **more: str) -> bool:
        self.provisioned.add(index)
        imsi = sim.imsi_of(index)
        k, opc = sim.keys_of(self.plan.key_seed, imsi)
        body = {"msisdn": sim.msisdn_of(number), "k": k.hex(), "opc": opc.hex(), "amf": "8000", "sqn": sqn}
        return await admin.call(site, "PUT", imsi, body | more) // 100 == 2

    async def _create_once(self, index: int) -> None:
        assert self.admin
        site = self._site()
        if await self._put(self.admin, site, index, index):
            await self.rng.choice(self.mmes).ask((site + 1) % 3, d.AIR, d.air(sim.imsi_of(index), 1))

    async def _story(self, index: int) -> None:
        assert self.admin
        if index not in self.provisioned and await self._put(self.admin, self._site(), index, index):
            story = Story(index, self.rng.sample(self.mmes, 3), self.centres, self.admin, self.rng, self.finalized)
            await story.play(lambda: self.stopping)

    async def ask_to_finalize(self, site: int) -> None:
        """By the API, since a command's start would blur the moment."""
        assert self.admin
        await self.admin.finalize(site)

    async def create_for_late_writes(self, count: int) -> list[int]:
        """Each may also use the number of the next index."""
        assert self.admin
        indexes = [index for index in self.plan.part("late")[::2] if index not in self.provisioned][:count]
        created = await asyncio.gather(*(self._put(self.admin, self._site(), index, index) for index in indexes))
        return list(itertools.compress(indexes, created))

    async def overtake_a_write(self, index: int, held: int, other: int) -> None:
        """A deletion and a PUT, in either order. The first goes to a site that cannot finish it yet."""
        admin = self.admin
        assert admin

        async def write(site: int, number: int | None, delay: float) -> None:
            await asyncio.sleep(delay)
            await (self._put(admin, site, index, number) if number else admin.call(site, "DELETE", sim.imsi_of(index)))

        first, second = self.rng.choice(((index, None), (index + 1, None), (None, index + 1)))
        await asyncio.gather(write(held, first, 0.02), write(other, second, 0.82))

    async def _attach(self, mme: Peer, index: int) -> bool:
        return succeeded(await mme.ask(self._site(), d.ULR, d.ulr(sim.imsi_of(index), mme.number)))

    async def _attach_if_new(self, mme: Peer, index: int, **more: str) -> bool:
        assert self.admin
        is_new = index not in self.provisioned and await self._put(self.admin, self._site(), index, index, 0, **more)
        return is_new and await self._attach(mme, index)

    async def attach_new(self, mme: Peer, count: int) -> list[str]:
        """The IMSIs of phones whose story a fault goes on with."""
        indexes = [index for index in self.plan.part("stories") if index not in self.provisioned][-count:]
        attached = await asyncio.gather(*(self._attach_if_new(mme, index) for index in indexes))
        return [sim.imsi_of(index) for index in itertools.compress(indexes, attached)]

    async def _leave_the_evasive_mme(self, index: int) -> None:
        """The phone never returns, so nothing but that MME's word can end the debt of its cancel."""
        if await self._attach_if_new(self.evasive, index):
            await self._attach(self.rng.choice(self.mmes), index)

    async def change_a_profile(self) -> None:
        """Under attached phones, which must hear of it while another profile is edited without a break."""
        if not (admin := self.admin):
            return

        async def put(name: str, downlink: int) -> bool:
            for site in self.rng.sample(range(3), 3):
                if await admin.put_profile(site, name, downlink):
                    return True
            await asyncio.sleep(0.3)
            return False

        async def attach(unattached: Iterator[int], until: float) -> None:
            while self.recorder.now() < until and (index := next(unattached, None)):
                await self._attach_if_new(self.rng.choice(self.mmes), index, profile=self.plan.profile)

        await put(UNUSED_PROFILE, OLD_DOWNLINK)  # Its first put is no edit.
        if not await put(self.plan.profile, OLD_DOWNLINK):
            return
        followers, until = iter(self.plan.part("followers")), self.recorder.now() + ATTACH_SECONDS
        await asyncio.gather(*(attach(followers, until) for _ in range(200)))
        if await put(self.plan.profile, NEW_DOWNLINK):
            rates, until = itertools.count(NEW_DOWNLINK), self.recorder.now() + EDIT_SECONDS
            while self.recorder.now() < until:
                await put(UNUSED_PROFILE, next(rates))

    async def _churn(self, admin: Admin, index: int) -> None:
        """Eight subscribers compete for six numbers, and are deleted and created again."""
        imsi, mme = sim.imsi_of(index), self.rng.choice(self.mmes)
        while not self.stopping:
            number = self.rng.choice(self.plan.part("churn")[:6])
            if self.rng.random() < 0.3:
                await admin.call(self._site(), "DELETE", imsi)
            elif await self._put(admin, self._site(), index, number):
                await self._query(number)
            await self._authenticate(mme, imsi, deque())
            await admin.call(self._site(), "GET", imsi)

    async def _behind(self, admin: Admin, index: int) -> None:
        """A card whose imported SQN is more than delta ahead of it."""
        while not self.stopping and not await self._put(admin, self._site(), index, index, 3 * sim.DELTA * sim.SLOTS):
            await asyncio.sleep(1)
        while not self.stopping:
            await self._authenticate(self.mmes[0], sim.imsi_of(index), deque())
            await asyncio.sleep(self.rng.uniform(0, 10))

    async def sweep(self) -> None:
        """Reads all that the run wrote, at each site. A site that keeps failing is left out."""
        self.recorder.note("sweep")

        async def read(site: int, index: int) -> bool:
            if self.admin and index in self.provisioned:
                return await self.admin.call(site, "GET", sim.imsi_of(index)) in (200, 404)
            answer = await self.centre.ask(site, d.SRR, d.srr(sim.msisdn_of(index)))
            return answer is not None and answer.result() in (d.SUCCESS, d.ABSENT, d.USER_UNKNOWN)

        async def reader(site: int, unread: list[int]) -> None:
            failures = 0
            while unread and failures < 5:
                index = unread.pop()
                if await read(site, index):
                    failures = 0
                else:
                    failures += 1
                    unread.append(index)
                    await asyncio.sleep(0.3)

        lists = [(site, sorted(indexes)) for site in range(3) for indexes in (self.registered, self.provisioned)]
        await asyncio.gather(*(reader(site, unread) for site, unread in lists for _ in range(100)))
