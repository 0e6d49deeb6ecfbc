"""When the shards that ranks have uploaded make a checkpoint."""

import math

import pytest

from cotune.collective.core.plan import Plan
from cotune.core.entries import Manifest, Shard
from cotune.core.measurements import Signals
from cotune.worker.core.handover import uploaders
from cotune.worker.core.round_messages import Uploaded
from cotune.worker.core.round_uploads import Uploads
from cotune.worker.core.snapshots import Snapshots, is_in_doubt


@pytest.mark.parametrize(("layouts", "kind"), [("aa", Manifest), ("ab", Uploaded)])
def test_shards_must_agree_on_where_each_tensor_is(layouts, kind):
    (uploads := Uploads(3)).enter(1, 0, False, [0], set())
    uploads.expect(5)
    for index, layout in enumerate([*layouts, ""]):
        own_step = 10 if index == 2 else None
        uploads.add(Uploaded(1, 5, index, Shard("", 1, ""), "", layout, own_step))
    assert type(outcome := uploads.conclude()) is kind
    assert outcome.own_step == 10 if kind is Manifest else "do not fit" in outcome.error


@pytest.mark.parametrize(("apart", "ranks"), [(False, [3, 0, 1, 2]), (True, [3, 2])])
def test_the_rank_that_is_chosen_makes_the_first_shard(apart, ranks):
    assert uploaders(Plan([0, 0, 1, 1], 1000), None, apart, first=3) == ranks


@pytest.mark.parametrize(("loss", "stays"), [(None, True), (math.nan, True), (1.0, False)])
def test_only_a_finite_loss_clears_weights_of_doubt(loss, stays):
    assert is_in_doubt(Signals(loss), skipped=False, was_in_doubt=True) == stays


def test_no_snapshot_is_published_while_training_has_just_leapt():
    snapshots = Snapshots(0.0, 0, healthy_steps=3)
    snapshots.uploaded(Manifest(1, 5, ()), 0.0)
    snapshots.committed_step, snapshots.unproven = 9, True
    assert not snapshots.publish(finished=False)
    snapshots.unproven = False
    assert snapshots.publish(finished=False)


@pytest.mark.parametrize(
    ("faults", "upload_s", "apart_s"), [(0, 2, 600), (4, 2, 100), (4, 20, 320), (10_000, 2, 30)]
)
def test_faults_bring_snapshots_closer_and_a_slow_store_moves_them_apart(faults, upload_s, apart_s):
    """The job has made 10,000 steps of a second each."""
    snapshots, taken = Snapshots(0.0, 10_000, 3, faults=faults, cost_s=1.0), []
    for now in range(1, 1300):
        if taken and now == taken[-1] + upload_s:
            snapshots.uploaded(Manifest(1, 10_000 + taken[-1], ()), now)
            snapshots.publish(finished=True)
            snapshots.published = None
        taken += [now] * snapshots.due(now, 10_000 + now, 600)
    assert taken[1] - taken[0] == pytest.approx(apart_s, rel=0.03)
