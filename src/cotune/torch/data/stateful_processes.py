"""The generators in the processes of torchdata's loader, whose state leaves them out.

The job cannot copy that loader, so it lends it hooks while it opens it. Whoever reads it still
gets plain batches.
"""

from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Any

from cotune.torch.data.loading import InProcess
from cotune.torch.generators import States
from cotune.torch.tools import swapped

# By a batch's `id`: the process that made it, and that one's states. Only the job takes them out.
_reports: dict[int, tuple[int, States]] = {}
_MOST_REPORTS = 1024


class StatefulProcesses:
    def __init__(self, loader: Any) -> None:
        self._loader = loader
        # After the batches that have been read. New processes begin with these.
        self.states: dict[int, States] = {}

    def hooked(self) -> AbstractContextManager[None]:
        """An iterator that is made in here keeps the hooks."""
        start, collate = self._loader.worker_init_fn, self._loader.collate_fn
        hooks = _Hooks(start, collate, collate, self.states, decoys=0, inherited={})
        return swapped(self._loader, worker_init_fn=hooks.start, collate_fn=hooks.report)

    def begin_with(self, states: dict[int, States]) -> None:
        self.states.clear()
        self.states.update(states)

    def end_epoch(self) -> None:
        if not self._loader.persistent_workers:
            self.states.clear()

    def note(self, batch: object) -> None:
        if report := _reports.pop(id(batch), None):
            self.states[report[0]] = report[1]


class _Hooks(InProcess):
    def report(self, samples: Any) -> "_Report":
        process, states, *_, batch = self.collate(samples)
        return _Report(process, states, batch)


@dataclass
class _Report:
    """It turns into its batch as the script's process takes it from the queue."""

    process: int
    states: States
    batch: Any

    def __reduce__(self) -> tuple[Any, ...]:
        return _deliver, (self.process, self.states, self.batch)


def _deliver(process: int, states: States, batch: Any) -> Any:
    _reports.pop(id(batch), None)
    _reports[id(batch)] = process, states
    if len(_reports) > _MOST_REPORTS:
        del _reports[next(iter(_reports))]
    return batch
