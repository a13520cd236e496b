"""`hss load` beside a drill, on the upper half of the lab's subscribers."""

import asyncio
from pathlib import Path

from ..checks.load import failures
from ..lab import HSS, load_words
from ..record import Recorder


class Background:
    def __init__(self, lab: Path, recorder: Recorder, rate: int) -> None:
        self._lab, self._recorder, self._rate = lab, recorder, rate
        self.subscribers = max(5000, 6 * rate)
        self._running: tuple[asyncio.subprocess.Process, Path] | None = None

    async def start(self) -> None:
        """Returns once the load has warmed up."""
        if self._rate:
            log = self._lab.with_name(f"load-{self._recorder.now():.0f}.log")
            words = [
                *load_words(self._lab, self.subscribers, 2, self._rate),
                "--seconds=3600",
                "--threads=1",
                "--mmes=60",
            ]
            with log.open("w") as output:
                process = await asyncio.create_subprocess_exec(HSS, "load", *words, stdout=output, stderr=output)
            self._running = process, log
            while process.returncode is None and not failures(log.read_text()):
                await asyncio.sleep(0.5)

    async def stop(self) -> None:
        """Before any step that may lose data, since the load knows nothing of the faults."""
        if self._running:
            (process, log), self._running = self._running, None
            ended = process.returncode is not None
            if not ended:
                process.kill()
            await process.wait()
            self._recorder.note("load", ended, log.read_text())
