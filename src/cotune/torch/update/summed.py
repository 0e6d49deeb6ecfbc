"""Workers that hold one model each apply the sum of all their gradients."""

from typing import Any, NamedTuple

from msgspec.structs import replace

from cotune.codecs.ladder import spec_of
from cotune.codecs.spec import FP32
from cotune.core.configuration import Setting
from cotune.torch.learner import Learner
from cotune.torch.update.updater import StepResult, Updating
from cotune.worker.trainer import Applied, Commit


class Summed(NamedTuple):
    learner: Learner[Any]

    def open(self, setting: Setting) -> int:
        learner = self.learner
        by_tiles = bool(setting.form) or len(set(learner.assignment.pods)) < learner.workers
        halved = learner.gradients.halves_sum(spec_of(setting) != FP32)
        return learner.begin(setting, halved, by_tiles)

    def begin(self) -> bool:
        return False  # Its vote will show a write.

    def vote(self) -> int:
        """Hashed now, while the other thread sends the last chunks."""
        self.learner.voted_digest = self.learner.voted_digest or self.learner.state.digest()
        return self.learner.voted_digest

    def drop_step(self) -> None:
        self.learner.updater.sharding.end()

    def apply(
        self, commit: Commit, setting: Setting, is_matched: bool
    ) -> Updating[tuple[StepResult, Applied]]:
        learner = self.learner
        before, learner.voted_digest = learner.voted_digest or learner.state.digest(), 0
        sharding = learner.updater.sharding
        redone = learner.redo_uneven(commit, setting, is_matched)
        sharding.compare(0 if redone else before)
        result, signals = redone or (yield from learner.apply(commit, setting))
        share = learner.updater.clipping.take_residual_share()
        # An untrained weight's first move is taken back only later, and idle workers made none.
        goes_back_to = redone and not learner.is_hosted and learner.mirror.weights
        digest = goes_back_to or learner.state.digest(sharding.spread)
        ends = learner.has_ended, learner.reached_target
        one_model = learner.updater.needs_one_model
        applied = Applied(signals, digest, *ends, share, needs_one_model=one_model)
        writes, refusal = learner.pass_writes.are_seen, learner.mirror.refusal
        applied = replace(applied, needs_all_passes=writes, no_mirror=refusal)
        before, doubts = digest if redone else before, learner.updater.premises.doubts
        return result, replace(applied, digest_before=before, doubts=doubts)
