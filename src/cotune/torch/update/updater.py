"""Turns a step's sums into an update: normalise, clip, scale the learning rate, and move on."""

import math
from collections.abc import Callable, Generator, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import dataclass, field, replace
from functools import partial
from operator import lt
from typing import Literal, NamedTuple, TypeAlias, TypeVar

import msgspec
import numpy as np

from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.harm import Doubt
from cotune.torch.checkpoint.state import Progress
from cotune.torch.sharding.elementwise import has_elementwise_type, is_elementwise
from cotune.torch.sharding.update import Sharding
from cotune.torch.tensors.flat import copy_spares, putting_off_spares
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.update import native
from cotune.torch.update.caution import GradientEdits
from cotune.torch.update.clipping import Clipping
from cotune.torch.update.lookahead import Lookahead
from cotune.torch.update.matching import Matching
from cotune.torch.update.optimizers import (
    holds_weights,
    is_stock,
    may_stream,
    names_its_decay,
)
from cotune.torch.update.premises import Premises
from cotune.torch.update.rates import Rates
from cotune.torch.update.scripts_step import ScriptsStep
from cotune.torch.update.several import members
from cotune.torch.update.tally import Tally
from cotune.torch.update.watch import Watch, is_watched

# The smoothed loss forgets over about 1 / (1 - LOSS_DECAY) micro-batches a worker.
LOSS_DECAY = 0.98
# No target is reached on the luck of the first few batches.
SETTLED_LOSS_WEIGHT = 0.25
# The rate follows a larger batch by one doubling in eight steps.
RAMP = 2 ** (1 / 8)

T = TypeVar("T")
# Work that pauses at most once, when `.grad` is ready and the optimizers are to step.
Updating: TypeAlias = Generator[None, None, T]


@dataclass(frozen=True)
class StepResult:
    """What became of a step. It is the same on every worker.

    applied: the weights moved.
    skipped: they did not, as a gradient was not finite or nothing counted; the data is passed.
    aborted: workers came or went, or the job is going back; it will offer the data again.
    """

    outcome: Literal["applied", "skipped", "aborted"]
    step: int
    setting: Setting
    epoch: int
    samples_seen: int
    # The mean over all workers; NaN unless the step was applied.
    loss: float = math.nan
    # Of the mean gradient, before clipping. At a wide bound, or streaming, an estimate.
    grad_norm: float = math.nan
    # The schedule's rate for the first parameter group, and the batch size's factor on it.
    lr: float = math.nan
    lr_factor: float = math.nan
    non_finite_ranks: tuple[int, ...] = ()

    @property
    def applied(self) -> bool:
        return self.outcome == "applied"


class PodUpdate(NamedTuple):
    """How a streaming pod's update differs from that by a sum."""

    divisor: float
    # Gives the norm of the pods' mean gradient, for that of the pod's.
    norm: Callable[[float], float]
    matching: Matching
    step_sharded: Callable[[], bool]


@dataclass
class Updater:
    gradients: Gradients
    schedule: Rates
    max_grad_norm: float | None
    workers: int
    # The accumulation for which the owner chose the learning rate and the schedule.
    own_accumulation: int
    # The script can count updates, of which a larger batch leaves fewer in the job's budget.
    script_may_count: bool = False
    # The script steps its optimizers by itself, so it needs all of `.grad`.
    script_steps: bool = False
    # A hash of the objects that it has registered.
    scripts_state: Callable[[], object] = int
    # The step's batch over its setting's, which is less if workers are slow or absent.
    share: float = 1.0
    # Of that batch, the part that the schedule counts. The rest makes up for harm.
    counted: float = 1.0
    # The job has a use for streaming; and its optimizer has done what streaming cannot serve.
    could_stream: bool = False
    needs_one_model: bool = False
    # Its last step did more to the weights than move them.
    has_bounded: bool = False
    # A trainer's hooks. They may write a rate, so they come before the job scales it.
    before_update: Callable[[], object] = bool
    after_update: Callable[[], object] = bool
    # The job may come to round its sums.
    could_round: bool = False
    # It goes through its schedule again, if that runs out after lossy steps.
    may_pass_again: bool = False
    premises: Premises = field(default_factory=Premises)
    edits: GradientEdits = field(default_factory=GradientEdits)
    clipping: Clipping = field(init=False)
    sharding: Sharding = field(init=False)
    lookahead: Lookahead = field(init=False)
    _has_stepped: bool = False
    # What is left to a native step: the gradient's factor, and tables of spare copies.
    _factor: float = 1.0
    _copies: list[bytes] = field(default_factory=list)
    _matching: Matching | None = None

    def __post_init__(self) -> None:
        self.sharding = Sharding(self.gradients, self.schedule.optimizer)
        self._scripts_step = ScriptsStep(self.schedule.optimizer)
        self.reset()

    def reset(self) -> None:
        """After a restore: forget what no checkpoint holds."""
        self.clipping = Clipping(self.max_grad_norm)
        self.lookahead = Lookahead(self.schedule.optimizer)
        self.schedule.note_position()

    def update(
        self, progress: Progress, tally: Tally, skipped: StepResult, pod: PodUpdate | None = None
    ) -> Updating[StepResult]:
        """Returns `skipped`, with its norm, if the sum of finite gradients was not finite."""
        may_wait = self._is_one_pass and self.gradients.lends_total
        scale = partial(setattr, self, "_factor") if may_wait else self.gradients.scale_total
        surveyed = self.gradients.survey_total(skipped.setting, skipped.step)
        self._matching = matching = pod and pod.matching
        if pod:
            grad_norm = self._clip_as_job(scale, pod, surveyed.norm)
        else:
            grad_norm = self.clipping.apply(scale, tally.count, tally.norm_sketch, surveyed)
        if math.isinf(grad_norm):
            self._catch_up()
            return replace(skipped, grad_norm=grad_norm)
        self.gradients.hand_to_optimizer(tally.used)
        self._before_step(skipped)
        watching = self.edits.until_stepped(self.schedule.optimizer)
        match = matching.match if matching else 1.0
        with self.rates(progress, skipped.setting, match) as (lr, factor), watching:
            self.lookahead.plan(skipped.setting.form == "bold")
            ahead = None if self.script_steps else self.lookahead
            step_sharded = pod.step_sharded if pod else partial(self.sharding.step, ahead)
            if not self.script_steps and step_sharded():
                self.has_bounded = False
            else:
                yield from self._step(skipped.setting, skipped.step, step_sharded)
            self.after_update()
        self.premises.note(Doubt.EDITS, self.edits.has_turned)
        is_odd = self.edits.clips_otherwise(grad_norm * self.clipping.factor_for(grad_norm))
        self.premises.note(Doubt.OTHER_CLIP, is_odd and bool(pod))
        has_added = self.edits.has_added and not self.edits.has_turned
        self.premises.note(Doubt.ADDED_TERM, has_added and bool(pod))
        return replace(
            skipped,
            outcome="applied",
            loss=tally.loss / tally.count,
            grad_norm=grad_norm,
            lr=lr,
            lr_factor=factor,
        )

    def _clip_as_job(self, scale: Callable[[float], object], pod: PodUpdate, total: float) -> float:
        """A script may clip too, so until its optimizer steps it sees the job's norm."""
        if not math.isfinite(own := total / pod.divisor):
            return math.inf
        norm, is_seen = pod.norm(own), self.script_sees_gradient
        pod.matching.boost = boost = own / norm if is_seen and norm and own else pod.matching.match
        scale(self.clipping.factor_for(norm) / (boost * pod.divisor))
        return norm

    @property
    def script_sees_gradient(self) -> bool:
        return self.script_steps or self.before_update is not bool

    def sparing(self) -> AbstractContextManager[None]:
        """Just before an `update`, around spare copies. They are made by the time that it ends."""
        self._copies.clear()
        return putting_off_spares(self._copies if self._is_one_pass else None)

    @property
    def _is_one_pass(self) -> bool:
        """No code of the script's runs before the optimizer does, so nothing is needed sooner."""
        is_needed = self.script_sees_gradient or self.gradients.shared
        return not is_needed and native.may_serve(self.schedule.optimizer)

    def _step_in_one_pass(self) -> bool:
        owed = self._factor, b"".join(self._copies), self._matching
        can_step = self._is_one_pass and not self.lookahead.updates
        if has_stepped := can_step and native.step(self.schedule.optimizer, *owed):
            self._factor, self._copies = 1.0, []
        self._catch_up()
        return has_stepped

    def _catch_up(self) -> None:
        while self._copies:
            copy_spares(np.frombuffer(self._copies.pop(), np.int64).reshape(-1, 3))
        if self._factor != 1:
            self.gradients.scale_total(self._factor)
            self._factor = 1.0

    def _before_step(self, coming: StepResult) -> None:
        if self.script_sees_gradient and self._looks_for_edits(coming.setting, coming.step):
            self.edits.sample(self.gradients.parameters)
        self.before_update()
        if not self.script_steps:
            self.edits.compare(self.gradients.parameters)

    def _looks_for_edits(self, setting: Setting, step: int) -> bool:
        if not self.premises.minds(Doubt.EDITS):
            return bool(setting.bound) and is_watched(step)
        return setting.bits < FULL_BITS or (self.could_round and is_watched(step))

    @property
    def matches_by_rate(self) -> bool:
        """Whether a higher rate lengthens a pod's step, which saves a pass over the weights."""
        return not self.script_steps and has_elementwise_type(self.schedule.optimizer)

    def ramped(self, progress: Progress, setting: Setting) -> float:
        """The accumulation that the rate is set for. A sudden rise in the rate can diverge."""
        most = max(progress.rate_batch * RAMP, self.own_accumulation)
        return min(setting.accumulation, most) if progress.rate_batch else setting.accumulation

    @contextmanager
    def rates(
        self, progress: Progress, setting: Setting, match: float = 1.0
    ) -> Iterator[tuple[float, float]]:
        """Sets them for one update, and gives a result's `lr` and `lr_factor`."""
        own, schedule = self.own_accumulation, self.schedule
        noise_scale = None if progress.noise_scale is None else progress.noise_scale / own
        factor = schedule.factor(self.ramped(progress, setting) * self.share / own, noise_scale)
        factor = 1.0 if progress.writes_own_rate else factor
        is_counted = schedule.is_set_by_script or progress.writes_own_rate
        progress.counts_steps |= self.script_may_count and is_counted
        longer = match if match != 1 and self.matches_by_rate else 1.0
        again = progress.second_pass.rates(progress.first_batches) if self.may_pass_again else ()
        seen = progress.samples_seen - progress.extra_seen
        with schedule.applied(seen, factor * longer, match, again) as lr:
            yield lr, factor
        progress.rate_has_fallen |= any(map(lt, schedule.used, progress.last_rates))
        progress.last_rates = schedule.used
        self.premises.note(Doubt.FALLING_RATE, progress.rate_has_fallen)
        progress.writes_own_rate |= schedule.was_written_in_step

    def step(self) -> None:
        """In the pause of an `update`, unless the `script_steps`."""
        optimizer, matching = self.schedule.optimizer, None if self.script_steps else self._matching
        if matching and not self.lookahead.updates and native.step(optimizer, matching=matching):
            return
        with ExitStack() as prepared:
            for each in map(matching.prepared, members(optimizer)) if matching else ():
                prepared.enter_context(each)
            self.lookahead.step()

    def drive(self, work: Updating[T]) -> T:
        try:
            while True:
                next(work)
                self.step()
        except StopIteration as end:
            return end.value  # type: ignore[no-any-return]

    def _step(
        self, setting: Setting, step: int, step_sharded: Callable[[], bool]
    ) -> Updating[None]:
        optimizer, weights = self.schedule.optimizer, self.gradients.parameters
        self.has_bounded = False
        is_checked = self.could_stream and (is_watched(step) or setting.kind.pods_differ)
        # A streaming pod's update may be skipped or taken back, which no such object would follow.
        read_state = self.scripts_state if self.script_steps and not self._has_stepped else int
        if is_checked and (self.script_steps or not is_stock(optimizer)):
            state = read_state()
            trusts = not is_watched(step) and self.gradients.packing.addresses() is not None
            trusted = [*filter(is_elementwise, members(optimizer))] if trusts else []
            watch = Watch(weights)
            with watch.over_step(trusted), self._serving_script(step_sharded, watch.trusting):
                yield
            self.has_bounded = not watch.saw_only_moves
            hides_decay = watch.saw_decay and not names_its_decay(optimizer)
            self.needs_one_model |= self.has_bounded or hides_decay or state != read_state()
        elif not self._step_in_one_pass():
            with self._serving_script(step_sharded, nullcontext):
                yield
        if self.could_stream and not self._has_stepped:
            self._has_stepped = True
            self.needs_one_model |= not is_elementwise(optimizer) and holds_weights(
                optimizer, weights
            )
        self.needs_one_model |= self.could_stream and not may_stream(optimizer)

    @contextmanager
    def _serving_script(
        self, step_sharded: Callable[[], bool], trusting: Callable[[], AbstractContextManager[None]]
    ) -> Iterator[None]:
        optimizer = self.schedule.optimizer

        def take() -> bool:
            if not is_elementwise(optimizer):
                self.sharding.decline()
                return False
            self.edits.compare(self.gradients.parameters)
            with trusting():
                has_stepped = step_sharded() or native.step(optimizer, matching=self._matching)
            if has_stepped and self._matching:
                self._matching.stepped.add(id(optimizer))
            return has_stepped

        with ExitStack() as serving:
            if self.script_steps and self._matching:
                serving.enter_context(self._matching.around_steps(optimizer))
            if self.script_steps and (self.sharding.group or native.may_serve(optimizer)):
                serving.enter_context(self._scripts_step.taken_by(take, self.sharding.decline))
            yield

    def count(self, progress: Progress, tally: Tally, accumulation: float) -> None:
        """Moves the schedule and the counts of samples on by a step."""
        each = tally.micro_batches / self.workers
        own = accumulation * self.counted
        self._advance_schedule(progress, tally, own if tally.more else min(each, own))
        progress.extra_seen += round(tally.count * max(1 - own / each, 0.0)) * (self.counted < 1)
        progress.samples += round(tally.samples)
        progress.samples_seen += round(tally.count)

    def _advance_schedule(self, progress: Progress, tally: Tally, accumulation: float) -> None:
        """It counts in the batch that it was written for, whatever a resume has made of that."""
        progress.schedule_batch = progress.schedule_batch or self.schedule.own_batch
        progress.schedule_workers = progress.schedule_workers or self.workers
        scale = self.schedule.own_batch / progress.schedule_batch
        batches = accumulation / self.own_accumulation * scale
        # After smaller batches, an epoch's rest may come as several short micro-batches.
        ends_ragged = not tally.more and round(progress.batches_seen, 4) % 1
        if (scale != 1 or ends_ragged) and self.schedule.batch_is_in_samples:
            batches = tally.samples * self.counted / progress.schedule_batch
        self.schedule.follow(progress)
        before = progress.own_steps
        progress.batches_seen += batches
        if not tally.more:  # In a plain loop, an epoch's short last step is a step.
            progress.batches_seen = math.ceil(round(progress.batches_seen, 4))
        was_resized = (scale, progress.first_scale, progress.first_offset) != (1, 1, 0)
        steps = progress.own_steps - before
        progress.rate_cuts = self.schedule.advance(steps, progress.rate_cuts, was_resized)

    def within(self, goal: "Goal", progress: Progress, setting: Setting) -> Setting:
        """Cuts the last step short, to end where the owner's own batches would."""
        if goal.max_steps:
            # It counts the schedule's batches, which after a resume may not be the present ones.
            each = (progress.schedule_batch or self.schedule.own_batch) / self.schedule.own_batch
            steps_left = (goal.max_steps - progress.batches_seen) * each
            most = math.ceil(round(steps_left * self.own_accumulation, 2))
            if 0 < most < setting.accumulation:
                setting = msgspec.structs.replace(setting, accumulation=most)
        max_samples = goal.max_samples
        batch = self.schedule.own_batch if self.schedule.batch_is_in_samples else None
        if batch is None and progress.batches_seen:
            batch = round(progress.samples / progress.batches_seen)
        if not max_samples or not batch:
            return setting
        left = max(1, math.ceil((max_samples - progress.samples) / batch))
        accumulation = min(setting.accumulation, left * self.own_accumulation)
        return msgspec.structs.replace(setting, accumulation=accumulation)


def smooth_loss(progress: Progress, loss: float, micro_batches_each: float) -> None:
    kept = LOSS_DECAY**micro_batches_each
    progress.loss_sum = kept * progress.loss_sum + (1 - kept) * loss
    progress.loss_weight = kept * progress.loss_weight + (1 - kept)


@dataclass(frozen=True)
class Goal:
    """The job ends at whichever comes first."""

    target_loss: float | None
    max_samples: int | None
    epochs: int | None
    stops_at_target: bool
    # In the owner's own batches.
    max_steps: int | None = None

    @property
    def script_judges(self) -> bool:
        return self.target_loss is not None and not self.stops_at_target

    def reached_target(self, progress: Progress) -> bool:
        """By the training loss, which says nothing of a target that the script judges."""
        if self.target_loss is None or self.script_judges:
            return False
        if progress.loss_weight < SETTLED_LOSS_WEIGHT:
            return False
        return progress.loss_sum / progress.loss_weight <= self.target_loss

    def met(self, progress: Progress) -> bool:
        return (
            self.reached_target(progress)
            or progress.samples >= (self.max_samples or math.inf)
            or progress.own_steps >= (self.max_steps or math.inf)
            or progress.epoch >= (self.epochs or math.inf)
        )
