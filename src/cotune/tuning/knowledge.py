"""All that has been learned about jobs and families, and its form in the ledger."""

from collections.abc import Iterator
from contextlib import suppress
from itertools import chain, islice
from typing import TypeVar

import msgspec

from cotune.core.configuration import Setting
from cotune.core.jobs import JobSpec, StartCause
from cotune.core.measurements import Measurement
from cotune.tuning.belief import Belief
from cotune.tuning.failures import Failure
from cotune.tuning.family import Family, Heritage
from cotune.tuning.forecast import LinkMemory
from cotune.tuning.levers import Levers
from cotune.tuning.observer import JobMemory

FORMAT = 1
# Families are remembered after their last job ends, the most recent first, up to these numbers.
_KEPT_HISTORIES, _KEPT_FAMILIES = 6, 64
# These bound the time of a pass. Refits are counted in blocks of history.
_REFIT_BUDGET, _REFIT_OVERHEAD, _MOST_STALL_CHECKS = 260, 40, 16
_USUAL_MICRO_BATCH_S = 0.3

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
    def __init__(self, levers: Levers) -> None:
        self._levers = levers
        self.beliefs: dict[str, Belief] = {}
        self._families: dict[str, Family] = {}
        # Jobs with blocks that have not been checked for a stall, in order of waiting.
        self._unchecked: dict[str, None] = {}

    def admit(self, spec: JobSpec, memory: bytes | None) -> Belief:
        family = Family()
        if spec.family is not None and self._levers.families:
            family = self._families.setdefault(spec.family, family)
        self.beliefs[spec.name] = Belief(spec, family, decode(memory, JobMemory) or JobMemory())
        return self.beliefs[spec.name]

    def observe(self, step: Measurement) -> None:
        belief = self.beliefs.get(step.job)
        if belief and belief.observe(step):
            self._unchecked[step.job] = None

    def restart(
        self, job: str, cause: StartCause, step: int, given: Setting | None
    ) -> Failure | None:
        belief = self.beliefs[job]
        failure = belief.restart(cause, step, given)
        if belief.family.is_unfitted:
            belief.family.refit(self._levers.learning)
        return failure

    def micro_batch_s(self, belief: Belief) -> float:
        """As measured; before that, as a relative measured it."""
        means = (
            each.memory.timing.micro_batch_s for each in chain([belief], self.relatives(belief))
        )
        return next((mean.value for mean in means if mean.count), _USUAL_MICRO_BATCH_S)

    def retire(self, job: str) -> None:
        belief = self.beliefs.pop(job)
        belief.family.leave(job)
        self._unchecked.pop(job, None)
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

    def learn(self) -> None:
        """Check for stalls, and refit the families with most news, within a pass's bounds."""
        fitted = (job for job in self._unchecked if not self.beliefs[job].family.is_unfitted)
        for job in list(islice(fitted, _MOST_STALL_CHECKS)):
            del self._unchecked[job]
            if self._levers.learning:
                self.beliefs[job].check_for_stall()
        families = {belief.family: None for belief in self.beliefs.values()}
        due = [family for family in families if family.urgency >= 1]
        budget = _REFIT_BUDGET
        for family in sorted(due, key=lambda family: -family.urgency):
            if budget <= 0:
                return
            budget -= _REFIT_OVERHEAD + family.refit(self._levers.learning)

    def _forget_old_families(self) -> None:
        ended = [name for name, family in self._families.items() if not family.traces]
        for name in ended[:-_KEPT_HISTORIES]:
            self._families[name] = Family(Heritage([], self._families[name].failures))
        for name in ended[:-_KEPT_FAMILIES]:
            del self._families[name]
