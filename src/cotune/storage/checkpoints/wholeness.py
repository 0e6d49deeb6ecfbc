"""What a snapshot's shards say of themselves, in their headers. `cotune.torch` lays them out.

A job can write anything in its bucket, so each read is bounded, and only what is needed is built.
"""

import asyncio
import re
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta, Raw, Struct

from cotune.core.entries import Shard
from cotune.storage.checkpoints.weights import ALIGNMENT, HEADER, LAYOUT, OWN

# Bytes `start` to `stop` of an object.
Reader = Callable[[str, int, int], Awaitable[bytes]]

# A streaming pod's shard names its tensors from `pod/STEP/POD` on. The state counts such shards.
POD, POD_SHARDS = "pod/", "pod shards"

# In the last shard's metadata. A deleted job's snapshot can come back with a store node.
_LIFE = "life"
_NOTES = "__metadata__"
_LENGTH_BYTES = 8
# Enough for 100,000 tensors in a shard.
_MAX_LAYOUT_BYTES = 16_000_000
_MAX_HEADER_BYTES = 100_000_000
_MAX_SHARDS = 1024
# An operator's command waits for these reads.
_SHARDS_AT_ONCE = 16
_MALFORMED = (ValueError, KeyError, RecursionError, msgspec.DecodeError)

_Offset = Annotated[int, Meta(ge=0, lt=2**53)]


class _Tensor(Struct):
    data_offsets: tuple[_Offset, _Offset]


class _Mapping(Struct):
    items: Annotated[list[tuple[str, Raw]], Meta(max_length=1024)] = msgspec.field(name="dict")


class _Header(Struct):
    format: int
    shards: int
    state: _Mapping


class _Layout(NamedTuple):
    # Where in the shard each tensor lies.
    spans: dict[str, tuple[int, int]]
    size: int
    # The same in all shards that fit together, if they say.
    fit: str | None
    life: int | None


def pod_of(names: Iterable[str]) -> tuple[int, int] | None:
    """The step and pod of a shard with these tensors, if it is a streaming pod's."""
    found = re.match(rf"{POD}(\d{{1,15}})/(\d{{1,15}})", next(iter(names), ""))
    return (int(found[1]), int(found[2])) if found else None


def with_life(last_shard: bytes, life: int) -> bytes:
    """One that is not from `cotune.torch` stays as it is, since only a record can name it."""
    start = _LENGTH_BYTES + int.from_bytes(last_shard[:_LENGTH_BYTES], "little")
    try:
        named = msgspec.json.decode(last_shard[_LENGTH_BYTES:start], type=dict[str, Raw])
    except _MALFORMED:
        return last_shard
    text = msgspec.json.encode(named | {_NOTES: {_LIFE: str(life)}})
    text += b" " * (-(_LENGTH_BYTES + len(text)) % ALIGNMENT)
    return b"".join([len(text).to_bytes(_LENGTH_BYTES, "little"), text, last_shard[start:]])


async def whole_shards(
    digests: Mapping[str, str], read: Reader, life: int = 0
) -> tuple[Shard, ...] | None:
    """None if some are missing, do not fit, are not from `cotune.torch`, or may predate `life`."""

    async def read_layout(key: str) -> _Layout:
        async with turn:
            return await _layout(key, read)

    if len(digests) > _MAX_SHARDS:
        return None
    turn = asyncio.Semaphore(_SHARDS_AT_ONCE)
    first, shared, own = list[Shard](), list[Shard](), list[Shard]()
    of_pods: dict[int, list[Shard]] = {}
    try:
        layouts = dict(zip(digests, await asyncio.gather(*map(read_layout, digests)), strict=True))
        for key, (spans, size, *_) in layouts.items():
            is_own = spans and all(name.startswith(OWN) for name in spans)
            kind = first if HEADER in spans else own if is_own else shared
            if place := pod_of(spans):
                kind = of_pods.setdefault(place[1], [])
            kind.append(Shard(key, size, digests[key]))
        [headed] = first
        header = await _header(headed.key, layouts[headed.key], read)
        pods = msgspec.json.decode(dict(header.state.items).get(POD_SHARDS, b"0"), type=int)
    except _MALFORMED:
        return None
    # In format 1 no rank had a part of its own.
    is_whole = (1 + len(shared), len(own)) == (header.shards, int(header.format != 1))
    is_whole &= len(of_pods) == pods
    is_whole &= min((it.life for it in layouts.values() if it.life is not None), default=0) >= life
    shared += (shards[0] for _, shards in sorted(of_pods.items()))
    fits = {layout.fit for layout in layouts.values()} - {None}
    return (headed, *shared, *own) if is_whole and len(fits) < 2 else None


async def own_step_in(key: str, read: Reader) -> int | None:
    """The steps that the script had taken, if this is a first shard from `cotune.torch`."""
    try:
        header = await _header(key, await _layout(key, read), read)
        progress = msgspec.json.decode(dict(header.state.items)["progress"], type=_Mapping)
        steps = msgspec.json.decode(dict(progress.items)["batches_seen"], type=float)
    except _MALFORMED:
        return None
    return int(round(steps, 4)) if 0 <= steps < 2**53 else None


async def _layout(key: str, read: Reader) -> _Layout:
    start = _LENGTH_BYTES + int.from_bytes(await read(key, 0, _LENGTH_BYTES), "little")
    text = await _read_at_most(_MAX_LAYOUT_BYTES, key, (_LENGTH_BYTES, start), read)
    named = msgspec.json.decode(text, type=dict[str, Raw])
    notes = msgspec.json.decode(named.pop(_NOTES, b"{}"), type=dict[str, str] | None) or {}
    spans = {}
    for name, described in named.items():
        begin, end = msgspec.json.decode(described, type=_Tensor).data_offsets
        spans[name] = start + begin, start + end
    size = max((end for _, end in spans.values()), default=start)
    return _Layout(spans, size, notes.get(LAYOUT), int(notes[_LIFE]) if _LIFE in notes else None)


async def _header(key: str, layout: _Layout, read: Reader) -> _Header:
    text = await _read_at_most(_MAX_HEADER_BYTES, key, layout.spans[HEADER], read)
    # Python writes these where a state is not finite, but they are not JSON.
    text = text.replace(b"NaN", b"0").replace(b"Infinity", b"0")
    return msgspec.json.decode(text, type=_Header)


async def _read_at_most(most: int, key: str, span: tuple[int, int], read: Reader) -> bytes:
    if not 0 < span[1] - span[0] <= most:
        raise ValueError
    return await read(key, *span)
