"""The passes over a shard: the fastest that this machine has. All give the same bits."""

from contextlib import suppress
from typing import TYPE_CHECKING

from cotune.codecs.streaming import blocks as kernels

__all__ = ["kernels"]

if not TYPE_CHECKING:
    try:
        from cotune.codecs.streaming import _wide_blocks as kernels
    except ImportError:
        with suppress(ImportError):
            from cotune.codecs.streaming import _blocks as kernels
