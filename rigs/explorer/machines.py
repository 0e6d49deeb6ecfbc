"""The exchange of workers that share machines. They lend each other memory with the real `Slots`.

Each access to that memory takes a moment, in the middle of which a fault can strike.
"""

from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import numpy as np

from cotune.codecs.spec import CodecSpec
from cotune.collective.core.plan import Plan
from cotune.collective.slots import Slots, Stale
from cotune.core.configuration import Stamp
from cotune.core.gradients import Floats
from cotune.core.labels import Kind, Label
from cotune.core.tickets import Address
from cotune.transport.segments import shared_zeros
from rigs.explorer.exchange import Attempt, Exchange

ACCESS_S = 1e-3


class NamedMachine:
    """Stands in for `MachineFinder`."""

    def __init__(self, key: bytes, pod: int, name: str, size: int) -> None:
        self.find = lambda: 1 + int(name)

    def has_company(self) -> bool:
        return True

    def close(self) -> None:
        pass


class Memory:
    """One process's. Its gradient outlasts each generation, and the next one overwrites it."""

    def __init__(self, values: int, on_access: Callable[[], None]) -> None:
        self.gradient, self.on_access = shared_zeros(values), on_access
        # The steps in which it merged other values than those that were lent.
        self.misread: list[int] = []

    def free(self) -> None:
        self.gradient = np.empty(0, np.float32)


class _Loan(NamedTuple):
    reference: bytes
    # Only to judge by.
    values: Floats


class SharingExchange(Exchange):
    def __init__(self, memory: Memory, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._memory = memory
        self._slots: Slots | None = None

    def join(self, generation: int, plan: Plan, addresses: Mapping[int, Address]) -> None:
        if near := set(plan.pod(self.rank).machine(self.rank)) - {self.rank}:
            self._slots = Slots(near, 0)
            # The kernel frees a killed worker's memory, but clears no stamp.
            self.process.on_death.append(lambda: setattr(self, "_slots", None))
        super().join(generation, plan, addresses)

    def begin(self, stamp: Stamp, spec: CodecSpec, *ways: Any) -> Attempt:
        self.abort()
        if self._slots:
            self._slots.begin(self._memory.gradient)
        return super().begin(stamp, spec, *ways)

    def commit(self) -> None:
        if self._slots and self._attempt:
            self._slots.end()
        super().commit()

    abort = commit

    def close(self) -> None:
        super().close()
        if self._slots:
            self._slots.close()

    def transmit(self, peer: int, stamp: Stamp, kind: Kind, values: Any) -> None:
        send = super().transmit
        if not (self._slots and peer in self._slots.peers):
            return send(peer, stamp, kind, values)
        room = self._memory.gradient
        if kind is Kind.RESULT:
            room = np.frombuffer(self._slots.take(values.nbytes), np.float32)

        def finish(slots: Slots) -> None:
            room[:] = values
            send(peer, stamp, kind, _Loan(slots.lend(room.data), values))

        room[::2] = values[::2]
        return self._access(finish)

    def accept(self, stamp: Stamp, label: Label, values: Any) -> None:
        merge = super().accept
        if not isinstance(values, _Loan):
            return merge(stamp, label, values)

        def borrow(slots: Slots) -> None:
            lent = np.frombuffer(slots.borrow(label.origin, memoryview(values.reference)), "f4")
            self._access(lambda slots: read(slots, lent.copy()))

        def read(slots: Slots, found: Floats) -> None:
            is_torn = found.tobytes() != values.values.tobytes()
            self.seen["shared reads"] += 1
            self.seen["shared reads: of memory that had changed"] += is_torn
            slots.check()
            self._memory.misread += [stamp.step] * is_torn
            merge(stamp, label, found)

        return self._access(borrow)

    def _access(self, finish: Callable[[Slots], None]) -> None:
        attempt = self._attempt

        def resume() -> None:
            try:
                if self._slots and self._attempt is attempt:
                    finish(self._slots)
            except Stale as stale:
                self.trouble(stale.peer, "it took back its memory")

        self.process.after(ACCESS_S, resume)
        self._memory.on_access()
