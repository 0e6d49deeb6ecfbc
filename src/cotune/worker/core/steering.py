"""The lead's orders for each step, from what it has measured of the steps before."""

import math

from msgspec.structs import replace

from cotune.core.configuration import FULL_BITS, Configuration, Grant, Setting
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Measurement, Signals
from cotune.worker.core.measuring import measure
from cotune.worker.core.parts import parts_of
from cotune.worker.core.pod_choice import PodChoice
from cotune.worker.core.quotas import Quotas, pod_shares
from cotune.worker.core.round import Sequel
from cotune.worker.core.round_messages import Held, Ready

# This leaves under a fiftieth of the squared distance. A job that streams at more settles at those.
SETTLING_BITS = 4.0
# What settling may be expected to take: of a signal's grace, of the time between checkpoints, and
# after a fault. Without it one pod's distance stands for all, at little cost to the loss.
SHARE_OF_GRACE, SHARE_OF_TRAINING, AFTER_A_FAULT_S = 0.2, 0.005, 1.0


class Steering:
    """Lasts as long as its worker leads. `enter` begins each generation."""

    def __init__(self, spec: JobSpec, workers: int, elastic: bool, checkpoint_every: float) -> None:
        self._every = checkpoint_every
        self.spec, self._workers, self._elastic = spec, workers, elastic
        # Of the last step, and the bytes a second at which its slowest gateway's pod sent.
        self.step_s, self._spine_rate = math.inf, 0.0
        # The step that is to be decided next is streamed.
        self.streams = False

    def enter(
        self, crew: tuple[int, ...], pods: tuple[int, ...], redone: int, carried: Held | None
    ) -> None:
        """`redone`: the micro-batches of the first step, if some pod has updated with them."""
        self._crew_pods, self._redone, self.streams = [pods[rank] for rank in crew], redone, False
        self._crew, self._pods = crew, pods
        # Until the opening is decided: the state, if the pods begin apart.
        self._apart = carried if carried and carried.apart else None
        self._quotas = Quotas(self._workers, crew, self.spec.keeps_batch, pods)
        self._pod_choice = PodChoice(self.spec, self._crew_pods)

    def unites(self, following: Setting) -> bool:
        """Whether the pods must go back to one model first."""
        if self._apart:
            return not following.streams
        return self.streams and not (following.streams and self.spec.may_stream)

    def order(
        self, now: float, sequel: Sequel, opening: bool, last: bool, resizable: int = 0
    ) -> Sequel:
        """`resizable`: the samples in a micro-batch, if workers can be given other numbers."""
        setting = sequel.configuration.setting
        plain, settle = self._pod_choice.order(setting), self.unites(setting)
        orders = replace(sequel.orders, last=last, plain=plain)
        self.streams = setting.streams
        if opening and self._redone:
            quotas = self._quotas.of_redone(self._redone) if self._elastic else ()
            accumulation = math.ceil(self._redone / self._workers)
            orders = replace(orders, quotas=quotas, accumulation=accumulation)
        elif self._elastic:
            sizes = self._quotas.sizes(resizable, setting.accumulation, setting.streams)
            quotas = () if sizes else self._quotas.of(setting.accumulation, setting.streams)
            timed = self.spec.mode != "observe" and self._quotas.wants_timing(now)
            orders = replace(orders, quotas=quotas, sizes=sizes, timed=timed)
        if self._moves_shares(orders.quotas):
            settle |= self._settles_cheaply(sequel.configuration, AFTER_A_FAULT_S)
        elif sequel.snapshot:
            settle |= self._settles_cheaply(sequel.configuration, SHARE_OF_TRAINING * self._every)
        self._apart = None
        return sequel._replace(orders=replace(orders, settle=settle))

    def _moves_shares(self, quotas: tuple[int, ...]) -> bool:
        """As the generation opens, a pod has come or gone, or has updated for another share."""
        if not (self._apart and self._apart.spread):
            return False
        before, now = self._apart.spread.shares, pod_shares(self._crew, quotas, self._pods)
        return before != now if self._redone else before.keys() != now.keys()

    def _settles_cheaply(self, following: Configuration, seconds: float) -> bool:
        """Or for no more bytes than a step sends."""
        setting, grant = following.setting, following.grant
        return (
            setting.step_bits >= SETTLING_BITS or self.crossing_s(SETTLING_BITS, grant) <= seconds
        )

    def settles_for_signal(self, grant: Grant, grace: float) -> bool:
        """Fewer bits would drop more than saving one pod's own weights does."""
        return self.crossing_s(SETTLING_BITS, grant) <= SHARE_OF_GRACE * grace

    def measure(
        self,
        now: float,
        vote: Ready,
        setting: Setting,
        step_s: float,
        update_s: float,
        signals: Signals,
    ) -> Measurement:
        parts = parts_of(vote, len(self._crew_pods), step_s, update_s)
        measurement = measure(self.spec.name, vote, setting, step_s, parts, signals)
        rates = (each.sent_bytes / each.busy_s for each in measurement.transfers if each.busy_s)
        self.step_s, self._spine_rate = step_s, min(rates, default=self._spine_rate)
        self._pod_choice.observe(setting, parts)
        self._quotas.observe(now, vote.paces, step_s / setting.accumulation / 10)
        return measurement

    def crossing_s(self, bits: float, grant: Grant) -> float:
        """How long the pods would take to swap their weights at these bits."""
        to_send = (len(set(self._crew_pods)) - 1) * self.spec.gradient_bytes * bits / FULL_BITS
        rate = min(grant.ceiling, self._spine_rate or grant.floor)
        return to_send / rate if rate else math.inf
