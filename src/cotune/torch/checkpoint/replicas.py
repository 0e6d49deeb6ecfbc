"""Refuses an optimizer whose state differs by rank, of which a checkpoint would hold only one."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager

import numpy as np
import torch.distributed as dist
from torch import Tensor
from torch.optim import Optimizer
from xxhash import xxh3_64_intdigest

from cotune.core.errors import InputError, Unlike, Unsound
from cotune.core.gradients import Floats
from cotune.torch.checkpoint import snapshots
from cotune.torch.tensors.memory import digest, local
from cotune.torch.update.optimizers import runs_unknown_code
from cotune.torch.update.tally import REPLICA_VOTE, digits_agree, spread

# In a rank's own part of a checkpoint.
OWN_NAME = "optimizer replica"


class OptimizerDiffers(InputError, Unsound):
    """No rank's state would resume the job."""


class OptimizerReplica:
    """PyTorch's own code makes equal state of equal gradients, so only other code is checked."""

    def __init__(
        self,
        optimizer: Optimizer,
        read: Callable[[], tuple[int, object]],
        workers: int,
        place: int = 0,
    ) -> None:
        """If pods are sharded, only workers at the same `place` in them hold the same state."""
        self._place = place
        self._optimizer, self._read, self._workers = optimizer, read, workers
        self._has_updated = self._has_voted = self._is_unproven = False
        self._withheld: Floats | None = None
        # That of this rank, while each pod has its own state.
        self.pod: int | None = None

    @contextmanager
    def over_update(self) -> Iterator[None]:
        """One that shards its state must exchange weights. Its group then serves to compare."""
        is_first, self._has_updated = not self._has_updated, True
        before = self._collectives() if is_first and self._is_checked else None
        yield
        if before is not None and before != self._collectives():
            digests = [(self._place, self._digest()[1])] * self._workers
            dist.all_gather_object(digests, digests[0])
            self._require(len(set(digests)) == len(dict(digests)))

    def vote(self, steps: int, is_latecomer: bool = False) -> Floats:
        """For the tally, after so many steps of this generation: 0, 1, 2, 4 and so on.

        A latecomer only compares its own with the others', so that it alone is blamed.
        """
        abstention = np.zeros(REPLICA_VOTE, np.float32)
        self._withheld, self._is_unproven = None, is_latecomer and not steps
        if steps.bit_count() > 1 or not self._is_checked:
            return abstention
        self._has_voted = True
        if self._place:  # A tally has room for one. Each save compares the others.
            return abstention
        own = np.append(spread(self._digest()[1]), np.float32(1))
        self._withheld = own if is_latecomer else None
        return abstention if is_latecomer else own

    def check_votes(self, summed: Floats) -> None:
        """Of workers that hold one model."""
        self._require(not summed[-1] or digits_agree(summed[:-1], int(summed[-1])))
        if self._withheld is not None and not np.array_equal(self._withheld * summed[-1], summed):
            raise Unlike(
                "this worker's optimizer differs from those of the workers before it, so the job "
                "does without it. Another processor or build makes PyTorch round differently"
            )

    def state_dict(self) -> dict[str, int | None]:
        if self._is_unproven or not self._is_checked:
            return {}
        step, own = self._digest()
        return {"step": step, "pod": self.pod, "place": self._place, "digest": own}

    def load_state_dict(self, _: object) -> None:
        """It is saved only for `check_parts`."""

    def check_parts(self, parts: Iterable[bytes]) -> None:
        """The ranks' own parts of a checkpoint, which is not acknowledged without them."""
        first: dict[object, int] = {}
        for part in parts if self._has_voted else ():
            if told := snapshots.unpack([part])[0]["own"].get(OWN_NAME):
                replicas = told["step"], told["pod"], told.get("place", 0)
                self._require(first.setdefault(replicas, told["digest"]) == told["digest"])

    @property
    def _is_checked(self) -> bool:
        return self._workers > 1 and runs_unknown_code(self._optimizer)

    def _collectives(self) -> int | None:
        """How many the script's group has made, if that is of all workers."""
        group = dist.group.WORLD
        if not group or group.size() != self._workers:
            return None
        return int(group._get_sequence_number_for_group())  # type: ignore[attr-defined]

    def _digest(self) -> tuple[int, int]:
        """With its step. It ignores the order, which a set of parameters leaves to chance."""
        step, state = self._read()
        return step, sum(_digests(state)) % 2**63

    def _require(self, are_equal: bool) -> None:
        if not are_equal:
            raise OptimizerDiffers(
                f"{type(self._optimizer).__name__} is not supported: its state differs by rank, "
                "and a checkpoint holds only one rank's; shard it inside each pod, and pass that "
                "process group as pod_group"
            )


def _digests(tree: object) -> Iterator[int]:
    if isinstance(tree, Tensor):
        yield digest(local(tree).to_dense())
    elif isinstance(tree, np.ndarray):
        yield xxh3_64_intdigest(tree.tobytes())
    elif isinstance(tree, Mapping | list | tuple):
        for branch in tree.values() if isinstance(tree, Mapping) else tree:
            yield from _digests(branch)
