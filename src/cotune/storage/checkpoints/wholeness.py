"""Whether a snapshot is whole, from its shards alone. `cotune.torch` lays them out."""

import asyncio
import json
from collections.abc import Awaitable, Callable, Mapping
from typing import Any

from cotune.core.entries import Shard
from cotune.storage.checkpoints.weights import HEADER, OWN

# Bytes `start` to `stop` of an object.
Reader = Callable[[str, int, int], Awaitable[bytes]]

_LENGTH_BYTES = 8
# As in safetensors.
_MAX_HEADER_BYTES = 100_000_000
# An operator's command waits for these reads.
_SHARDS_AT_ONCE = 16


async def whole_shards(digests: Mapping[str, str], read: Reader) -> tuple[Shard, ...] | None:
    """None if some are missing, or they are not from `cotune.torch`. Reads only their headers."""

    async def read_json(key: str, start: int, stop: int) -> dict[str, Any]:
        if not 0 < stop - start <= _MAX_HEADER_BYTES:
            raise ValueError
        return dict(json.loads(await read(key, start, stop)))

    async def read_layout(key: str) -> tuple[int, dict[str, Any]]:
        async with turn:
            start = _LENGTH_BYTES + int.from_bytes(await read(key, 0, _LENGTH_BYTES), "little")
            return start, await read_json(key, _LENGTH_BYTES, start)

    turn = asyncio.Semaphore(_SHARDS_AT_ONCE)
    shared, own, headers = list[Shard](), list[Shard](), []
    try:
        layouts = await asyncio.gather(*map(read_layout, digests))
        for (key, digest), (start, layout) in zip(digests.items(), layouts, strict=True):
            layout.pop("__metadata__", None)
            spans = {name: its["data_offsets"] for name, its in layout.items()}
            shard = Shard(key, start + max((end for _, end in spans.values()), default=0), digest)
            if HEADER in spans:
                headers.append(await read_json(key, *(start + at for at in spans[HEADER])))
                shared.insert(0, shard)
            else:
                is_own = spans and all(name.startswith(OWN) for name in spans)
                (own if is_own else shared).append(shard)
        [header] = headers
        # In format 1 no rank had a part of its own.
        is_whole = (len(shared), len(own)) == (header["shards"], int(header["format"] != 1))
    except (ValueError, KeyError, TypeError, RecursionError):
        return None
    return (*shared, *own) if is_whole else None
