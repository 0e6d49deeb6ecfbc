"""What Accelerate does to a loader's random numbers as it prepares it."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any
from unittest.mock import patch

import torch
from accelerate.data_loader import DataLoaderAdapter, get_sampler

from cotune.torch.adapter import TrainerAdapter
from cotune.torch.tensors.memory import to_bytes


class Shuffling:
    def __init__(self) -> None:
        # A sampler to which Accelerate gives a generator for several workers, and none for one.
        self._sampler: Any = None
        self._stocks: torch.Generator | None = None
        # As the loader was made. A stateful one opens its first epoch right then.
        self._seeding = b""
        self._unread: tuple[torch.Generator, torch.Tensor] | None = None

    @contextmanager
    def preparing(self, loader: Any, is_seedable: bool) -> Iterator[None]:
        sampler, stock = get_sampler(loader), DataLoaderAdapter.__init__
        if getattr(sampler, "generator", True) is None and not is_seedable:
            self._sampler = sampler

        def make(adapter: object, *parts: Any, **options: Any) -> None:
            seeder = options.get("generator") or torch.default_generator
            self._seeding = to_bytes(seeder.get_state())
            if isinstance(generator := getattr(sampler, "generator", None), torch.Generator):
                self._unread = generator, generator.get_state()
            stock(adapter, *parts, **options)

        with patch.object(DataLoaderAdapter, "__init__", make):
            yield

    @contextmanager
    def making_job(self) -> Iterator[None]:
        """The job must know of that generator at any size, as a checkpoint may hold it."""
        if self._sampler is None:
            yield
            return
        self._stocks = self._sampler.generator
        self._sampler.generator = self._given = self._stocks or torch.Generator()
        if not self._stocks:
            self._given.manual_seed(torch.initial_seed())
        try:
            yield
        finally:
            self.as_stock()

    def close_first_epoch(self, base: Any, loader: object) -> None:
        """If the job's `loader` is another than the prepared one's `base`, it opens that anew."""
        if base is loader or not getattr(base, "_initial_iter_for_state_dict", False):
            self._seeding = b""
            return
        base._initial_iter_for_state_dict, base._iterator = False, None
        if self._unread:
            self._unread[0].set_state(self._unread[1])

    def attach(self, job: TrainerAdapter) -> None:
        self._reader, job.reader.before_opening = job.reader, self._before_opening
        if job.reader.loading:
            job.reader.loading.first_seeding = self._seeding

    def as_stock(self) -> None:
        if self._sampler is not None:
            self._sampler.generator = self._stocks

    def _before_opening(self, _: int) -> int:
        """An epoch that is read again is shuffled as it was then."""
        draws = self._reader.draws
        self.as_stock()
        if self._sampler is not None and draws and draws.drawn_from and draws.reads != 1:
            had_one = any(name.endswith("sampler.generator") for name in draws.drawn_from)
            self._sampler.generator = self._given if had_one else None
        return 0
