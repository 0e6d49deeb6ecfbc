"""Encrypts what a script, or its trainer, sends through its own `torch.distributed` groups.

Gloo has no TLS in PyTorch's wheels, and its sockets are open before a job is made. So each
of its functions is made of gloo's own, on bytes that are sealed under the ticket's key.
Those go in pieces, each of which is paid for from the job's grant.
"""

import math
import os
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import reduce
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from torch import Tensor
from torch.utils._pytree import tree_leaves

from cotune.core.tickets import Ticket, derive_key
from cotune.torch.tolls import Toll

_RECORD_BYTES, _NONCE_BYTES, _TAG_BYTES = 1 << 26, 12, 16
_ADDED_BYTES = _NONCE_BYTES + _TAG_BYTES
# So little goes at once, as ranks would need another exchange to agree on its pieces.
_SMALL_BYTES = 4096
_OPERATIONS: dict[str, Callable[[Tensor, Tensor], Tensor]] = {
    "SUM": torch.add,
    "AVG": torch.add,
    "PRODUCT": torch.mul,
    "MIN": torch.minimum,
    "MAX": torch.maximum,
    "BAND": torch.bitwise_and,
    "BOR": torch.bitwise_or,
    "BXOR": torch.bitwise_xor,
}
# Older releases of PyTorch call these by the names on the left.
_OLDER_NAMES = {
    "_allgather_base": "all_gather_single",
    "_reduce_scatter_base": "reduce_scatter_single",
    "alltoall_base": "all_to_all_single",
    "allgather_into_tensor_coalesced": "all_gather_single_coalesced",
    "reduce_scatter_tensor_coalesced": "reduce_scatter_single_coalesced",
}
_STOCK = dict(vars(dist.ProcessGroup))
_NOTHING = torch.empty(0)

Tensors = Sequence[Tensor]


def seal_groups(ticket: Ticket) -> None:
    """Call on all ranks, between the same collectives. It holds until the process ends."""
    if ticket.pods == 1:
        return
    cipher = AESGCM(derive_key(ticket.key, "torch groups"))

    def method(name: str, own: str) -> Callable[..., Any]:
        def call(group: dist.ProcessGroup, *arguments: Any, **options: Any) -> Any:
            # A call on the group itself may pair with one from C++, as in DDP's `join`.
            if sys._getframe(1).f_globals.get("__name__") != dist.all_reduce.__module__:
                return _STOCK[name].__get__(group)(*arguments, **options)
            # The threads of an older gloo cannot write to what was made in inference mode.
            with torch.autocast("cpu", enabled=False), torch.inference_mode(False), torch.no_grad():
                work = getattr(_Sealed(group, cipher), own)(*arguments, **options)
            return work or _Done(arguments[0])

        return call

    for name in _STOCK:
        if not (own := _OLDER_NAMES.get(name, name)).startswith("_") and hasattr(_Sealed, own):
            setattr(dist.ProcessGroup, name, method(name, own))


class _Done(dist.Work):
    """The work of a collective, which has ended by the time that it returns."""

    def __init__(self, outputs: Tensor | Tensors | Sequence[Tensors]) -> None:
        super().__init__()
        self._outputs = tree_leaves(outputs)

    def wait(self, *_: Any, **__: Any) -> bool:
        return True

    def is_completed(self) -> bool:
        return True

    def result(self) -> list[Tensor]:
        return self._outputs

    def get_future(self) -> torch.futures.Future[list[Tensor]]:
        future: torch.futures.Future[list[Tensor]] = torch.futures.Future()
        future.set_result(self._outputs)
        return future


class _Receipt:
    """Gloo's work for a receive, whose `wait` also opens what has come."""

    def __init__(self, work: Any, open_it: Callable[[], None]) -> None:
        self._work, self._open = work, open_it

    def wait(self, *timeout: Any, **options: Any) -> bool:
        if has_come := bool(self._work.wait(*timeout, **options)):
            self._open()
        return has_come

    def __getattr__(self, name: str) -> Any:
        return getattr(self._work, name)


class _Sealed:
    """Each public method takes the place of the group's own, as `torch.distributed` calls that."""

    def __init__(self, group: dist.ProcessGroup, cipher: AESGCM) -> None:
        self._group, self._cipher = group, cipher
        self._rank, self._size = group.rank(), group.size()
        self._toll = Toll.current or Toll()
        self._ranks = dist.get_process_group_ranks(group)

    def broadcast(self, tensors: Tensors, opts: Any) -> None:
        (tensor,), is_root = tensors, opts.rootRank == self._rank
        sealed = self._seal(tensor) if is_root else _room_for(tensor)
        # Gloo's tree: counted from the root, each rank hears from the one without its top bit.
        tree = ((it - (1 << it.bit_length() - 1), it) for it in range(1, self._size))
        sends = ((start + opts.rootRank, end + opts.rootRank, len(sealed)) for start, end in tree)
        for [piece] in self._paid([sealed], self._crossing(sends), len(sealed)):
            self._stock("broadcast", [piece], opts).wait()
        if not is_root:
            self._open(sealed, tensor)

    def allgather(self, outputs: Sequence[Tensors], inputs: Tensors, opts: Any = None) -> None:
        sealed = [_room_for(each) for each in outputs[0]]
        own = self._seal(inputs[0])
        ring = ((it, it + 1, len(own) * (self._size - 1)) for it in range(self._size))
        for piece, *pieces in self._paid([own, *sealed], self._crossing(ring), len(own)):
            self._stock("allgather", [pieces], [piece]).wait()
        for each, output in zip(sealed, outputs[0], strict=True):
            self._open(each, output)

    def all_gather_single(self, output: Tensor, own: Tensor, opts: Any = None) -> None:
        parts = own.new_empty(self._size, *own.shape)
        self.allgather([parts.unbind()], [own])
        _fill(output, parts)

    def gather(self, outputs: Sequence[Tensors], inputs: Tensors, opts: Any) -> None:
        received = outputs[0] if opts.rootRank == self._rank else self._only()
        self.alltoall(received, self._only(opts.rootRank, inputs[0]))

    def scatter(self, outputs: Tensors, inputs: Sequence[Tensors], opts: Any) -> None:
        sent = inputs[0] if opts.rootRank == self._rank else self._only()
        self.alltoall(self._only(opts.rootRank, outputs[0]), sent)

    def alltoall(self, outputs: Tensors, inputs: Tensors, opts: Any = None) -> None:
        """Only a sender knows how much it sends, so all tell that first."""
        sends = ((self._rank, end, _sealed_bytes(each)) for end, each in enumerate(inputs))
        told = torch.zeros(self._size, dtype=torch.int64)
        told[self._rank] = self._crossing(sends)
        self._stock("allreduce", [told]).wait()
        near = [self._toll.shares_pod(self._ranks[self._rank], each) for each in self._ranks]
        self._exchange(outputs, inputs, int(told[near].sum()), math.inf)

    def all_to_all_single(
        self, output: Tensor, own: Tensor, received: list[int], sent: list[int], opts: Any = None
    ) -> None:
        self.alltoall(self._split(output.detach(), received), self._split(own, sent))

    def reduce_scatter(self, outputs: Tensors, inputs: Sequence[Tensors], opts: Any) -> None:
        name = next((it for it in _OPERATIONS if opts.reduceOp == getattr(dist.ReduceOp, it)), "")
        if not name:
            raise ValueError(f"an encrypted group reduces only by {', '.join(_OPERATIONS)}")
        parts = outputs[0].new_empty(self._size, *outputs[0].shape).unbind()
        size = _sealed_bytes(outputs[0])
        if any(each.shape != outputs[0].shape for each in inputs[0]):
            self.alltoall(parts, inputs[0])
        else:
            near = sum(self._toll.shares_pod(self._ranks[self._rank], it) for it in self._ranks)
            self._exchange(parts, inputs[0], near * (self._size - near) * size, size * self._size)
        whole = reduce(_OPERATIONS[name], parts)
        _fill(outputs[0], whole / self._size if name == "AVG" else whole)

    def reduce_scatter_single(self, output: Tensor, own: Tensor, opts: Any) -> None:
        self.reduce_scatter([output], [self._split(own.reshape(-1), [])], opts)

    def allreduce(self, tensors: Tensors, opts: Any) -> None:
        for tensor in tensors:
            _fill(tensor, self._reduced(tensor, opts))

    allreduce_coalesced = allreduce

    def reduce(self, tensors: Tensors, opts: Any) -> None:
        whole = self._reduced(tensors[0], opts)
        if opts.rootRank == self._rank:
            _fill(tensors[0], whole)

    def allgather_coalesced(
        self, outputs: Sequence[Tensors], inputs: Tensors, opts: Any = None
    ) -> None:
        for index, own in enumerate(inputs):
            self.allgather([[of_a_rank[index] for of_a_rank in outputs]], [own])

    def all_gather_single_coalesced(self, outputs: Tensors, inputs: Tensors, opts: Any) -> None:
        for output, own in zip(outputs, inputs, strict=True):
            self.all_gather_single(output, own)

    def reduce_scatter_single_coalesced(self, outputs: Tensors, inputs: Tensors, opts: Any) -> None:
        for output, own in zip(outputs, inputs, strict=True):
            self.reduce_scatter_single(output, own, opts)

    def send(self, tensors: Tensors, to: int, tag: int) -> Any:
        sealed = self._seal(tensors[0])
        self._toll.pay(self._crossing([(self._rank, to, len(sealed))]), is_whole=True)
        return self._stock("send", [sealed], to, tag)

    def recv(self, tensors: Tensors, source: int, tag: int) -> _Receipt:
        return self._receive("recv", tensors[0], source, tag)

    def recv_anysource(self, tensors: Tensors, tag: int) -> _Receipt:
        return self._receive("recv_anysource", tensors[0], tag)

    def _exchange(self, outputs: Tensors, inputs: Tensors, crossing: int, size: float) -> None:
        sealed = [_room_for(each) for each in outputs]
        for pieces in self._paid([*sealed, *map(self._seal, inputs)], crossing, size):
            due, sent = pieces[: self._size], pieces[self._size :]
            received, sizes = torch.cat(due), list(map(len, due))
            self._stock("alltoall_base", received, torch.cat(sent), sizes, [*map(len, sent)]).wait()
            torch.split_with_sizes_copy(received, sizes, out=list(due))
        for each, output in zip(sealed, outputs, strict=True):
            self._open(each, output)

    def _crossing(self, sends: Iterable[tuple[int, int, int]]) -> int:
        """Of these, between ranks of the group, the bytes that leave this rank's pod."""
        ranks, size = self._ranks, self._size
        among_all = ((ranks[start % size], ranks[end % size], each) for start, end, each in sends)
        return self._toll.crossing(ranks[self._rank], among_all)

    def _paid(self, sealed: Tensors, crossing: int, size: float) -> Iterator[list[Tensor]]:
        """The next piece of each, once it may go. `size` must be the same on all ranks."""
        count = torch.ones((), dtype=torch.int64)
        if size > _SMALL_BYTES:
            count.fill_(max(1, self._toll.pieces(crossing)))
            self._stock("allreduce", [count], dist.ReduceOp.MAX).wait()
        whole = int(count)
        for number in range(whole):
            self._toll.pay(crossing / whole)
            yield [it[len(it) * number // whole : len(it) * (number + 1) // whole] for it in sealed]

    def _receive(self, how: str, tensor: Tensor, *address: int) -> _Receipt:
        sealed = _room_for(tensor)
        return _Receipt(self._stock(how, [sealed], *address), lambda: self._open(sealed, tensor))

    def _reduced(self, tensor: Tensor, opts: Any) -> Tensor:
        """Each rank reduces a slice, so that none holds more than a few times its own tensor."""
        values = tensor.detach().to_dense().reshape(-1)
        padded = torch.cat([values, values.new_zeros(-len(values) % self._size)])
        own = values.new_empty(len(padded) // self._size)
        self.reduce_scatter_single(own, padded, opts)
        self.all_gather_single(padded, own)
        return padded[: len(values)]

    def _split(self, tensor: Tensor, sizes: list[int]) -> Tensors:
        return tensor.split_with_sizes(sizes or [len(tensor) // self._size] * self._size)

    def _only(self, rank: int = -1, tensor: Tensor = _NOTHING) -> Tensors:
        return [tensor if each == rank else _NOTHING for each in range(self._size)]

    def _stock(self, name: str, *arguments: Any) -> Any:
        return _STOCK[name].__get__(self._group)(*arguments)

    def _seal(self, tensor: Tensor) -> Tensor:
        values = torch.empty(tensor.shape, dtype=tensor.dtype).copy_(tensor.detach())
        plain, sealed = values.view(-1).view(torch.uint8).numpy().data, bytearray()
        for start in range(0, len(plain), _RECORD_BYTES):
            sealed += (nonce := os.urandom(_NONCE_BYTES))
            sealed += self._cipher.encrypt(nonce, plain[start : start + _RECORD_BYTES], None)
        return torch.from_numpy(np.frombuffer(sealed, np.uint8))

    def _open(self, sealed: Tensor, into: Tensor) -> None:
        plain = bytearray()
        for start in range(0, len(sealed), _RECORD_BYTES + _ADDED_BYTES):
            record = sealed[start : start + _RECORD_BYTES + _ADDED_BYTES].numpy().data
            try:
                plain += self._cipher.decrypt(record[:_NONCE_BYTES], record[_NONCE_BYTES:], None)
            except InvalidTag:
                raise RuntimeError(
                    "a torch.distributed collective was changed on its way, or its ranks differ in "
                    "their tickets or in their tensors' sizes"
                ) from None
        if plain:
            _fill(into, torch.frombuffer(plain, dtype=into.dtype))


def _sealed_bytes(tensor: Tensor) -> int:
    size = tensor.numel() * tensor.element_size()
    return size + _ADDED_BYTES * -(-size // _RECORD_BYTES)


def _room_for(tensor: Tensor) -> Tensor:
    return torch.empty(_sealed_bytes(tensor), dtype=torch.uint8)


def _fill(tensor: Tensor, values: Tensor) -> None:
    values = values.reshape(tensor.shape)
    # Like gloo, it may write to a parameter, or to a tensor that was made in inference mode.
    with torch.inference_mode(tensor.is_inference()), torch.no_grad():
        if tensor.is_sparse:
            tensor.copy_(values.to_sparse(tensor.sparse_dim()))
        else:
            tensor.data.copy_(values)
