"""The lead's orders for each step, from what it has measured of the steps before."""

import math
from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from cotune.core.configuration import HALF_BITS, Setting
from cotune.core.jobs import JobSpec
from cotune.core.kinds import StepKind
from cotune.core.measurements import Measurement, Signals
from cotune.worker.core.measuring import measure
from cotune.worker.core.packing import PackingChoice
from cotune.worker.core.parts import parts_of
from cotune.worker.core.quotas import Quotas, landing_shares
from cotune.worker.core.round import Sequel
from cotune.worker.core.round_messages import Held, Present, Ready, Slow

# A settling is as precise as one step would be at so many bits, or at the job's if those are more.
SETTLING_BITS = 4.0
# The rest of a pod that has shrunk by more would take too long over the whole batch.
_MOST_SHRUNK = 8


class Steering:
    """Lasts as long as its worker leads. `enter` begins each generation."""

    def __init__(self, spec: JobSpec, workers: int, elastic: bool) -> None:
        self.spec, self._workers, self._elastic = spec, workers, elastic
        # Of the last step.
        self.step_s = math.inf
        # In the step that is to be decided next.
        self.pods_differ = False
        self._quotas = Quotas(workers, (), spec.keeps_batch, (), spec.even_shares)
        self.keep_even, self._packing = self._quotas.keep_even, PackingChoice()
        # The slowness that each rank was last told of.
        self._told: dict[int, float] = {}

    def inherit(self, now: float, answers: Mapping[int, Present]) -> None:
        """Call after `enter`."""
        for rank, its in answers.items():
            if its.slowness:
                self._told[rank] = its.slowness
                self._quotas.inherit(now, rank, its.slowness)

    def tell_slow(self) -> list[tuple[int, Slow]]:
        before, self._told = self._told, dict(self._quotas.slowness)
        changed = sorted({rank for rank, _ in before.items() ^ self._told.items()})
        return [(rank, Slow(self._told.get(rank, 0.0))) for rank in changed]

    @property
    def far_slower(self) -> set[int]:
        """The ranks whose micro-batches take several times as long as the others'."""
        return self._quotas.far_slower

    def enter(
        self,
        participants: tuple[int, ...],
        pods: tuple[int, ...],
        redone: int,
        carried: Held | None,
        new: set[int],
        others_rest: bool = False,
        is_alone: bool = False,
    ) -> None:
        """`redone`: the micro-batches of the first step, if some pod has updated with them."""
        self._active_pods, self._redone, self.pods_differ = (
            [pods[rank] for rank in participants],
            redone,
            False,
        )
        self._participants, self._pods = participants, pods
        self._smallest_pod = min(Counter(self._active_pods).values())
        self._has_shrunk = _MOST_SHRUNK * self._smallest_pod < min(Counter(pods).values())
        # Until the opening is decided: the state, if the pods begin apart.
        self._apart = carried if carried and carried.apart else None
        # Of the last streamed step that was ordered, or that any pod has updated for.
        self._shares = self._apart.spread.shares if self._apart and self._apart.spread else None
        self._quotas.keeps_batch = self.spec.keeps_batch or others_rest or is_alone
        # On uneven pods the lanes would leave some of its workers idle.
        self._mirrors_alone = is_alone and {*Counter(pods).values()} == {len(participants)}
        self._quotas.regroup(participants, pods, new)

    def unites(self, following: Setting) -> bool:
        """Whether the pods must go back to one model first."""
        if self._apart:
            return not following.kind.pods_differ
        return self.pods_differ and not (following.kind.pods_differ and self.spec.may_stream)

    def order(
        self,
        now: float,
        sequel: Sequel,
        opening: bool,
        last: bool,
        resizable: int = 0,
        may_mirror: bool = True,
    ) -> Sequel:
        """`resizable`: the samples in a micro-batch, if workers can be given other numbers."""
        setting = sequel.configuration.setting
        settle = self.unites(setting)
        orders = replace(sequel.orders, last=last)
        self.pods_differ = setting.kind.pods_differ
        if setting.gradient_bits == HALF_BITS:
            orders = replace(orders, packing=self._packing.packing)
        if opening and self._redone:
            quotas = self._quotas.of_redone(self._redone) if self._elastic else ()
            accumulation = math.ceil(self._redone / self._workers)
            orders = replace(orders, quotas=quotas, accumulation=accumulation)
        elif setting.kind.can_go_alone and may_mirror and self._mirrors_alone:
            orders = replace(orders, mirrors=True)
        elif setting.kind.repeats_compute and may_mirror and self._can_repeat(setting.kind):
            quotas = self._quotas.of_redone(setting.accumulation * self._workers)
            orders = replace(orders, quotas=quotas, timed=self._times(now), mirrors=True)
        elif self._elastic:
            sizes = self._quotas.sizes(resizable, setting.accumulation, self.pods_differ)
            quotas = () if sizes else self._quotas.of(setting.accumulation, self.pods_differ)
            orders = replace(orders, quotas=quotas, sizes=sizes, timed=self._times(now))
        # A distance lands at the share for which it was earned, and a checkpoint lacks none.
        shares = (
            landing_shares(self._participants, orders.quotas, self._pods)
            if setting.kind.sends_weights
            else None
        )
        settle |= self._shares is not None and (sequel.snapshot or shares != self._shares)
        self._apart, self._shares = None, shares
        return sequel._replace(orders=replace(orders, settle=settle))

    def _times(self, now: float) -> bool:
        return self.spec.mode != "observe" and self._quotas.wants_timing(now)

    def _can_repeat(self, kind: StepKind) -> bool:
        """No other worker could take over the lane of one that crawls."""
        sizes = Counter(self._active_pods)
        is_whole = sizes.total() == self._workers
        is_even = is_whole and (kind.predicts or len(set(sizes.values())) == 1)
        is_able = is_even or (self._elastic and not self._quotas.is_even)
        is_able &= not (self._quotas.may_crawl or self._has_shrunk)
        return is_able and len(sizes) > 1 and not self.spec.refusal(kind)

    def measure(
        self,
        now: float,
        vote: Ready,
        setting: Setting,
        step_s: float,
        update_s: float,
        signals: Signals,
    ) -> Measurement:
        parts = parts_of(vote, len(self._active_pods), step_s, update_s)
        measurement = measure(self.spec.name, vote, setting, step_s, parts, signals)
        self.step_s = step_s
        if not setting.kind.sums_in_pod:
            self._packing.observe(measurement.transfers, self._smallest_pod * self.spec.cores)
        places = len(self._active_pods) / self._smallest_pod if setting.kind.repeats_compute else 1
        self._quotas.observe(now, vote.paces, step_s / (places * setting.accumulation) / 10)
        return measurement
