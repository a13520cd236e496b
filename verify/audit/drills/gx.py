"""Gateways and PCRFs. Each is connected to one site alone, so that the agents relay between the sites."""

import asyncio
import itertools

from .. import diameter as d
from .. import sim
from ..clients import Peer
from ..lab import Lab
from ..record import SITES
from .customers import Customers

SESSIONS = range(840_000_000, 850_000_000)
_DOMAIN = "pcc.example.org"
_ROUTING = f"""diameter:
  routes:
    - {{application: gx, realm: '*', via: [{{host: pcrf-b.{_DOMAIN}}}, {{host: pcrf-c.{_DOMAIN}}}]}}
  peers:
    - {{host: '*.{_DOMAIN}', applications: [gx]}}
"""


def admit(lab: Lab) -> None:
    """The agents reload their files."""
    for file in lab.folder.rglob("cluster.yaml"):
        draft = file.with_suffix(".draft")
        draft.write_text(file.read_text().replace("diameter:\n  peers:\n", _ROUTING))
        draft.replace(file)


async def play(lab: Lab, customers: Customers) -> None:
    """Until it is cancelled. A third of the requests go by the route, and the rest name a PCRF or a gateway."""
    rng = customers.rng
    addresses = [address for site in lab.described()["sites"] for address in site["diameter"]]
    async with asyncio.TaskGroup() as group:

        def connect(kind: str, site: str) -> Peer:
            peer = Peer(customers.recorder, "", "", rng)
            peer.host = f"{kind}-{site}.{_DOMAIN}"
            for agent in customers.agents_at(site):
                group.create_task(peer.stay_connected(agent, addresses[agent]))
            return peer

        gateways, pcrfs = [connect("pgw", site) for site in SITES], [connect("pcrf", site) for site in "bc"]
        kinds = (gateways, d.CCR, None), (gateways, d.CCR, pcrfs), (pcrfs, d.RAR, gateways)
        for index, (senders, command, targets) in zip(SESSIONS, itertools.cycle(kinds)):
            await asyncio.sleep(rng.uniform(0, 0.02))
            body = d.avp(d.USER_NAME, sim.imsi_of(index)) + d.avp(d.CLASS, rng.randbytes(rng.randint(1, 200)))
            body += d.avp(d.DESTINATION_HOST, rng.choice(targets).host) if targets else b""
            group.create_task(customers.ask(rng.choice(senders), command, body))
