"""Keeps a stock loader's order through a resize to or from one worker.

Lightning gives it a `DistributedSampler` only for several. That and a `RandomSampler` make the same
order from the same seed, so one can go on where the other has begun.
"""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import torch
from torch.random import fork_rng
from torch.utils.data import BatchSampler, DistributedSampler, RandomSampler, SequentialSampler

from cotune.torch.adapter import TrainerAdapter
from cotune.torch.tools import swapped

_PLAIN = RandomSampler, SequentialSampler


class OneOrder:
    def __init__(self, loader: Any) -> None:
        self._loader, self._batching = loader, getattr(loader, "batch_sampler", None)
        own: Any = self._batching.sampler if type(self._batching) is BatchSampler else None
        self._sampler = own
        self._is_split = type(own) is DistributedSampler
        # A `DistributedSampler`'s arguments for the open epoch's order.
        self._order = (
            {"shuffle": bool(own.shuffle), "seed": int(own.seed)} if self._is_split else {}
        )
        # That order was one worker's at first, so no launch's own sampler has it.
        self._is_adopted = False
        self._saved: Any = None

    def note_opening(self, epoch: int) -> None:
        """Just before the job draws an epoch's order for the first time."""
        if type(self._sampler) in _PLAIN and not self._is_split:
            with fork_rng(devices=[]):  # The loader draws first, for its processes.
                seed = [int(torch.empty((), dtype=torch.int64).random_()) for _ in range(2)][1]
            self._order = {"shuffle": type(self._sampler) is RandomSampler, "seed": seed - epoch}

    @contextmanager
    def going_on(self, job: TrainerAdapter) -> Iterator[None]:
        """At a relaunch. The job still checks the order against what is done."""
        saved = self._saved or {"order": {}}
        with ExitStack() as stack:
            if saved["order"] and self._is_split:
                if saved["is adopted"] or (job.progress.position and not saved["is split"]):
                    self._order, self._is_adopted = saved["order"], True
                    stack.enter_context(swapped(self._sampler, **self._order))
            elif saved["order"] and saved["is split"] and self._can_split(job):
                self._is_split, self._is_adopted = True, saved["is adopted"]
                sampler: Any = DistributedSampler(self._loader.dataset, 1, 0, **saved["order"])
                sampler.set_epoch(job.progress.epoch)
                stack.enter_context(swapped(self._loader, sampler=sampler))
                stack.enter_context(swapped(self._batching, sampler=sampler))
                job.data.split_by(sampler)
            yield

    def _can_split(self, job: TrainerAdapter) -> bool:
        own = self._sampler
        is_whole = type(own) in _PLAIN and len(own) == len(self._loader.dataset)
        return is_whole and job.workers == 1 and not getattr(own, "replacement", False)

    def state_dict(self) -> dict[str, Any]:
        return {"order": self._order, "is split": self._is_split, "is adopted": self._is_adopted}

    def load_state_dict(self, saved: Any, /) -> None:
        self._saved = saved
        if saved and not self._is_split:
            self._order = saved["order"]
