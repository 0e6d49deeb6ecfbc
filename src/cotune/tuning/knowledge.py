"""All that has been learned about jobs and families, and its form in the ledger."""

from collections.abc import Iterator
from contextlib import suppress
from typing import TypeVar

import msgspec

from cotune.core.jobs import JobSpec
from cotune.tuning.belief import Belief
from cotune.tuning.family import Family, Heritage
from cotune.tuning.forecast import LinkMemory
from cotune.tuning.observer import JobMemory

FORMAT = 1
# Families are remembered after their last job ends, the most recent first, up to these numbers.
_KEPT_HISTORIES, _KEPT_FAMILIES = 6, 64
# Refits in one pass, in blocks of history: bounds the pass's time.
_REFIT_BUDGET = 400
_REFIT_OVERHEAD = 40

_State = TypeVar("_State")


class SharedMemory(msgspec.Struct, array_like=True):
    families: dict[str, Heritage]
    links: dict[int, LinkMemory]


def encode(state: object) -> bytes:
    return bytes([FORMAT]) + msgspec.msgpack.encode(state, enc_hook=float)


def decode(memory: bytes | None, kind: type[_State]) -> _State | None:
    """None for memory in another format: it can be learned again."""
    if memory and memory[0] == FORMAT:
        with suppress(msgspec.DecodeError):
            return msgspec.msgpack.decode(memory[1:], type=kind)
    return None


class Knowledge:
    def __init__(self) -> None:
        self.beliefs: dict[str, Belief] = {}
        self._families: dict[str, Family] = {}

    def admit(self, spec: JobSpec, memory: bytes | None, family: str | None) -> Belief:
        kin = Family() if family is None else self._families.setdefault(family, Family())
        belief = Belief(spec, kin, decode(memory, JobMemory) or JobMemory())
        self.beliefs[spec.name] = belief
        return belief

    def retire(self, job: str) -> None:
        belief = self.beliefs.pop(job)
        belief.family.leave(job)
        name = belief.spec.family
        if name in self._families:
            self._families[name] = self._families.pop(name)
            self._forget_old_families()

    def heritage(self) -> dict[str, Heritage]:
        """Every family's failures, and the histories of those in which a job ended last."""
        with_history = [name for name, each in self._families.items() if each.heritage.traces]
        kept = set(with_history[-_KEPT_HISTORIES:])
        return {
            name: Heritage(family.heritage.traces if name in kept else [], family.heritage.failures)
            for name, family in self._families.items()
            if name in kept or family.heritage.failures
        }

    def inherit(self, families: dict[str, Heritage]) -> None:
        for name, heritage in families.items():
            self._families.setdefault(name, Family(heritage))

    def relatives(self, belief: Belief) -> Iterator[Belief]:
        return (self.beliefs[job] for job in belief.family.traces if job != belief.spec.name)

    def refit(self) -> None:
        """Refit the families with most news, as far as one pass's budget goes."""
        families = {belief.family: None for belief in self.beliefs.values()}
        due = [family for family in families if family.urgency >= 1]
        budget = _REFIT_BUDGET
        for family in sorted(due, key=lambda family: -family.urgency):
            if budget <= 0:
                return
            budget -= _REFIT_OVERHEAD + family.refit()

    def _forget_old_families(self) -> None:
        ended = [name for name, family in self._families.items() if not family.traces]
        for name in ended[:-_KEPT_HISTORIES]:
            self._families[name] = Family(Heritage([], self._families[name].failures))
        for name in ended[:-_KEPT_FAMILIES]:
            del self._families[name]
