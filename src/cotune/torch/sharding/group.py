"""The workers that share a machine in one generation, as the script's thread sees them."""

import asyncio
import concurrent.futures
import contextlib
import logging
from collections.abc import Callable, Iterable, Sequence
from typing import Any, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from cotune.collective import cores
from cotune.collective.core.layout import Slice, layout_of
from cotune.torch.tensors.flat import Copy, Packing, copy_bytes
from cotune.transport.segments import Handle, Segment, use_huge_pages, whole_pages
from cotune.worker.machine import Machine, MachineLost

Item = TypeVar("Item")

# PyTorch's kernels may round a tensor's last few values otherwise, so a cut must leave none over.
_VECTOR_VALUES = 64
_POLL_S = 0.25
# A note takes a megabyte, and a result up to 4 kB.
_RESULTS_IN_A_NOTE = 200

_log = logging.getLogger(__name__)


class MachineGroup:
    """Once a call has failed, all do, and the worker is on its own."""

    def __init__(self, machine: Machine, loop: asyncio.AbstractEventLoop, packing: Packing) -> None:
        self._machine, self._loop = machine, loop
        self._required = 0
        self._readied: set[tuple[int, int]] = set()
        self.packing, self.is_active, self._is_interrupted = packing, True, False
        self.ranks = machine.ranks
        self.index, self._size = machine.ranks.index(machine.rank), len(machine.ranks)
        layout = layout_of(tuple(packing.shapes))
        self.tiles = tiles = layout.shard(machine.plan, machine.rank)
        # This worker's part of the parameters.
        self.shard = _rounded((it for tile in tiles for it in layout.slices(tile)), packing)
        if self.index == 0:  # An empty parameter is in no tile, but its steps are counted.
            self.shard += [Slice(n, 0, 0) for n in np.flatnonzero(packing.sizes == 0).tolist()]
        tensors, starts, stops = np.array(self.shard, np.int64).reshape(-1, 3).T
        self._tensors = tensors
        self._offsets, self._sizes = 4 * (packing.starts[tensors] + starts), 4 * (stops - starts)

    def holds(self, number: int) -> bool:
        """Whether this worker has that one of some things that the plan deals out."""
        rank = self._machine.rank
        return self._machine.plan.pod(rank).holder(rank, number) == rank

    def make_ready(self, shared: NDArray[Any]) -> None:
        """Before the workers fill it. That takes its memory, so not before it is needed."""
        if (place := (shared.ctypes.data, shared.nbytes)) not in self._readied:
            self._readied.add(place)
            use_huge_pages(shared, self.index / self._size)

    def copy_shard(self, target: Copy, source: Copy) -> None:
        self.make_ready(target.values)
        copy_bytes(target.address + self._offsets, source.address + self._offsets, self._sizes)

    def read_shard(self, target: Copy) -> None:
        """From the parameters, which must all be flat."""
        self.make_ready(target.values)
        addresses = self.packing.addresses()
        assert addresses is not None
        moved = (addresses - 4 * self.packing.starts)[self._tensors]
        copy_bytes(target.address + self._offsets, moved + self._offsets, self._sizes)

    def gather(self, phase: str, content: bytes = b"") -> list[bytes] | None:
        """Ends a phase, and returns what each worker gave. None unless all ended that same one."""
        name = f"{phase} {self._required}:".encode()
        notes = self._wait(self._post(name + content)) if self.is_active else None
        if notes and all(note.startswith(name) for note in notes):
            return [note.removeprefix(name) for note in notes]
        self.leave()
        return None

    def agree(self, phase: str, is_so: bool) -> bool:
        """Ends a phase. True if all workers have said so."""
        return self.gather(phase, bytes([is_so])) == [bytes([True])] * self._size

    def takes_over(self, ranks: Sequence[int] = (), place: bytes = b"") -> bool:
        """Ends a phase. Whether memory that those `ranks` shared before serves again.

        It does if all who could write to it are here, and have the same `place` in it.
        """
        place = place if ranks == self.ranks else b""
        return {*(self.gather("take over", place) or ())} == {place} and bool(place)

    def require_equal(self, digest: int) -> None:
        """Later calls fail unless all workers have given the same."""
        self._required = digest

    def spread(self, call: Callable[[Item], bytes], items: Sequence[Item]) -> list[bytes]:
        """`call` of each item, which must be the same on all workers. This never fails."""
        if len(items) > (most := _RESULTS_IN_A_NOTE * self._size):
            return self.spread(call, items[:most]) + self.spread(call, items[most:])
        own = cores.each(call, items[self.index :: self._size]) if self.is_active else []
        if not (notes := self.gather("spread", msgspec.msgpack.encode(own))):
            return cores.each(call, items)
        results = [b""] * len(items)
        for index, note in enumerate(notes):
            results[index :: self._size] = msgspec.msgpack.decode(note)
        return results

    def allocate(self, size: int) -> Segment | None:
        """So many new bytes, which all may write to."""
        try:
            segment = Segment.create(size) if self.is_active and self.index == 0 else None
            notes = self.gather(
                f"allocate {size}", msgspec.msgpack.encode(segment and segment.handle)
            )
            if notes and not segment:
                segment = Segment.open(msgspec.msgpack.decode(notes[0], type=Handle), writable=True)
        except OSError as error:
            _log.warning("this worker updates the whole model, as it cannot share it: %s", error)
            self.leave()
        self._readied.clear()  # It may have the addresses of an earlier one.
        return segment if self.gather("allocated") else None

    def allocate_copies(self, count: int) -> list[Copy]:
        """Of the parameters; or none."""
        each, copies = whole_pages(4 * self.packing.size), []
        if segment := self.allocate(count * each):
            for offset in range(0, count * each, each):
                values = segment.bytes[offset:].view(np.float32)[: self.packing.size]
                copies.append(Copy(self.packing, values))
                copies[-1].source = segment, offset
        return copies

    def leave(self) -> None:
        """The others' next call fails too."""
        if self.is_active:
            self.is_active = False
            self._post(b"")

    def interrupt(self) -> None:
        """From any thread, or a signal's handler: the worker has no more time to wait."""
        self._is_interrupted = True

    def _post(self, note: bytes) -> concurrent.futures.Future[list[bytes]] | None:
        gathering = self._machine.all_gather(note)
        try:
            return asyncio.run_coroutine_threadsafe(gathering, self._loop)
        except RuntimeError:  # The loop has ended.
            gathering.close()
            return None

    def _wait(self, notes: concurrent.futures.Future[list[bytes]] | None) -> list[bytes] | None:
        with contextlib.suppress(MachineLost, concurrent.futures.CancelledError):
            while notes and not (self._is_interrupted or self._loop.is_closed()):
                with contextlib.suppress(TimeoutError):
                    return notes.result(_POLL_S)
        return None


def places(copies: Iterable[Copy]) -> list[tuple[str, int] | None]:
    """Where they lie, in words that all of a machine's workers share."""
    return [it.source and (it.source[0].handle.name, it.source[1]) for it in copies]


def _rounded(slices: Iterable[Slice], packing: Packing) -> list[Slice]:
    """Cut only at whole vectors, and joined where they touch."""
    sizes, joined = packing.sizes.tolist(), list[Slice]()
    for tensor, *edges in slices:
        start, stop = (at if at == sizes[tensor] else at - at % _VECTOR_VALUES for at in edges)
        if joined and (joined[-1].tensor, joined[-1].stop) == (tensor, start):
            start = joined.pop().start
        if start < stop:
            joined.append(Slice(tensor, start, stop))
    return joined
