"""Single requests to one store node, over connections that are used again."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator
from typing import Any, TypeVar

from cotune.core.tickets import Address, Credentials
from cotune.storage.checkpoints.failures import UNTRUSTED, Failure, Final
from cotune.storage.checkpoints.hedging import Progress, finish
from cotune.storage.checkpoints.nodes.directory import Member
from cotune.storage.checkpoints.nodes.messages import Busy, Credit, Done, Failed, Get, Go, Put
from cotune.storage.checkpoints.nodes.wire import FRAME_BYTES, Wire
from cotune.transport import Refused, Revoked
from cotune.transport.metering import Pacer
from cotune.transport.pacer import LARGEST_BATCH
from cotune.transport.sockets import dial

SILENCE_S = 20.0
# A node hangs up on an idle connection after twice this.
IDLE_S = 15.0

_HANDSHAKE_BYTES, _REQUEST_BYTES = 3072, 512
# Four are a quarter of an interval's bytes.
_QUANTA_IN_FLIGHT = 3
_LEAST_CREDIT = 1400

T = TypeVar("T")

# Idle connections, each with the time since which it is, the oldest first. No loop watches them.
_idle: dict[tuple[Address, Credentials], list[tuple[float, Wire]]] = {}


class AtTarget(Failure):
    """A copy has failed at the node that was to get it."""

    def __init__(self, failure: Failure) -> None:
        super().__init__(str(failure))
        self.failure = failure


class Caller:
    """Each method raises only `Failure`. A `pacer` is given if the node is across the spine."""

    def __init__(
        self,
        identity: str,
        credentials: Credentials,
        dscp: int,
        silence_s: float | None = None,
        dial_s: float | None = None,
    ) -> None:
        self._identity, self._credentials, self._dscp = identity, credentials, dscp
        self._silence_s = silence_s or SILENCE_S
        self._dial_s = dial_s or self._silence_s

    async def ask(
        self,
        node: Member,
        request: object,
        kind: type[T],
        progress: Progress | None = None,
        pacer: Pacer | None = None,
    ) -> T:
        async with self._call(node, request, progress := progress or Progress(), pacer) as wire:
            answer: T = await _answer(wire, kind, progress)
        return answer

    async def put(
        self,
        node: Member,
        request: Put,
        write: Callable[[Wire], Coroutine[Any, Any, None]],
        progress: Progress,
        pacer: Pacer | None = None,
    ) -> None:
        async with self._call(node, request, progress, pacer) as wire:
            if isinstance(go := await _answer(wire, Go | Done, progress), Go):
                wire.ceiling = go.ceiling
                await beside(_answer(wire, Done, progress), write(wire))

    async def get(
        self,
        node: Member,
        request: Get,
        allocate: Callable[[int], memoryview],
        progress: Progress,
        pacer: Pacer | None = None,
    ) -> memoryview:
        # What has been paid for may leave at once, even if the grant has been cut since.
        arrived, most = asyncio.Event(), FRAME_BYTES if request.crosses_spine else LARGEST_BATCH

        def credit() -> int:
            return min(max(pacer.quantum, _LEAST_CREDIT), most) if pacer else most

        async def receive() -> None:
            filled = 0
            while True:
                room = data[filled : filled + credit() + FRAME_BYTES]
                if not isinstance(news := await _answer(wire, Done, progress, room), int):
                    break
                progress.moved = filled = filled + news
                arrived.set()
            if filled < len(data):
                raise ConnectionError("it sent too little")

        async def pay() -> None:
            """Little is paid ahead, as a node that has stood still would send it all at once."""
            paid = 0
            while pacer and paid < len(data):
                quantum = credit()
                if paid - progress.moved > (_QUANTA_IN_FLIGHT - 1) * quantum:
                    arrived.clear()
                    await arrived.wait()
                    continue
                await pacer.spend(size := min(quantum, len(data) - paid))
                await wire.send(Credit(size))
                paid += size

        async with self._call(node, request, progress, pacer) as wire:
            data = allocate((await _answer(wire, Go, progress)).size)
            await beside(receive(), pay())
        return data

    @contextlib.asynccontextmanager
    async def _call(
        self, node: Member, request: object, progress: Progress, pacer: Pacer | None
    ) -> AsyncIterator[Wire]:
        with _as_failure(), contextlib.ExitStack() as unless_clean:
            wire = await self._connect(node, pacer)
            unless_clean.callback(wire.close)
            wire.silence_s, progress.heard_at = self._silence_s, lambda: wire.heard_at
            await wire.send(request)
            yield wire
            unless_clean.pop_all()
        _idle.setdefault((node.address, self._credentials), []).append((time.monotonic(), wire))

    async def _connect(self, node: Member, pacer: Pacer | None) -> Wire:
        if pacer:
            await pacer.spend(_REQUEST_BYTES)
        if wire := _take_idle(node.address, self._credentials):
            return wire
        if pacer:
            await pacer.spend(_HANDSHAKE_BYTES)
        caller = self._identity, self._credentials
        return Wire(await dial(node.address, *caller, self._dial_s, self._dscp))


async def beside(work: Awaitable[T], helper: Coroutine[Any, Any, object]) -> T:
    """The helper may end first, and then only its error counts. It never outlasts the work."""
    main, second = asyncio.ensure_future(work), asyncio.create_task(helper)
    try:
        await asyncio.wait((main, second), return_when=asyncio.FIRST_COMPLETED)
        if not main.done():
            second.result()
        return await main
    finally:
        await finish(main, second)


def _take_idle(address: Address, credentials: Credentials) -> Wire | None:
    with contextlib.suppress(IndexError):  # None is left, or another thread has taken it.
        for wires in list(_idle.values()):
            while wires and wires[0][0] < time.monotonic() - IDLE_S:
                wires.pop(0)[1].close()
        while not (wire := _idle.get((address, credentials), []).pop()[1]).is_idle:
            wire.close()
        return wire
    return None


async def _answer(wire: Wire, kind: Any, progress: Progress, room: memoryview | None = None) -> Any:
    while isinstance(answer := await wire.receive(kind | Busy | Failed, room), Busy):
        progress.is_queued = answer.is_queued
        if room is None:
            progress.moved = answer.moved
    progress.is_queued = False
    if isinstance(answer, Failed):
        raise AtTarget(answer.failure) if answer.at_target else answer.failure
    return answer


@contextlib.contextmanager
def _as_failure() -> Iterator[None]:
    try:
        yield
    except Refused as error:
        is_stranger = "credentials" in str(error) and not isinstance(error, Revoked)
        raise Final(UNTRUSTED if is_stranger else str(error)) from None
    except ConnectionRefusedError:
        raise Failure("nothing listens there") from None
    except OSError as error:
        raise Failure(str(error) or "it fell silent") from None
