"""One twin's process, and what it shares with its worker."""

import asyncio
import mmap
import os
import pickle
import socket
from collections.abc import Sequence
from itertools import accumulate
from multiprocessing.connection import wait
from typing import Any

import numpy as np
import torch
from torch import Tensor

from cotune.core.gradients import Floats
from cotune.torch import containment
from cotune.torch.tensors.memory import address

# A message is written at once, so only a twin that hangs takes so long over one.
_MESSAGE_S = 1.0
# As in PyTorch's own memory, since a kernel's rounding may depend on it.
_ALIGNMENT = 64
# A worker has more to do in a step, so it goes first on a shared core. See journal/twins.md.
_NICENESS = 5


class Weights:
    """Copies of these tensors, in memory that the twins see."""

    def __init__(self, tensors: Sequence[Tensor], is_writable: bool) -> None:
        """Unless it `is_writable`, a twin that writes to them ends."""
        self._tensors, self._is_writable = tensors, is_writable
        *starts, size = accumulate(
            (it.nbytes + -it.nbytes % _ALIGNMENT for it in tensors), initial=0
        )
        memory = torch.frombuffer(mmap.mmap(-1, size), dtype=torch.uint8)
        self.address, self._size, self._copies = address(memory), size, list[Tensor]()
        for start, tensor in zip(starts, tensors, strict=True):
            values = memory[start : start + tensor.nbytes].view(tensor.dtype)
            strides = torch.empty_like(tensor, device="meta").stride()
            self._copies.append(values.as_strided(tensor.shape, strides))
        self.unwritten = {} if is_writable else dict(zip(tensors, self._copies, strict=True))

    @torch.no_grad()
    def publish(self) -> None:
        torch._foreach_copy_(self._copies, [*self._tensors])

    def adopt(self) -> None:
        """In a twin, for good."""
        if not self._is_writable:
            containment.make_read_only(self.address, self._size)
        for tensor, copy in zip(self._tensors, self._copies, strict=True):
            tensor.data = copy


class Process:
    """Making one forks. It then exists on both sides, and `is_copy` says which this is."""

    def __init__(self, weights: Weights, values: int) -> None:
        self.gradient: Floats = np.frombuffer(mmap.mmap(-1, 4 * values), np.float32)
        workers, copys = socket.socketpair()
        copys.setblocking(True)
        shared = weights.address, self.gradient.ctypes.data
        self._copy = containment.fork([copys.fileno()], shared)
        self.is_copy = not self._copy
        self._socket, other = (copys, workers) if self.is_copy else (workers, copys)
        other.close()
        if not self._copy:  # It may make no call that is only for sockets.
            self._reader, self._writer = (open(os.dup(copys.fileno()), it) for it in ("rb", "wb"))  # noqa: SIM115
            return
        self._copy.lower_priority(_NICENESS)
        self._socket.settimeout(_MESSAGE_S)
        self._reader = self._socket.makefile("rb")

    def send(self, message: object) -> None:
        """Raises `OSError` if the other side has ended, or hangs."""
        if self.is_copy:
            self._writer.write(pickle.dumps(message))
            self._writer.flush()
        else:
            self._socket.sendall(pickle.dumps(message), socket.MSG_NOSIGNAL)

    def receive(self) -> Any:
        """Likewise."""
        try:
            return pickle.load(self._reader)
        except (EOFError, pickle.UnpicklingError):
            raise ConnectionResetError from None

    def has_stirred(self) -> bool:
        """Whether the other side has sent more, or ended."""
        return bool(wait([self._socket], 0))

    async def has_sent(self) -> None:
        loop, is_so, number = asyncio.get_running_loop(), asyncio.Event(), self._socket.fileno()
        loop.add_reader(number, is_so.set)
        try:
            await is_so.wait()
        finally:
            loop.remove_reader(number)

    def kill(self) -> containment.Copy | None:
        """Its memory is free once the copy that is returned has ended."""
        self._reader.close()
        self._socket.close()
        if self._copy:
            self._copy.kill()
        return self._copy
