"""A model whose script has `state`, and the rule for that: it has every step of the weights."""

from __future__ import annotations

from collections.abc import Collection, Mapping
from typing import TYPE_CHECKING

import msgspec
import xxhash
from msgspec.structs import replace

from cotune.worker.trainer import Applied, Blob, Fetch, Snapshot
from rigs.explorer.model import StreamingModel
from rigs.toy import POD_SHARD

if TYPE_CHECKING:
    from rigs.explorer.world import World

_SHARED_SHARDS = StreamingModel.shards


class _Bundle(msgspec.Struct):
    parts: dict[int, bytes]


def parts_in(last_shard: Blob) -> dict[int, bytes]:
    return msgspec.msgpack.decode(last_shard[1:], type=_Bundle).parts


class StatefulModel(StreamingModel):
    """The weights and the rank's `state` each hold a hash of the steps that led to them."""

    shards, part_step, own_step, has_rank_state = _SHARED_SHARDS + 1, 0, 0, True

    def __init__(self, world: World, rank: int) -> None:
        super().__init__(world, rank)
        self._own = rank, 0
        # The steps that it applied with a `state` that was another rank's, or of other steps.
        self.inexact: list[int] = []

    def advance(self, non_finite_ranks: Collection[int]) -> Applied:
        state = self.state
        self.inexact += [state.step + 1] * (self._own != (self.rank, state.path))
        state.path = xxhash.xxh3_64_intdigest(repr(self.applied).encode(), state.path)
        self._own = self.rank, state.path
        return super().advance(non_finite_ranks)

    async def own_part(self) -> bytes:
        return msgspec.msgpack.encode(self._own)

    def _copy(self) -> Snapshot:
        return replace(super()._copy(), own_part=msgspec.msgpack.encode(self._own))

    def backup(self) -> bytes | None:
        return None if self.elastic else b"kept"

    def bundle(self, step: int, parts: Mapping[int, bytes]) -> bytes:
        whole = {rank: part for rank, part in parts.items() if part != b"kept"}
        return bytes([_SHARED_SHARDS]) + msgspec.msgpack.encode(_Bundle(whole))

    def bundle_all(self, part_step: int, parts: Mapping[int, bytes]) -> bytes:
        return self.bundle(0, parts)

    def part_in(self, last_shard: bytes, rank: int) -> bytes:
        part = parts_in(last_shard).get(rank)
        return self.bundle(0, {rank: part}) if part else b""

    async def restore(self, fetch: Fetch | None, shards: int) -> int:
        parts: dict[int, bytes] = {}
        for index in range(_SHARED_SHARDS, shards):
            assert fetch
            parts |= {} if (shard := await fetch(index))[0] == POD_SHARD else parts_in(shard)
        digest = await super().restore(fetch, shards)
        part = parts.get(self.rank) or next(iter(parts.values()), None)
        self._own = msgspec.msgpack.decode(part, type=tuple[int, int]) if part else (self.rank, 0)
        return digest


def judge_rank_state(world: World) -> list[str]:
    models = [it.model for it in world.workers if isinstance(it.model, StatefulModel)]
    breaches = [
        f"result: rank {model.rank} took step {model.inexact[0]} without its own `state`"
        for model in models
        if model.inexact
    ]
    saved = (it.checkpoint for it in world.cluster.entries if it.kind == "checkpoint" and models)
    for checkpoint in filter(None, saved):
        first, *_, last = (bytes.fromhex(it.key.rpartition("/")[2]) for it in checkpoint.shards)
        path = msgspec.msgpack.decode(first[1:])["path"]
        ranks = range(len(world.pods))
        if parts_in(last) != {rank: msgspec.msgpack.encode((rank, path)) for rank in ranks}:
            breaches.append(f"checkpoints: {checkpoint.position} lacks some rank's `state`")
    return breaches
