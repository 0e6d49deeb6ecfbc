"""One worker's side of a step, on the user's thread, whatever carries the exchange."""

import logging
import math
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import filterfalse, islice
from operator import attrgetter
from typing import Any, Generic

import msgspec
import numpy as np
import torch

from cotune.collective.core.statistics import contributors
from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.errors import InputError
from cotune.core.harm import Doubt, Terms
from cotune.core.jobs import JobSpec
from cotune.core.measurements import Signals
from cotune.core.terms import Limits
from cotune.torch.budget import StepBudget
from cotune.torch.checkpoint.optimizer_part import OptimizerPart
from cotune.torch.checkpoint.replicas import OWN_NAME, OptimizerReplica
from cotune.torch.checkpoint.shared_order import SharedOrder
from cotune.torch.checkpoint.state import TrainingState, refuse_differing_state
from cotune.torch.dealing import Deal
from cotune.torch.gauges import Gauges
from cotune.torch.generators import States, mix
from cotune.torch.mirroring import Mirror
from cotune.torch.pass_writes import PassWrites
from cotune.torch.source import Batch, Sizes, Source
from cotune.torch.tensors.buffers import Buffers, Offered, Value, refuse_differing
from cotune.torch.tensors.gradients import Gradients
from cotune.torch.tensors.memory import is_sharded, local
from cotune.torch.twins import room
from cotune.torch.update.caution import (
    churn_share,
    noise_share,
    note_step,
    pinned_share,
    runs_short,
)
from cotune.torch.update.churn import Churn
from cotune.torch.update.loss_scale import LossScale
from cotune.torch.update.second_pass import BEGINS
from cotune.torch.update.statistics import Statistics
from cotune.torch.update.tally import Tally, digits_agree, spread
from cotune.torch.update.target_watch import TargetWatch
from cotune.torch.update.travel import FEWEST_LEFT, Travel
from cotune.torch.update.updater import Goal, StepResult, Updater, Updating, smooth_loss
from cotune.worker.core.outliers import OutlierCheck
from cotune.worker.core.quotas import pod_shares
from cotune.worker.trainer import Assignment, Blob, Commit, Contribution

NO_BATCH = "the loader gave no batch"
_WRITES = "its passes write to the weights"
_ENDED_ALONE = "some ranks ended the training, or exited, while others went on"

_log = logging.getLogger(__name__)


class Offer(msgspec.Struct, omit_defaults=True):
    """What one worker gives to all."""

    buffers: Offered
    next_opening: States
    # At the start, a digest of data that the script may have left unsplit.
    doubted: int | None = None
    seed: int = 0
    # At the start, the order that all ranks stride through, if its giver knows of one.
    order: int = 0

    def pack(self) -> bytes:
        is_empty = not (self.buffers or self.next_opening or self.seed) and self.doubted is None
        return b"" if is_empty else msgspec.msgpack.encode(self)

    @classmethod
    def unpack(cls, packed: bytes) -> "Offer":
        return msgspec.msgpack.decode(packed, type=cls) if packed else cls({}, {})

    @classmethod
    def of(cls, commit: Commit) -> "Offer":
        offer = cls.unpack(commit.offer)
        offer.next_opening = cls.unpack(commit.leads_word).next_opening or offer.next_opening
        return offer


@dataclass
class Learner(Generic[Batch]):
    rank: int
    workers: int
    batches: Source[Batch]
    resizer: Sizes
    gradients: Gradients
    buffers: Buffers
    loss_scale: LossScale
    outliers: OutlierCheck
    optimizer_part: OptimizerPart
    updater: Updater
    state: TrainingState
    goal: Goal
    terms: Terms = field(default=Terms(pods=1))
    # What the script has reported since the last step.
    held_out_loss: float | None = None
    stop_requested: bool = False
    # This rank's script says that the target is reached.
    claims_target: bool = False
    # It judged the latest weights, which a load had put in their average's place.
    claims_by_latest: bool = False
    # The budget is spent, and an empty round is to carry the script's word on the last step.
    _awaits_word: bool = False
    # A skipped step moves the schedule and the owner's count of steps, as under a stock trainer.
    counts_skipped: bool = False
    # A trainer's hooks may change the data before an epoch, so only its first step opens it.
    hooks_open_epochs: bool = False
    # Another library's loop makes the passes, and takes them back.
    is_hosted: bool = False
    # This process is a worker's twin, which makes another rank's passes and nothing else.
    is_twin: bool = False
    # What this step's passes have heard from all ranks. A twin cannot ask, and gets its worker's.
    heard: dict[object, Any] = field(default_factory=dict)
    # A rank that ends the job alone must not pass for one with no batch.
    ends_together: bool = False
    # The job may come to code its sums, so its exact steps count towards its churn too.
    could_code: bool = False
    # If it is pinned: the bits that this allows a value, over all of its steps.
    pinned_bits: float | None = None
    # The harm that its drift is held to, if it minds that.
    allowance: float = 0.0
    # The harm against which it buys bits: that, or else one that a late decay would leave for good.
    bits_allowance: float = 0.0
    # Nothing says that its rate will never fall.
    may_decay: bool = False
    travel: Travel = field(init=False)
    # The owner's steps in all, if that is known.
    _length: float = math.inf
    target_watch: TargetWatch | None = None
    statistics: Statistics = field(init=False)
    _churn: Churn = field(init=False)
    # The next batch is so short that what a coder still owes would swamp its gradient.
    _runs_short: bool = False
    assignment: Assignment = field(init=False)
    # Of all workers, in the step that began last.
    micro_batches: int = 0
    # Of the weights as a summed step's commit began, if they were hashed then.
    voted_digest: int = 0
    _step_is_open: bool = False
    # As a twinned step began.
    _queued_s: float = 0.0
    # Something was not finite in the step before.
    _was_spoiled: bool = False
    _large_state: dict[str, int] = field(default_factory=dict)
    _budget: StepBudget = field(init=False)
    pass_writes: PassWrites = field(default_factory=PassWrites)
    mirror: Mirror = field(init=False)
    # The state of PyTorch's global generator as the script began its loop.
    origin: bytes = b""
    replica: OptimizerReplica = field(init=False)
    # A digest of the data and its order as the job began, if this process was there.
    first_data: int = 0
    # The step after which the generation began.
    _opened_at: int = 0
    gauges: Gauges = field(default_factory=Gauges)

    def __post_init__(self) -> None:
        self.state.own["data"], self.state.resize_data = self.batches, self.batches.resized
        self.state.finish_data = self.batches.finished
        self.assignment = Assignment(tuple(range(self.workers)))
        optimizer = self.updater.schedule.optimizer
        self.replica = OptimizerReplica(
            optimizer, self.state.optimizer_state, self.workers, self.state.slices.place
        )
        self.state.own[OWN_NAME] = self.replica
        self._order = SharedOrder(self.batches.order, lambda: self.assignment.is_latecomer)
        self.state.own["order"] = self._order
        weights = *self.gradients.parameters, *self.gradients.frozen
        self.loss_scale.has_fp16 = any(each.dtype == torch.float16 for each in weights)
        self._churn = Churn(self.gradients.parameters)
        self.travel = Travel(self.gradients.parameters, optimizer)
        self._forget_statistics()
        self.mirror = Mirror(
            self.rank, self.batches, self.buffers, lambda: self.statistics.sample()
        )
        self.aim_for(self.goal)

    def aim_for(self, goal: Goal) -> None:
        """Before any restore, which puts `max_steps` into the batches that the job counts in."""
        self.goal, self._budget = goal, StepBudget(goal.max_steps, self.updater.schedule.own_batch)
        self.state.own["budget"], self.state.target = self._budget, self._target
        self.state.average.is_judged = goal.script_judges

    @property
    def reached_target(self) -> bool:
        """By the state alone, so that every rank that holds it says the same."""
        return self.state.progress.target_claimed or self.goal.reached_target(self.state.progress)

    @property
    def _target(self) -> float:
        return math.inf if self.goal.target_loss is None else self.goal.target_loss

    @property
    def noise_share(self) -> float:
        if self._runs_short or self.updater.edits.are_seen:
            return 0.0
        progress, pinned = self.state.progress, self.pinned_bits
        by_loss = noise_share(progress) if pinned is None else pinned_share(progress, pinned)
        return min(by_loss, churn_share(progress.churn, self._churn.untold))

    @property
    def bought_bits(self) -> float:
        return self.state.progress.drift.bought_bits if self.bits_allowance else 0.0

    @property
    def has_ended(self) -> bool:
        return self.state.progress.finished and not self._awaits_word

    @property
    def asks_to_stop(self) -> bool:
        return self.stop_requested or self.claims_target

    @property
    def leads(self) -> bool:
        return self.rank == self.assignment.participants[0]

    def claim_target(self) -> None:
        """For the weights that the model holds."""
        if not self.claims_target:
            self.claims_by_latest = bool(self.state.average.kept("average"))
        self.claims_target = True

    def restore(self, shards: Sequence[Blob]) -> Any:
        """Returns what the shards hold for a streaming pod, if anything."""
        self.buffers.catch_up()
        self.take_buffers_back()
        left, stream = self.state.progress, self.state.load(shards)
        progress = self.state.progress
        self._count_budget()
        if progress.step != left.step:
            self.travel.start_over()
        if progress.step and not progress.scales_means:
            self.loss_scale.adapt_to_means(progress.samples_seen / progress.step / self.workers)
            progress.scales_means = True
        stays_reached = False
        if progress.claimed_loss is not None:  # It trains on only towards a lower target.
            stays_reached = progress.target_claimed and progress.claimed_loss <= self._target
            progress.target_claimed = stays_reached
        progress.finished = stays_reached or self.goal.met(progress) or progress.stopping == "ended"
        self.state.require_known_count()
        if not (progress.finished or stream):
            self.state.average.show("latest")
        if self.leads and progress.step:
            news = "has already finished" if progress.finished else "resumes"
            _log.warning("the job %s, from its state after step %d", news, progress.own_steps)
        # The script will not ask again, so a stop lapses only with the steps that it rests on.
        self.stop_requested &= progress.step >= left.step
        if (progress.step, progress.loss_sum) != (left.step, left.loss_sum):
            self._drop_judgement()
        self.stop_requested |= progress.stopping in ("stopped", "ended")
        self.claims_target |= progress.stopping.startswith("reached")
        self.claims_by_latest |= progress.stopping == "reached by latest"
        progress.stopping = ""
        self._step_is_open = self._awaits_word = False
        self.forget()
        return stream

    def _count_budget(self) -> None:
        max_steps = self._budget.in_batches_of(self.state.progress.schedule_batch)
        self.goal = replace(self.goal, max_steps=max_steps)

    def _drop_judgement(self) -> None:
        """The script has not judged the weights that the model holds now."""
        if self.claims_target and not self.state.progress.target_claimed:
            words = "rank %d met the target with weights that the job has left, so it trains on"
            _log.warning(words, self.rank)
        self.held_out_loss, self.claims_target, self.claims_by_latest = None, False, False

    def resume(self) -> None:
        """Drops the step under way, and stands as a worker that has restored this state."""
        self.take_buffers_back()
        self.batches.rewind()
        self.forget()

    def take_buffers_back(self) -> None:
        self.mirror.end_pass()
        if self._step_is_open:
            self.buffers.undo()

    def forget(self) -> None:
        """Drops what no checkpoint holds, and so may differ between workers."""
        self.updater.reset()
        self.resizer.forget()
        self.pass_writes.tries = 0
        self._forget_statistics()

    def begin(self, setting: Setting, halved: bool, by_tiles: bool) -> int:
        """Returns this worker's micro-batches."""
        assignment, accumulation = self.assignment, setting.accumulation
        if assignment.share(accumulation) > 1:  # The job's last step is cut short.
            quotas = assignment.cut(accumulation, setting.kind.pods_differ).quotas
            assignment = msgspec.structs.replace(assignment, quotas=quotas, sizes=())
        extra = 0 if assignment.quotas else self._extra_micro_batches(setting)
        self.updater.counted = accumulation / (accumulation + extra)
        self.updater.share = assignment.share(accumulation) / self.updater.counted
        self.resizer.begin(assignment.sizes, self.state.progress.step)
        self.seek(assignment)
        self.mirror.begin(assignment, self.state.progress.epoch, self.state.progress.position)
        self.micro_batches = assignment.micro_batches(accumulation) + extra * self.workers
        self.gradients.begin(halved, by_tiles)
        self.buffers.begin()
        # Every save checks this too, but the first may be minutes away.
        is_due = self.workers > 1 and self.state.progress.step.bit_count() == 1
        self._large_state = self.state.too_large() if is_due else {}
        self._step_is_open, self.voted_digest = True, 0
        self._queued_s = room.queued_s() if assignment.twinned and not self.is_twin else 0.0
        self.heard = self.heard if self.is_twin else {}
        return sum(
            assignment.quota(it, accumulation) + extra for it in assignment.places(self.rank)
        )

    def _extra_micro_batches(self, setting: Setting) -> int:
        """Spread evenly over the steps by their numbers, so that a restart changes nothing."""
        pods, step = len(set(self.assignment.pods)) or self.workers, self.state.progress.step
        each_step = self.terms._replace(pods=pods).make_up(setting) * setting.accumulation
        return int((step + 1) * each_step) - int(step * each_step)

    def account(
        self, count: float, loss: float, micro_batches: int, samples: int
    ) -> tuple[Tally, Offer]:
        """All of this worker's part in a step that is not about its gradient."""
        if not (micro_batches or self.state.progress.finished):
            self.batches.keep_pace(self.state.progress.position, self.micro_batches)
        more = self.batches.more
        changes = self.mirror.offer_buffers() if self.workers > 1 else {}
        self.mirror.look_for_memory()
        if self.mirror.weights is not None:
            self.voted_digest = self.voted_digest or self.state.digest()
            if self.voted_digest != self.mirror.weights:
                if self.is_hosted:  # It may have no copy to go back to.
                    raise InputError(f"mirror=True is not supported: {_WRITES}")
                self.mirror.refuse(_WRITES)
        ends = self.ends_together and self.state.progress.finished
        alike = ends, self.batches.fingerprint, self.buffers.too_large(), self._large_state
        # Only a sum shows whether all ranks end. And no later step could carry another pod's word.
        is_last_word = self._awaits_word and self.state.progress.finished
        self.mirror.objects |= self.mirror.is_on and (ends or is_last_word)
        # Nor could one give back what that pod judged just before the pods united.
        self.mirror.objects |= self.mirror.is_on and bool(self.state.average.kept("average"))
        objects = self.mirror.objects or self.resizer.objects
        votes = more, self.asks_to_stop, self.claims_target, objects
        sums = count, loss, micro_batches, samples
        tally = Tally(*sums, *votes, self.claims_by_latest, spread(mix(*alike)))
        return tally, Offer(changes, {} if more else self.batches.offer())

    def contribute(
        self,
        count: float,
        loss: float,
        micro_batches: int,
        samples: int,
        started: float,
        setting: Setting,
        are_finite: Mapping[int, bool],
    ) -> Contribution:
        """`are_finite` is of the losses of its micro-batches, by their numbers."""
        tally, offer = self.account(count, loss, micro_batches, samples)
        self.state.confirm_recipe()
        if setting.form and micro_batches:
            self._runs_short = runs_short(self.batches.next_samples, samples, micro_batches)
        compute_s = self.resizer.compute_s = time.perf_counter() - started
        # Before the exchange, so that a codec's residual is never in another step's scale.
        self.gradients.end(unscale=1 / self.loss_scale.value)
        step = self.state.progress.step + 1
        norm, norm_sketch = self.gradients.survey_local(setting, step)
        finite = math.isfinite(loss) and math.isfinite(norm)
        parts = self.mirror.parts(count * finite, norm, 1 / self.loss_scale.value)
        # The check remembers the last that it measures, which must be this rank's own.
        measure = partial(self.outliers.measure, baseline := self.state.progress.gradient_baseline)
        sizes = [
            measure(it.norm, it.count) for it in sorted(parts, key=attrgetter("is_own", "norm"))
        ]
        if not any(it.is_own for it in parts):
            measure(0.0, 0.0)
        # A faulty worker's replicas are no peers of it, so a plain sum must judge this step.
        self.mirror.objects |= self.mirror.is_on and self.outliers.leaps(baseline, sizes)
        sound, spoiled = (int(count > 0), ()) if finite else self._shares(are_finite)
        tally = msgspec.structs.replace(
            tally,
            objections=tally.objections or self.mirror.objects,
            sizes=np.array(sizes, np.float32).sum(0),
            sketch=self.statistics.sketch(parts, step, setting.kind.pods_differ),
            norm_sketch=norm_sketch,
            replica=self.replica.vote(step - 1 - self._opened_at, self.assignment.is_latecomer),
            order=spread(self.batches.order),
            written=spread(mix(self.buffers.unshared_writes())),
            churn=np.array([self._churn.untold], np.float32),
            edits=np.array([self.updater.edits.has_turned], np.float32),
            verdicts=np.array([sound, len(spoiled)], np.float32),
            draws=self.batches.comparison.vote(),
            used=self.gradients.used,
        )
        # A busy rank gives the buffers, but the next epoch's order is still the lead's.
        gives_order = self.mirror.is_on if micro_batches else self.batches.is_used_up
        word = Offer({}, offer.next_opening).pack() if self.leads and gives_order else b""
        offer.next_opening = {} if self.mirror.is_on else offer.next_opening  # All pods' are equal.
        return Contribution(
            *(tally.pack(), finite, compute_s, offer.pack() if micro_batches else None),
            load=self.resizer.load,
            leads_word=word,
            needs_all=self.asks_to_stop or self.mirror.objects,
            offers_for=self.mirror.first_place,
            spoiled_places=spoiled if self.mirror.is_on else (),
        )

    def _shares(self, are_finite: Mapping[int, bool]) -> tuple[int, tuple[int, ...]]:
        """Of a sum that is not finite: how many ranks' batches in it were sound, and whose not.

        This worker may have made the passes of ranks that are absent, resting or mirrored.
        """
        turns = islice(self.batches.deal.turns(self.rank), max(are_finite, default=-1) + 1)
        owners = {own: number % self.workers for own, (number, _) in enumerate(turns)}
        ranks = {number: owners.get(number, self.rank) for number in are_finite}
        spoiled = {ranks[number] for number, is_so in are_finite.items() if not is_so}
        if not spoiled:  # Only a gradient was not finite, and the sum does not show whose.
            return 0, (self.rank,)
        return len({*ranks.values()} - spoiled), tuple(sorted(spoiled))

    def heed(self, spec: JobSpec) -> None:
        """Keeps the checks that the job's terms call for. All workers change them at one step."""
        limits, is_spread = Limits.of(spec), self.workers > 1
        self.could_code = limits.opens_coder
        if spec.mode == "full":  # One worker can stray only by its batch.
            heeded = limits.heeded if is_spread else limits.heeded & {Doubt.STALLED}
            self.updater.premises.heeded = heeded
        self.allowance = spec.terms.allowance * (is_spread and spec.must_mind_drift)
        is_unasked = not (spec.finite or limits.is_pinned) and limits.min_bits is None
        may_keep_harm = self.may_decay and is_unasked and is_spread and spec.mode == "full"
        self.bits_allowance = self.allowance or spec.terms.allowance * may_keep_harm
        self._length = spec.length or math.inf
        if self.terms.extra_training:
            self.terms = spec.terms

    @property
    def _pods(self) -> Sequence[int]:
        return self.assignment.pods or range(self.workers)

    @property
    def pod_shares(self) -> dict[int, float]:
        return pod_shares(self.assignment.participants, self.assignment.quotas, self._pods)

    def read(self, commit: Commit, setting: Setting) -> tuple[Tally, Offer]:
        return Tally.unpack(commit.tally, setting), Offer.of(commit)

    def apply(self, commit: Commit, setting: Setting) -> Updating[tuple[StepResult, Signals]]:
        """Moves the model by the sum of all workers' gradients, or skips the step."""
        tally, offer = self.read(commit, setting)
        result = self.skipped_step(setting, commit.non_finite_ranks)
        workers, average = len(commit.ranks or self.assignment.participants), self.state.average
        if self.some_have_ended(tally, workers):
            return self.refuse_lone_end(result)
        self.check_agreement(tally, offer, workers)
        if tally.micro_batches and not digits_agree(tally.written, workers):
            return self.redo_with_broadcast(result)
        self.state.progress.churn += float(tally.churn.sum()) / workers
        self._churn.untold, minds_churn = 0.0, self.could_code or bool(setting.form)
        self.updater.edits.has_turned |= bool(tally.edits.any())
        average.notice_writes()
        if tally.reached_by_latest:
            average.drop("average")
        if tally.count > 0 and not commit.non_finite_ranks:
            # No shard could hold a second set of sliced weights.
            if tally.reached and not (average.kept("average") or self.state.slices.count):
                weights = self.gradients.parameters
                average.keep({it: it.data.to(torch.float32, copy=True) for it in weights})
            self.estimate_noise(tally)
            self.updater.lookahead.watch(tally.norm_sketch)
            with self.replica.over_update(), self._churn.over_update(minds_churn):
                result = yield from self.updater.update(self.state.progress, tally, result)
        if tally.reached and average.kept("average"):  # It ends with the model that was judged.
            average.show("average")
            self.buffers.undo()
            offer.buffers = {}
        average.drop("average")
        return self.conclude(result, tally, offer)

    def redo_with_broadcast(self, skipped: StepResult) -> tuple[StepResult, Signals]:
        """Ranks began the step with different buffers, where DDP would have given the lead's."""
        aborted = self._abort(skipped)
        self.buffers.begin_broadcasts()
        return aborted

    def redo_uneven(
        self, commit: Commit, setting: Setting, is_matched: bool
    ) -> tuple[StepResult, Signals] | None:
        """If other numbers of passes than the owner's may have left the wrong weights."""
        ranks, quota = self.assignment.participants, self.assignment.quota
        if self.mirror.is_on and Tally.unpack(commit.tally, setting).objections:
            # Such a host sends its gradient again, and so first copies what its passes wrote.
            if not (keeps_writes := self.is_hosted and self.updater.script_steps):
                self.mirror.take_back()
            return self._abort(self.skipped_step(setting, ()), keeps_writes)
        if is_matched:
            self.pass_writes.tries = 0
            return None
        is_uneven = not self.is_hosted and len({quota(rank, 0) for rank in ranks}) > 1
        is_redone = is_uneven and self.pass_writes.try_again()
        return self._abort(self.skipped_step(setting, ())) if is_redone else None

    def refuse_lone_end(self, skipped: StepResult) -> tuple[StepResult, Signals]:
        self.state.refusal = InputError(_ENDED_ALONE)
        self.state.progress.finished = self.stop_requested = False
        return self._abort(skipped)

    def _abort(self, skipped: StepResult, keeps_writes: bool = False) -> tuple[StepResult, Signals]:
        self.pass_writes.take_back()  # Before the step's hash is taken.
        if not keeps_writes:
            self.buffers.undo()
        self.batches.rewind()
        self._step_is_open = False
        signals = Signals(None, own_steps=self.state.progress.batches_seen)
        return replace(skipped, outcome="aborted", non_finite_ranks=()), signals

    def some_have_ended(self, tally: Tally, workers: int) -> bool:
        is_split = self.ends_together and 0 < tally.stop < workers
        return is_split and not digits_agree(tally.fingerprint, workers)

    def check_agreement(self, tally: Tally, offer: Offer, workers: int) -> None:
        """Of the workers in this tally, on what they must hold alike but cannot send."""
        if len(tally.replica):
            self.replica.check_votes(tally.replica)
        if len(tally.order) and workers > 1:
            self._order.observe(digits_agree(tally.order, workers))
        elif len(tally.order) and self.workers > 1:
            self._order.assume()
        if len(tally.draws):
            self.batches.comparison.count(tally.draws, workers)
        if not digits_agree(tally.fingerprint, workers):
            unsent = [
                str(name)
                for name, value in offer.buffers.items()
                if isinstance(value, Value) and value.data is None
            ]
            names = unsent or self.buffers.too_large()
            if self._large_state and not names:
                self.state.refusal = refuse_differing_state(self._large_state)
                return
            raise refuse_differing(names) if names else InputError(self.batches.disagreement)

    def skipped_step(self, setting: Setting, non_finite_ranks: tuple[int, ...]) -> StepResult:
        """The result of the step under way, unless an update is made."""
        at = self.state.progress
        counts = at.step + 1, setting, at.epoch, at.samples_seen
        return StepResult("skipped", *counts, non_finite_ranks=non_finite_ranks)

    def conclude(
        self, result: StepResult, tally: Tally, offer: Offer
    ) -> tuple[StepResult, Signals]:
        """Moves all but the weights past the step, by the whole job's tally."""
        progress, setting = self.state.progress, result.setting
        if not tally.micro_batches and progress.position == 0 and not progress.finished:
            raise InputError(NO_BATCH)
        self._step_is_open = False
        self.batches.step_done()
        self.resizer.conclude(tally.objections, epoch_ends=not tally.more)
        progress.step, progress.scales_means = progress.step + 1, True
        if result.applied:
            self.buffers.adopt(offer.buffers)
        elif tally.micro_batches:
            self.buffers.skip(offer.buffers, self.workers == 1, keeps=not setting.kind.pods_differ)
        else:
            self.buffers.undo()
        if tally.count > 0:
            self.loss_scale.update(overflowed=bool(result.non_finite_ranks))
        accumulation = setting.accumulation * self.updater.share
        if result.applied or (self.counts_skipped and tally.micro_batches):
            self.updater.count(progress, tally, accumulation)
        if result.applied:
            progress.rate_batch = float(self.updater.ramped(progress, setting))
            smooth_loss(progress, result.loss, tally.micro_batches / self.workers)
            note_step(progress, result.loss, result.grad_norm)
            if self.allowance:
                given = self.allowance, setting.kind.pods_differ
                self.travel.observe(tally.count / len(self.pod_shares), *given)
                has_risen = progress.risen_loss.observe(result.loss, *given)
                self.updater.premises.note(Doubt.RISEN_LOSS, has_risen)
            if not setting.kind.pods_differ:
                progress.drift.rest(progress.step)
            clipped = min(result.grad_norm, self.updater.max_grad_norm or math.inf)
            progress.spikes.observe(result.loss, result.lr, clipped)
            self._look_for_outliers(tally)
            self._watch_target(result)
            result = replace(result, samples_seen=progress.samples_seen)
        if not progress.finished:
            self.batches.adopt(offer.next_opening)
            progress.pass_data(self.batches.span(accumulation), epoch_ends=not tally.more)
        was_finished = progress.finished
        progress.target_claimed = bool(tally.reached) or (was_finished and progress.target_claimed)
        if tally.reached:
            progress.claimed_loss = self._target
        progress.finished = bool(tally.stop) or progress.target_claimed or self.goal.met(progress)
        self._awaits_word = self.goal.script_judges and not (was_finished or tally.stop)
        signals = self._signals(result, tally)
        unproven = progress.spikes.owed > 0 or progress.gradient_baseline.owed > 0
        unproven |= signals.ends_sound and signals.loss is None and not progress.finished
        signals = msgspec.structs.replace(
            signals, unproven=unproven, dropped_distances=progress.dropped_distances
        )
        self._was_spoiled = bool(result.non_finite_ranks) or math.isinf(result.grad_norm)
        return result, signals

    def _watch_target(self, result: StepResult) -> None:
        if not (watch := self.target_watch):
            return
        progress, updater, setting = self.state.progress, self.updater, result.setting
        batches, again = progress.first_batches, progress.second_pass
        training_loss = progress.loss_sum / progress.loss_weight
        watch.observe(batches, result.lr, training_loss, self.held_out_loss)
        strays = setting.can_harm or setting.accumulation != updater.own_accumulation
        begins = updater.may_pass_again and again.observe(batches, updater.schedule.used, strays)
        if begins and self.leads:
            _log.warning(BEGINS, progress.own_steps)
        # Rounding to 16 bits is given up only on the held-out loss's own word.
        may_blame = strays or (watch.is_held_out and setting.bits < FULL_BITS)
        must_leave = (watch.has_stalled and may_blame) or (strays and again.began_at <= batches)
        updater.premises.note(Doubt.STALLED, must_leave)

    def _look_for_outliers(self, tally: Tally) -> None:
        progress = self.state.progress
        if self.outliers.judge(progress.gradient_baseline, tally.sizes.tolist(), tally.count):
            _log.warning("in step %d, %s", progress.step, self.outliers.finding)

    def estimate_noise(self, tally: Tally) -> None:
        in_counts = self.statistics.noise_scale(tally.sketch)
        if in_counts is not None:
            one_micro_batch_each = tally.count / tally.micro_batches * self.workers
            self.state.progress.noise_scale = in_counts / one_micro_batch_each

    def _signals(self, result: StepResult, tally: Tally) -> Signals:
        own_steps = self.state.progress.batches_seen
        if math.isinf(result.grad_norm):
            return Signals(math.nan, own_steps=own_steps)
        if result.non_finite_ranks or not result.applied:
            # A loss tells the step loop that this skip is no sign of divergence.
            routine = self.loss_scale.can_shrink and tally.count > 0 and math.isfinite(tally.loss)
            loss = tally.loss / tally.count if routine else None
            return Signals(loss, own_steps=own_steps, ends_sound=self._ends_sound(result, tally))
        held_out_loss, self.held_out_loss = self.held_out_loss, None
        is_cleared = self.travel.allows_streaming if self.allowance else None
        is_late = self._length - own_steps <= FEWEST_LEFT and not result.setting.kind.pods_differ
        edits = self.updater.edits
        is_cleared = is_cleared and not (edits.are_odd or edits.has_added or is_late)
        return Signals(
            loss=result.loss,
            noise_scale=self.state.progress.noise_scale,
            learning_rate=None if math.isnan(result.lr) else result.lr,
            own_steps=own_steps,
            rate_has_fallen=self.state.progress.rate_has_fallen,
            counts_steps=self.state.progress.counts_steps,
            held_out_loss=held_out_loss,
            cleared_pods=None if is_cleared is None else is_cleared * len(set(self._pods)),
            bought_bits=self.bought_bits,
            needed_bits=self.bought_bits and self.state.progress.drift.needed_bits,
            queued_s=max(room.queued_s() - self._queued_s, 0.0) if self.assignment.twinned else 0.0,
        )

    def _ends_sound(self, result: StepResult, tally: Tally) -> bool:
        """Whether the weights need no later step to show that the data spoiled this one."""
        has_loss = math.isfinite(tally.loss)
        if not ((self.state.progress.finished or has_loss) and result.non_finite_ranks):
            return False
        # Streaming pods send each other no verdicts.
        by_workers = contributors(tally.sketch), len(result.non_finite_ranks)
        sound, spoiled = tally.verdicts.tolist() or by_workers
        is_witnessed = result.applied or sound > 0
        # With no other batch to compare, the weights have as much for them as any last step's.
        is_one_off = (has_loss or spoiled == 1) and not self._was_spoiled
        weights = self.gradients.parameters
        return (is_witnessed or is_one_off) and all(local(it).isfinite().all() for it in weights)

    def _forget_statistics(self) -> None:
        optimizer = self.updater.schedule.optimizer
        self.statistics = Statistics(self.gradients, optimizer, self.updater.sharding.moment)

    def offer_start(self) -> bytes | None:
        if not self.leads:
            return None
        frozen, batches = filterfalse(is_sharded, self.gradients.frozen), self.batches
        buffers, seed = self.buffers.offer_all(frozen), mix(self.origin, self.state.stage)
        data = batches.offer(), batches.offer_doubted()
        return Offer(buffers, *data, seed, self._order.shared).pack()

    def adopt_start(self, packed: bytes) -> None:
        offer = Offer.unpack(packed)
        self._step_is_open, self._opened_at = False, self.state.progress.step
        self._order.require(offer.order)
        self.buffers.adopt_all(offer.buffers)
        self.batches.adopt(offer.next_opening)
        self.batches.compare_doubted(None if self.leads else offer.doubted)
        progress = self.state.progress
        progress.seed = progress.seed or offer.seed
        if progress.position or not (progress.step and self.hooks_open_epochs):
            self.seek()
        if not progress.step:
            self.first_data = mix(self.batches.fingerprint, self.batches.order)

    def seek(self, assignment: Assignment | None = None) -> None:
        progress = self.state.progress
        given = msgspec.structs.replace(assignment or self.assignment, sizes=self.resizer.sizes)
        self.batches.assign(Deal.of(given, self.rank, self.workers, progress.seed))
        progress.position = self.batches.seek(progress.epoch, progress.position)

    def offer_weights(self) -> None:
        shards = self.gradients.pod_shards
        if self.rank // shards == self.assignment.participants[0] // shards:
            self.gradients.offer_weights()
        else:
            np.copyto(self.gradients.local, 0)
