"""One worker's side of rounds of local steps, on the user's thread. docs/pytorch.md has more.

A pod hears of the others only when a round ends, and then of their steps in the round before. So it
goes by its own progress, and stops at the end of an epoch or of the job. A round in which no pod
takes a step *settles*: all then hold the same weights and progress, and only then does either end.
"""

import math
from copy import copy
from dataclasses import astuple, dataclass, fields, replace
from statistics import fmean
from typing import Any

import msgspec
import numpy as np

from cotune.collective.interface import Arrays, Buffers
from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.errors import InputError
from cotune.core.gradients import Floats
from cotune.core.measurements import Signals
from cotune.torch.changes import Changes, pull_share
from cotune.torch.learner import NO_BATCH, OTHER_DATA, Learner, Offer
from cotune.torch.reunion import Reunion
from cotune.torch.tally import DIGITS, Tally, digits_agree, spread
from cotune.torch.updates import StepResult, smooth_loss
from cotune.worker.trainer import Applied, Commit, Contribution, PodSeat, Sending


@dataclass
class _News:
    """What pods tell each other beside their changes. It is summed over workers."""

    # Of the steps whose changes are sent; a pod's head speaks for it.
    count: float = 0.0
    samples: float = 0.0
    # Of those that were applied.
    loss: float = 0.0
    loss_count: float = 0.0
    micro_batches: float = 0.0
    # The pod could apply none of them.
    spoiled: float = 0.0
    # Of each worker: the share of its last steps that it took before the mean had arrived.
    lateness: float = 0.0
    timed: float = 0.0
    # As of now, of each worker. `stepping`: it will take a step in this round.
    stepping: float = 0.0
    more: float = 0.0
    stop: float = 0.0
    reached: float = 0.0


class LocalSteps:
    """A round is `send`, then `apply` for each step while `stepping`, and then `merge`."""

    def __init__(self, learner: Learner[Any]) -> None:
        self._learner, gradients = learner, learner.gradients
        self.in_pod: Buffers = Arrays(gradients.shapes, gradients.local, gradients.total)
        self.reset()

    def reset(self) -> None:
        """After a restore, which gives all pods the same state."""
        self._reunion: Reunion | None = None
        self.changes: Changes | None = None
        self._settled = True
        # Some pod has said that the epoch or the job is over.
        self.closing = False
        # The most micro-batches that a worker has in this epoch; None until all have said.
        self._epoch_batches: float | None = None
        self._lengths_lie = self._spoiled = self._diverged = False
        self._unsent = _News()
        self._signals: list[Signals] = []
        self._bits, self._loss = FULL_BITS, math.nan
        # Of the job's micro-batches, in the steps since the last `send`.
        self._pod_share = 1.0
        # The same in all pods, or their changes would not all count alike.
        self._pull_share = pull_share(lateness=1.0)
        # After how many of this round's steps the pod took up the mean; the same of the last.
        self._pulled_after: int | None = None
        self._lateness: float | None = None
        self._learner.resting = False

    @property
    def apart(self) -> bool:
        """The pods' optimizers differ, and maybe their weights too."""
        return self._reunion is not None

    @property
    def arrays(self) -> Buffers:
        """What the whole job sums."""
        return self.changes or self.in_pod

    @property
    def stepping(self) -> bool:
        """The same throughout a pod, unlike `progress.finished`, which one rank may set."""
        learner = self._learner
        if self.closing or learner.goal.met(learner.state.progress) or self._batches_left <= 0:
            return False
        return self._setting.local_steps > max(1, len(self._signals))

    @property
    def _batches_left(self) -> float:
        done = self._learner.state.progress.position / self._learner.batches.span(1)
        return 0 if self._epoch_batches is None else float(np.ceil(self._epoch_batches - done))

    def send(self, setting: Setting, seat: PodSeat) -> Sending:
        learner, state = self._learner, self._learner.state
        self._setting, self._seat, self._signals = setting, seat, []
        self._pulled_after = None
        self._reunion = reunion = self._reunion or Reunion(learner)
        if setting.local_steps == 1 and self._settled:
            self.changes = None
            return reunion.send(setting.bits, seat.leads)
        reunion.parcel, self._bits = None, setting.bits if setting.local_steps > 1 else self._bits
        # What a codec left out of gradients does not belong among changes of the weights.
        self._residual_share = 0.0 if self.changes is None else 1.0
        self.changes = changes = self.changes or Changes(learner.gradients)
        learner.seek()
        state.progress.parted = True
        self._held = state.hold(changes.agreed_weights)
        state.agreed = state.agreed or self._held
        if not self._settled:
            changes.send(round(self._pod_share * seat.workers / len(seat.ranks), 9))
        self._pod_share = learner.shift.part_of(seat.ranks, setting.accumulation)
        offer = self._offer() if seat.leads and not self.stepping else None
        contribution = Contribution(self._tell(), True, 0.0, offer)
        bits = None if self._settled else self._bits
        return Sending(contribution, bits, self.stepping, alike=True)

    def apply(self, commit: Commit, setting: Setting) -> StepResult:
        """`commit` is the pod's. A step that it must skip counts, as the others take theirs.

        The script sees it as applied too, or whatever it counts would differ from pod to pod.
        """
        learner, progress = self._learner, self._learner.state.progress
        tally = Tally.unpack(commit.tally, setting.gradient_bits)
        result = learner.update(commit, tally, setting, len(self._seat.ranks))
        self._signals.append(signals := learner.signals(result, tally))
        self._note(tally, result, signals)
        if commit.crossed:
            self._pull()
        self._loss = result.loss if result.applied else self._loss
        has_stopped = learner.resting or (tally.stop and not tally.micro_batches)
        if not has_stopped and self._advance(tally, setting):
            result = replace(result, outcome="applied", loss=self._loss)
        # Empty steps keep this pod's script abreast of those that have yet to hear of the stop.
        learner.resting |= bool(tally.stop)
        progress.finished |= learner.goal.met(progress)
        return replace(result, samples_seen=progress.samples_seen)

    def merge(self, commit: Commit) -> Applied:
        learner, state, failed = self._learner, self._learner.state, bool(commit.non_finite_ranks)
        # Weights that are not finite stay so, and the lead must hear of it whichever pod has them.
        self._diverged |= failed
        if self.changes is None:
            assert self._reunion
            if not self._diverged and self._reunion.take(commit):
                self.reset()
            return self._applied(finished=False, share=1.0)
        news = self._hear(commit.tally)
        share = self._residual_share
        if not (self._settled or failed):
            share = self._pull_share if news.stepping else 1.0
            self._pull()
            self.changes.agree(self._seat.workers)
        if self._pulled_after:
            self._lateness = self._pulled_after / len(self._signals)
        if news.timed:
            self._pull_share = pull_share(news.lateness / news.timed)
        self._true_up(news)
        self._settled = not news.stepping
        if self._settled or failed:
            self.changes.settle()
        learner.target_claimed |= bool(news.reached)
        if learner.goal.stops_at_target and learner.reached_target:
            learner.target_claimed = self.closing = True
        self.closing |= bool(news.stop or not news.more)
        if news.stop:
            self._held.progress.stopping = "reached" if learner.target_claimed else "stopped"
        if self._settled:
            self._settle(news, commit.offer)
        else:
            learner.batches.adopt({})
        self._spoiled = bool(news.spoiled or (self._spoiled and not news.samples))
        return self._applied(self._settled and state.progress.finished, share)

    def _pull(self) -> None:
        if self.changes and not self._settled and self._pulled_after is None:
            self._pulled_after = len(self._signals)
            self.changes.pull(self._seat.workers, self._pull_share)

    def _applied(self, finished: bool, share: float) -> Applied:
        digest, reached = self._learner.state.digest(), self._learner.reached_target
        spoiled = self._spoiled or self._diverged
        signals = Signals(math.nan if self._diverged else None) if spoiled else self._mean_signals()
        return Applied(signals, digest, finished, reached, share, self.apart, spoiled)

    def _tell(self) -> Floats:
        learner, batches = self._learner, self._learner.batches
        news, self._unsent = self._unsent if self._seat.heads else _News(), _News()
        news.spoiled = float(news.spoiled > 0 and not news.loss_count)
        news.lateness, news.timed = self._lateness or 0.0, self._lateness is not None
        news.stepping, news.more = self.stepping, batches.more
        news.stop, news.reached = learner.stop_requested, learner.claims_target
        lengths = np.zeros(learner.workers)
        lengths[learner.rank] = math.inf if batches.per_epoch is None else batches.per_epoch
        assert self._reunion
        parts = astuple(news), spread(batches.fingerprint), lengths, self._reunion.fingerprints()
        return np.concatenate(parts, dtype=np.float32)

    def _hear(self, tally: Floats) -> _News:
        assert self._reunion
        ends = np.cumsum([len(fields(_News)), 2 * DIGITS, self._learner.workers])
        scalars, fingerprints, lengths, of_script = np.split(tally, ends)
        self._reunion.compare(of_script, self._seat.workers)
        if not digits_agree(fingerprints, self._seat.workers):
            raise InputError(OTHER_DATA)
        self._epoch_batches = math.inf if self._lengths_lie else float(lengths.max())
        return _News(*scalars.tolist())

    def _note(self, tally: Tally, result: StepResult, signals: Signals) -> None:
        news = self._unsent
        news.count += tally.count
        news.samples += tally.samples
        if result.applied:
            news.loss += tally.loss
            news.loss_count += tally.count
            news.micro_batches += tally.micro_batches
        elif tally.count and (signals.loss is None or math.isnan(signals.loss)):
            news.spoiled += 1

    def _advance(self, tally: Tally, setting: Setting) -> bool:
        """Takes the other pods to have done as much as this one, until `_true_up` knows better."""
        learner, progress, left = self._learner, self._learner.state.progress, self._batches_left
        scale = 1 / (self._pod_share or 1)
        accumulation = setting.accumulation * learner.updater.share
        whole = replace(tally, count=scale * tally.count, samples=scale * tally.samples)
        if left < math.inf:
            taken = min(left, accumulation) * learner.workers
            whole = replace(whole, micro_batches=taken, more=left > accumulation)
        else:
            whole = replace(whole, micro_batches=scale * tally.micro_batches)
        if whole.micro_batches:
            learner.updater.count(progress, whole, accumulation)
        progress.pass_data(learner.batches.span(accumulation), epoch_ends=False)
        return bool(whole.micro_batches)

    def _true_up(self, news: _News) -> None:
        state = self._learner.state
        assert state.agreed
        before, held, live = state.agreed.progress, self._held.progress, state.progress
        samples = before.samples + round(news.samples) - held.samples
        count = before.samples_seen + round(news.count) - held.samples_seen
        for progress in held, live:
            progress.samples += samples
            progress.samples_seen += count
            if news.loss_count:
                each = news.micro_batches / self._learner.workers
                smooth_loss(progress, news.loss / news.loss_count, each)
        state.agreed = self._held

    def _offer(self) -> bytes:
        learner = self._learner
        shared = Offer(learner.buffers.offer_all(), learner.batches.offer())
        return msgspec.msgpack.encode((shared.pack(), learner.state.pack_schedule()))

    def _settle(self, news: _News, offered: bytes) -> None:
        learner, state = self._learner, self._learner.state
        shared, schedule = msgspec.msgpack.decode(offered)
        offer, counted = Offer.unpack(shared), copy(state.progress)
        learner.buffers.adopt_all(offer.buffers)
        state.agreed = None
        state.load_schedule(schedule)
        progress = state.progress
        progress.samples, progress.samples_seen = counted.samples, counted.samples_seen
        progress.loss_sum, progress.loss_weight = counted.loss_sum, counted.loss_weight
        ended = bool(news.stop) or (learner.goal.stops_at_target and learner.target_claimed)
        if news.more and self._batches_left <= 0:
            self._lengths_lie, self._epoch_batches = True, math.inf
        elif not news.more and not (progress.finished and not progress.position):
            if not progress.position:
                raise InputError(NO_BATCH)
            learner.batches.adopt(offer.next_opening)
            progress.batches_seen = math.ceil(round(progress.batches_seen, 4))
            progress.pass_data(0, epoch_ends=True)
            if self._epoch_batches == math.inf:
                self._epoch_batches, self._lengths_lie = None, False
        progress.finished = ended or learner.goal.met(progress)
        progress.stopping, self.closing = "", False

    def _mean_signals(self) -> Signals:
        heard = [each for each in self._signals if each.loss is not None]
        losses = [each.loss for each in heard if each.loss is not None and math.isfinite(each.loss)]
        if not losses:
            return heard[-1] if heard else Signals(None)
        errors = dict(pair for each in heard for pair in each.codec_errors)
        return msgspec.structs.replace(
            heard[-1], loss=fmean(losses), codec_errors=tuple(errors.items())
        )
