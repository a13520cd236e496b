"""A proxy around one node, which can cut it off from its own site too. The lab cuts only whole sites."""

import asyncio
import contextlib
import functools
import re
from collections.abc import AsyncIterator

from ..lab import Lab
from ..links import LAB_GATEWAY, shard_ports
from ..record import SITES


class Moat:
    def __init__(self, lab: Lab, node: str) -> None:
        """Each node must have one shard."""
        self._lab, self._node, self.open = lab, node, asyncio.Event()
        names = (process["name"] for process in lab.described()["processes"])
        self._ports = dict(zip(names, shard_ports((lab.folder / "cluster.yaml").read_text())))
        self.open.set()

    @contextlib.asynccontextmanager
    async def dug(self) -> AsyncIterator["Moat"]:
        """Processes that start from now on dial through it."""
        with contextlib.ExitStack() as servers:
            for number, caller in enumerate(self._ports, 1):
                host, wan = f"127.0.3.{number}", f"{LAB_GATEWAY}{SITES.index(caller[0]) + 1}"
                via = {site: wan for site in SITES if site != caller[0]}
                via |= dict.fromkeys(SITES if caller == self._node else self._node[0], host)
                (file,) = self._lab.folder.glob(f"deployment/hosts/*/{caller}.yaml")
                file.write_text(re.sub(r"via:\n(  .*\n)+", f"via: {via}\n", file.read_text()))
                for callee, port in self._ports.items():
                    crosses = (caller == self._node) != (callee == self._node)
                    carry = functools.partial(
                        self._carry, "127.0.0.1" if caller[0] == callee[0] else wan, port, crosses
                    )
                    servers.callback((await asyncio.start_server(carry, host, port)).close)
            yield self

    async def _carry(
        self, host: str, port: int, crosses: bool, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        async def pump(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            with contextlib.closing(sink), contextlib.suppress(OSError):
                while data := await source.read(1 << 16):
                    if crosses:
                        await self.open.wait()
                    sink.write(data)
                    await sink.drain()

        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            far_reader, far_writer = await asyncio.open_connection(host, port)
            await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))
