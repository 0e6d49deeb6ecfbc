"""All that a checkpoint holds."""

import logging
import math
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, Protocol

import msgspec
from torch import Tensor
from xxhash import xxh3_64_intdigest

from cotune.core.errors import InputError
from cotune.torch.saving import snapshots
from cotune.torch.saving.hashed import Hashed
from cotune.torch.saving.recipe import Recipe
from cotune.worker.trainer import ANY_STEP, Blob

RESERVED = {"model", "optimizer", "scheduler", "scaler"}
# Every rank sends its own part to the lead, in one message.
OWN_EXTRA_BYTES = 256 * 1024

_log = logging.getLogger(__name__)


class Stateful(Protocol):
    def state_dict(self) -> Mapping[str, Any]: ...

    def load_state_dict(self, state: Any, /) -> object: ...


class Progress(msgspec.Struct):
    """The same on every worker."""

    step: int = 0
    epoch: int = 0
    # How much of this epoch's order is done, as `Batches` counts it.
    position: int = 0
    # These count applied steps only: samples, the sum of the counts, and the schedule's batches.
    samples: int = 0
    samples_seen: int = 0
    batches_seen: float = 0.0
    # The batch for which the schedule was written, as in `Schedule.own_batch`. 0: the present one.
    schedule_batch: int = 0
    # A moving sum of the loss, and of the weights in it.
    loss_sum: float = 0.0
    loss_weight: float = 0.0
    # In units of the global batch at accumulation 1.
    noise_scale: float | None = None
    finished: bool = False
    # A script has said that the target is reached.
    target_claimed: bool = False
    # Only 0.2.0 set these, under local steps. What its script kept may differ by pod;
    # and the script had called `stop`, in steps that a restart would not repeat.
    parted: bool = False
    stopping: Literal["", "stopped", "reached"] = ""
    # As in `Signals`.
    rate_has_fallen: bool = False
    counts_steps: bool = False
    # The part of `samples_seen` that made up for harm, which the schedule does not count.
    extra_seen: int = 0
    # Spans of this epoch's order, past `position`, whose gradients the weights hold already: a
    # streaming pod had updated for a step that was then aborted.
    spent: tuple[tuple[int, int], ...] = ()
    # The optimizer's step writes its own rate, which is therefore not scaled for another batch.
    writes_own_rate: bool = False
    # How often a streaming pod's progress that had not landed could not be kept.
    dropped_distances: int = 0

    @property
    def own_steps(self) -> int:
        """The updates that the owner's own loop would have made on the same data."""
        return int(round(self.batches_seen, 4))

    def spend(self, spans: Iterable[tuple[int, int]]) -> None:
        self.spent = tuple(sorted({*self.spent, *spans}))

    def pass_data(self, span: int, epoch_ends: bool) -> None:
        if epoch_ends:
            self.epoch, self.position = self.epoch + 1, 0
        else:
            self.position += span
        self.spent = () if epoch_ends else tuple(it for it in self.spent if it[1] > self.position)


class TrainingState:
    """`parts` are the same on all ranks. `extra`, the script's `state`, may differ by rank."""

    def __init__(
        self,
        parts: Mapping[str, Stateful],
        extra: Mapping[str, Stateful],
        weights: Sequence[Tensor],
        rank: int,
        recipe: Recipe,
        buffers: Stateful,
    ) -> None:
        if clash := extra.keys() & RESERVED:
            raise InputError(
                f"state cannot use the name {min(clash)!r}, which the job saves already"
            )
        self.progress = Progress()
        # What each rank saves for itself. If that is absent they get the lowest rank's, or None.
        self.own: dict[str, Stateful] = {}
        self._parts, self._extra, self._weights, self._rank = parts, extra, Hashed(weights), rank
        self._recipe, self._buffers = recipe, buffers
        snapshots.check_storable(self._tree())

    def shared_shard(self, shard: int = 0, shards: int = 1) -> bytes:
        return snapshots.pack(self._tree(), shard, shards)

    def lend(self, shard: int, shards: int, stream: object) -> list[Blob]:
        """`stream` is for a worker that joins a streaming pod, and `load` gives it back."""
        return snapshots.parts(self._tree() | ({"stream": stream} if stream else {}), shard, shards)

    def too_large(self) -> dict[str, int]:
        """The hashes of the parts of `extra` that are saved only once, and so must not differ."""
        return {} if self.progress.parted else _left_out(self._own_extra(OWN_EXTRA_BYTES))

    def _own_extra(self, room: float) -> dict[str, Any]:
        """All of `extra` by its hash, and as much as fits in full: most is the same everywhere."""
        digests, copies = {}, {}
        for name, part in self._extra.items():
            packed = snapshots.pack({"copy": part.state_dict()})
            digests[name] = xxh3_64_intdigest(packed)
            if len(packed) <= room:
                copies[name], room = packed, room - len(packed)
        return {"digests": digests, "copies": copies}

    def own_part(self, room: float = OWN_EXTRA_BYTES) -> bytes:
        own = {name: part.state_dict() for name, part in self.own.items()}
        own["recipe"] = self._recipe.state_dict()
        return snapshots.pack({"own": own, **self._own_extra(room)})

    def pack(self) -> tuple[bytes, bytes]:
        """A checkpoint with this rank's own part alone."""
        own = self.own_part(room=math.inf)
        return self.shared_shard(), snapshots.bundle(self.progress.step, {self._rank: own})

    def check_resumable(self, own_parts: Iterable[bytes]) -> None:
        if self._extra and not self.progress.parted:
            trees = (snapshots.unpack([part])[0] for part in own_parts)
            first, *rest = (_left_out(tree).items() for tree in trees if "digests" in tree)
            if names := {name for each in rest for name, _ in each ^ first}:
                raise refuse_differing_state(names)

    def export(self, folder: Path) -> None:
        snapshots.write_folder(folder, *self.pack(), self.progress.step, self._rank)

    def load(self, shards: Sequence[Blob]) -> Any:
        tree, own_parts = snapshots.unpack(shards)
        saved = tree["parts"]
        progress = msgspec.convert(tree["progress"], Progress)
        parts = {**self._parts, **self._extra}
        if missing := parts.keys() - saved.keys():
            raise InputError(f"the checkpoint has no {', '.join(sorted(missing))}")
        schedule = self._recipe.schedule
        other_batch = progress.schedule_batch not in (0, schedule.own_batch)
        steps = progress.step, ANY_STEP
        by_rank = {rank: part for (step, rank), part in own_parts.items() if step in steps}
        own = self._take_own_part(by_rank, saved, progress.parted)
        _load("model", parts.pop("model"), saved)
        refitted = "recipe" in own and self._recipe.admit(own["recipe"], other_batch)
        for name, part in parts.items():
            _load(name, part, saved)
        self._buffers.load_state_dict(tree.get("buffers", {}))
        if "samples" not in tree["progress"]:  # Format 1, whose counts may be of tokens.
            in_batches = round(progress.batches_seen * schedule.own_batch)
            is_sized = schedule.batch_is_in_samples
            progress.samples = min(progress.samples_seen, in_batches if is_sized else 2**63)
        if refitted:
            progress.batches_seen *= progress.schedule_batch / schedule.own_batch
            if schedule.batch_is_in_samples:  # An epoch's short last batch was counted as whole.
                progress.batches_seen = progress.samples / schedule.own_batch
            progress.schedule_batch = schedule.own_batch
            schedule.replay(progress.batches_seen)
        self.progress = progress
        for name, part in self.own.items():
            part.load_state_dict(own.get(name))
        return tree.get("stream")

    def digest(self) -> int:
        return self._weights.digest()

    def _tree(self) -> dict[str, Any]:
        parts = {name: part.state_dict() for name, part in {**self._parts, **self._extra}.items()}
        progress = msgspec.to_builtins(self.progress)
        return {"progress": progress, "parts": parts, "buffers": self._buffers.state_dict()}

    def _take_own_part(
        self, by_rank: Mapping[int, bytes], saved: dict[str, Any], parted: bool
    ) -> Any:
        """Puts this rank's copies of `extra` into `saved`, and returns the states of `own`."""
        if self._rank not in by_rank and self._extra:
            names = ", ".join(self._extra)
            _log.warning("rank %d takes another's %s: its own was not saved", self._rank, names)
        if not by_rank:
            return {}
        # A keepsake holds a rank's data alone, so the rest comes from another.
        ranks = sorted(by_rank, key=lambda rank: (rank != self._rank, rank))
        parts = (snapshots.unpack([by_rank[rank]])[0] for rank in ranks)
        first = next(parts)
        mine = first if "digests" in first else next(part for part in parts if "digests" in part)
        for name in self._extra:
            if name in mine["copies"]:
                saved[name] = snapshots.unpack([mine["copies"][name]])[0]["copy"]
            elif parted:
                continue
            elif mine["digests"][name] != xxh3_64_intdigest(snapshots.pack({"copy": saved[name]})):
                raise refuse_differing_state([name])
        return mine["own"] | first["own"]


def refuse_differing_state(names: Iterable[str]) -> InputError:
    return InputError(
        f"state {' or '.join(map(repr, sorted(names)))} differs by rank, but a checkpoint holds at "
        f"most {OWN_EXTRA_BYTES:,} bytes for each; pass it in `shared` if one rank's copy will do, "
        "or save it yourself"
    )


def _left_out(own: Mapping[str, Any]) -> dict[str, int]:
    return {name: its for name, its in sorted(own["digests"].items()) if name not in own["copies"]}


def _load(name: str, part: Stateful, saved: Mapping[str, Any]) -> None:
    try:
        part.load_state_dict(saved[name])
    except (RuntimeError, ValueError, KeyError) as error:
        raise InputError(f"the checkpoint does not fit the {name}: {error}") from None
