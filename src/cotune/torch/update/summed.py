"""Workers that hold one model each apply the sum of all their gradients."""

from typing import Any

from msgspec.structs import replace

from cotune.core.configuration import Setting
from cotune.torch.learner import Learner
from cotune.torch.update.updater import StepResult, Updating
from cotune.worker.trainer import Applied, Commit


def apply_sum(
    learner: Learner[Any], commit: Commit, setting: Setting, is_matched: bool = True
) -> Updating[tuple[StepResult, Applied]]:
    before, learner.voted_digest = learner.voted_digest or learner.state.digest(), 0
    sharding = learner.updater.sharding
    redone = learner.redo_uneven(setting, is_matched)
    sharding.compare(0 if redone else before)
    own = learner.gradients.values(learner.gradients.is_halved)  # The update may overwrite it.
    is_sparse = bool(setting.form and learner.leads) and learner.statistics.is_sparse(own)
    result, signals = redone or (yield from learner.apply(commit, setting))
    if is_sparse:
        signals = replace(signals, is_sparse=True)
    share = learner.updater.clipping.take_residual_share()
    digest = learner.state.digest(sharding.spread)
    ends = learner.has_ended, learner.reached_target
    one_model = learner.updater.needs_one_model
    applied = Applied(signals, digest, *ends, share, needs_one_model=one_model)
    applied = replace(applied, needs_all_passes=learner.pass_writes.are_seen)
    before = digest if redone else before
    return result, replace(applied, digest_before=before, doubts=learner.updater.premises.doubts)
