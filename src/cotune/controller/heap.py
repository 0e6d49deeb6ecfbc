"""When a node collects garbage, and returns memory. See journal/replica-memory.md."""

import asyncio
import ctypes
import gc

_TRIM_EVERY_S = 5.0
# By default it is 700, and a burst of reports then sets off one full collection after another.
_OBJECTS_A_COLLECTION = 10_000


def collect_seldom() -> None:
    # Imported modules live for ever, and walking them would be most of each full collection.
    gc.freeze()
    gc.set_threshold(_OBJECTS_A_COLLECTION)


async def keep_trimmed() -> None:
    """Unasked, glibc returns only the top of a heap, so each burst would stay resident."""
    trim = getattr(ctypes.CDLL(None), "malloc_trim", None)
    while True:
        await asyncio.sleep(_TRIM_EVERY_S)
        if trim:
            trim(ctypes.c_size_t(0))
