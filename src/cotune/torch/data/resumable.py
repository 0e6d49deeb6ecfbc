"""A loader as a session's data."""

from collections.abc import Iterable
from dataclasses import KW_ONLY, dataclass
from typing import Generic

from cotune.torch.checkpoint.data_identity import DataIdentity
from cotune.torch.data.anatomy import is_shuffled
from cotune.torch.data.batches import Batches
from cotune.torch.data.contract import DataOrder
from cotune.torch.data.resizing import Resizer
from cotune.torch.source import Batch, Opened, Worker


@dataclass
class Resumable(Generic[Batch]):
    """Reads `loader` epoch after epoch, split among the workers. docs/data.md has the options."""

    loader: Iterable[Batch]
    _: KW_ONLY
    sharded: bool | None = None
    data_order: DataOrder | None = None
    data_id: str | None = None
    # Only a `Job` can try other sizes, as that takes over the backward pass.
    resizes = False

    def open_for(self, worker: Worker) -> Opened[Batch]:
        loader, (rank, workers, seed, holders, named) = self.loader, worker
        identity = DataIdentity(loader, (rank, workers), self.sharded, self.data_id)
        batches = Batches(
            loader, rank, workers, seed, self.sharded, holders, self.data_order, named
        )
        sizes = Resizer(batches, rank, self.resizes)
        stated = (
            getattr(it, "batch_size", None)
            for it in (loader, getattr(loader, "batch_sampler", None))
        )
        batch_size = next(filter(None, stated), None)
        return Opened(batches, sizes, identity, batch_size, batches.elastic and is_shuffled(loader))
