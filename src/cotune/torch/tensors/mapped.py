"""Keeps a model's parameters in a window, so that the kernel can change them without a copy.

Their addresses never change after the first move, so any view that a script takes stays right.
"""

import ctypes
import weakref

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from cotune.torch.tensors.flat import Copy, Ints, Packing, copy_bytes
from cotune.torch.tensors.memory import may_have_views
from cotune.transport.segments import Window

_in_use: "weakref.WeakSet[Mapped]" = weakref.WeakSet()


class Mapped:
    """They are moved only while nothing else refers to their memory. If the script moves one out,
    the window becomes ordinary memory for good."""

    def __init__(self, packing: Packing) -> None:
        self.packing = packing
        self._window: Window | None = None
        self._is_over = False
        # Not while an optimizer steps the model itself, which would fault in every page.
        self.shows_shared = False
        # What the window shows, unless it is this worker's own memory; and a count of changes.
        self._shown: Copy | None = None
        self._version = 0

    def show(self, copy: Copy, prefaults: bool = False) -> None:
        """Gives the model these weights. Shared ones must not change until the next call."""
        if not (self.shows_shared and copy.source and (window := self._open())):
            if self._shown and (window := self._open()):
                window.clear()
            self._shown = None
            copy.write_parameters()
            return
        window.show(*copy.source)
        self._shown, self._version = copy, self._version + 1
        self._move_in(window)
        if prefaults:
            window.prefault()

    def let_go(self) -> None:
        """The model's values move to this worker's own memory, so the machine's can be freed."""
        if shown := self.unwritten():
            self.shows_shared = False
            self.show(shown)

    def hold_own(self) -> tuple[Copy, Copy] | None:
        """Moves them to this worker's own memory. Returns that, and another copy to `exchange`."""
        if not (Window.can_exchange() and (window := self._open())):
            return None
        (hidden := self._copy_in(Window(4 * self.packing.size))).read_parameters()
        window.clear()
        held, offsets = self._copy_in(window), 4 * self.packing.starts
        copy_bytes(held.address + offsets, hidden.address + offsets, 4 * self.packing.sizes)
        self._shown = None
        self._move_in(window)
        return held, hidden

    def exchange(self, hidden: Copy) -> None:
        """Of the contents of those two copies, while the model `is_in_place`."""
        assert self._window
        self._window.exchange(hidden.address)

    @property
    def is_in_place(self) -> bool:
        addresses = self.packing.addresses() if self._window else None
        return addresses is not None and addresses.tobytes() == self._addresses.tobytes()

    @property
    def has_moved(self) -> bool:
        return bool(self._window or self._is_over)

    def unwritten(self) -> Copy | None:
        """The shared copy that the model shows, unless the script may have changed a value."""
        is_same = self._shown and self._window and self.is_in_place and self._window.is_unwritten
        return self._shown if is_same else None

    def version(self) -> int | None:
        """The weights are the same for as long as this number is."""
        return self._version if self.unwritten() else None

    def _open(self) -> Window | None:
        if self._window and not self.is_in_place:
            self._window.keep()
            self._window, self._shown, self._is_over = None, None, True
        if self._window or self._is_over:
            return self._window
        if self.packing.addresses() is None or not all(map(_can_move, self.packing.parameters)):
            return None
        return Window(4 * self.packing.size)

    def _move_in(self, window: Window) -> None:
        if self._window:
            return
        self._window, copy = window, self._copy_in(window)
        for index, parameter in enumerate(self.packing.parameters):
            parameter.data = copy.view(index)
        self._addresses = np.array([each.data_ptr() for each in self.packing.parameters], np.int64)
        _in_use.add(self)
        # glibc would keep the memory that they have left.
        getattr(ctypes.CDLL(None), "malloc_trim", int)(0)

    def _copy_in(self, window: Window) -> Copy:
        return Copy(self.packing, window.bytes.view(np.float32)[: self.packing.size])


def find(addresses: Ints) -> tuple[Mapped, NDArray[np.bool_]] | None:
    """The window that some of these tensors lie in, and which of them do."""
    found = ((each, np.isin(addresses, each._addresses) & (addresses != 0)) for each in _in_use)
    return next((it for it in found if it[0]._window and it[1].any()), None)


def _can_move(parameter: Tensor) -> bool:
    """PyTorch lets no storage be resized that it has borrowed, or lent to numpy."""
    storage = parameter.untyped_storage()
    return storage.resizable() and not (may_have_views(parameter) or storage.is_shared())
