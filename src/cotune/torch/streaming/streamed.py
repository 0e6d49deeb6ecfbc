"""One worker's side of streamed steps, on the user's thread. docs/streaming.md explains them.

Only weights and optimizer differ by pod. Every pod hears every other's tally before a step ends, so
the script sees the same loss, data position and end on all ranks, as under a sum.
"""

import logging
import math
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from itertools import chain
from typing import Any, cast

import msgspec
import numpy as np
import torch
from torch import Tensor

from cotune.codecs.streaming import Match, Piece, Stream, settling
from cotune.collective import cores
from cotune.core.configuration import Setting
from cotune.core.gradients import Floats
from cotune.core.harm import Doubt
from cotune.core.measurements import Signals
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.average import gain_at
from cotune.torch.checkpoint.pod_shards import Pods
from cotune.torch.generators import States
from cotune.torch.learner import Learner, Offer
from cotune.torch.streaming import buffer_deltas, pod_reports, resting, symptoms
from cotune.torch.streaming.bounds import BoundWatch
from cotune.torch.streaming.counts import Counts
from cotune.torch.streaming.metadata import UNCODED, apart, take_uncoded, uncoded, with_metadata
from cotune.torch.streaming.moments import Moments
from cotune.torch.streaming.norms import Mean, Norms, Summary, summarise
from cotune.torch.streaming.pod_reports import Heard, Readings, Update
from cotune.torch.streaming.weights import PodWeights
from cotune.torch.tensors.flat import Copy, copy_tensors
from cotune.torch.tensors.hashes import Glimpse, Hashed
from cotune.torch.tensors.memory import to_array
from cotune.torch.update.matching import Matching
from cotune.torch.update.optimizers import is_stock, keeps_one_moment
from cotune.torch.update.tally import Tally
from cotune.torch.update.updater import PodUpdate, StepResult, Updating
from cotune.worker.core.ballots import NO_DIGEST
from cotune.worker.core.quotas import pod_shares
from cotune.worker.trainer import Applied, Arrivals, Commit, Contribution, Sending

# The tallies of all such settings are laid out alike.
_ANY_STREAMING = Setting(1, 1, landing="split")
# So many roundings of a gradient to bfloat16 add under 1% to its size in noise.
_MOST_ROUNDINGS = 8

_log = logging.getLogger(__name__)


class _Counters(msgspec.Struct):
    """The same in all pods."""

    counts: Counts = msgspec.field(default_factory=Counts)
    norms: Norms = msgspec.field(default_factory=Norms)
    # The shares at which the pods' pseudo-gradients were earned; none once settled.
    shares: dict[int, float] = {}


class Streamed:
    """Its `update` comes between `vote` and `apply`, which lands the step."""

    def __init__(self, learner: Learner[Any], pod: int) -> None:
        self._learner, self._pod = learner, pod
        self._sharding = learner.updater.sharding
        self._weights: PodWeights | None = None
        # Of the weights that the script was shown last; and as it left them, if it wrote to them.
        self._digest = self._vote = 0
        # All pods share these, so no step may write to them. The digest is of its beginning.
        self._frozen, self._frozen_digest = Hashed(learner.gradients.frozen), 0
        parameters = learner.gradients.parameters
        self._drops_told = 0
        # Whether the script's passes write to the own weights. None until a step has shown that.
        self._passes_write: bool | None = None
        self._few, self._signs = Glimpse(parameters), 0
        # If they may: those weights before the step under way.
        self._unwritten: Floats | None = None
        self._bounds = BoundWatch(parameters)
        self._swings = symptoms.SwingingStatistics()
        self._idleness = symptoms.IdleTensors([each.numel() for each in parameters])
        saved = learner.state.pod_shards
        saved.pods, saved.unlanded = self._pods_apart, self._unlanded
        self._average = learner.state.average
        self._average.latest = self._latest
        self.reset()

    def reset(self) -> None:
        """Before a restore, and `load` after it. The model keeps the agreed weights."""
        self.drop_step()
        self._sharding.take_back()
        self._sharding.let_go()
        self._drop_weights()
        self._is_apart, self._counters = False, _Counters()
        parameters = self._learner.gradients.parameters
        self._match = Match(*(each.numel() for each in parameters))
        # The second is of the last update.
        self._moments, self._matching = Moments(parameters, self._pod), cast(Matching | None, None)
        # Of the step under way. It outlasts an abort, as another pod may have landed that step.
        self._update: Update | None = None
        # Of the step before, and of the step under way.
        self._last_readings = self._readings = Readings()
        # The script has written to weights that all pods must share.
        self._is_written = False
        # It has done so since the last step began, though a snapshot may have seen that first.
        self._has_taken_writes = False
        self._has_dropped = self.owes_settling = False
        # All pods have heard that one needs it, and so will take one pod's whole state.
        self._will_unite = False
        # The weights as the optimizer's last step left them, if it bounded them.
        self._bounded: Tensor | None = None
        # The last step was taken back, so its late pieces must not land.
        self._was_void = False
        # The machine was to share the update under way, and this worker has made all of it.
        self._has_stepped_alone = False

    def close(self) -> None:
        self._bounds.cancel()

    def open(self, setting: Setting) -> int:
        has_company = self._learner.assignment.has_company(self._learner.rank)
        self._learner.gradients.add_up_in_segment()
        passes = self._learner.begin(setting, halved=has_company, by_tiles=has_company)
        # One that stands in for lost workers must need no more memory than it did.
        stands_in = setting.accumulation == 1 and passes <= _MOST_ROUNDINGS
        self._learner.gradients.rounds_each_pass = stands_in
        return passes

    def start(self) -> None:
        """As a generation starts, once its `Sharding` has."""
        if (group := self._sharding.group) and self._weights:
            self._weights.take_over(group)
        elif group:
            group.takes_over()

    def begin(self) -> bool:
        self._bounds.close()
        self._started(self._sharding.unwritten())
        self._take_writes()
        is_written, self._has_taken_writes, weights = self._has_taken_writes, False, self._started()
        self._average.notice_writes()
        self._frozen_digest = self._frozen.digest()
        if self._passes_write is not False and weights.are_the_models:
            self._unwritten = weights.committed.values.copy()
        self._learner.updater.needs_one_model |= self._bounds.is_seen
        # Until the pods unite, only the weights that the script was shown are within its bound.
        if is_written or self._passes_write or not self._bounds.is_seen:
            weights.use_own()
        self._signs = self._few.signs_of_writes()
        self._vote = self._learner.state.digest() if is_written else 0
        return is_written

    def vote(self) -> int:
        return self._vote

    def summary_ahead(self, commit: Commit) -> bytes:
        """The pod's, if its `update` needs the others' too. It changes nothing."""
        tally, norms = Tally.unpack(commit.tally, _ANY_STREAMING), self._counters.norms
        summary = summarise(tally, not commit.non_finite_ranks)
        is_needed = not (tally.more and norms.own) or norms.is_spike(
            self._pod, Summary.unpack(summary)
        )
        is_needed |= norms.are_uneven and self._clip_limit < math.inf
        return summary if is_needed and tally.count > 0 else b""

    def update(
        self, commit: Commit, setting: Setting, sending: Sending
    ) -> Updating[tuple[Contribution, list[Piece]]]:
        learner, gradients = self._learner, self._learner.gradients
        tally, offer = learner.read(commit, setting)
        if not learner.some_have_ended(tally, len(sending.ranks)):  # `land` takes that back.
            learner.check_agreement(tally, offer, len(sending.ranks))
        self._passes_write = self._passes_write or self._signs != self._few.signs_of_writes()
        self._take_writes()
        self._started().use_own()
        if not self._passes_write:
            self._unwritten = None
        elif self._unwritten is None:
            self._unwritten = self._started().committed.values.copy()
        self._is_alone, self._is_apart = len(sending.ranks) == 1, True
        gradients.take_pods_for_total()
        (weights := self._started()).share(self._sharding.group, self._vote)
        assert not self._update, "an aborted step's update must first be taken back"
        update = yield from self._step_optimizer(commit, tally, setting, len(sending.ranks))
        if sending.is_pinned:  # It buys no bits, so its drift says nothing of what those would do.
            update = update._replace(rise=math.nan)
        self._update = update
        weights.keep_writes()
        given = weights, gradients.parameters, learner.updater.schedule.optimizer
        distances = resting.take_distances(*given) if update.applied else {}
        self._stream.use(weights.shards(weights.own))
        if not update.applied:
            offer.buffers = {}
        elif learner.leads:
            self._judge_update(offer)
        pieces = self._code(sending, gradients.total if update.applied else None, self._step + 1)
        summary = summarise(tally, not commit.non_finite_ranks)
        return self._news(update, tally, offer, distances, summary), pieces

    def apply(
        self, verdict: Arrivals, setting: Setting, is_matched: bool
    ) -> Updating[tuple[StepResult, Applied]]:
        yield from ()
        return self.land(verdict, setting)

    def land(self, arrivals: Arrivals, setting: Setting) -> tuple[StepResult, Applied]:
        learner, weights = self._learner, self._started()
        result = learner.skipped_step(setting, arrivals.non_finite_ranks)
        heard, offer = Heard(result.step, arrivals.tallies), Offer.unpack(arrivals.offer)
        tally, needs_one_model = heard.tally, heard.needs_one_model or self._will_unite
        was_to_unite, self._will_unite = self._will_unite, needs_one_model
        if learner.some_have_ended(tally, len(learner.assignment.participants)):
            return self._take_back(result, ends=True)
        if heard.is_void:
            return self._take_back(result)
        if self._reads_drift and tally.count and not arrivals.non_finite_ranks:
            drift = learner.state.progress.drift
            drift.observe(heard.reading(), result.step, learner.bits_allowance)
            learner.updater.premises.note(
                Doubt.DRIFT, drift.has_run_out and bool(learner.allowance)
            )
        learner.updater.premises.note(
            Doubt.EDITS, any(it.has_edits for it in heard.extras.values())
        )
        self._unwritten = None
        offer.next_opening = self._next_opening(heard, offer)
        batch_shares = arrivals.batch_shares or arrivals.shares
        self._match.observe(heard.samples, batch_shares)
        samples = {pod: extra.sample for pod, extra in heard.extras.items()}
        self._moments.observe(samples, batch_shares)
        self._counters.norms.observe(heard.summaries, heard.mean, self._clip_limit)
        if tally.more:  # An epoch's last step says nothing of the others.
            self._observe_counts(heard.counts, batch_shares)
        offer.buffers = buffer_deltas.expand(offer.buffers, learner.buffers)
        if needs_one_model:  # Buffers that are too large to send may differ until pods unite.
            offer.buffers = learner.buffers.without_unsent(offer.buffers)
        else:
            learner.check_agreement(tally, offer, len(learner.assignment.participants))
        if self._were_latest_judged(heard):
            self._average.drop("average")
            weights.average(0, {})
        if weights.is_updated:
            self._step_sizes.observe(weights.committed.values, weights.own.values)
        self._land(arrivals, heard)
        self._move_average(heard, offer)
        weights.show_agreed()
        if heard.is_applied:
            result = heard.outcome(result, *self._rates(setting))
        if len(tally.sketch) and tally.count and not arrivals.non_finite_ranks:
            learner.estimate_noise(tally)
        learner.state.progress.dropped_distances += heard.dropped
        result, signals = learner.conclude(result, tally, offer)
        self._last_readings, self._readings = self._readings, Readings()
        self._counters.shares = dict(arrivals.shares)
        # Frozen parameters may differ until pods unite too, and then no worker hashes for another.
        self._digest = learner.state.digest(cores.each if needs_one_model else weights.spread)
        learner.optimizer_part.commit_update()
        self._forget_update()
        self._has_dropped = False
        self._report_drops()
        # Pods that wait to unite settle at each step, and must do so before the script writes.
        self.owes_settling = learner.has_ended or (was_to_unite and needs_one_model)
        if not learner.state.progress.finished:
            self._bounds.open()
        return result, self._applied(signals)

    def _take_back(self, skipped: StepResult, ends: bool = False) -> tuple[StepResult, Applied]:
        """Nothing lands, and the script does the step again."""
        weights = self._started()
        self._sharding.take_back()
        self._was_void = True
        self._stream.recall()
        weights.show_agreed()
        self.take_update_back()
        self._take_passes_back()
        learner = self._learner
        result, signals = (learner.refuse_lone_end if ends else learner.redo_with_broadcast)(
            skipped
        )
        return result, self._applied(signals)

    def _take_passes_back(self) -> None:
        unwritten, self._unwritten = self._unwritten, None
        if unwritten is not None:
            (weights := self._started()).stop_sharing()
            np.copyto(weights.committed.values, unwritten)

    def take_update_back(self) -> None:
        """Once no pod can land the aborted step, whose samples may now go to other pods."""
        if self._update:
            self._started().take_update_back()
            self._forget_update()

    def _applied(self, signals: Signals) -> Applied:
        learner = self._learner
        return Applied(
            signals,
            self._compared_digest(self._will_unite),
            learner.has_ended,
            learner.reached_target,
            pod_digest=0 if self._is_alone else self._started().own_digest(),
            needs_one_model=self._will_unite,
            rate_share=learner.updater.schedule.share_of_peak,
            doubts=learner.updater.premises.doubts,
        )

    def send_rest(self, sending: Sending) -> list[Piece]:
        """Without the update of an aborted step, which is then done anew."""
        weights, stream = self._started(), self._stream
        stream.recall()
        # No mean of the pods' would keep the bound, and no summed step follows to enforce it.
        if self._bounded is not None and self._learner.has_ended:
            return uncoded(to_array(self._bounded), self._pod, sending.shards, stream.shards)

        # What the script has written replaces the pseudo-gradient.
        own = weights.agreed if self._find_writes() else weights.committed
        grids = self._step_sizes.grids(sending.on_time_bits)
        given = own.values, weights.agreed.values, self._sharding.mapped.packing.starts, grids

        def code(shard: int) -> Piece:
            payload = settling.encode(*given, shard, stream.shards)
            return with_metadata(Piece(self._pod, shard, False, payload), b"")

        return list(cores.each(code, sending.shards))

    def settle(self, arrivals: Arrivals) -> int:
        due, all_metadata = apart(arrivals.due)
        bounded = [
            piece for piece, metadata in zip(due, all_metadata, strict=True) if metadata == UNCODED
        ]
        is_written = self._take_writes()  # What the script wrote is newer than the pieces.
        weights = self._started()
        weights.share_all_or_none(self._sharding.group)
        self._keep_judged()
        if bounded and not is_written:
            weights.stop_sharing()
            take_uncoded(bounded, weights.agreed.values)
            self._learner.state.progress.dropped_distances += len(arrivals.shares) - 1
            self._bounded = None
        elif not is_written:
            self._land_rests(due, arrivals.shares)
        self._counters.shares = {}
        self._moments.hear((), {})  # From here on, a pod may take another's optimizer.
        self._report_drops()
        self._forget_update()
        self._adopt_agreed()
        weights.show_agreed()
        self._digest, self.owes_settling = self._learner.state.digest(), False
        self._average.follow(self._digest)
        return self._compared_digest(self._will_unite or self._is_written)

    def _keep_judged(self) -> None:
        """Before a settling. Some rank may have met the target with the weights that it moves."""
        learner, weights, average = self._learner, self._started(), self._average
        average.notice_writes()
        if learner.has_ended and not learner.reached_target and weights.is_average_new:
            weights.average(1, {})  # It lacks the last step, of which little has landed.
        is_shown = not (self.owes_settling or learner.has_ended or weights.averages)
        if is_shown and average.is_judged and not average.kept("average"):
            parameters = learner.gradients.parameters
            average.keep(dict(zip(parameters, weights.set_aside(), strict=True)))

    def _land_rests(self, due: list[Piece], shares: Mapping[int, float]) -> None:
        starts, shards = self._sharding.mapped.packing.starts, self._stream.shards

        def move(shard: int, agreed: Floats, out: Floats) -> None:
            payloads = [(it.payload, shares[it.pod]) for it in due if it.shard == shard]
            settling.land(payloads, agreed, out, starts, shard, shards)

        self._started().move_agreed(move, shards)

    def drop_step(self) -> None:
        """The generation has ended, and with it the step under way and the pieces in flight."""
        self._sharding.end()
        self._bounds.close()
        if self._weights:
            self._stream.recall()
            if self._weights.holds_own:
                if self._passes_write is False or self._weights.are_the_models:
                    self._weights.keep_writes()
                self._weights.show_agreed()
            self._take_passes_back()
            if not self._is_apart:  # Summed steps may follow, with no restore between.
                self._drop_weights()

    def _drop_weights(self) -> None:
        """The coder refers to their memory too."""
        self._weights, self._stream = None, cast(Stream, None)

    def state(self) -> dict[str, Any] | None:
        """Beside the agreed weights, all that a worker needs to stream on in this one's place.

        It lacks an aborted step's update, which only some of the pod may have taken back yet.
        """
        if not self._weights:
            return None
        self._take_writes()
        return {
            "pod": self._pod,
            "weights": self._weights.hidden(),
            "will_unite": self._will_unite,
            "was_void": self._was_void,
            "has_dropped": self._has_dropped,
            "bounded": None if self._weights.is_updated else self._bounded,
            "match": self._match.state(),
            "moments": self._moments.state(),
            "step_sizes": self._step_sizes.state(),
            "books": msgspec.msgpack.encode(self._counters),
        }

    def load(self, state: Mapping[str, Any] | None, apart: bool = False) -> None:
        """Once the model holds the agreed weights. With no `state`, all pods hold just those."""
        if not state:
            self._is_apart = apart
            self._report_drops()
            return
        weights = self._started()
        if latest := self._average.kept("latest"):
            weights.start_over(latest)
            self._average.drop("latest")
        self._counters = msgspec.msgpack.decode(state["books"], type=_Counters)
        copy_tensors(weights.hidden(), state["weights"])
        self._match.load(state["match"])
        if "moments" in state:  # Since 0.6.0.
            self._moments.load(state["moments"])
        self._step_sizes.load(state["step_sizes"])
        self._will_unite, self._was_void = state["will_unite"], state["was_void"]
        self._is_apart, self.owes_settling = True, self._learner.has_ended
        if (
            state["pod"] != self._pod
        ):  # This pod is new, or has settled, so it has no pseudo-gradient.
            self._adopt_agreed()
            self._forget_update()
            return
        self._bounded = state["bounded"]

    def unlanded_update(self, sent: Sequence[Piece]) -> bytes:
        self._take_writes()
        if not self._update:
            return b""
        weights = self._started()
        if self._sharding.is_pending:
            self._learner.optimizer_part.copy_state()
            self._sharding.commit()
        update = {
            "to_agreed": torch.from_numpy(weights.agreed.values - weights.own.values),
            "sent": [(*it[:3], bytes(it.payload)) for it in apart(self._valid(sent))[0]],
            "optimizer": self._learner.optimizer_part.uncommitted(),
            "bounded": self._bounded,
        }
        return snapshots.pack(update)

    def catch_up(self, ahead: Mapping[str, Any], shards: Sequence[bytes], update: bytes) -> None:
        """After `load` of another pod's state. The rest is as in `HasPodShard.keep_stashed`."""
        stashed, weights = snapshots.unpack(shards)[0], self._started()
        landed = snapshots.unpack([update])[0] if update and not self._was_void else {}
        optimizer = landed.get("optimizer") or stashed["parts"]["optimizer"]
        self._learner.optimizer_part.load_moments(optimizer)
        self._learner.updater.reset()
        self._has_dropped = ahead["has_dropped"] and bool(self._share)
        if not self.is_unsettled or ahead["has_dropped"]:
            return
        self._step_sizes.load((stashed.get("stream") or ahead)["step_sizes"])
        if not landed:  # The step was taken back, so the agreed weights have not moved.
            for own, saved in zip(weights.own.shaped, stashed["stream"]["weights"], strict=False):
                own.copy_(saved)
            return
        self._bounded = landed["bounded"]
        np.subtract(weights.agreed.values, to_array(landed["to_agreed"]), out=weights.own.values)
        sent = (Piece(*each) for each in landed["sent"])
        due = [piece for piece in sent if not (piece.late and self._will_unite)]
        # The agreed weights hold these already, so they only leave the pseudo-gradient.
        self._stream.land(due, (), {self._pod: 0.0}, cores.each, weights.outer_update)
        self._stream.recall()

    @property
    def is_unsettled(self) -> bool:
        return bool(self._earners())

    @property
    def _step(self) -> int:
        """The last that has ended."""
        return self._learner.state.progress.step

    @property
    def _reads_drift(self) -> bool:
        """In the step under way."""
        drift = self._learner.state.progress.drift
        return bool(self._learner.bits_allowance) and drift.is_due(self._step + 1)

    @property
    def _clip_limit(self) -> float:
        updater = self._learner.updater
        return 0.0 if updater.script_sees_gradient else updater.max_grad_norm or math.inf

    @property
    def _share(self) -> float:
        return self._counters.shares.get(self._pod, 0.0)

    def _pods_apart(self) -> Pods | None:
        if not self._is_apart:
            return None
        assignment, optimizer = self._learner.assignment, self._learner.updater.schedule.optimizer
        shares = pod_shares(assignment.participants, (), assignment.pods or assignment.participants)
        return Pods(self._pod, shares, is_stock(optimizer), not self._earners())

    def _unlanded(self) -> dict[Tensor, Tensor]:
        """Nothing, if the script has written to the weights since."""
        if not self._share or self._find_writes():
            return {}
        weights, parameters = self._started(), self._learner.gradients.parameters
        copies = zip(parameters, weights.committed.shaped, weights.agreed.shaped, strict=True)
        return {parameter: (own - agreed).mul_(self._share) for parameter, own, agreed in copies}

    def _latest(self) -> dict[Tensor, Tensor]:
        """Nothing, unless the model holds their average."""
        if not (self._weights and self._weights.averages) or self._find_writes():
            return {}
        parameters = self._learner.gradients.parameters
        return dict(zip(parameters, self._weights.agreed.shaped, strict=True))

    def _were_latest_judged(self, heard: Heard) -> bool:
        """They met the target in the place of an average, or with none."""
        if self._average.kept("average"):
            return bool(heard.tally.reached_by_latest)
        has_average = self._started().averages or self._average.kept("latest")
        return bool(heard.tally.reached) and not has_average

    def _move_average(self, heard: Heard, offer: Offer) -> None:
        average, weights = self._average, self._started()
        saved = average.kept("average")
        if heard.tally.reached and (weights.averages or saved):
            weights.average(0, saved)  # The job ends with the very model that its script judged.
            self._learner.buffers.undo()
            offer.buffers = {}
        elif self._will_unite or heard.needs_latest:
            weights.average(1, {})
        elif not average.kept("latest"):  # Or else it had finished before this launch.
            if self._step < 2 and heard.is_applied:
                weights.begin_average()  # With none, a settling would move what is shown.
            else:
                weights.average(gain_at(self._step + 1) * heard.is_applied, saved)
        average.drop("average")

    def _earners(self) -> set[int]:
        """The pods that have a pseudo-gradient to land."""
        return {pod for pod, share in self._counters.shares.items() if share}

    def _adopt_agreed(self) -> None:
        self._started().adopt_agreed()
        self._step_sizes.start_over()
        self._stream.start_over()

    def _forget_update(self) -> None:
        self._sharding.take_back()
        if self._has_stepped_alone and self._learner.optimizer_part.is_uncommitted:
            self._sharding.drop_writes()  # First, or it would hold both states at once.
        self._has_stepped_alone = False
        if self._learner.optimizer_part.take_update_back():
            self._learner.updater.reset()
            self._bounded = None
        self._update, self._started().is_updated = None, False

    def _report_drops(self) -> None:
        progress = self._learner.state.progress
        told, self._drops_told = self._drops_told, progress.dropped_distances
        if self._learner.leads and self._drops_told > told:
            words = "at step %d, what a pod had not landed is not in the weights (%d lost in all)"
            _log.warning(words, self._step, self._drops_told)

    def _observe_counts(self, by_pod: Mapping[int, float], shares: Mapping[int, float]) -> None:
        counts = self._counters.counts
        were_uneven = counts.are_uneven
        counts.observe(by_pod, shares, self._learner.micro_batches)
        if counts.are_uneven and not were_uneven and self._learner.leads:
            words = "the job stops streaming, as its pods' counts differ"
            _log.warning("%s: give each worker as much data, and mix it first", words)

    def _next_opening(self, heard: Heard, offer: Offer) -> States:
        """The first rank's, as under a sum, whether or not its pod has stepped."""
        assignment = self._learner.assignment
        first = assignment.participants[0]
        told = {pod: extra.opening for pod, extra in heard.extras.items()}
        firsts = told.get(assignment.pods[first] if assignment.pods else first)
        return next(filter(None, (firsts, offer.next_opening, *told.values())), {})

    def _judge_update(self, offer: Offer) -> None:
        learner, premises = self._learner, self._learner.updater.premises
        if premises.minds(doubt := Doubt.IDLE_TENSORS):
            premises.note(doubt, self._idleness.observe(learner.gradients.total))
        if premises.minds(doubt := Doubt.SWINGING_STATISTICS) and offer.buffers:
            premises.note(doubt, self._swings.observe(offer.buffers, learner.buffers))

    def _compared_digest(self, may_differ: bool) -> int:
        """None is compared until pods have united, as what the script wrote may differ by pod."""
        return NO_DIGEST if may_differ and not self._learner.has_ended else self._digest

    def _find_writes(self) -> bool:
        """Whether the script has changed the weights that it was shown, as it may at every step."""
        return not self._started().holds_own and self._learner.state.digest() != self._digest

    def _take_writes(self) -> bool:
        if is_written := self._find_writes():
            self._has_dropped |= bool(self._share)
            self._started().start_over()
            self._bounded = None
            self._stream.start_over()
            self._forget_update()
            self._digest, self._is_written = self._learner.state.digest(), True
            self._has_taken_writes = True
        return is_written

    def _started(self, lent: Copy | None = None) -> PodWeights:
        if not self._weights:
            may_share = bool(self._sharding.group)
            self._weights = weights = PodWeights(self._sharding.mapped, may_share, lent)
            shapes = (packing := self._sharding.mapped.packing).shapes
            self._step_sizes = settling.StepSizes(packing.starts, packing.sizes)
            self._stream = Stream(weights.own.flat, weights.agreed.flat, self._pod, tuple(shapes))
            self._digest = self._learner.state.digest()
        return self._weights

    def _step_optimizer(
        self, commit: Commit, tally: Tally, setting: Setting, workers: int
    ) -> Updating[Update]:
        learner = self._learner
        result = learner.skipped_step(setting, commit.non_finite_ranks)
        drift = 0.0, 0.0
        if tally.count > 0:  # A job may end with an empty round.
            self._bounded = None
        if tally.count > 0 and not commit.non_finite_ranks:
            if self._reads_drift:
                drift = self._started().read_drift(learner.gradients, result.step)
            heard = {pod: Summary.unpack(it) for pod, it in sorted(commit.summaries.items())}
            result = yield from self._apply(tally, result, heard)
        self._is_written |= self._frozen.digest() != self._frozen_digest
        one_model = self._is_written or learner.updater.needs_one_model
        # Only the job's count can say what a loss weighs that has none of its own.
        one_model |= bool(learner.buffers.too_large() or (tally.loss and not tally.count))
        one_model |= self._counters.counts.are_uneven
        told = result.applied, result.grad_norm, one_model, self._has_dropped
        # A falling rate calms the weights by itself, and other buffers would not fit an average.
        needs_latest = learner.state.progress.rate_has_fallen or bool(learner.buffers.dynamic)
        needs_latest |= not self._average.is_wanted
        written = pod_reports.written_in_pod(tally, workers)
        return Update(*told, written, needs_latest, *drift, result.lr, result.lr_factor)

    def _divisor(self, tally: Tally, heard: Mapping[int, Summary]) -> float:
        learner, counts = self._learner, self._counters.counts
        assignment, total = learner.assignment, math.fsum(it.items for it in heard.values())
        if heard and not tally.more:  # No earlier step foretells an epoch's last.
            shares = assignment.landing_shares() if assignment.pods else learner.pod_shares
            return shares[self._pod] * total or tally.count
        if not self._share:
            return tally.count
        share = assignment.by_pod()[self._pod] if assignment.pods else self._share
        return counts.divisor(tally.count, share, learner.micro_batches)

    def _plan_update(
        self, tally: Tally, heard: Mapping[int, Summary]
    ) -> tuple[Matching, Callable[[float], float]]:
        """Also gives the way to the norm of the pods' mean gradient."""
        learner, norms, kept_of_spike = self._learner, self._counters.norms, 0.0
        shares, (norm, likeness) = learner.pod_shares, Mean.of(heard)
        if heard and norms.is_spike(self._pod, own := heard[self._pod]):
            kept_of_spike = (norm * own.items / own.norm) ** 2
        alike = norms.likeness if norms.own else likeness
        matching = self._moments.matching(shares, alike, kept_of_spike, tally.count)
        # A longer step would overshoot a bound.
        if not (self._will_unite or keeps_one_moment(learner.updater.schedule.optimizer)):
            matching.match = self._match.rate(self._pod)
        if len(shares) == 1:
            return matching, float
        return matching, (lambda _: norm) if heard else partial(norms.foretell, self._pod)

    def _apply(
        self, tally: Tally, skipped: StepResult, heard: Mapping[int, Summary]
    ) -> Updating[StepResult]:
        learner, weights, count = self._learner, self._started(), self._divisor(tally, heard)
        summed = learner.gradients.shared or learner.gradients.total
        self._readings = Readings(tally.sketch, self._match.sample(summed, skipped.step) / count)
        matching, norm = self._plan_update(tally, heard)
        self._matching, step_into = matching, partial(self._sharding.step_into, matching=matching)
        is_whole = not learner.gradients.shared
        with learner.updater.sparing():
            learner.optimizer_part.begin_update(copies_state=is_whole)
            if is_whole:
                weights.begin_update()
        if learner.updater.script_steps and not is_whole:
            weights.begin_update()
            learner.optimizer_part.copy_state(self._sharding.lasting_state())

        def step_sharded() -> bool:
            if learner.updater.script_steps:
                has_stepped = weights.step_in_shards(step_into)
                self._sharding.commit()
                return has_stepped
            if is_whole or weights.update_in_shards(step_into):
                return not is_whole
            weights.begin_update()
            learner.optimizer_part.copy_state(self._sharding.lasting_state())
            self._has_stepped_alone = True
            return False

        pod = PodUpdate(count, norm, matching, step_sharded)
        result = yield from learner.updater.update(learner.state.progress, tally, skipped, pod)
        if result.applied and learner.updater.has_bounded:
            self._bounded = weights.held_whole()
        if (is_whole or result.applied) and not weights.is_updated:
            weights.take_update(1.0 if learner.updater.matches_by_rate else matching.match)
        return result

    def _code(self, sending: Sending, gradient: Floats | None, seed: int) -> list[Piece]:
        on_time, late, shards = sending.on_time_bits, sending.late_bits, self._stream.shards
        on_time += 0.0 if sending.is_pinned else self._learner.bought_bits
        made = self._matching if gradient is not None else None

        def code(shard: int) -> list[Piece]:
            room = max(on_time, late)
            part, taken = self._moments.part(made, room, shard, shards) if made else (b"", 0)
            bits = (on_time, late - taken) if late >= on_time else (on_time - taken, late)
            given = shard, gradient, *bits, seed, self._match.noise_share
            *first, last = self._stream.code(*given, factors=sending.factors, spares=sending.spares)
            return [*(with_metadata(piece, b"") for piece in first), with_metadata(last, part)]

        return list(chain.from_iterable(cores.each(code, sending.shards)))

    def _valid(self, due: Sequence[Piece]) -> list[Piece]:
        return [piece for piece in due if not (piece.late and self._was_void)]

    def _land(self, arrivals: Arrivals, heard: Heard) -> None:
        due, all_metadata = apart(self._valid(arrivals.due))
        leaving, _ = apart(arrivals.leaving)
        landing, self._was_void = due, False
        if self._will_unite:  # A late piece may be older than what the script has written.
            self._stream.recall()
            landing, leaving = [piece for piece in due if not piece.late], []
        whole = {pod: extra.distances for pod, extra in heard.extras.items() if extra.distances}
        more = [partial(resting.land, whole, arrivals.shares)] if whole else []
        given, weights = (landing, leaving, arrivals.shares, cores.each), self._started()
        self._stream.land(*given, lambda moves: weights.outer_update([*moves, *more]))
        self._sharding.commit()
        self._moments.hear(zip(due, all_metadata, strict=True), arrivals.shares)

    def _rates(self, setting: Setting) -> tuple[float, float]:
        """A pod that has left the step to the others follows the schedule all the same."""
        if self._update and self._update.applied:
            return self._update.lr, self._update.lr_factor
        with self._learner.updater.rates(self._learner.state.progress, setting) as rates:
            return rates

    def _news(
        self,
        update: Update,
        tally: Tally,
        offer: Offer,
        distances: dict[int, bytes],
        summary: bytes,
    ) -> Contribution:
        # The first offer wins, so a pod that did not step makes none.
        opening = {} if update.applied else offer.next_opening
        sample = self._matching.sample if self._matching and update.applied else b""
        extra = pod_reports.Extra(opening, distances, bool(tally.edits.any()), sample)
        told = update, summary, tally, self._last_readings, extra
        packed = pod_reports.pack(self._step + 1, *told)
        is_finite, offered = not math.isinf(update.grad_norm), update.applied
        gain = 1.0 if update.needs_latest else gain_at(self._step + 1)
        buffers = buffer_deltas.shrink(offer.buffers, self._learner.buffers, gain)
        offer = Offer(buffers, offer.next_opening)
        return Contribution(packed, is_finite, 0.0, offer.pack() if offered else None)
