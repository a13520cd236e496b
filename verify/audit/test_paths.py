"""The proxy between sites keeps a stream whole and in order, and stalls only the direction that it is told to."""

import asyncio
import random
import socket
import tempfile
import time
import unittest
from pathlib import Path

from . import links
from .paths import Line, Weather

CLUSTER = "sites:\n" + "".join(f"  - name: {s}\n    port: {{{n}}}\n    shards: 1\n" for n, s in enumerate("abc"))


class PathsTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_lossy_line_delivers_everything_in_order(self) -> None:
        arrived: asyncio.Queue[bytes] = asyncio.Queue()
        line = Line(arrived.put_nowait, random.Random(1))
        chunks = [bytes([n]) for n in range(200)]
        for n, chunk in enumerate(chunks):
            line.weather = Weather(jitter=0.01, loss=0.1) if n < 100 else None
            line.send(chunk)
        self.assertTrue(arrived.empty())
        self.assertEqual([await arrived.get() for _ in chunks], chunks)
        self.assertTrue(line.clear)

    def test_a_stall_holds_one_direction_and_then_its_close(self) -> None:
        with socket.create_server(("127.0.1.1", 0)) as wan, tempfile.TemporaryDirectory() as lab:
            port = wan.getsockname()[1]
            Path(lab, "cluster.yaml").write_text(CLUSTER.format(port - 1, port, port + 1))
            with links.in_front_of(Path(lab), 1) as proxies:
                until = time.monotonic() + 3
                proxies[0].send(links.Forecast(Weather(stalled_until=until), ("ab",)))
                time.sleep(0.5)
                with socket.create_connection(("127.0.2.1", port), 10) as a, wan.accept()[0] as b:
                    a.sendall(b"late")
                    b.sendall(b"prompt")
                    self.assertEqual(a.recv(9), b"prompt")
                    self.assertLess(time.monotonic(), until)
                    a.close()
                    self.assertEqual(b.recv(9), b"late")
                    self.assertGreaterEqual(time.monotonic(), until)
                    self.assertEqual(b.recv(9), b"")
