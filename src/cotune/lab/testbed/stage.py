"""What all parts of a live run share."""

import asyncio
import time
from dataclasses import dataclass, field
from pathlib import Path

from cotune.history.events import Note
from cotune.history.files import HistoryWriter
from cotune.lab.scenario.model import Scenario
from cotune.lab.testbed.network import Edge


@dataclass
class Stage:
    # Already scaled.
    scenario: Scenario
    network: Edge
    # Holds the history, and `logs`.
    out: Path
    # Holds credentials and disks, and is deleted after the run.
    scratch: Path
    history: HistoryWriter
    # How many the run is spread over.
    machines: int
    # The scenario's time 0, on the monotonic clock.
    origin: float = field(init=False)

    @property
    def logs(self) -> Path:
        return self.out / "logs"

    @property
    def now(self) -> float:
        return time.monotonic() - self.origin

    async def until(self, moment: float) -> None:
        await asyncio.sleep(moment - self.now)

    def note(self, text: str) -> None:
        self.history.write(Note(time.time(), text))
