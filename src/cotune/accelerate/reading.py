"""Takes over the reading of a prepared loader, and of those that skip its first batches."""

import sys
from collections.abc import Callable, Iterator
from functools import cache, partial, wraps
from typing import Any

from accelerate.data_loader import DataLoaderDispatcher, DataLoaderShard, skip_first_batches

from cotune.accelerate.other_loaders import Reading


def read_by(read: Callable[[Reading, int], Iterator[Any]], loader: Any, skipped: int = 0) -> Any:
    """`read` is given the stock way to read it, and how many batches that skips."""
    stock = type(loader)

    def open_loader(_: object) -> Iterator[Any]:
        return read(partial(stock.__iter__, loader), skipped)

    def adopt(_: object, rest: Any, batches: int) -> None:
        read_by(read, rest, skipped + batches)

    _follow_skipping()
    # It gives its own `__class__` as that of the loader which it wraps.
    kind = type(stock.__name__, (stock,), {"__iter__": open_loader, "_adopt_rest": adopt})
    vars(object)["__class__"].__set__(loader, kind)
    return loader


@cache
def _follow_skipping() -> None:
    """A script may have imported that function before us, so only what it builds can tell."""
    for kind in DataLoaderShard, DataLoaderDispatcher:
        kind.__init__ = _adopting(kind.__init__)


def _adopting(stock: Any) -> Any:
    @wraps(stock)
    def make(rest: object, *args: Any, **kwargs: Any) -> None:
        stock(rest, *args, **kwargs)
        if (caller := sys._getframe(1)).f_code is skip_first_batches.__code__:
            whole, batches = caller.f_locals["dataloader"], caller.f_locals["num_batches"]
            if hasattr(type(whole), "_adopt_rest"):
                whole._adopt_rest(rest, batches)

    return make
