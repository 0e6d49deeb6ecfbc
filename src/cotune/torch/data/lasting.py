"""Loaders with `persistent_workers` inside a loop of the script's own, which the job cannot copy.

Such a loader draws its processes' seed only when it first opens, and so shuffles otherwise then.
"""

from collections.abc import Mapping
from copy import copy
from typing import Any

from torch.utils.data import DataLoader, IterableDataset

from cotune.torch.data import anatomy
from cotune.torch.data.generators import Generators


class LastingLoaders:
    def __init__(self, parts: Mapping[str, object]) -> None:
        hidden = () if anatomy.is_stock(parts["loader"]) else parts.values()
        loaders = [it for it in hidden if isinstance(it, DataLoader) and it.persistent_workers]
        indexed = [it for it in loaders if not isinstance(it.dataset, IterableDataset)]
        self._unopened = [it for it in indexed if it._iterator is None]
        # Their processes draw other numbers after a resume, so an order shows in no batch.
        self.hide_order = bool(indexed) and all(map(anatomy.has_stock_samplers, indexed))

    def resume(self, epoch: int, generators: Generators, seed: int) -> None:
        """Leaves each as an unbroken run would have it before that epoch: opened, or not."""
        for loader in self._unopened:
            if not epoch:
                loader._iterator = None
            elif loader._iterator is None:
                with generators.seeded(seed):
                    open_idle(loader)


def open_idle(loader: DataLoader[Any]) -> None:
    """With nothing to load, as a sampler may count the times that it is read."""
    idle = copy(loader)
    vars(idle).update(sampler=(), batch_sampler=None if loader.batch_sampler is None else ())
    loader._iterator = idle._get_iterator()
    loader._iterator._index_sampler = loader._index_sampler
