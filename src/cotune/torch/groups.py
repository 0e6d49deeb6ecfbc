"""Encrypts what a script, or its trainer, sends through its own `torch.distributed` groups.

Gloo has no TLS in PyTorch's wheels, and its sockets are open before a job is made. So each
of its functions is made of gloo's own, on bytes that are sealed under the ticket's key.
Those go in pieces, each of which is paid for from the job's grant.
"""

import contextlib
import math
import os
import sys
import threading
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import Future
from contextvars import ContextVar
from datetime import timedelta
from functools import partial, partialmethod, reduce
from types import SimpleNamespace
from typing import Any, ClassVar

import numpy as np
import torch
import torch.distributed as dist
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from torch import Tensor
from torch.utils._pytree import tree_leaves

from cotune.core.environment import ticket_path
from cotune.core.errors import InputError
from cotune.core.tickets import Ticket, derive_key, read_ticket
from cotune.torch.peers import watch
from cotune.torch.rate_limiter import MESSAGE_BYTES, RateLimiter, no_gateway
from cotune.torch.tensors.memory import raw
from cotune.torch.tools import swapped

_RECORD_BYTES, _NONCE_BYTES, _TAG_BYTES = 1 << 26, 12, 16
_ADDED_BYTES = _NONCE_BYTES + _TAG_BYTES
# So little goes at once, as ranks would need another exchange to agree on its pieces.
_SMALL_BYTES = 4096
# A receiver cannot know the sender's grant, so a `send` has pieces of one size.
_SEND_BYTES = 1 << 15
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
# The methods that a script may call in a short form: how many tensors, and what follows those.
_SHORT_FORMS = {
    "broadcast": (1, ("root",)),
    "allreduce": (1, ("op",)),
    "allreduce_coalesced": (1, ()),
    "reduce": (1, ("root", "op")),
    "allgather": (2, ()),
    "gather": (2, ("root",)),
    "scatter": (2, ("root",)),
    "reduce_scatter": (2, ("op",)),
    "reduce_scatter_single": (2, ()),
    "all_to_all_single": (4, ()),
}
_STOCK = dict(vars(dist.ProcessGroup))
_NOTHING = torch.empty(0)
_waits = SimpleNamespace(are_interruptible=bool)
_job = SimpleNamespace(absent=tuple)
# Why this thread must make no collective across pods for now, if so.
refusal = ContextVar("refusal", default="")

Tensors = Sequence[Tensor]


def seal_groups(ticket: Ticket) -> None:
    """Call on all ranks, between the same collectives. It holds until the process ends."""
    if ticket.pods == 1:
        return
    for name, method in _sealed_methods(ticket).items():
        setattr(dist.ProcessGroup, name, method)


def seal_own_groups() -> None:
    """A script may send weights, metrics and predictions before it has made a job."""
    if path := ticket_path(os.environ):
        seal_groups(read_ticket(path))


def stand_alone() -> None:
    """In a twin, where a collective would hang. A gather gives it its own values from all ranks."""

    def call(own: str, _: object, outputs: Any = (), *others: Any, **__: Any) -> _Done:
        if own in ("allgather", "all_gather_single"):
            [mine] = tree_leaves(others[0])
            for each in tree_leaves(outputs):
                each.detach().view(-1, mine.numel()).copy_(mine.detach().flatten())
        return _Done(outputs)

    for name in _STOCK:
        if (own := _OLDER_NAMES.get(name, name)) in (*_SHORT_FORMS, "barrier"):
            setattr(dist.ProcessGroup, name, partialmethod(partial(call, own)))


def interruptible_while(is_so: Callable[[], bool]) -> contextlib.AbstractContextManager[None]:
    """A rank may wait inside a step that a signal has kept another from beginning."""
    return swapped(_waits, are_interruptible=is_so)


def refusing_to_await(
    absent: Callable[[], Collection[int]],
) -> contextlib.AbstractContextManager[None]:
    """Ranks that a job trains without. A call to one would hang, or pair with another step's."""
    return swapped(_job, absent=absent)


def paced_group() -> dist.ProcessGroup | None:
    """A group of all ranks for a session's script, whose traffic is encrypted and within the grant.

    Call it on all ranks together, after `init_process_group`. With no ticket it is the default one.
    """
    world, path = dist.group.WORLD, ticket_path(os.environ)
    if not (world and path) or (ticket := read_ticket(path)).pods == 1:
        return world
    methods = {
        name: staticmethod(partial(it, world)) for name, it in _sealed_methods(ticket).items()
    }
    kind = type(dist.ProcessGroup)("PacedGroup", (dist.ProcessGroup,), methods)  # type: ignore[misc]
    dist.Backend.register_backend(
        "cotune", lambda _, rank, size, __: kind(rank, size), devices=["cpu"]
    )
    return dist.new_group(backend="cotune")  # type: ignore[no-any-return]


def _sealed_methods(ticket: Ticket) -> dict[str, Callable[..., Any]]:
    cipher = AESGCM(derive_key(ticket.key, "torch groups"))

    def method(name: str, own: str) -> Callable[..., Any]:
        def call(group: dist.ProcessGroup, *arguments: Any, **options: Any) -> Any:
            if (absent := _job.absent()) and own not in ("send", "recv", "recv_anysource"):
                _refuse_without(absent, group)
            if _is_inside_pod(group):
                return _STOCK[name].__get__(group)(*arguments, **options)
            if why := refusal.get():
                raise InputError(why)
            caller = sys._getframe(1).f_globals.get("__name__", "")
            if caller != dist.all_reduce.__module__:
                # PyTorch's own call on a group may pair with one from C++, as in DDP's `join`.
                if caller.startswith("torch."):
                    return _STOCK[name].__get__(group)(*arguments, **options)
                if own in _SHORT_FORMS:
                    arguments, options = _in_full(own, arguments, options), {}
            # The threads of an older gloo cannot write to what was made in inference mode.
            with torch.autocast("cpu", enabled=False), torch.inference_mode(False), torch.no_grad():
                work = getattr(_Sealed(group, cipher), own)(*arguments, **options)
            return work or _Done(arguments[0])

        return call

    names = {name: _OLDER_NAMES.get(name, name) for name in _STOCK}.items()
    return {
        name: method(name, own) for name, own in names if own[0] != "_" and hasattr(_Sealed, own)
    }


def _refuse_without(absent: Collection[int], group: dist.ProcessGroup) -> None:
    if needed := sorted({*absent}.intersection(dist.get_process_group_ranks(group))):
        raise InputError(
            f"the script's collective needs ranks {needed}, which the job is training without. "
            "Pass quorum=1, so that it waits for them"
        )


def _is_inside_pod(group: dist.ProcessGroup) -> bool:
    """All of its ranks must say the same of a call, or one would seal what another does not."""
    pods, ranks = RateLimiter.known_pods, dist.get_process_group_ranks(group)
    return max(ranks) < len(pods) and len({pods[each] for each in ranks}) == 1


def _in_full(method: str, given: Sequence[Any], named: dict[str, Any]) -> tuple[Any, ...]:
    """A script's arguments to a group's method, as `torch.distributed` would have given them."""
    count, names = _SHORT_FORMS[method]
    keys = sorted(named.keys() - {"opts", "root", "op", "timeout"}, key=_outputs_first)
    given = [*given, *(named[key] for key in keys)]
    tensors, rest = given[:count], given[count:]
    if any(isinstance(each, Tensor) for each in tensors) and not method.endswith("single"):
        tensors = [[each] for each in tensors]
    opts = rest[0] if rest and hasattr(rest[0], "timeout") else named.get("opts")
    if opts is None:
        named = dict(zip(names, rest, strict=False)) | named
        opts = dist.BroadcastOptions() if method == "broadcast" else dist.ReduceOptions()
        opts.rootRank = named.get("root", 0)
        if isinstance(opts, dist.ReduceOptions):
            opts.reduceOp = named.get("op", dist.ReduceOp.SUM)
    return *tensors, opts


def _outputs_first(keyword: str) -> tuple[bool, bool]:
    return "split" in keyword, "output" not in keyword


class _Sending:
    """The work of a `send`. Gloo would hold its pieces for a late receiver, and then burst.

    So each waits for the last. That takes a thread, as the receiver may first want to send too.
    """

    # By group, receiver and tag, as sends that share those must arrive in order.
    _last: ClassVar[dict[object, "_Sending"]] = {}

    def __init__(self, route: object, send: Callable[[], None]) -> None:
        self._sent: Future[None] = Future()
        for ended in [key for key, its in self._last.items() if its.is_completed()]:
            del self._last[ended]
        earlier, self._last[route] = self._last.get(route), self
        threading.Thread(target=self._run, args=(earlier, send), daemon=True).start()

    def _run(self, earlier: "_Sending | None", send: Callable[[], None]) -> None:
        try:
            if earlier:
                earlier.wait()
            send()
            self._sent.set_result(None)
        except Exception as error:
            self._sent.set_exception(error)

    def wait(self, timeout: timedelta | None = None) -> bool:
        self._sent.result(timeout.total_seconds() if timeout else None)
        return True

    def is_completed(self) -> bool:
        return self._sent.done()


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
        self._limiter = RateLimiter.current or RateLimiter()
        self._ranks = dist.get_process_group_ranks(group)
        self._own = self._ranks[self._rank]
        self._near = [self._limiter.shares_pod(self._own, each) for each in self._ranks]
        self._far_pairs = sum(self._near) * (self._size - sum(self._near))

    def broadcast(self, tensors: Tensors, opts: Any) -> None:
        (tensor,), is_root = tensors, opts.rootRank == self._rank
        sealed = self._seal(tensor) if is_root else _room_for(tensor)
        # Gloo's tree: counted from the root, each rank hears from the one without its top bit.
        tree = ((it - (1 << it.bit_length() - 1), it) for it in range(1, self._size))
        edges = [(a + opts.rootRank, b + opts.rootRank, 1) for a, b in tree]
        far = ((end, 1) for start, end, _ in edges if self._are_apart(start, end))
        if links := self._crossing(edges):
            links = max(links, self._most_entering(far))
        for [piece] in self._paid([sealed], links * len(sealed), links, len(sealed)):
            self._run("broadcast", [piece], opts)
        if not is_root:
            self._open(sealed, tensor)

    def allgather(self, outputs: Sequence[Tensors], inputs: Tensors, opts: Any = None) -> None:
        sealed = [_room_for(each) for each in outputs[0]]
        own = self._seal(inputs[0])
        sends = self._crossing((it, it + 1, self._size - 1) for it in range(self._size))
        # Gloo's ring passes each part on in two halves.
        for piece, *pieces in self._paid([own, *sealed], sends * len(own), 2 * sends, len(own)):
            self._run("allgather", [pieces], [piece])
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
        # By rank, what it sends over the spine, and what it gets.
        told = torch.tensor([[0] * self._size, [self._crossing([each]) for each in sends]])
        told[0, self._rank] = told[1].sum()
        self._run("allreduce", [told])
        crossing = int(told[0, self._near].sum())
        entering = crossing and self._most_entering(enumerate(told[1].tolist()))
        self._exchange(outputs, inputs, crossing, math.inf, entering)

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
            self._exchange(parts, inputs[0], self._far_pairs * size, size * self._size)
        whole = reduce(_OPERATIONS[name], parts)
        _fill(outputs[0], whole / self._size if name == "AVG" else whole)

    def reduce_scatter_single(self, output: Tensor, own: Tensor, opts: Any) -> None:
        self.reduce_scatter([output], [self._split(own.reshape(-1), [])], opts)

    def allreduce(self, tensors: Tensors, opts: Any) -> None:
        for tensor in tensors:
            if tensor.is_sparse and opts.reduceOp == dist.ReduceOp.SUM:
                _fill(tensor, self._sparse_sum(tensor.detach().coalesce()))
            else:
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

    def send(self, tensors: Tensors, to: int, tag: int) -> _Sending:
        sealed, limiter = self._seal(tensors[0]), self._limiter
        crosses = self._crossing([(self._rank, to, 1)])
        if crosses and len(sealed) > _SMALL_BYTES and not limiter.share:
            raise no_gateway(limiter.pod_of(self._own) or 0)

        def send() -> None:
            for piece in torch.split(sealed, _SEND_BYTES):
                limiter.pay_alone(crosses * (len(piece) + MESSAGE_BYTES))
                self._stock("send", [piece], to, tag).wait()

        return _Sending((self._group, to, tag), send)

    def recv(self, tensors: Tensors, source: int, tag: int) -> _Receipt:
        sealed = _room_for(tensors[0])
        first, *rest = (
            self._stock("recv", [it], source, tag) for it in torch.split(sealed, _SEND_BYTES)
        )

        def finish() -> None:
            while rest:
                rest.pop().wait()
            self._open(sealed, tensors[0])

        return _Receipt(first, finish)

    def recv_anysource(self, tensors: Tensors, tag: int) -> _Receipt:
        sealed = _room_for(tensors[0])
        pieces = iter(torch.split(sealed, _SEND_BYTES))
        first = self._stock("recv_anysource", [next(pieces)], tag)

        def finish() -> None:
            for piece in pieces:
                self._stock("recv", [piece], first._source_rank(), tag).wait()
            self._open(sealed, tensors[0])

        return _Receipt(first, finish)

    def _exchange(
        self, outputs: Tensors, inputs: Tensors, crossing: int, size: float, entering: int = 0
    ) -> None:
        sealed = [_room_for(each) for each in outputs]
        both = [*sealed, *map(self._seal, inputs)]
        for pieces in self._paid(both, crossing, self._far_pairs, size, entering):
            due, sent = pieces[: self._size], pieces[self._size :]
            received, sizes = torch.cat(due), list(map(len, due))
            self._run("alltoall_base", received, torch.cat(sent), sizes, [*map(len, sent)])
            torch.split_with_sizes_copy(received, sizes, out=list(due))
        for each, output in zip(sealed, outputs, strict=True):
            self._open(each, output)

    def _crossing(self, sends: Iterable[tuple[int, int, int]]) -> int:
        """Of these, between ranks of the group, the bytes that leave this rank's pod."""
        ranks, size = self._ranks, self._size
        among_all = ((ranks[start % size], ranks[end % size], each) for start, end, each in sends)
        return self._limiter.crossing(self._own, among_all)

    def _most_entering(self, arrivals: Iterable[tuple[int, int]]) -> int:
        """Pods that send to one each take as long as its link needs for them all."""
        among_all = ((self._ranks[end % self._size], size) for end, size in arrivals)
        return self._limiter.most_entering(self._own, among_all)

    def _are_apart(self, *ranks: int) -> bool:
        return not self._limiter.shares_pod(*(self._ranks[each % self._size] for each in ranks))

    def _paid(
        self, sealed: Tensors, crossing: int, messages: int, size: float, entering: int = 0
    ) -> Iterator[list[Tensor]]:
        """The next piece of each, once it may go. `size` must be the same on all ranks.

        `crossing` bytes leave this pod in all, and each piece in so many `messages`. They take as
        long as the `entering` ones, which all pods together send to one.
        """
        is_large, crossing = crossing > _SMALL_BYTES, max(crossing, entering)
        limiter, whole, framing = self._limiter, 1, messages * MESSAGE_BYTES
        share = limiter.share if self._size == dist.get_world_size() else 1.0
        has_gateway = limiter.has_head(self._own, self._ranks)
        if size > _SMALL_BYTES:
            whole, share = self._agree(crossing, is_large)
            has_gateway |= is_large
        for number in range(whole):
            if limiter.share or has_gateway:
                limiter.pay((crossing / whole + framing) * share)
            elif crossing and not number:
                limiter.pay_alone((crossing + framing) // sum(self._near))
            yield [it[len(it) * number // whole : len(it) * (number + 1) // whole] for it in sealed]

    def _agree(self, crossing: int, needs_gateway: bool) -> tuple[int, float]:
        """The number of pieces, and the part that each gateway here pays. All refuse together."""
        own = self._limiter.pod_of(self._own)
        told = torch.empty(self._size, 3, dtype=torch.int32)
        said = [-1 if own is None else own, needs_gateway, self._limiter.pieces(crossing)]
        self._run("allgather", [told.unbind()], [told.new_tensor(said)])
        ring = self._crossing((it, it + 1, 2 * (self._size - 1)) for it in range(self._size))
        self._limiter.pay(ring * MESSAGE_BYTES * self._limiter.share)
        pods, is_large, pieces = told.T
        whole, share = 1, 1.0
        for pod in pods.unique().tolist():
            gateways = pieces[(pods == pod) & (pieces > 0)]
            if len(gateways):
                whole = max(whole, math.ceil(int(gateways.max()) / len(gateways)))
                share = 1 / len(gateways) if pod == own else share
            elif is_large[pods == pod].any() and pods.min() >= 0:
                raise no_gateway(pod)
        return whole, share

    def _reduced(self, tensor: Tensor, opts: Any) -> Tensor:
        """Each rank reduces a slice, so that none holds more than a few times its own tensor."""
        values = tensor.detach().to_dense().reshape(-1)
        padded = torch.cat([values, values.new_zeros(-len(values) % self._size)])
        own = values.new_empty(len(padded) // self._size)
        self.reduce_scatter_single(own, padded, opts)
        self.all_gather_single(padded, own)
        return padded[: len(values)]

    def _sparse_sum(self, own: Tensor) -> Tensor:
        counts = torch.empty(self._size, dtype=torch.int64)
        self.all_gather_single(counts, torch.tensor(len(own.values())))

        def gathered(rows: Tensor) -> Tensor:
            whole = rows.new_empty(int(counts.sum()), *rows.shape[1:])
            self.alltoall(whole.split_with_sizes(counts.tolist()), [rows] * self._size)
            return whole

        indices, values = gathered(own.indices().T).T, gathered(own.values())
        return torch.sparse_coo_tensor(indices, values, own.shape, check_invariants=True).coalesce()

    def _split(self, tensor: Tensor, sizes: list[int]) -> Tensors:
        return tensor.split_with_sizes(sizes or [len(tensor) // self._size] * self._size)

    def _only(self, rank: int = -1, tensor: Tensor = _NOTHING) -> Tensors:
        return [tensor if each == rank else _NOTHING for each in range(self._size)]

    def _stock(self, name: str, *arguments: Any) -> Any:
        return _STOCK[name].__get__(self._group)(*arguments)

    def _run(self, name: str, *arguments: Any) -> None:
        work = self._stock(name, *arguments)
        if _waits.are_interruptible():
            watch(work)
        work.wait()

    def _seal(self, tensor: Tensor) -> Tensor:
        plain, sealed = raw(tensor), bytearray()
        for start in range(0, len(plain), _RECORD_BYTES):
            sealed += (nonce := os.urandom(_NONCE_BYTES))
            sealed += self._cipher.encrypt(nonce, plain[start : start + _RECORD_BYTES], None)
        return torch.from_numpy(np.frombuffer(sealed, np.uint8))

    def _open(self, sealed: Tensor, into: Tensor) -> None:
        plain = bytearray()
        for start in range(0, len(sealed), _RECORD_BYTES + _ADDED_BYTES):
            record = raw(sealed[start : start + _RECORD_BYTES + _ADDED_BYTES])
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
    values = values if values.is_sparse else values.reshape(tensor.shape)
    # Like gloo, it may write to a parameter, or to a tensor that was made in inference mode.
    with torch.inference_mode(tensor.is_inference()), torch.no_grad():
        if tensor.is_sparse:
            tensor.copy_(values.to_sparse(tensor.sparse_dim()))
        else:
            tensor.data.copy_(values)
