"""Sharded state in a checkpoint: one slice for each of a pod's workers, beside the first shard.

That shard's tree names sharded tensors like any others, and has a table of their whole shapes. Each
is cut as by `torch.chunk`, so a worker of another mesh can tell which slices hold its part.
An optimizer or an average may keep plain tensors for a worker's shard. Each slice has its own too.
"""

import json
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor

from cotune.core.errors import InputError
from cotune.storage.checkpoints.weights import PIECES, SLICES, uncompiled_name
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.trees import fingerprint, flatten, rebuild
from cotune.torch.tensors.memory import as_shard_of, is_sharded, local, sharded_dim
from cotune.worker.trainer import Blob

_PLAIN = "plain"


class Slices:
    """This worker has the one at `place`. `count` is 0 if every worker holds all of the state."""

    def __init__(
        self,
        weights: Sequence[Tensor],
        place: int = 0,
        count: int = 0,
        foreign: Collection[str] = (),
        present: Mapping[str, Any] = {},
    ) -> None:
        """Nothing is known of how the parts that are `foreign` shard their state.

        `present` has the parts' states. In the optimizer's, each weight stands for its moments.
        """
        self.place, self.count, self._foreign = place, count, foreign
        self._sharded = {each.shape: each for each in weights if is_sharded(each)}
        named = _sharded_in({"parts": present}).items()
        self._cuts = {uncompiled_name(n): ([*it.shape], sharded_dim(it)) for n, it in named}
        self._owners = present.get("optimizer", ())
        # In the last checkpoint, those that nothing shows how to cut.
        self._unplaced: list[str] = []
        # The optimizer shards its state in its own way, so each slice has all of its worker's.
        self._has_optimizer = bool(count and not self._sharded)
        self._restoring: _Restore | None = None
        # Of the last checkpoint: the parts that another sharding cannot load, with the number of
        # workers that had their own; and whether it was sharded at all.
        self._misfits: dict[str, int] = {}
        self._was_sharded = False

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
        slices |= {_PLAIN: [*self._plain(tree)]}
        return {"parts": parts, SLICES: slices, snapshots.POD_SHARDS: self.count}

    def pack(self, tree: Mapping[str, Any]) -> list[Blob]:
        held: dict[str, Any] = {PIECES: {n: local(it) for n, it in _sharded_in(tree).items()}}
        held |= {"optimizer": tree["parts"]["optimizer"]} if self._has_optimizer else {}
        held |= {_PLAIN: plain} if (plain := self._plain(tree)) else {}
        return snapshots.pod_shard(tree["progress"]["step"], self.place, held)

    def _plain(self, tree: Mapping[str, Any]) -> dict[str, Any]:
        """All but the sharded tensors, of each part in which the rest may be this worker's own."""
        own = {local(each).shape for each in self._sharded.values()}
        found = {name: _unsharded(tree["parts"][name], name) for name in self._foreign if own}
        return {
            name: (outline, tensors)
            for name, (outline, tensors) in found.items()
            if name == "optimizer" or any(each.shape in own for each in tensors.values())
        }

    def begin(self, first_shard: Blob) -> tuple[int, list[int]]:
        """Gives the number of a checkpoint's slices, and those to `add` before it is loaded."""
        if not (saved := snapshots.header_of(first_shard, SLICES)[1]):
            self._restoring = None
            return 0, []
        like = next(iter(self._sharded.values()), None)
        step = snapshots.header_of(first_shard, "progress")[1]["step"]
        cut = (0, 1) if like is None else (self.place, self.count)
        turned = self._turned(saved["tensors"])
        self._restoring = restore = _Restore(step, saved, like, *cut, turned)
        is_alike = saved["count"] == self.count and saved["optimizer"] == self._has_optimizer
        if is_alike and not turned:
            restore.own_place = self.place
            restore.wanted.add(self.place)
        elif saved.get(_PLAIN):  # They must all be alike.
            restore.wanted.update(range(saved["count"]))
        return saved["count"], sorted(restore.wanted)

    def _turned(self, table: Mapping[str, Any]) -> dict[str, int]:
        """By name, the other dimension along which a tensor is now cut."""
        present = {name: self._present_dim(name, shape) for name, (shape, *_) in table.items()}
        # By a shape and a dimension: those that the model's tensors which had it have now.
        moves = defaultdict(set)
        for name, (shape, was, _) in table.items():
            if name.startswith("parts.model."):
                moves[*shape, was].add(was if (now := present[name]) is None else now)
        turned, self._unplaced = {}, []
        for name, (shape, was, _) in table.items():
            dims = moves.get((*shape, was), {was})
            if (now := min(dims) if len(dims) == 1 else present[name]) is None:
                self._unplaced.append(name)
            elif now != was:
                turned[name] = now
        return turned

    def _present_dim(self, name: str, shape: list[int]) -> int | None:
        """Of that tensor, or of the weight whose state it is."""
        name = uncompiled_name(name)
        while name and name not in self._cuts:
            name = name.rpartition(".")[0]
        return self._cuts[name][1] if name and self._cuts[name][0] == [*shape] else None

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
        had = restore.count * restore.has_optimizer if restore else 0
        self._misfits = {} if had == self.count * self._has_optimizer else {"optimizer": had}
        self._was_sharded = bool(restore and restore.tensors)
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
        for name, (outline, tensors) in restore.plain.items():
            tree["parts"][name] = rebuild(json.loads(outline), restore.tensors | tensors)
        for name, digest in restore.of_others:
            if (
                digest
                != fingerprint(_unsharded(tree["parts"][name], name, restore.tensors)[1], "")[0]
            ):
                self._misfits[name] = restore.count
        for name in tree["parts"]:
            if any(each.startswith(f"parts.{name}.") for each in self._unplaced):
                self._misfits[name] = restore.count
        return tree, own_parts

    def require_fit(self, names: Iterable[str]) -> None:
        """Of the parts that are to be loaded from the checkpoint that was unpacked last."""
        for name in sorted(self._misfits.keys() & names):
            raise InputError(
                f"the checkpoint has the {name}'s own state from {self._misfits[name] or 1} "
                "workers of a pod, and only the same sharding can resume that. Undo the change, "
                "or begin a new `stage`"
            )

    def cut_moments(self, saved: Any) -> Any:
        """Like their weights; or where those are not known, like one of their shape."""
        return self.cut_like(
            saved if self._was_sharded else self.cut_like(saved, self._owners), None
        )

    def cut_like(self, saved: Any, present: Any) -> Any:
        """Shards what a job saved whole. With None, that is all which has a weight's shape."""
        if isinstance(saved, Tensor) and self._sharded:
            goes_by_shape = present is None and not self._was_sharded
            like = self._sharded.get(saved.shape) if goes_by_shape else present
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
        elif isinstance(saved, list | tuple | deque) and self._sharded:
            if isinstance(present, list | tuple | deque):
                present = dict(enumerate(present))
            items = self.cut_like(dict(enumerate(saved)), present)
            if isinstance(saved, tuple):
                is_same = all(item is saved[at] for at, item in items.items())
                return saved if is_same else getattr(saved, "_make", tuple)(items.values())
            for at, item in items.items():
                saved[at] = item
        return saved


class _Restore:
    """Takes what one worker needs from one slice after another, so that none is kept."""

    def __init__(
        self,
        step: int,
        saved: Mapping[str, Any],
        like: Tensor | None,
        place: int,
        count: int,
        turned: Mapping[str, int],
    ) -> None:
        self.step, self.has_optimizer, self._saved = step, saved["optimizer"], saved
        self.tensors: dict[str, Tensor] = {}
        self.count: int = saved["count"]
        # If it was sharded alike. That slice has this worker's `parts`, and `plain` state.
        self.own_place: int | None = None
        self.parts: dict[str, Any] = {}
        self.plain: dict[str, Any] = {}
        # Or else, each part's name with the hashes of its plain tensors in the slices.
        self.of_others: set[tuple[str, int]] = set()
        self.wanted: set[int] = set()
        self._spans: dict[str, list[range]] = {}
        for name, (shape, was, dtype) in saved["tensors"].items():
            dim = turned.get(name, was)
            spans = self._spans[name] = _spans(shape, dim, place, count)
            values = torch.empty([*map(len, spans)], dtype=getattr(torch, dtype))
            self.tensors[name] = values if like is None else as_shard_of(like, values, shape, dim)
            own, each = spans[was], len(_span(shape[was], 0, saved["count"]))
            self.wanted.update(range(own[0] // each, own[-1] // each + 1) if own else ())

    def add(self, shard: Blob) -> None:
        step, place = snapshots.place_of(shard) or (-1, 0)
        if step != self.step or place not in self.wanted:
            return
        parts = snapshots.pod_tree(shard)
        pieces, plain = parts.pop(PIECES), parts.pop(_PLAIN, {})
        if place == self.own_place:
            self.parts, self.plain = parts, plain
        elif self.own_place is None:
            self.of_others |= {(name, fingerprint(its[1], "")[0]) for name, its in plain.items()}
        for name, piece in pieces.items():
            (shape, dim, _), own = self._saved["tensors"][name], self._spans[name]
            held = _spans(shape, dim, place, self._saved["count"])
            if (target := local(self.tensors[name])[_overlap(own, held)]).numel():
                target.copy_(piece[_overlap(held, own)])
        self.wanted.remove(place)


def _span(length: int, place: int, count: int) -> range:
    each = -(-length // count)
    return range(length)[place * each : (place + 1) * each]


def _spans(shape: Sequence[int], dim: int, place: int, count: int) -> list[range]:
    return [_span(it, place, count) if at == dim else range(it) for at, it in enumerate(shape)]


def _overlap(own: Sequence[range], other: Sequence[range]) -> tuple[slice, ...]:
    """As an index into `own`."""
    return tuple(
        slice(max(its.start - it.start, 0), max(its.stop - it.start, 0))
        for it, its in zip(own, other, strict=True)
    )


def _unsharded(part: Any, name: str, joined: Collection[str] = ()) -> tuple[str, dict[str, Tensor]]:
    """Its outline, and those tensors that neither are sharded nor have been `joined`."""
    outline = json.dumps(flatten(part, tensors := dict[str, Tensor](), f"parts.{name}"))
    return outline, {n: it for n, it in tensors.items() if not (is_sharded(it) or n in joined)}


def _sharded_in(tree: Mapping[str, Any]) -> dict[str, Tensor]:
    flatten(tree["parts"], tensors := dict[str, Tensor](), "parts")
    return {name: it for name, it in tensors.items() if is_sharded(it)}
