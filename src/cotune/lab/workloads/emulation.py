"""Real training by the product's own step and codecs, with all pods in one process.

Each pod is a `Job` of one worker. Only the network and the step loop's messages are left out.
"""

import os
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import chain
from typing import Any
from unittest.mock import patch

import numpy as np
from msgspec.structs import replace

from cotune.codecs.interface import Usage
from cotune.codecs.streaming import Piece, shard_count
from cotune.core.configuration import FULL_BITS, Setting
from cotune.core.kinds import MIRRORED, RESTED, STREAMED, SUMMED, TWINNED
from cotune.core.measurements import Signals
from cotune.lab.workloads.emulated_spine import EmulatedSpine
from cotune.lab.workloads.script import Script
from cotune.lab.workloads.workload import Workload
from cotune.torch.engines.plain import Alone
from cotune.torch.generators import Generators
from cotune.torch.job import Step
from cotune.torch.kinds import Stepping, by_kind
from cotune.torch.streaming import uniting
from cotune.torch.streaming.norms import summarise
from cotune.torch.streaming.streamed import Streamed
from cotune.torch.update.tally import Tally
from cotune.torch.update.updater import StepResult, Updating
from cotune.worker.core.measuring import with_usage
from cotune.worker.core.steering import SETTLING_BITS
from cotune.worker.trainer import Applied, Arrivals, Commit, Contribution, Sending

PODS = 2


def shuffled(samples: int, seed: int) -> Iterator[int]:
    """Sample numbers without end, in a new order each epoch."""
    random = np.random.default_rng(seed)
    while True:
        yield from random.permutation(samples).tolist()


class EmulatedPod(Alone):
    """A rank's script, and the `Engine` under it, which only keeps what the step contributes."""

    def __init__(self, workload: Workload, seed: int, rank: int, pods: int, **options: Any) -> None:
        launch = {"RANK": str(rank), "WORLD_SIZE": str(pods)}
        with patch.dict(os.environ, launch | {"COTUNE_TICKET": "", "COTUNE_RESUME": ""}):
            self.script = Script(workload, seed, **options)
        self.learner = self._learner = self.script.job._learner
        self.learner.updater.could_round = True
        self.streamed, self.drive = Streamed(self.learner, rank), self.learner.updater.drive
        self._kinds, self._hooks = by_kind(self.learner, self.streamed), ExitStack()
        self._hooks.enter_context(self.learner.gradients.collected_during_backward())
        self._generators = Generators({})
        self._drawn = self._generators.capture()

    @contextmanager
    def turn(self) -> Iterator[None]:
        """Each rank has the global generators to itself, as it would in a process of its own."""
        self._generators.restore(self._drawn)
        yield
        self._drawn = self._generators.capture()

    def contribute(self, setting: Setting) -> Contribution:
        with self.turn():
            step = Step[Any](self.learner, self, setting, lambda _: None)
            self.script.feed(step)
            step.commit()
        return self._contribution

    def sending(self, on_time_bits: float, late_bits: float = 0.0) -> Sending:
        rank, shards = self.learner.rank, shard_count(len(self.learner.gradients.local))
        return Sending(rank, (rank,), tuple(range(shards)), on_time_bits, late_bits)

    def stepping(self, setting: Setting) -> Stepping:
        return self._kinds[setting.kind]

    def begin(self, setting: Setting) -> None:
        self.stepping(setting).begin()

    def commit(self, contribution: Contribution, setting: Setting) -> Updating[Any]:
        self._contribution = contribution
        yield from ()

    def close(self) -> None:
        self._hooks.close()


class EmulatedJob:
    """Assign to `setting` to switch, from the next step on. `options` go to each pod's `Job`.

    While the pods stream, `model` has the weights that they agree on.
    """

    def __init__(
        self, workload: Workload, setting: Setting, seed: int, pods: int = PODS, **options: Any
    ) -> None:
        self.setting = setting
        self.pods = [EmulatedPod(workload, seed, rank, pods, **options) for rank in range(pods)]
        first = self.pods[0]
        self.model, self.optimizer = first.script.model, first.script.optimizer
        self.shapes = first.learner.gradients.shapes
        self.spine = EmulatedSpine(self.shapes, pods)
        self.spine.whitened = first.script.job._spec.whitens
        self.steps, self._rate_share = 0, 1.0
        # As a tuned job with a budget does on a short link. If not, it streams as under a pin.
        self.spares = False
        # Its first steps have a pin's further bits; and how often a pod has waited for summaries.
        self.opens, self.waits = True, 0
        # The late pieces in flight; None while the pods hold one model.
        self._late: list[Piece] | None = None
        self._shares = dict.fromkeys(range(pods), 1 / pods)
        # What the lead would report of the last step.
        self.signals, self._allowed = Signals(None), [False] * 2
        with first.turn():
            offer = first.learner.offer_start() or b""
        for pod in self.pods:
            with pod.turn():
                pod.learner.adopt_start(offer)

    def step(self) -> StepResult:
        self.steps += 1
        if not self.setting.kind.pods_differ:
            self._unite()
        spec, borne = self.pods[0].script.job._spec, self.pods[0].learner.noise_share
        self.spine.noise_share = spec.noise_share(self.setting, borne)
        contributions = [pod.contribute(self.setting) for pod in self.pods]
        # A mirrored step's result is that of an exact sum.
        steps = {
            SUMMED: self._sum,
            STREAMED: self._stream,
            MIRRORED: self._sum,
            RESTED: self._sum,
            TWINNED: self._sum,
        }
        outcomes = steps[self.setting.kind](contributions)
        result, applied = outcomes[0]
        self.spine.scale_residuals(applied.residual_share)
        usage = self.spine.usage if self.setting.form else Usage()
        self.signals = with_usage(applied.signals, self.setting, usage)
        self._rate_share = applied.rate_share
        return result

    def follow_lead(self, streamed: Setting) -> None:
        """Before each step: streams whenever a tuner on a short link could, two steps late."""
        lead, self.opens = self.pods[0].learner, False
        is_cleared = self.signals.cleared_pods or not lead.allowance
        self._allowed.append(bool(is_cleared) and not lead.updater.premises.doubts)
        self.setting = streamed if self._allowed.pop(0) else Setting(FULL_BITS, 1)

    def finish(self) -> None:
        """Gives streaming pods the mean of their weights, as the end of a job does."""
        if self._late is not None:
            rests = (pod.streamed.send_rest(pod.sending(SETTLING_BITS)) for pod in self.pods)
            arrivals, self._late = Arrivals([*chain(*rests)], self._shares), []
            for pod in self.pods:
                pod.streamed.settle(arrivals)

    def _unite(self) -> None:
        if self._late is not None:
            self.finish()
            first, *others = (pod.learner.state for pod in self.pods)
            moments = {}
            if uniting.can_average(first):
                lent = {n: b"".join(uniting.lend_part(it, 0, 1)) for n, it in enumerate(others, 1)}
                moments = uniting.mean_of_part(first, 0, 1, lent)
            self._late, shared = None, b"".join(uniting.lend_united(first, moments, 1)[0])
            for pod in self.pods:
                pod.streamed.reset()
                with pod.turn():
                    pod.learner.restore([shared, pod.learner.state.pack()[1]])

    def _sum(self, contributions: Sequence[Contribution]) -> list[tuple[StepResult, Applied]]:
        first, *others = gradients = [pod.learner.gradients for pod in self.pods]
        commit = _verdict(contributions)
        pod_sums, finite = [each.local for each in gradients], not commit.non_finite_ranks
        self.spine.add(pod_sums, self.setting, self.steps, first.total, finite)
        for other in others:
            np.copyto(other.total, first.total)
        at = self.setting
        return [pod.drive(pod.stepping(at).apply(commit, at, True)) for pod in self.pods]

    def _stream(self, contributions: Sequence[Contribution]) -> list[tuple[StepResult, Applied]]:
        setting, news, pieces = self.setting, [], []
        factors = self.spares or setting.needs_factors(len(self.pods))
        parts = setting.pinned_parts if self.opens else partial(setting.parts, None)
        commits = [
            Commit.of_one(it, () if it.finite else (n,)) for n, it in enumerate(contributions)
        ]
        tallies = (Tally.unpack(own.tally, setting) for own in contributions)
        summaries = {n: summarise(it, contributions[n].finite) for n, it in enumerate(tallies)}
        for pod, own, commit in zip(self.pods, contributions, commits, strict=True):
            waits = bool(pod.streamed.summary_ahead(commit))
            commit, self.waits = (
                replace(commit, summaries=summaries if waits else {}),
                self.waits + waits,
            )
            sending = pod.sending(*parts(self.steps, self._rate_share))
            sending = replace(sending, factors=factors, spares=self.spares)
            told, sent = pod.drive(pod.streamed.update(commit, setting, sending))
            news.append(replace(told, finite=told.finite and own.finite))
            pieces += sent
        due = [*(self._late or ()), *(piece for piece in pieces if not piece.late)]
        self._late = late = [piece for piece in pieces if piece.late]
        heard = {rank: each.tally for rank, each in enumerate(news)}
        arrivals = Arrivals(due, self._shares, (), heard, _non_finite(news), _offer(news))
        return [
            pod.streamed.land(
                replace(arrivals, leaving=[it for it in late if it.pod == n]), setting
            )
            for n, pod in enumerate(self.pods)
        ]


@np.errstate(invalid="ignore", over="ignore")
def _verdict(contributions: Sequence[Contribution]) -> Commit:
    tally = np.sum([each.tally for each in contributions], axis=0)
    word = max(each.leads_word for each in contributions)
    return Commit(tally, _non_finite(contributions), _offer(contributions), leads_word=word)


def _non_finite(contributions: Sequence[Contribution]) -> tuple[int, ...]:
    return tuple(rank for rank, each in enumerate(contributions) if not each.finite)


def _offer(contributions: Sequence[Contribution]) -> bytes:
    return next((each.offer for each in contributions if each.offer is not None), b"")
