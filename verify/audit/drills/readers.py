"""Readers of the change feed, which record each line."""

import asyncio
import contextlib
import json
from urllib.parse import urlsplit

from ..lab import Lab
from .customers import Customers

# What each includes, and the most seconds for which it stays at one agent, and then away
READERS = {"billing": ("", 40, 0.3), "fraud": ("registrations", 6, 0.3), "lazy": ("registrations", 4, 20)}


def admin_urls(lab: Lab) -> list[str]:
    return [url for site in lab.described()["sites"] for url in (site["admin"], *site["otherAdmins"])]


async def follow(name: str, lab: Lab, customers: Customers) -> None:
    (include, stay, away), recorder, rng = READERS[name], customers.recorder, customers.rng
    urls, query = admin_urls(lab), f"&include={include}" * bool(include)
    while True:
        url = urlsplit(rng.choice(urls))
        with contextlib.suppress(OSError):
            async with asyncio.timeout(rng.uniform(0.1, stay)):
                reader, writer = await asyncio.open_connection(url.hostname, url.port)
                with contextlib.closing(writer):
                    token = f"Authorization: Bearer {lab.described()['adminToken']}"
                    # HTTP/1.0 has no chunks to undo.
                    writer.write(f"GET /v1/changes?follow=true{query} HTTP/1.0\r\n{token}\r\n\r\n".encode())
                    recorder.note("resumed", name, url.port, (await reader.readline()).decode().strip())
                    async for line in reader:
                        if line.startswith(b'{"type"') and line.endswith(b"\n"):
                            recorder.note("line", name, line.decode())
                            if cursor := json.loads(line).get("cursor"):
                                query = f"&cursor={cursor}"
        await asyncio.sleep(rng.uniform(0, away))
