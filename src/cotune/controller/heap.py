"""Returns a replica's freed memory to the system. See journal/replica-memory.md."""

import asyncio
import ctypes

_TRIM_EVERY_S = 5.0


async def keep_trimmed() -> None:
    """Unasked, glibc returns only the top of a heap, so each burst would stay resident."""
    trim = getattr(ctypes.CDLL(None), "malloc_trim", None)
    while trim:
        await asyncio.sleep(_TRIM_EVERY_S)
        trim(ctypes.c_size_t(0))
