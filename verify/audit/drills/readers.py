"""Readers of the change feed, which record each line."""

import asyncio
import contextlib
import json
from collections.abc import AsyncIterator
from urllib.parse import urlsplit

from ..lab import Lab
from .customers import Customers

# What each includes, and the most seconds for which it stays at one agent, and then away
READERS = {"billing": ("", 40, 0.3), "fraud": ("registrations", 6, 0.3), "lazy": ("registrations", 4, 20)}


def admin_urls(lab: Lab) -> list[str]:
    return [url for site in lab.described()["sites"] for url in (site["admin"], *site["otherAdmins"])]


async def feed(url: str, token: str, query: str) -> AsyncIterator[str]:
    """Its lines, until the connection ends."""
    with contextlib.suppress(OSError):
        reader, writer = await asyncio.open_connection(urlsplit(url).hostname, urlsplit(url).port)
        with contextlib.closing(writer):
            # HTTP/1.0 has no chunks to undo.
            head = f"GET /v1/changes?follow=true{query} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n"
            writer.write(head.encode())
            async for line in reader:
                if line.startswith(b'{"type"') and line.endswith(b"\n"):
                    yield line.decode()


async def follow(name: str, lab: Lab, customers: Customers) -> None:
    (include, stay, away), recorder, rng = READERS[name], customers.recorder, customers.rng
    urls, query = admin_urls(lab), f"&include={include}" * bool(include)
    while True:
        url = rng.choice(urls)
        recorder.note("resumed", name, url, query)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(rng.uniform(0.1, stay)):
                async for line in feed(url, customers.admin.token, query):
                    recorder.note("line", name, line)
                    if cursor := json.loads(line).get("cursor"):
                        query = f"&cursor={cursor}"
        await asyncio.sleep(rng.uniform(0, away))
