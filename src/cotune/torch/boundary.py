"""Where a step is whole, and the snapshot that the script's thread takes there.

A step is whole once the script has asked for the next, or has said so. A save that cannot wait for
the script reads only the snapshot. journal/saving-at-boundaries.md has the reasons.
"""

from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate, chain
from pathlib import Path
from threading import RLock
from typing import Any

import numpy as np
from numpy.typing import NDArray
from torch import nn

from cotune.core.pages import PASS_THREADS, mapping
from cotune.torch.checkpoint import late_work, snapshots
from cotune.torch.checkpoint.model_form import ModelForm
from cotune.torch.checkpoint.state import Word
from cotune.torch.learner import Learner
from cotune.torch.sharding.elementwise import SCALARS
from cotune.torch.tensors.memory import address
from cotune.torch.tools import swapped
from cotune.worker.trainer import Blob
from cotune.worker.trainer import Snapshot as Snapshot

_Shards = Sequence[Sequence[Blob]]
_Bytes = NDArray[np.uint8]
# An address, and a size.
_Place = tuple[int, int]

# A smaller part gets memory of its own. From the larger size on, several threads copy.
_SMALL_BYTES, _SPREAD_BYTES = 1 << 14, 64 << 20
# With two moments, their snapshot takes under a gigabyte.
_FEW_VALUES = 80_000_000
# Nor may frozen weights, buffers and the script's objects make it larger than so many copies of
# the trained weights, which DDP would hold, and so many bytes.
_COPIES, _SPARE_BYTES = 5, 256 << 20


class StepBoundary:
    def __init__(
        self,
        learner: Learner[Any],
        model_state: Callable[[], Mapping[str, Any]] = dict,
        model: nn.Module | None = None,
    ) -> None:
        """`model_state` gives what a save would hold."""
        self._learner, state = learner, learner.state
        self.late_work = late = late_work.LateWork(learner.batches.drawn, "step" in state.keeps)
        learner.batches.finds.is_waived = "generators" in state.keeps
        state.own[late_work.NAME], state.of_all[late_work.NAME] = late, late.of_all
        state.revise_data = lambda data: learner.batches.with_draws(data, late.drawn)
        # What the script may yet do for a step, or empty. Only a trainer knows what it has left.
        self.pending: Callable[[], str] = lambda: "end its work for that step"
        # The script has been told of a step, and has not come back for the next.
        self.is_open = False
        # It has not gone on with the job since its snapshot.
        self.is_done = False
        self.snapshot: Snapshot | None = None
        weights = [*learner.gradients.parameters, *learner.gradients.frozen]
        self.form = ModelForm(model_state, weights, model)
        # The script has written to the weights in this launch.
        self.has_seen_write = False
        # A job on a cluster sets these: its shared shards, a pod's stream, and why not to save.
        self.shards = 1
        self.stream: Callable[[], object] = lambda: None
        self.objection: Callable[[], str | None] = lambda: None
        # For the next snapshot, unless a save has claimed this one. A new page costs ten copies.
        self._memory: _Bytes | None = None
        self._is_reused, self._lock = False, RLock()

    def open(self) -> None:
        """As a commit returns. Only a script that takes one at every step keeps the memory."""
        self.form.commit()
        self.is_open, self.is_done = True, False
        self._memory, self._is_reused = self._memory if self._is_reused else None, False

    def close(self) -> None:
        """As the script asks for its next step."""
        self.is_open = self.is_done = False

    def doubt(self) -> str:
        """Why the last step may not be whole. Empty if it is."""
        pending = self.is_open and self.pending()
        return f"the script may have yet to {pending}" if pending else ""

    def drop(self) -> None:
        self.snapshot = None

    def claim(self) -> Snapshot | None:
        """From any thread. Its bytes then stay as they are."""
        with self._lock:
            self._memory = None if self.snapshot else self._memory
            return self.snapshot

    def take(self, is_repeated: bool) -> None:
        """The first that a relaunch would repeat from stands, as only that is common to all."""
        if not (self.snapshot and self.snapshot.is_repeated):
            taken = self.copy(is_repeated)
            with self._lock:
                self.snapshot, self._memory = taken
        self.is_done = True

    def copy(self, is_repeated: bool = False) -> tuple[Snapshot, _Bytes]:
        state, count = self._learner.state, self.shards
        number = 1 + (self.snapshot.number if self.snapshot else 0)
        kinds = [[*state.lend(range(count), count, None).values()], [], []]
        kinds[0] += [state.lend_slice()] if state.slices.count else []
        if pods := state.pod_shards.pods():
            with swapped(state.pod_shards, pods=lambda: pods._replace(is_settled=False)):
                first = state.lend([0], count, None, apart=True)[0]
            kinds[1] = [first, *kinds[0][1:], state.lend_pod_shard()]
            kinds[2] = [*state.lend(range(count), count, self.stream()).values()]
        digest, own = state.digest(), self.own_part()
        digests = state.average.digests() if pods else {digest}
        facts = number, is_repeated, digest, digests, self.objection() or ""
        with self._lock:
            self.snapshot, memory, self._memory, self._is_reused = None, self._memory, None, True
        (shards, apart, lent), memory = _copied(kinds, memory, {} if pods else self._lasting())
        of_pods = tuple(sorted(pods.shares)) if pods else ()
        return Snapshot(*facts, shards, own, of_pods, apart, lent), memory

    @property
    def is_small(self) -> bool:
        """Whether a snapshot that the script has not asked for would take little memory."""
        if not self.has_room(0):
            return False
        state = self._learner.state
        parts = [*state.lend([0], 1, None)[0], *(state.lend_slice() if state.slices.count else ())]
        return self.has_room(sum(map(len, parts)))

    def has_room(self, size: int) -> bool:
        """For a copy of so many bytes, which the script has not asked for."""
        sharding, values = self._learner.updater.sharding, self._learner.gradients.packing.size
        is_shared = bool(sharding.unwritten() and sharding.lasting_state())
        return (is_shared or values < _FEW_VALUES) and size <= _COPIES * 4 * values + _SPARE_BYTES

    def _lasting(self) -> dict[_Place, _Bytes]:
        """Weights and moments in a machine's memory, which stays as it is until the next update."""
        sharding, weights = self._learner.updater.sharding, self._learner.gradients.parameters
        if not (shared := sharding.unwritten()):
            return {}
        pairs: list[tuple[Any, Any]] = [*zip(weights, shared.flat, strict=True)]
        states = self._learner.updater.schedule.optimizer.state
        for name in states.get(weights[0], ()) if sharding.lasting_state() else ():
            if name not in SCALARS and (moment := sharding.moment(name)):
                pairs += zip((states[it][name] for it in weights), moment.flat, strict=True)
        return {(address(it), it.nbytes): its.view(np.uint8) for it, its in pairs}

    def own_part(self, is_unfinished: bool = False, is_last: bool = False) -> bytes:
        learner = self._learner
        is_unheard = learner.asks_to_stop and not learner.has_ended
        reached: Word = "reached by latest" if learner.claims_by_latest else "reached"
        word: Word = (reached if learner.claims_target else "stopped") if is_unheard else ""
        # A stop is only a pause, but not before the script has given the job its last save.
        is_stopped = learner.has_ended and not (is_last or learner.is_hosted)
        if is_stopped and not (learner.reached_target or learner.goal.met(learner.state.progress)):
            word = "ended"
        return learner.state.own_part(word, is_unfinished=is_unfinished)

    def export(self, snapshot: Snapshot, folder: Path) -> None:
        rank, shards = self._learner.rank, snapshot.shards_apart or snapshot.shards
        joined = [b"".join(parts) for parts in shards]
        shared, rest = joined[: self.shards], joined[self.shards :]
        step = snapshots.header_of(shared[0], "progress")[1]["step"]
        whole = snapshots.pack(snapshots.unpack(shared)[0]) if shared[1:] else shared[0]
        of_pods = {place[1]: each for each in rest if (place := snapshots.place_of(each))}
        own = snapshots.bundle(step, {rank: snapshot.own_part})
        snapshots.write_folder(folder, whole, own, step, rank, of_pods)


def _copied(
    kinds: Sequence[_Shards], memory: _Bytes | None, lasting: Mapping[_Place, _Bytes]
) -> tuple[list[_Shards], _Bytes]:
    """Into that memory, if it is large enough. A tensor that several shards hold is copied once."""
    parts = chain.from_iterable(chain.from_iterable(kinds))
    large = {id(it): np.frombuffer(it, np.uint8) for it in parts if len(it) >= _SMALL_BYTES}
    places = {key: (it.ctypes.data, len(it)) for key, it in large.items()}
    sources = {places[key]: it for key, it in large.items() if places[key] not in lasting}
    *starts, size = accumulate(map(len, sources.values()), initial=0)
    if memory is None or len(memory) < size:
        # A data loader's fork would otherwise have every page copied at its next use.
        memory = np.frombuffer(mapping(size + size // 16 + 1, "MADV_DONTFORK"), np.uint8)
    rooms = {at: memory[start : start + at[1]] for at, start in zip(sources, starts, strict=True)}
    with ThreadPoolExecutor(PASS_THREADS) as threads:
        each = threads.map if size >= _SPREAD_BYTES else map
        list(each(np.copyto, rooms.values(), sources.values()))
    rooms |= lasting

    def copy_of(part: Blob) -> Blob:
        return rooms[places[id(part)]].data if id(part) in places else bytes(part)

    return [[[*map(copy_of, shard)] for shard in shards] for shards in kinds], memory
