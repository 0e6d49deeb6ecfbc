"""Sharded state in a checkpoint: one slice for each of a pod's workers, beside the first shard.

That shard's tree names sharded tensors like any others, and has a table of their whole shapes. Each
is cut as by `torch.chunk`, so a worker of another mesh can tell which slices hold its part.
"""

from collections.abc import Mapping, Sequence
from typing import Any

import torch
from torch import Tensor

from cotune.core.errors import InputError
from cotune.storage.checkpoints.weights import PIECES, SLICES
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.trees import flatten
from cotune.torch.tensors.memory import as_shard_of, is_sharded, local, sharded_dim
from cotune.worker.trainer import Blob


class Slices:
    """This worker has the one at `place`. `count` is 0 if every worker holds all of the state."""

    def __init__(self, weights: Sequence[Tensor], place: int = 0, count: int = 0) -> None:
        self.place, self.count = place, count
        self._sharded = {each.shape: each for each in weights if is_sharded(each)}
        # The optimizer shards its state in its own way, so each slice has all of its worker's.
        self._has_optimizer = bool(count and not self._sharded)
        self._restoring: _Restore | None = None

    def header(self, tree: Mapping[str, Any]) -> dict[str, Any]:
        """What takes the place of the slices in a state's `tree`."""
        if not self.count:
            return {}
        table = {
            name: [[*it.shape], sharded_dim(it), str(it.dtype).removeprefix("torch.")]
            for name, it in _sharded_in(tree).items()
        }
        parts = tree["parts"] | ({"optimizer": None} if self._has_optimizer else {})
        slices = {"count": self.count, "tensors": table, "optimizer": self._has_optimizer}
        return {"parts": parts, SLICES: slices, snapshots.POD_SHARDS: self.count}

    def pack(self, tree: Mapping[str, Any]) -> list[Blob]:
        held: dict[str, Any] = {PIECES: {n: local(it) for n, it in _sharded_in(tree).items()}}
        held |= {"optimizer": tree["parts"]["optimizer"]} if self._has_optimizer else {}
        return snapshots.pod_shard(tree["progress"]["step"], self.place, held)

    def begin(self, first_shard: Blob) -> tuple[int, list[int]]:
        """Gives the number of a checkpoint's slices, and those to `add` before it is loaded."""
        if not (saved := snapshots.header_of(first_shard, SLICES)[1]):
            self._restoring = None
            return 0, []
        like = next(iter(self._sharded.values()), None)
        step = snapshots.header_of(first_shard, "progress")[1]["step"]
        cut = (0, 1) if like is None else (self.place, self.count)
        self._restoring = restore = _Restore(step, saved, like, *cut)
        if saved["optimizer"]:
            self._require_same_optimizer(saved["count"])
            restore.wanted.add(self.place)
        return saved["count"], sorted(restore.wanted)

    def add(self, shard: Blob) -> None:
        assert self._restoring
        self._restoring.add(shard)

    def unpack(self, shards: Sequence[Blob]) -> tuple[Any, dict[tuple[int, int], bytes]]:
        """As `snapshots.unpack`, with this worker's part of all that is sharded."""
        firsts = list(filter(snapshots.is_first, shards))
        slices = [each for each in shards if snapshots.place_of(each)]
        if firsts and (slices or not self._restoring) and self.begin(firsts[0])[0]:
            for each in slices:
                self.add(each)
        restore, self._restoring = self._restoring, None
        if not (restore and restore.has_optimizer):
            self._require_same_optimizer(0)
        if not restore:
            return snapshots.unpack(shards)
        if restore.wanted:
            raise InputError(
                f"the checkpoint lacks the slices {sorted(restore.wanted)} of step {restore.step}: "
                "copy the pod-*.shard files from all machines of one pod"
            )
        rest = [each for each in shards if not snapshots.place_of(each)]
        tree, own_parts = snapshots.unpack(rest, restore.tensors)
        tree["parts"] |= restore.parts
        return tree, own_parts

    def cut_like(self, saved: Any, present: Any) -> Any:
        """Shards what a job saved whole. With None, that is all which has a weight's shape."""
        if isinstance(saved, Tensor) and self._sharded:
            like = self._sharded.get(saved.shape) if present is None else present
            if not (isinstance(like, Tensor) and is_sharded(like) and like.shape == saved.shape):
                return saved
            if not is_sharded(saved):
                dim = sharded_dim(like)
                own = _span(saved.shape[dim], self.place, self.count)
                return as_shard_of(like, saved.narrow(dim, own.start, len(own)).clone(), like.shape)
            if present is not None and sharded_dim(saved) != sharded_dim(like):
                raise ValueError("a tensor was sharded along another dimension")
        elif isinstance(saved, dict) and self._sharded:
            for key, item in saved.items():
                saved[key] = self.cut_like(
                    item, present.get(key, ()) if isinstance(present, dict) else present
                )
        return saved

    def _require_same_optimizer(self, saved: int) -> None:
        if saved != (now := self.count * self._has_optimizer):
            raise InputError(
                f"the checkpoint has an optimizer's own state from {saved or 1} workers of a pod, "
                f"and only the same sharding can resume that; there are now {now or 1}"
            )


class _Restore:
    """Takes what one worker needs from one slice after another, so that none is kept."""

    def __init__(
        self, step: int, saved: Mapping[str, Any], like: Tensor | None, place: int, count: int
    ) -> None:
        self.step, self.has_optimizer, self._saved = step, saved["optimizer"], saved
        self.tensors: dict[str, Tensor] = {}
        self.parts: dict[str, Any] = {}
        self.wanted: set[int] = set()
        self._spans: dict[str, range] = {}
        for name, (shape, dim, dtype) in saved["tensors"].items():
            own = self._spans[name] = _span(shape[dim], place, count)
            values = torch.empty(
                [*shape[:dim], len(own), *shape[dim + 1 :]], dtype=getattr(torch, dtype)
            )
            self.tensors[name] = values if like is None else as_shard_of(like, values, shape, dim)
            each = len(_span(shape[dim], 0, saved["count"]))
            self.wanted.update(range(own[0] // each, own[-1] // each + 1) if own else ())

    def add(self, shard: Blob) -> None:
        step, place = snapshots.place_of(shard) or (-1, 0)
        if step != self.step or place not in self.wanted:
            return
        self.parts = snapshots.pod_tree(shard)
        for name, piece in self.parts.pop(PIECES).items():
            (shape, dim, _), own = self._saved["tensors"][name], self._spans[name]
            held = _span(shape[dim], place, self._saved["count"])
            if both := range(max(own.start, held.start), min(own.stop, held.stop)):
                target = local(self.tensors[name]).narrow(dim, both.start - own.start, len(both))
                target.copy_(piece.narrow(dim, both.start - held.start, len(both)))
        self.wanted.remove(place)


def _span(length: int, place: int, count: int) -> range:
    each = -(-length // count)
    return range(length)[place * each : (place + 1) * each]


def _sharded_in(tree: Mapping[str, Any]) -> dict[str, Tensor]:
    flatten(tree["parts"], tensors := dict[str, Tensor](), "parts")
    return {name: it for name, it in tensors.items() if is_sharded(it)}
