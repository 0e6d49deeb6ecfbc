"""The passes over a shard and over a tile: the fastest that this machine has."""

from contextlib import suppress
from typing import TYPE_CHECKING

from cotune.codecs.streaming import blocks as kernels
from cotune.codecs.streaming import factors as tile_kernels

__all__ = ["kernels", "tile_kernels"]

if not TYPE_CHECKING:
    with suppress(ImportError):
        from cotune.codecs.streaming import _factors as tile_kernels
    try:
        from cotune.codecs.streaming import _wide_blocks as kernels
    except ImportError:
        with suppress(ImportError):
            from cotune.codecs.streaming import _blocks as kernels
