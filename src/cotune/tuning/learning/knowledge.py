"""All that has been learned about jobs and families, and its form in the ledger."""

import math
from contextlib import suppress
from typing import TypeVar

import msgspec

from cotune.core.jobs import JobSpec
from cotune.tuning.learning.belief import Belief
from cotune.tuning.learning.family import MOST_FITTED, Family, Heritage
from cotune.tuning.learning.format_1 import upgraded_job, upgraded_shared
from cotune.tuning.learning.memory import JobMemory
from cotune.tuning.levers import Levers

FORMAT = 2
# Families are remembered after their last job ends, the most recent first: this many with their
# traces, and more with their failures alone. That bounds the shared memory to about 100 kB.
_KEPT_WHOLE, _KEPT_FAMILIES = 8, 64
# In a larger fleet, jobs take turns to have their losses judged.
_MOST_CHECKED = 200

_State = TypeVar("_State")


def encode(state: object) -> bytes:
    return bytes([FORMAT]) + msgspec.msgpack.encode(state, enc_hook=float)


def decode(memory: bytes | None, kind: type[_State]) -> _State | None:
    """None for memory that a later release wrote: it can be learned again."""
    with suppress(msgspec.DecodeError, msgspec.ValidationError):
        if memory and memory[0] == FORMAT:
            return msgspec.msgpack.decode(memory[1:], type=kind)
        if memory and memory[0] == 1:
            upgrade = upgraded_job if kind is JobMemory else upgraded_shared
            return msgspec.convert(upgrade(msgspec.msgpack.decode(memory[1:])), kind)
    return None


class Knowledge:
    def __init__(self, levers: Levers) -> None:
        self._levers, self._passes = levers, 0
        self.beliefs: dict[str, Belief] = {}
        # The most recently used last.
        self._families: dict[str, Family] = {}

    def admit(self, spec: JobSpec, memory: bytes | None) -> Belief:
        family = Family()
        if name := self._family_name(spec):
            family = self._families.setdefault(name, family)
        known = decode(memory, JobMemory) or JobMemory()
        self.beliefs[spec.name] = Belief(spec, family, known.under(spec.recipe))
        return self.beliefs[spec.name]

    def retire(self, job: str) -> None:
        belief = self.beliefs.pop(job)
        belief.family.leave(job)
        if name := self._family_name(belief.spec):
            self._families[name] = self._families.pop(name)
            ended = [name for name, family in self._families.items() if not family.histories]
            for name in ended[:-_KEPT_WHOLE]:
                self._families[name] = Family(_failures_alone(self._families[name].heritage))
            for name in ended[:-_KEPT_FAMILIES]:
                del self._families[name]

    def heritage(self) -> dict[str, Heritage]:
        """Running jobs save their own traces, so those of ended ones are all that is here."""
        whole = [name for name, each in self._families.items() if each.heritage.traces][
            -_KEPT_WHOLE:
        ]
        return {
            name: family.heritage if name in whole else _failures_alone(family.heritage)
            for name, family in self._families.items()
        }

    def inherit(self, families: dict[str, Heritage]) -> None:
        self._families = {name: Family(each) for name, each in families.items()} | self._families

    def learn(self) -> None:
        """Refit the families with most news, within a bounded time."""
        if not self._levers.learning:
            return
        turns, self._passes = math.ceil(len(self.beliefs) / _MOST_CHECKED) or 1, self._passes + 1
        for belief in list(self.beliefs.values())[self._passes % turns :: turns]:
            belief.check_losses()
        due = {each.family for each in self.beliefs.values() if each.family.urgency >= 1}
        # The last fit may overrun this, but a pass never makes two large ones.
        budget = MOST_FITTED // 2
        for family in sorted(due, key=lambda each: (-each.urgency, min(each.histories))):
            if budget > 0:
                budget -= max(family.refit(), MOST_FITTED // 8)

    def _family_name(self, spec: JobSpec) -> str | None:
        return (spec.family or spec.recipe) if self._levers.families else None


def _failures_alone(heritage: Heritage) -> Heritage:
    return Heritage(failures=heritage.failures, tried=heritage.tried)
