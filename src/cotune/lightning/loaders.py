"""Lightning's training loaders, as a job reads and resumes them."""

import math
from collections.abc import Iterator
from typing import Any

from lightning.fabric.utilities.data import sized_len
from lightning.pytorch.utilities import CombinedLoader
from lightning.pytorch.utilities.combined_loader import _SUPPORTED_MODES

from cotune.core.errors import InputError
from cotune.lightning.trainer_state import SavedTrainerState
from cotune.torch.data.stateful import resumes_by_state
from cotune.torch.loader_processes import Epochs


def as_one(combined: CombinedLoader, length: float, rank: int) -> tuple[Any, Epochs]:
    """The loader for the job, and what saves the processes that it hides from the job."""
    loader = combined.iterables
    is_single = loader is combined.flattened[0]
    if is_single and length == (sized_len(loader) or math.inf):
        return loader, Epochs([], rank)
    if is_single and resumes_by_state(loader):
        return _StatefulBatches(combined, length, none := Epochs([], rank)), none
    processes = Epochs(combined.flattened, rank)
    return _Batches(combined, length, processes), processes


def in_whole_steps(
    combined: object, length: float, accumulation: int, items: Iterator[Any]
) -> Iterator[Any]:
    """Lightning makes a short last step only where it knows that the epoch ends."""
    taken = 0
    for item in items:
        taken += 1
        yield item
    if taken % accumulation and taken < min(length, sized_len(combined) or length) < math.inf:
        raise InputError(
            f"the loader gave {taken} batches of {length}, so the stock trainer would add the last "
            "ones' gradient to the next epoch's. Let __len__ or limit_train_batches say how many "
            'there are, or pass data_order="any" for a short last step'
        )


class Unopened:
    """Stands in for the fetcher that would open the loaders. A sampler may count the times."""

    def setup(self, combined: CombinedLoader) -> None:
        """Its length is then known."""
        mode = _SUPPORTED_MODES[combined._mode]["iterator"]
        combined._iterator = mode(combined.flattened, combined._limits)

    def __iter__(self) -> Iterator[Any]:
        return iter(())


class _Batches:
    """Several loaders as one, or the start of one."""

    def __init__(self, combined: CombinedLoader, length: float, processes: Epochs) -> None:
        self.combined, self._length, self._processes = combined, length, processes

    def __len__(self) -> int:
        if math.isinf(self._length):
            raise NotImplementedError
        return int(self._length)

    def __iter__(self) -> Iterator[Any]:
        return self._read(iter(self.combined))

    def _read(self, opened: Iterator[Any]) -> Iterator[Any]:
        # A loop over it would open it again.
        for number, (batch, _, _) in enumerate(iter(opened.__next__, None), 1):
            if number == self._length:  # Nothing will ask for more.
                self._processes.end()
                yield batch
                return
            yield batch
        self._processes.end()


class _StatefulBatches(_Batches):
    """The start of one loader that has a state."""

    def state_dict(self) -> Any:
        return self.combined.iterables.state_dict()

    def load_state_dict(self, state: Any) -> None:
        self.combined.iterables.load_state_dict(state)


class LoaderStates:
    """Of loaders that have a `state_dict`: as the epoch began, or as Lightning's own checkpoint has
    them. The job reads on from there, unless a single loader's later state is in its bookmark."""

    def __init__(self, combined: CombinedLoader, trainer_state: SavedTrainerState) -> None:
        self._combined, self._trainer_state = combined, trainer_state
        # The open epoch, the loaders' states as it began, and its batches that were done by then.
        self._epoch, self._opening, self._done = -1, b"", 0
        self._loaded: dict[str, Any] | None = None

    def start_from(self, states: list[Any], epoch: int, done: int) -> None:
        """A checkpoint of Lightning's own, after which the loaders go on by themselves."""
        if states:
            self._loaded = {
                "epoch": epoch,
                "opening": self._trainer_state.pickled(states),
                "done": done,
            }

    def open(self, epoch: int) -> int:
        """Comes just before the job opens the loaders. Returns the batches that they are past."""
        loaded, self._loaded = self._loaded, None
        if loaded and loaded["epoch"] == epoch:
            self._epoch, self._opening, self._done = epoch, loaded["opening"], loaded["done"]
        elif loaded:
            self._load(loaded["now"])
        if epoch == self._epoch:
            self._load(self._opening)
        else:
            self._epoch, self._opening, self._done = epoch, self._now(), 0
        return self._done

    def state_dict(self) -> dict[str, Any]:
        held = {"epoch": self._epoch, "opening": self._opening, "done": self._done}
        return self._loaded or held | {"now": self._now()}

    def load_state_dict(self, saved: Any) -> None:
        """In the epoch that is open, the job may read on without a word."""
        self._loaded = saved if saved and saved["epoch"] != self._epoch else None

    def _now(self) -> bytes:
        return self._trainer_state.pickled(self._combined._state_dicts())

    def _load(self, packed: bytes) -> None:
        self._combined._load_state_dicts(
            self._trainer_state.unpickled("the loaders' state", packed)
        )
