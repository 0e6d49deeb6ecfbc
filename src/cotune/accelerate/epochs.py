"""What the script, and any resize, have made of an epoch. A relaunch must open it just so."""

import math
from collections import defaultdict
from collections.abc import Iterator
from copy import deepcopy
from itertools import cycle, islice
from typing import Any

import msgspec

from cotune.accelerate.data import Evened, drops_last
from cotune.torch.adapter import TrainerAdapter


class _Epoch(msgspec.Struct):
    # What `set_epoch` is told. Stock counts every reading of the loader, not only the trained ones.
    number: int | None = None
    # As positions count: what `skip_first_batches` left out, and where a launch took the epoch up.
    skipped: int = 0
    resumed_at: int = 0
    # The workers and the batch size that its rest was evened for.
    evened_for: tuple[int, int] = (0, 0)


class Epochs:
    _job: TrainerAdapter

    def __init__(self) -> None:
        self._epochs: dict[int, _Epoch] = defaultdict(_Epoch)

    def attach(self, job: TrainerAdapter, prepared: Any, loader: object, sharded: bool) -> None:
        self._job, self._prepared, self._sharded = job, prepared, sharded
        self._samples = getattr(getattr(loader, "batch_sampler", None), "sampler", None)
        self._whole, job.reader.as_epoch = job.reader.as_epoch, self._as_epoch
        job.reader.number_of = self._number_of
        job.data.drops_short_round = not sharded and drops_last(prepared)

    def open(self, epoch: int, skipped_batches: int) -> None:
        """As the script begins to read it, unless that was in an earlier launch."""
        self._epochs[epoch] = _Epoch(self._prepared.iteration, self._job.data.span(skipped_batches))

    def skipped(self, epoch: int) -> int:
        """The batches that the script left out as it first read it."""
        return self._epochs[epoch].skipped // self._job.data.span(1)

    def begin(self, epoch: int) -> None:
        """`gather_for_metrics` drops the rows that fill the last round."""
        job, prepared = self._job, self._prepared
        prepared.begin()
        if prepared.remainder >= 0 and job.data.batch_size:
            done = job.progress.position + self._epochs[epoch].skipped
            prepared.remainder = (prepared.remainder - done) % job.data.span(1)

    def end(self, epoch: int) -> None:
        """Stock's loader that skips is another, and counts for itself."""
        self._prepared.iteration = self._number_of(epoch) + (not self._epochs[epoch].skipped)

    def _number_of(self, epoch: int) -> int:
        return epoch if (number := self._epochs[epoch].number) is None else number

    def _as_epoch(self, items: Iterator[Any]) -> Iterator[Any]:
        """Its rest may not divide among other workers. It is evened as stock evens an epoch."""
        job, size = self._job, self._job.data.batch_size or 1
        draws = job.reader.draws
        assert draws and draws.epoch is not None
        epoch = self._epochs[draws.epoch]
        if self._sharded:
            return islice(self._whole(items), epoch.skipped // job.data.span(1), None)
        if draws.epoch == job.progress.epoch and epoch.evened_for != (job.workers, size):
            epoch.resumed_at, epoch.evened_for = job.progress.position, (job.workers, size)
            if epoch.resumed_at and draws.reads - 1 > self._rows // size:
                draws.digest = None  # It covers what filled the epoch for other workers.
        done = (epoch.skipped + epoch.resumed_at) // size % job.workers
        if isinstance(self._samples, Evened):
            self._samples.unit = size if epoch.resumed_at and job.data.drops_short_round else None
        items = self._whole(items)
        if done and not job.data.drops_short_round:
            real = self._rows / size if isinstance(self._samples, Evened) else math.inf
            items = _in_rounds(items, job.workers, done, real)
        return islice(items, epoch.skipped // size, None)

    @property
    def _rows(self) -> float:
        samples = self._samples.sampler if isinstance(self._samples, Evened) else self._samples
        return len(samples) if hasattr(samples, "__len__") else math.inf  # type: ignore[arg-type]

    def state_dict(self) -> dict[str, Any]:
        now = self._job.progress.epoch if self._epochs else 0
        near = {it: self._epochs[it] for it in range(now - 1, now + 2) if it in self._epochs}
        return {"epochs": msgspec.to_builtins(near)}

    def load_state_dict(self, saved: Any, /) -> None:
        self._epochs |= msgspec.convert(saved["epochs"] if saved else {}, dict[int, _Epoch])


def _in_rounds(items: Iterator[Any], workers: int, done: int, real: float) -> Iterator[Any]:
    """Rounds begin after `done` items. Those after the `real` ones only fill."""
    first, given = [], 0
    for item in items:
        if given < workers:
            first.append(deepcopy(item))
        if given < real or (given - done) % workers:
            given += 1
            yield item
    yield from islice(cycle(first), (done - given) % workers)
