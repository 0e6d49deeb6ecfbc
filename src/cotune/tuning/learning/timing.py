"""How long a job's rounds take at any setting, from the parts of the rounds that it has made.

    summed:    compute + update + max(pod + coding, crossing)
    streamed:  trip + crossing on time + max(compute + the rest of the step, late crossing)
    mirrored:  a lane's compute + the rest of the step + the crossing of any step that is redone
    rested:    the same, with a lane for each worker of the first pod
    twinned:   compute, slowed by the twins and the trip + update + the crossing of any miss

A crossing takes its round trips, and then its bytes' time on the link. A rung that has not been run
is scaled from the nearest that has, by its bytes and its coding as workers timed it.
"""

import math
from collections.abc import Callable
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from cotune.core.accounts import Work
from cotune.core.configuration import (
    BOUNDED_RUNGS,
    FULL_BITS,
    HALF_BITS,
    IN_POD_BITS,
    Setting,
    in_pod_bits,
)
from cotune.core.jobs import JobSpec, RungCost
from cotune.core.kinds import MIRRORED, RESTED, STREAMED, SUMMED, TWINNED, StepKind
from cotune.core.measurements import Measurement, Parts, trips_s
from cotune.tuning.arrays import Grid, Mask, Reals, shared_grid
from cotune.tuning.learning.trace import Mean

_MEMORY_ROUNDS = 8
# After so many rounds at one accumulation, others' compute is inferred from it: machines drift.
_STALE_ROUNDS = 32
# A job trains as written until the exchange adds this share to its round, and again from half that.
_FREE_EXCHANGE = 0.05
# A tick of the kernel's scheduler. A wait so short says nothing of the link.
_TICK_S = 0.004
# A job waits for the exchange for so many rounds' work, within these bounds, before it blames it.
_PATIENCE_ROUNDS, _PATIENCE_S = 8, (2.0, 20.0)
# No busy machine explains a wait for its ceiling, so it bears none beyond this share of a round.
_CAPPED_SHARE = 0.25
_MOST_CODERS = 16
# At most this share of a crossing is put down to its round trips, so that the rest has a pace.
_MOST_DISTANCE = 0.9
# A rung that sends this many times its rate has reached its widest bound.
_MISS = 1.1
# A bounded coder's first so many steps take more bits.
_WARY_ROUNDS = 10
# Any model packs into so many bits, but only sums can show that.
_PACKED_BITS = 11.0
# A small batch's gradient has few factors, and may pack into so few.
_FEWEST_PACKED_BITS = 4.0
# Packing has begun after so many rounds, and a bounded coder has settled.
_UNPACKED_ROUNDS, _UNSETTLED_ROUNDS = 6, 25
# A mirrored step that sent so many bits a value had to sum. The cause may pass, so that is
# forgotten over so many rounds of other kinds.
_LEAST_REDONE_BITS, _REDONE_ROUNDS = 2.0, 200
# A job leaves the link when its waits are at their worst, so it forgets those over so many rounds.
_WAITS_ROUNDS = 50

_Amount = TypeVar("_Amount", float, Reals)


class Times(NamedTuple):
    """Of a round at each setting."""

    # Its time apart from crossing the spine, and how much of the crossing runs beside that.
    own_s: Reals
    hidden_s: Reals
    # Over each of the job's links.
    sent_bytes: Reals


class _Crossing(NamedTuple):
    sent_bytes: int
    bytes_s: float
    distance_s: float


class Timing(Struct, array_like=True):
    # By accumulation: the slowest worker's time for each micro-batch.
    micro_batch_s: dict[float, Mean] = {}
    # By rung, of summed rounds. The last is bytes sent over those that its real bits imply.
    pod_s: dict[float, Mean] = {}
    coding_s: dict[float, Mean] = {}
    overhead: dict[float, Mean] = {}
    update_s: Mean = field(default_factory=Mean)
    # What a streamed step takes beyond its compute, its wait for other pods and `_streaming_s`.
    streamed_s: Mean = field(default_factory=Mean)
    # How much more of a summed crossing is hidden than the work explains. And how much longer a
    # streamed step waits than its bytes explain: the trip, and the slowest pod.
    slack_s: tuple[Mean, Mean] = field(default_factory=lambda: (Mean(), Mean()))
    # Of late: a round's time, its crossing's, and its bytes.
    latest: tuple[Mean, Mean, Mean] = field(default_factory=lambda: (Mean(), Mean(), Mean()))
    # The share that was left after the last round at the owner's setting. A free one renews it.
    patience: Mean = field(default_factory=Mean)
    # The mean worker's time for each micro-batch.
    usual_micro_batch_s: Mean = field(default_factory=Mean)
    # Of its largest crossings: their time, and their bytes.
    largest: tuple[Mean, Mean] = field(default_factory=lambda: (Mean(), Mean()))
    # By rung: what the bounded coder really took for each value.
    sent_bits: dict[float, Mean] = {}
    round_trip_s: float = 0.0
    # What a mirrored or rested step takes beyond its compute and any redone sum; such sums' bytes.
    off_spine_s: Mean = field(default_factory=Mean)
    redone_bytes: float = 0.0
    # Whether the last step was such a one.
    kept_off: bool = False
    # A twinned step before its update, over its own passes. Twins may have cores of their own.
    twinned: Mean = field(default_factory=Mean)
    # Since it last kept off the link.
    rounds_back: int = 0

    @property
    def is_measured(self) -> bool:
        """First rounds build caches and run slowly, so they count only where the link is slower."""
        round_s, busy_s, _ = self.latest
        return round_s.count > 2 or busy_s.value > round_s.value / 2

    @property
    def traffic(self) -> tuple[float, float]:
        """Of late: the share of its time that the job spent crossing, and its bytes a second."""
        round_s, busy_s, sent = (mean.value for mean in self.latest)
        return (min(busy_s / round_s, 1.0), sent / round_s) if round_s > 0 else (0.0, 0.0)

    @property
    def crossing(self) -> tuple[float, float]:
        """Of late: a crossing's time, and its bytes."""
        _, busy_s, sent = self.latest
        return (busy_s.value, sent.value) if sent.count else (0.0, 0.0)

    def observe(self, step: Measurement, spec: JobSpec) -> None:
        setting, exchange_s = step.setting, max(step.step_s - step.compute_s, 0.0)
        keeps_off = setting.kind.keeps_off_spine
        if step.attempts > 1 and not keeps_off:
            return
        parts = step.parts or Parts(step.compute_s, 0.0, 0.0, 0.0, exchange_s, 0.0)
        if queued_s := step.signals.queued_s:  # Or all other kinds would be charged for its twins.
            least_s = step.compute_s / repeats(spec, setting.kind)
            step = replace(step, compute_s=max(step.compute_s - queued_s, least_s))
        busy_s = max([transfer.busy_s for transfer in step.transfers], default=0.0)
        sent = max([transfer.sent_bytes for transfer in step.transfers], default=0)
        longest_s = max([transfer.round_trip_s for transfer in step.transfers], default=0.0)
        self.round_trip_s = (
            (longest_s or self.round_trip_s) if keeps_off else min(longest_s, busy_s)
        )
        # Votes say nothing of what a sum would take, and the last sum may be counted a step late.
        if keeps_off and not (self.kept_off and sent >= _payload_bytes(spec, _LEAST_REDONE_BITS)):
            sent, busy_s = 0, 0.0
        self.kept_off, self.rounds_back = keeps_off, 0 if keeps_off else self.rounds_back + 1
        if keeps_off:
            self._forget_the_worst()
        distance_s = min(float(trips_s(sent, self.round_trip_s)), _MOST_DISTANCE * busy_s)
        busy_s -= distance_s
        self.latest[0].add(step.step_s, 2)
        for mean, value in zip(self.latest[1:], (busy_s, sent), strict=True):
            mean.add(value, 2 if sent or not keeps_off else 1)
        if sent > self.largest[1].value * 2:
            self.largest = Mean(), Mean()
        if sent > _or_zero(self.largest[1]) * 0.75:
            for mean, value in zip(self.largest, (busy_s, sent), strict=True):
                _warmly(mean, value)
        if setting == spec.default:
            waited_s = parts.pod_s + parts.coding_s + parts.spine_s
            capped_s = min(max([it.capped_s for it in step.transfers], default=0.0), parts.spine_s)
            is_capped = capped_s > _CAPPED_SHARE * step.step_s + _TICK_S
            self.patience = Mean(self._patience_after(step.step_s, waited_s) * (not is_capped), 1)
        batches = setting.accumulation * (1 + spec.terms.make_up(setting))
        batches *= 1 if setting.kind.predicts else repeats(spec, setting.kind)
        # A step that had to sum after all may not have repeated its compute.
        if not (keeps_off and sent and self.micro_batch_s):
            _add(self.micro_batch_s, setting.accumulation, step.compute_s / batches)
            if (own := self.micro_batch_s[setting.accumulation]).count % _STALE_ROUNDS == 0:
                self.micro_batch_s = {setting.accumulation: own}
            _warmly(self.usual_micro_batch_s, min(parts.compute_s, step.compute_s) / batches)
        memory = _MEMORY_ROUNDS if keeps_off else _REDONE_ROUNDS
        self.redone_bytes += (keeps_off * sent - self.redone_bytes) / memory
        _warmly(self.update_s, parts.update_s)
        observe = {
            SUMMED: self._observe_summed,
            STREAMED: self._observe_streamed,
            MIRRORED: self._observe_off_spine,
            RESTED: self._observe_off_spine,
            TWINNED: self._observe_twinned,
        }[setting.kind]
        observe(step, spec, parts, _Crossing(sent, busy_s, distance_s))

    def _observe_off_spine(
        self, step: Measurement, spec: JobSpec, parts: Parts, crossing: _Crossing
    ) -> None:
        rest_s = max(step.step_s - step.compute_s - crossing.bytes_s, 0.0)
        # One long stall must not send the job to the link.
        most_s = 2 * self.off_spine_s.value + step.compute_s if self.off_spine_s.count else math.inf
        _warmly(self.off_spine_s, min(rest_s, most_s))

    def _observe_twinned(
        self, step: Measurement, spec: JobSpec, parts: Parts, crossing: _Crossing
    ) -> None:
        if step.compute_s > 0:
            slowdown = (step.step_s - parts.update_s - crossing.bytes_s) / step.compute_s
            usual = self.twinned.value if self.twinned.count else repeats(spec, step.setting.kind)
            _warmly(self.twinned, min(max(slowdown, 1.0), 2 * usual))  # As above.

    def _observe_streamed(
        self, step: Measurement, spec: JobSpec, parts: Parts, crossing: _Crossing
    ) -> None:
        setting, work_s = step.setting, step.step_s - parts.spine_s
        _warmly(self.streamed_s, work_s - step.compute_s - _streaming_s(spec, setting.bits))
        bought = step.signals.bought_bits
        on_time_s = crossing.bytes_s * (setting.parts()[0] + bought) / (setting.bits + bought)
        late_s = crossing.bytes_s + crossing.distance_s - work_s
        _warmly(self.slack_s[1], max(parts.spine_s - max(on_time_s, late_s), 0.0))

    def _observe_summed(
        self, step: Measurement, spec: JobSpec, parts: Parts, crossing: _Crossing
    ) -> None:
        setting, slack, (sent, busy_s, distance_s) = step.setting, self.slack_s[0], crossing
        # Back on the link its coder begins anew, and only a settled one says what a stay sends.
        if not self._has_kept_off or self.rounds_back > _settling_rounds(setting.bits):
            self._observe_bytes(setting, spec, step.signals.sent_bits, sent)
        _add(self.pod_s, setting.bits, parts.pod_s)
        _add(self.coding_s, setting.bits, parts.coding_s)
        # A crossing that was not waited for shows only that at least so much can hide.
        slack_s = busy_s + distance_s - parts.spine_s - parts.pod_s - parts.coding_s
        if parts.spine_s > step.step_s / 50 or slack_s > _or_zero(slack):
            _warmly(slack, slack_s)

    @property
    def _has_kept_off(self) -> bool:
        return bool(self.off_spine_s.count or self.twinned.count)

    def _forget_the_worst(self) -> None:
        """Or what drove it off the link would keep it off: long waits, and a new coder's bytes."""
        if self.slack_s[0].value < 0:
            self.slack_s[0].value *= 1 - 1 / _WAITS_ROUNDS
        for rung, mean in list(self.overhead.items()) if not self._has_kept_off else ():
            if mean.count < _settling_rounds(rung):
                del self.overhead[rung]
                self.sent_bits.pop(rung, None)

    def _observe_bytes(
        self, setting: Setting, spec: JobSpec, sent_bits: float | None, sent: int
    ) -> None:
        if not setting.form and bool(sent_bits) != (setting.bits in self.sent_bits):
            self.overhead.pop(setting.bits, None)  # A merged payload packs worse than a pod's own.
        if sent_bits:
            _add(self.sent_bits, setting.bits, sent_bits)
        elif not setting.form:  # Its floats are no longer packed.
            self.sent_bits.pop(setting.bits, None)
        if sent and (nominal := _payload_bytes(spec, sent_bits or self._bits(spec, setting.bits))):
            _add(self.overhead, setting.bits, sent / nominal)

    def predict(self, grid: Grid, spec: JobSpec) -> Times:
        make_up = [spec.terms.make_up(each) for each in grid.settings] if spec.extra_training else 0
        compute_s = self.compute_s(grid.accumulation) * np.add(1, make_up)
        own_s, hidden_s, sent = times = np.empty((3, len(grid)))
        costs = {
            SUMMED: self._summed,
            STREAMED: self._streamed,
            MIRRORED: self._off_spine,
            RESTED: self._off_spine,
            TWINNED: self._twinned,
        }
        for kind, cost in costs.items():
            if (where := grid.of_kind[kind]).any():
                np.copyto(times, cost(grid, spec, compute_s * repeats(spec, kind)), where=where)
        # The round trips come first, and use up time in which the bytes would have hidden.
        distance_s = trips_s(sent, self.round_trip_s) * ~grid.keeps_off
        return Times(own_s + distance_s, np.maximum(hidden_s - distance_s, 0.0), sent)

    def predict_whole(self, setting: Setting, spec: JobSpec) -> Times:
        """Of a sum that leaves out no zeros and packs nothing."""
        times = self.predict(shared_grid((setting,)), spec)
        return times._replace(sent_bytes=np.array([_payload_bytes(spec, setting.bits)]))

    def in_one_pod(self, setting: Setting, spec: JobSpec) -> Work:
        """A pod's own sum is taken to last as it does now."""
        compute_s = self.compute_s(np.array([setting.accumulation]))[0]
        rest_s = _or_zero(self.update_s) + self._pod_s(spec, np.array([setting.bits]))[0]
        return Work(float(compute_s), float(rest_s))

    def _summed(self, grid: Grid, spec: JobSpec, compute_s: Reals) -> Times:
        rungs, work_s = grid.rungs, compute_s + _or_zero(self.update_s)
        sent = np.array(
            [_payload_bytes(spec, self._settled_bits(spec, it)) for it in rungs.tolist()]
        )
        sent = (sent * _between(self.overhead, rungs, 1.0))[grid.rung_of]
        coding_s = self._coding_s(spec, rungs)[grid.rung_of]
        round_s = work_s + self._pod_s(spec, rungs)[grid.rung_of] + coding_s
        # With a negative slack, even the shortest crossing is waited for.
        own_s = np.maximum(work_s - _or_zero(self.slack_s[0]), 0.0)
        return Times(own_s, np.maximum(round_s - own_s, 0.0), sent)

    def _streamed(self, grid: Grid, spec: JobSpec, compute_s: Reals) -> Times:
        return Times(
            np.full(len(grid), max(_or_zero(self.slack_s[1]), self.round_trip_s / 2)),
            compute_s + np.maximum(self._streamed_s(spec) + _streaming_s(spec, grid.bits), 0.0),
            spec.gradient_bytes * grid.bits / FULL_BITS * (len(spec.pod_sizes) - 1),
        )

    def _off_spine(self, grid: Grid, spec: JobSpec, compute_s: Reals) -> Times:
        """The lead's pod does not wait for the others' votes, so distance costs nothing."""
        rest_s = self.off_spine_s.value
        if not self.off_spine_s.count:
            rest_s = _or_zero(self.update_s) + self._pod_s(spec, np.array([FULL_BITS]))[0]
        return Times(
            compute_s + rest_s,
            0 * compute_s,
            np.where(grid.rests, 0.0, self.redone_bytes),
        )

    def _twinned(self, grid: Grid, spec: JobSpec, lane_s: Reals) -> Times:
        """Until it is measured, twins are taken to share their workers' cores."""
        own_s = lane_s / _lane(spec, min(spec.pod_sizes.values(), default=0))
        times = self._off_spine(grid, spec, np.maximum(lane_s, own_s + self.round_trip_s / 2))
        if not self.twinned.count:
            return times
        return times._replace(own_s=own_s * self.twinned.value + _or_zero(self.update_s))

    @property
    def pace(self) -> float:
        """What a byte has lately taken to cross."""
        _, busy_s, sent = self.latest
        return busy_s.value / sent.value if sent.value > 0 else 0.0

    def least_pace(self, sent_bytes: Reals, proven: float) -> Reals:
        """What a byte takes at best, in crossings of these sizes.

        A crossing may be slow for want of a core, or for its round trip, and a larger one then no
        slower. So bytes beyond the job's largest crossings go at the `proven` pace.
        """
        busy_s, largest = map(_or_zero, self.largest)
        size = np.maximum(sent_bytes, max(largest, 1.0))
        crossing_s = max(busy_s, self.crossing[0]) + (size - largest) * proven
        return np.maximum(crossing_s / size, proven)

    def compute_s(self, accumulation: Reals) -> Reals:
        """Beyond the batches that were run, the wait for the slowest worker grows as a root."""
        each_s = _between(self.micro_batch_s, accumulation, 1.0)
        if self.usual_micro_batch_s.count:
            nearest = accumulation.clip(min(self.micro_batch_s), max(self.micro_batch_s))
            late_s = np.maximum(each_s - self.usual_micro_batch_s.value, 0.0)
            each_s += late_s * (np.sqrt(nearest / accumulation) - 1)
        return np.asarray(accumulation * np.maximum(each_s, 1e-6))

    def work_s(self, accumulation: Reals) -> Reals:
        """What a round would take with no exchange at all."""
        return self.compute_s(accumulation) + _or_zero(self.update_s)

    def _settled_bits(self, spec: JobSpec, rung: float) -> float:
        """A job that keeps off the link would never make packed sums, if it counted on 16 bits."""
        will_pack = rung == HALF_BITS and rung not in self.overhead and self._has_kept_off
        # One whose twins often miss has little to lose by finding out if it packs better.
        misses = self.redone_bytes >= _payload_bytes(spec, _LEAST_REDONE_BITS)
        hoped = _FEWEST_PACKED_BITS if misses else _PACKED_BITS
        return min(self._bits(spec, rung), hoped if will_pack else math.inf)

    def _bits(self, spec: JobSpec, rung: float) -> float:
        """What a rung should really send. A model that takes more at one bound does at all, and one
        that cannot get down to some rate gets no lower at another."""
        if mean := self.sent_bits.get(rung):
            # A new sender is wary, and a rung that is left for that is never measured again.
            is_new = rung in BOUNDED_RUNGS and mean.count < _WARY_ROUNDS and mean.value < HALF_BITS
            return min(mean.value, 2 * rung) if is_new else mean.value
        seen = {bits: mean.value for bits, mean in self.sent_bits.items()}
        if rung in BOUNDED_RUNGS and (alike := seen.keys() & BOUNDED_RUNGS.keys()):
            nearest = min(alike, key=lambda bits: abs(math.log(bits / rung)))
            return rung * seen[nearest] / nearest
        missed = (seen[bits] for bits in seen.keys() - BOUNDED_RUNGS if seen[bits] > _MISS * bits)
        least = min(missed, default=0.0) * (rung < HALF_BITS)
        return max(dict(spec.wire_bits).get(rung, rung), least)

    def _patience_after(self, round_s: float, waited_s: float) -> float:
        """A slow link holds up every round, while a busy machine lets some through."""
        if is_free(round_s, round_s - waited_s, True):
            return 1.0
        least_s, most_s = _PATIENCE_S
        whole_s = min(max(_PATIENCE_ROUNDS * (round_s - waited_s), least_s), most_s)
        return max((self.patience.value if self.patience.count else 1.0) - waited_s / whole_s, 0.0)

    def _streamed_s(self, spec: JobSpec) -> float:
        """Until it is measured: the update, and the pod's own sum."""
        if self.streamed_s.count:
            return self.streamed_s.value
        pod_size = min(spec.pod_sizes.values(), default=1)
        coding = (c.each_s + c.shared_s / pod_size for c in spec.costs if c.bits == IN_POD_BITS)
        sum_s = self._pod_s(spec, np.array([IN_POD_BITS]))[0] + sum(coding) / spec.cores
        return float(_or_zero(self.update_s) + sum_s * (pod_size > 1))

    def _pod_s(self, spec: JobSpec, rungs: Reals) -> Reals:
        """A pod whose time did not fall with the rung sums in shared memory."""
        has_streamed = self.streamed_s.count and spec.workers > len(spec.pod_sizes)
        if not self.pod_s and (has_streamed or self.off_spine_s.count):
            # It has never summed across pods, and a rung would sum in the same pods.
            rest_s = self.off_spine_s if self.off_spine_s.count else self.streamed_s
            return np.full(len(rungs), max(rest_s.value - _or_zero(self.update_s), 0.0))
        coarsest, finest = min(self.pod_s, default=0), max(self.pod_s, default=0)
        if coarsest < finest and self.pod_s[coarsest].value > 0.7 * self.pod_s[finest].value:
            return _between(self.pod_s, rungs, 0.0)
        return _scaled(self.pod_s, rungs, lambda bits: _pod_bits(spec, bits))

    def _coding_s(self, spec: JobSpec, rungs: Reals) -> Reals:
        """Floats cost what they were seen to. Any coded rung shows what the others would."""
        timed = {cost.bits: _owners_s(spec, cost) for cost in spec.costs}
        coded = {bits: mean for bits, mean in self.coding_s.items() if bits < HALF_BITS}
        # Some of what was timed may hide behind the backward pass; the job will see.
        known = timed | {bits: mean.value for bits, mean in self.coding_s.items()}
        alone = np.array([known.get(bits, 0.0) for bits in rungs.tolist()])
        scaled = _scaled(coded, rungs, lambda bits: timed.get(bits, 1.0) + 1e-9)
        return np.where((rungs < HALF_BITS) & bool(coded), scaled, alone)


def is_free(round_s: Reals | float, work_s: Reals | float, is_at_recipe: Mask | bool) -> Mask:
    """Whether the exchange costs the owner's own setting no time."""
    allowed_s = np.maximum(_FREE_EXCHANGE * work_s, _TICK_S) / (2 - np.asarray(is_at_recipe))
    return np.asarray(round_s <= work_s + allowed_s)


def repeats(spec: JobSpec, kind: StepKind) -> int:
    """How many ranks' micro-batches the busiest worker computes."""
    sizes = [size for pod, size in spec.pod_sizes.items() if pod == spec.first_pod and kind.rests]
    return _lane(spec, min(sizes or spec.pod_sizes.values(), default=0) * kind.keeps_off_spine)


def _lane(spec: JobSpec, lanes: int) -> int:
    return math.ceil(spec.workers / lanes) if lanes else 1


def _settling_rounds(rung: float) -> int:
    return _UNSETTLED_ROUNDS if rung < HALF_BITS else _UNPACKED_ROUNDS


def _payload_bytes(spec: JobSpec, bits: float) -> float:
    """Payload over each of the job's links in one round."""
    pods = max(1, len(spec.pod_sizes))
    return spec.gradient_bytes * bits / FULL_BITS * 2 * (pods - 1) / pods


def _owners_s(spec: JobSpec, cost: RungCost) -> float:
    """Each worker codes only the chunks that it owns."""
    return cost.shared_s / min(spec.pod_sizes.values(), default=1) / spec.cores


def _streaming_s(spec: JobSpec, bits: _Amount) -> _Amount:
    """A pod shares the coding of its own pieces, but each worker decodes every pod's."""
    # Its coder takes about as long as six passes over memory, of which a sum of floats makes four.
    # A scenario may give only the bounded coder's speed, which makes three passes.
    passes = (1.5 * it.each_s or it.shared_s / 3 for it in spec.costs if it.bits < HALF_BITS)
    coders = min([*spec.pod_sizes.values(), _MOST_CODERS])
    return (
        min(passes, default=0.0)
        / spec.cores
        * ((1 + 2 * bits) / coders + len(spec.pod_sizes) * bits)
    )


def _pod_bits(spec: JobSpec, bits: float) -> float:
    """Bits a value that move inside a pod. In one of a single worker, only the votes take time."""
    return in_pod_bits(bits) if min(spec.pod_sizes.values(), default=1) > 1 else 1.0


def _add(means: dict[float, Mean], key: float, value: float) -> None:
    _warmly(means.get(key) or means.setdefault(key, Mean()), value)


def _warmly(mean: Mean, value: float) -> None:
    """Code that runs for the first time also builds caches, so the second value replaces it."""
    mean.add(value, 1 if mean.count == 1 else _MEMORY_ROUNDS)


def _or_zero(mean: Mean) -> float:
    return mean.value if mean.count else 0.0


def _between(means: dict[float, Mean], at: Reals, unmeasured: float) -> Reals:
    if not means:
        return np.full(len(at), unmeasured)
    keys = sorted(means)
    return np.interp(np.log(at), np.log(keys), [means[key].value for key in keys])


def _scaled(means: dict[float, Mean], at: Reals, size: Callable[[float], float]) -> Reals:
    """As measured at the nearest rung, in proportion to `size`."""
    if not means:
        return np.zeros(len(at))
    nearest = [min(means, key=lambda seen: abs(math.log(seen / bits))) for bits in at.tolist()]
    pairs = zip(at.tolist(), nearest, strict=True)
    return np.array([means[seen].value * size(bits) / size(seen) for bits, seen in pairs])
