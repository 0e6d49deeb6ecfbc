"""The rival that learns by trial: for each job, contextual Thompson sampling over its settings.

An arm's reward is the fall in loss per second. Arms share what they learn through a Bayesian
linear model of the fall per step, and through the parts of a step's time, whose context is the
link's free capacity. It sees the loss and the clock, but no gradient statistics and no other job.
"""

import math
import zlib
from functools import partial
from statistics import fmean

import msgspec
import numpy as np
from msgspec import Struct, field
from numpy.typing import NDArray

from cotune.core.configuration import Configuration, Grant, Reason, Setting
from cotune.core.jobs import FleetSpec, JobSpec, StartCause
from cotune.core.measurements import Measurement
from cotune.lab.rivals.per_job import Congestion, PerJobPolicy, shunned_after
from cotune.tuning.fixed import nearest

Reals = NDArray[np.float64]

OPENING = Setting(1.0, 2)
# An arm is played for at least this many steps.
PULL_STEPS = 20
# Samples are drawn this much closer to the mean than the posterior says, since runs are short.
DARING = 0.1
# Another arm must be drawn this much better, since a switch can cost steps.
LOYALTY = 1.08
# Before any evidence, a step of a micro-batches is worth a / (a + this) of a perfect one.
EXPECTED_CRITICAL_BATCH = 8.0
# The loss falls about linearly in log(progress + this), by the whole way over PHASE_SPAN.
PROGRESS_OFFSET, PHASE_SPAN = 5.0, 4.0
# Prior mean and deviation of each effect on the fall per step, as shares of the fall.
BATCH_EFFECT, COARSE_EFFECT, LEVEL_EFFECT = (0.0, 0.02), (-0.06, 0.03), (0.0, 0.03)
STREAMED_EFFECT = (-0.02, 0.02)
# How far the fall itself, and each effect, drift in one unit of phase.
FALL_DRIFT, EFFECT_DRIFT = 0.5, 0.03
# Past the first steps, an arm whose fall is surely below this share of the usual one is dropped.
WARM_UP_PROGRESS, USELESS_FALL, SURENESS = 6.0, 0.3, 0.5
MOST_FAILURES = 16
# What is known of step times fades by this factor with each pull.
TIME_MEMORY = 0.5


class BanditPolicy(PerJobPolicy):
    def __init__(self, fleet: FleetSpec) -> None:
        super().__init__(fleet, partial(_Bandit, seed=fleet.seed))


class _Belief:
    """A Gaussian over a linear model's weights."""

    def __init__(self, mean: Reals, covariance: Reals) -> None:
        self.mean, self.covariance = mean, covariance

    def observe(self, features: Reals, value: float, variance: float) -> None:
        leverage = self.covariance @ features
        gain = leverage / (features @ leverage + variance)
        self.mean = self.mean + gain * (value - features @ self.mean)
        self.covariance = self.covariance - np.outer(gain, leverage)

    def sample(self, random: np.random.Generator) -> Reals:
        variances, axes = np.linalg.eigh(self.covariance)
        deviations = np.sqrt(np.maximum(variances, 0)) * random.standard_normal(len(variances))
        return np.asarray(self.mean + DARING * axes @ deviations)

    def to_bytes(self) -> bytes:
        return np.vstack([self.mean, self.covariance]).astype(np.float32).tobytes()

    def restore(self, saved: bytes) -> None:
        rows = np.frombuffer(saved, np.float32).astype(np.float64).reshape(-1, len(self.mean))
        self.mean, self.covariance = rows[0], rows[1:]


class _State(Struct):
    setting: Setting
    # Arms that diverged or taught nothing.
    failed: list[Setting] = []
    progress: float = 0.0
    # The unit of loss: the fall expected in one unit of phase. 0 until a loss has been seen.
    unit: float = 0.0
    loss_variance: float = 0.0
    belief: bytes = b""
    # Seconds for a micro-batch, for the rest of an update, and for a bit a value on a free link.
    times: list[float] = field(default_factory=lambda: [0.0] * 3)


class _Bandit:
    def __init__(
        self, spec: JobSpec, congestion: Congestion, memory: bytes | None, seed: int
    ) -> None:
        self._spec = spec
        self._congestion = congestion
        self._random = np.random.default_rng(
            [seed, zlib.crc32(spec.name.encode() + (memory or b""))]
        )
        knobs = [(each.bits, each.accumulation, each.kind.pods_differ) for each in spec.offered]
        self._bits, self._batch, self._streams = np.array(knobs, dtype=float).T
        self._exposed = np.array([_exposed(each) for each in spec.offered])
        self._worth = self._batch / (self._batch + EXPECTED_CRITICAL_BATCH)
        self._features, priors = _fall_features(self._bits, self._batch, self._streams)
        # The first weight is the loss itself, and the second its fall for an ordinary arm.
        means, deviations = np.array([(0.0, 100.0), (1.0, 0.5), *priors]).T
        self._prior = _Belief(means, np.diag(deviations**2))
        self._fall = _Belief(means, self._prior.covariance.copy())
        self._drift = np.diag([0.0, FALL_DRIFT, *[EFFECT_DRIFT] * len(priors)]) ** 2
        self._pull: list[Measurement] = []
        self._may_choose = self._just_diverged = False
        self._state = _State(nearest(spec.offered, OPENING))
        if memory:
            self._state = msgspec.msgpack.decode(memory, type=_State)
        # An earlier release saved one of another shape.
        if len(self._state.belief) == len(self._fall.to_bytes()):
            self._fall.restore(self._state.belief)
        self.setting = self._state.setting

    def memory(self) -> bytes:
        self._state.setting = self.setting
        self._state.belief = self._fall.to_bytes()
        return msgspec.msgpack.encode(self._state)

    def observe(self, measurement: Measurement) -> None:
        loss = measurement.signals.loss
        if loss is None or measurement.setting not in self._spec.offered:
            return
        if not math.isfinite(loss):
            if not self._just_diverged:
                self._state.failed.append(measurement.setting)
            self._just_diverged = True
            return
        self._just_diverged = False
        if self._pull and self._pull[0].setting != measurement.setting:
            self._learn()
        self._pull.append(measurement)
        if len(self._pull) >= PULL_STEPS:
            self._learn()
            self._may_choose = True

    def restart(self, cause: StartCause) -> None:
        self._pull = []
        self._fall.covariance[0, 0] += 100.0
        self._just_diverged = False
        shunned = shunned_after(self._spec.offered, self._state.failed)
        self.setting = nearest([s for s in self._spec.offered if s not in shunned], self.setting)

    def choose(self, current: Configuration, open_grant: Grant) -> tuple[Grant, Reason]:
        if self._may_choose:
            self._may_choose = False
            self.setting = self._spec.offered[int(self._sample_rewards(current.setting).argmax())]
        return open_grant, Reason("sample", f"the best arm in a draw was {self.setting}")

    def _sample_rewards(self, current: Setting) -> Reals:
        # A draw below zero would make the slowest arm the best.
        drawn = np.maximum(self._features @ self._fall.sample(self._random)[1:], 0.01)
        fall = drawn * self._worth
        shunned = shunned_after(self._spec.offered, self._state.failed)
        allowed = np.array([each not in shunned for each in self._spec.offered])
        # A jump in accumulation costs steps, so it goes one offered value at a time.
        ranks = np.searchsorted(np.unique(self._batch), [*self._batch, current.accumulation])
        near = allowed & (abs(ranks[:-1] - ranks[-1]) <= 1)
        rewards = fall / np.maximum(self._update_s(), 1e-6)
        held = self._spec.offered.index(current)
        rewards[held] *= LOYALTY
        # Going back to one model would send a whole state.
        near &= self._streams >= current.kind.pods_differ
        return np.where(near if near.any() else allowed, rewards, -np.inf)

    def _update_s(self) -> Reals:
        """For each arm. Bits that land late cross behind the next step."""
        batch_s, rest_s, bit_s = self._state.times
        training = batch_s * self._batch + rest_s
        crossing = bit_s * self._bits / self._congestion.free(self._spec)
        return np.asarray(np.maximum(crossing, training + crossing * self._exposed))

    def _learn_times(self, pull: list[Measurement]) -> None:
        setting, old = pull[0].setting, self._state.times
        step_s, compute_s = fmean(m.step_s for m in pull), fmean(m.compute_s for m in pull)
        busy_s = fmean(max((each.busy_s for each in m.transfers), default=0.0) for m in pull)
        rest_s = max(step_s - compute_s - busy_s * _exposed(setting), 0.0)
        if setting.kind.sends_weights and busy_s > 0.9 * step_s:
            rest_s = old[1]
        bit_s = busy_s * self._congestion.free(self._spec) / setting.bits
        new, kept = (compute_s / setting.accumulation, rest_s, bit_s), TIME_MEMORY * any(old)
        self._state.times = [kept * a + (1 - kept) * b for a, b in zip(old, new, strict=True)]

    def _learn(self) -> None:
        pull, self._pull = self._pull, []
        arm = self._spec.offered.index(pull[0].setting)
        self._learn_times(pull)
        self._learn_fall(arm, np.array([each.signals.loss for each in pull], dtype=np.float64))
        if self._state.progress > WARM_UP_PROGRESS:
            self._drop_if_useless(arm)

    def _drop_if_useless(self, arm: int) -> None:
        """The arm takes the blame, so what it showed of the fall under other arms is forgotten."""
        features, belief = np.concatenate(([0.0], self._features[arm])), self._fall
        deviation = math.sqrt(max(float(features @ belief.covariance @ features), 0.0))
        if features @ belief.mean + SURENESS * deviation < USELESS_FALL:
            self._state.failed = [*self._state.failed[-MOST_FAILURES:], self._spec.offered[arm]]
            self._fall = _Belief(self._prior.mean.copy(), self._prior.covariance.copy())
            self._fall.mean[0] = belief.mean[0]

    def _learn_fall(self, arm: int, losses: Reals) -> None:
        state, batch = self._state, self._batch[arm]
        if not state.unit:
            end = self._spec.target_loss if self._spec.target_loss is not None else losses[0] / 2
            state.unit = max(float(losses[0] - end), 1e-3) / PHASE_SPAN
        if len(losses) > 2:
            variance = float(np.diff(losses).var() / 2 * batch)
            state.loss_variance += (variance - state.loss_variance) * (0.2 if state.progress else 1)
        before = math.log(PROGRESS_OFFSET + state.progress)
        state.progress += float(self._worth[arm]) * len(losses)
        phase = math.log(PROGRESS_OFFSET + state.progress) - before
        move = np.eye(len(self._fall.mean))
        move[0, 1:] = -phase * self._features[arm]
        self._fall.mean = move @ self._fall.mean
        self._fall.covariance = move @ self._fall.covariance @ move.T + phase * self._drift
        # The mean loss of the pull is that of its middle.
        middle = np.concatenate(([1.0], phase / 2 * self._features[arm]))
        noise = state.loss_variance / batch / len(losses) / state.unit**2 + 1e-4
        self._fall.observe(middle, float(losses.mean()) / state.unit, noise)


def _exposed(setting: Setting) -> float:
    """The share of its crossing that a step always waits for."""
    return setting.parts()[0] / setting.bits if setting.kind.sends_weights else 1.0


def _fall_features(
    bits: Reals, batch: Reals, streams: Reals
) -> tuple[Reals, list[tuple[float, float]]]:
    """For each arm: 1, three trends, and a flag for the value of each knob; and their priors."""
    rung = np.where(streams, -bits, bits)
    levels = [column == value for column in (rung, batch, streams) for value in np.unique(column)]
    summed, streamed = np.maximum(np.log2(2 / bits), 0), np.maximum(np.log2(1 / bits), 0)
    trends = np.log2(batch / 4), summed * (1 - streams), streamed * streams
    features = np.column_stack([np.ones_like(bits), *trends, *levels])
    return features, [BATCH_EFFECT, COARSE_EFFECT, STREAMED_EFFECT, *[LEVEL_EFFECT] * len(levels)]
