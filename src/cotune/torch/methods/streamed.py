"""One worker's side of streamed steps, on the user's thread. docs/streaming.md explains them.

Only weights and optimizer differ by pod. Every pod hears every other's tally before a step ends, so
the script sees the same loss, data position and end on all ranks, as under a sum.
"""

import math
import struct
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from itertools import chain
from typing import Any

import msgspec

from cotune.codecs.streaming import Match, Piece, Stream
from cotune.collective import cores
from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.gradients import Floats
from cotune.torch.data.places import Places, Span
from cotune.torch.learner import Learner, Offer
from cotune.torch.methods import drifts, moments, news
from cotune.torch.methods.disparity import Disparity
from cotune.torch.methods.forecast import Forecasts
from cotune.torch.methods.news import Heard, Readings, Update
from cotune.torch.methods.weights import PodWeights
from cotune.torch.update.buffers import Offered
from cotune.torch.update.tally import Tally
from cotune.torch.update.updater import StepResult
from cotune.worker.trainer import Applied, Arrivals, Commit, Contribution, Sending

# A piece begins with the length of what rides with it: second moments, or else spent spans.
_RIDER = struct.Struct("<I")
_decode_spans = msgspec.msgpack.Decoder(list[Span]).decode


class Streamed:
    """A step is `begin`, the micro-batches, `update` and `land`."""

    def __init__(self, learner: Learner[Any], pod: int) -> None:
        self._learner, self._pod = learner, pod
        self._weights: PodWeights | None = None
        # Of the weights that the script was shown last.
        self._digest = 0
        # At what the step under way must leave alone, as it began.
        self._glance = 0
        optimizer = learner.updater.schedule.optimizer
        self._moments, self._pods = moments.Moments(learner.gradients.parameters, optimizer), 0
        self.reset()

    def reset(self) -> None:
        """Before a restore. The model keeps the agreed weights."""
        self.drop_step()
        self._weights, self._is_apart = None, False
        self._match = Match(len(self._learner.gradients.local))
        # Of the step under way. It outlasts an abort, so that the pod does not take a step twice.
        self._update: Update | None = None
        # If that was applied: the step's micro-batches, and the ranks that took the pod's.
        self._spent: tuple[Places, tuple[int, ...]] | None = None
        # Of the step before, and of the step under way.
        self._last_readings = self._readings = Readings()
        self._forecasts, self._disparity = Forecasts(), Disparity()
        self._untold: Offered = {}
        self._needs_one_model = self.owes_settling = False
        # All pods have heard that one needs it, and so will take one pod's whole state.
        self._will_unite = False

    def begin(self) -> None:
        self._take_writes()
        weights = self._started()
        self._glance = weights.glance()
        weights.use_own()

    def foretell(self, tally: Tally, offer: Offer) -> Contribution | None:
        """Before the last backward pass of a worker that is alone in its pod."""
        learner = self._learner
        # A scaler's next scale depends on whether this gradient overflows.
        if self._update or self._needs_one_model or learner.loss_scale.scaler:
            return None
        if not (update := self._forecasts.make(tally, offer)):
            return None
        return self._news(update, tally, offer)

    def update(
        self, commit: Commit, setting: Setting, sending: Sending
    ) -> tuple[Contribution, list[Piece]]:
        learner, gradients = self._learner, self._learner.gradients
        tally, offer = Tally.unpack(commit.tally, FULL_BITS), Offer.unpack(commit.offer)
        learner.check_agreement(tally, offer, len(sending.ranks))
        self._is_alone, self._is_apart = len(sending.ranks) == 1, True
        gradients.take_pods_for_total()
        self._started().take_back()
        is_redone, step = self._update is not None, learner.state.progress.step + 1
        self._update = update = self._update or self._step_optimizer(commit, tally, setting)
        self._untold = self._forecasts.check(update, tally, offer)
        if not update.applied:
            offer.buffers = {}
        elif not is_redone:
            self._spent = learner.places, sending.ranks
        has_gradient = update.applied and not is_redone
        pieces = self._code(sending, gradients.total if has_gradient else None, step)
        return self._news(update, tally, offer), pieces

    def land(self, arrivals: Arrivals, setting: Setting) -> tuple[StepResult, Applied]:
        learner, weights = self._learner, self._started()
        result = learner.skipped_step(setting, arrivals.non_finite_ranks)
        heard, offer = Heard(result.step, arrivals.tallies), Offer.unpack(arrivals.offer)
        self._match.observe(heard.samples, arrivals.shares)
        if learner.doubts_split:
            self._disparity.observe(heard.samples, learner.leads)
        tally, needs_one_model = heard.tally, heard.needs_one_model
        self._will_unite = needs_one_model
        offer.buffers = drifts.expand(offer.buffers, learner.buffers)
        if needs_one_model:  # Buffers that are too large to send may differ until pods unite.
            offer.buffers = learner.buffers.without_unsent(offer.buffers)
        else:
            learner.check_agreement(tally, offer, len(learner.shift.crew))
        self._land(arrivals)
        weights.show_agreed()
        if heard.is_applied:
            result = heard.outcome(result, *self._rates(setting))
        if len(tally.sketch) and tally.count and not arrivals.non_finite_ranks:
            learner.estimate_noise(tally)
        result, signals = learner.conclude(result, tally, offer)
        learner.buffers.keep(self._untold)
        self._last_readings, self._readings = self._readings, Readings()
        self._update, self._spent, self._digest = None, None, learner.state.digest()
        self.owes_settling = learner.has_ended
        return result, Applied(
            signals,
            self._compared_digest,
            learner.has_ended,
            learner.reached_target,
            pod_digest=0 if self._is_alone else weights.own_digest(),
            needs_one_model=needs_one_model,
            rate_share=learner.updater.schedule.share_of_peak,
        )

    def send_rest(self, sending: Sending) -> list[Piece]:
        self._find_writes()
        self._stream.recall()
        spent = msgspec.msgpack.encode(self._spent[0].spans(self._spent[1]) if self._spent else [])
        seed, bits = -self._learner.state.progress.step, sending.on_time_bits
        coded = cores.each(
            lambda shard: self._stream.code(shard, None, bits, 0, seed, settles=True),
            sending.shards,
        )
        pieces = chain.from_iterable(coded)
        return [_with_rider(piece, b"" if piece.shard else spent) for piece in pieces]

    def settle(self, arrivals: Arrivals) -> int:
        if not self._take_writes():  # What the script wrote is newer than the pieces.
            due, riders = _apart(arrivals.due)
            self._stream.land(due, (), arrivals.shares, cores.each)
            spans = chain.from_iterable(map(_decode_spans, filter(None, riders)))
            self._learner.state.progress.spend(spans)
        self._update = self._spent = None
        self._stream.adopt_agreed()
        self._started().show_agreed()
        self._digest, self.owes_settling = self._learner.state.digest(), False
        return self._compared_digest

    def drop_step(self) -> None:
        """The generation has ended, and with it the step under way and the pieces in flight."""
        if self._weights:
            self._stream.recall()
            if self._weights.holds_own:
                self._weights.take_back()
                self._weights.show_agreed()
            if not self._is_apart:  # Summed steps may follow, with no restore between.
                self._weights = None

    @contextmanager
    def pod_weights(self) -> Iterator[None]:
        """In here the model holds its pod's own weights, or what the script has written since.

        They stand for all pods', so an update of an aborted step counts as that whole step.
        """
        with ExitStack() as stack:
            if self._weights and not self._find_writes():
                stack.enter_context(self._weights.holding_own())
                progress = self._learner.state.progress
                stack.callback(setattr, progress, "spent", progress.spent)
                progress.spend(self._spent[0].spans() if self._spent else ())
            yield

    def state(self) -> dict[str, Any] | None:
        """Beside the agreed weights, all that a worker needs to stream on in this one's place."""
        if not self._weights:
            return None
        self._take_writes()
        update = self._update and (tuple(self._update), self._spent)
        weights, match = self._weights.hidden(), self._match.state()
        return {"pod": self._pod, "weights": weights, "match": match, "update": update}

    def load(self, state: Mapping[str, Any]) -> None:
        """Once the model holds the agreed weights."""
        for tensor, saved in zip(self._started().hidden(), state["weights"], strict=True):
            tensor.copy_(saved)
        self._match.load(state["match"])
        self._is_apart, self.owes_settling = True, self._learner.has_ended
        if state["pod"] != self._pod:  # That pod's distance is for it alone to send.
            self._stream.adopt_agreed()
        elif state["update"]:
            update, spent = state["update"]
            self._update, self._spent = Update(*update), spent and (Places(*spent[0]), spent[1])

    @property
    def _compared_digest(self) -> int:
        """None is compared until pods have united, as what the script wrote may differ by pod."""
        may_differ = self._will_unite or self._needs_one_model
        return 0 if may_differ and not self._learner.has_ended else self._digest

    def _find_writes(self) -> bool:
        """Whether the script has changed the weights that it was shown, as it may at every step."""
        if (weights := self._started()).holds_own:
            return False
        if self._learner.state.digest() != self._digest:
            return True
        weights.take_back()
        return False

    def _take_writes(self) -> bool:
        if is_written := self._find_writes():
            # Anew, as the script may have given a parameter memory that it also uses otherwise.
            del self._stream
            self._weights, self._needs_one_model = None, True
            self._started()
        return is_written

    def _started(self) -> PodWeights:
        if not self._weights:
            gradients = self._learner.gradients
            self._weights = weights = PodWeights(gradients.parameters, gradients.frozen)
            self._stream = Stream(weights.own, weights.agreed, self._pod)
            self._digest = self._learner.state.digest()
        return self._weights

    def _step_optimizer(self, commit: Commit, tally: Tally, setting: Setting) -> Update:
        learner = self._learner
        result = learner.skipped_step(setting, commit.non_finite_ranks)
        if tally.count > 0 and not commit.non_finite_ranks:
            sample = self._match.sample(learner.gradients.total, result.step) / tally.count
            self._readings = Readings(tally.sketch, sample)
            match = self._match.rate(self._pod)
            result = learner.updater.update(learner.state.progress, tally, result, match)
            self._started().take_update()
        self._needs_one_model |= learner.updater.needs_one_model
        self._needs_one_model |= self._started().glance() != self._glance
        one_model = self._needs_one_model or bool(learner.buffers.too_large())
        one_model |= self._disparity.is_lasting
        return Update(result.applied, result.grad_norm, one_model, result.lr, result.lr_factor)

    def _code(self, sending: Sending, gradient: Floats | None, seed: int) -> list[Piece]:
        on_time, late, shards = sending.on_time_bits, sending.late_bits, self._stream.shards
        pools = gradient is not None and self._pods >= moments.LEAST_PODS and self._moments.exist()
        pooled = pools * moments.SHARE * (on_time + late)
        bits = (on_time, late - pooled) if late else (on_time - pooled, late)

        def code(shard: int) -> list[Piece]:
            *first, last = self._stream.code(shard, gradient, *bits, seed, self._match.noise_share)
            rider = self._moments.part(pooled, seed, shard, shards) if pools else b""
            return [*(_with_rider(piece, b"") for piece in first), _with_rider(last, rider)]

        return list(chain.from_iterable(cores.each(code, sending.shards)))

    def _land(self, arrivals: Arrivals) -> None:
        (due, riders), (leaving, _) = _apart(arrivals.due), _apart(arrivals.leaving)
        landing = due
        if self._will_unite:  # A late piece may be older than what the script has written.
            self._stream.recall()
            landing, leaving = [piece for piece in due if not piece.late], []
        self._stream.land(landing, leaving, arrivals.shares, cores.each)
        self._pods = len(arrivals.shares)
        for piece, rider in zip(due, riders, strict=True):
            if rider and piece.pod != self._pod:
                self._moments.take(rider, arrivals.shares[piece.pod])

    def _rates(self, setting: Setting) -> tuple[float, float]:
        """A pod that has left the step to the others follows the schedule all the same."""
        if self._update and self._update.applied:
            return self._update.lr, self._update.lr_factor
        with self._learner.updater.rates(self._learner.state.progress, setting) as rates:
            return rates

    def _news(self, update: Update, tally: Tally, offer: Offer) -> Contribution:
        step = self._learner.state.progress.step + 1
        packed = news.pack(step, update, tally, self._last_readings)
        is_finite, offered = not math.isinf(update.grad_norm), tally.micro_batches > 0
        offer = Offer(drifts.shrink(offer.buffers, self._learner.buffers), offer.next_opening)
        return Contribution(packed, is_finite, 0.0, offer.pack() if offered else None)


def _with_rider(piece: Piece, rider: bytes) -> Piece:
    return piece._replace(payload=b"".join([_RIDER.pack(len(rider)), rider, piece.payload]))


def _apart(pieces: Sequence[Piece]) -> tuple[list[Piece], list[memoryview]]:
    """The coder's pieces and their riders, in an order that is the same on every worker."""
    plain, riders = [], []
    for piece in sorted(pieces, key=lambda piece: piece[:3]):
        (length,) = _RIDER.unpack_from(piece.payload)
        rest = memoryview(piece.payload)[_RIDER.size :]
        plain.append(piece._replace(payload=rest[length:]))
        riders.append(rest[:length])
    return plain, riders
