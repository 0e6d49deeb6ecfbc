"""A worker's own account of what it did, for `cotune check`."""

import time
from collections.abc import Callable
from typing import Concatenate, ParamSpec

from cotune.core.measurements import Measurement
from cotune.history.events import Event, StepMeasured
from cotune.history.files import HistoryWriter, worker_file
from cotune.worker.placement import Placement

Fields = ParamSpec("Fields")


class Recorder:
    """Does nothing if the job has no history folder."""

    def __init__(self, placement: Placement) -> None:
        self._job = placement.ticket.job
        folder = placement.history
        self._writer = folder and HistoryWriter(folder, worker_file(self._job, placement.rank))

    def record(
        self,
        event: Callable[Concatenate[float, str, Fields], Event],
        *fields: Fields.args,
        **named: Fields.kwargs,
    ) -> None:
        """Write an event, giving it the time and the job."""
        if self._writer:
            self._writer.write(event(time.time(), self._job, *fields, **named))

    def measured(self, measurement: Measurement) -> None:
        if self._writer:
            self._writer.write(StepMeasured(time.time(), measurement))

    def close(self) -> None:
        if self._writer:
            self._writer.close()
