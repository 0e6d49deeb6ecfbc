"""Fabric's loader tells its sampler the epoch by itself, from a count of its own openings."""

from collections.abc import Iterable
from typing import Any

from cotune.torch.data.contract import Numbers


class OwnCounts:
    """In a bookmark they are among the `Numbers`, as parts below 0. Up to 0.5.0 it had none."""

    def __init__(self, parts: Iterable[Any]) -> None:
        counting = (it for it in parts if "_num_iter_calls" in getattr(it, "__dict__", ()))
        self._loaders = {-number: it for number, it in enumerate(counting, 1)}
        self._at_opening: Numbers = {}

    def begin(self) -> None:
        self._at_opening = self._read("at opening")

    def saved(self) -> Numbers:
        return self._at_opening | self._read("now")

    def reopen(self, saved: Numbers, epoch: int) -> None:
        self._write(saved, "at opening", epoch)
        self.begin()

    def restore(self, saved: Numbers, epochs_opened: int) -> None:
        self.reopen(saved, epochs_opened - 1)
        self._write(saved, "now", epochs_opened)

    def _read(self, moment: str) -> Numbers:
        return {(number, moment): it._num_iter_calls for number, it in self._loaders.items()}

    def _write(self, saved: Numbers, moment: str, default: int) -> None:
        for number, loader in self._loaders.items():
            loader._num_iter_calls = saved.get((number, moment), default)
