"""torchrun drops a node that has left only once the workers of the others fail."""

from functools import partial

import pytest

from cotune.torch.launch import Launch
from cotune.worker.placement import Placement
from tests.lab.explorer.test_stories import finish, no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import unsaved


def give_back(monkeypatch, node, away_s):
    monkeypatch.setattr("rigs.explorer.world.Placement", partial(Placement, is_relaunched=True))
    world = unsaved(steps=40)
    world.has_rank_state = True
    for rank in node:
        world.at(5, lambda rank=rank: setattr(world.ranks[rank], "away_s", away_s))
        world.at(5, lambda rank=rank: world.ranks[rank].pre_empt())
    return world


@pytest.mark.parametrize("node", [(0, 1), (2, 3)])
def test_workers_that_are_too_few_fail_with_their_step_saved(monkeypatch, node):
    (world := give_back(monkeypatch, node, 500)).run(deadline=55)
    left = [it for it in world.workers if it.rank not in node]
    assert all("launch the rest again" in str(it.error) for it in left)
    assert {it.model.applied[1] for it in left} == {world.saved_step}


def test_a_node_whose_workers_are_only_started_again_is_waited_for(monkeypatch):
    finish(give_back(monkeypatch, (2, 3), 20))


@pytest.mark.parametrize(("used", "most", "is_so"), [(0, 0, False), (0, 1, True), (3, 3, False)])
def test_so_is_any_if_torchrun_would_start_none_again(used, most, is_so):
    given = {"TORCHELASTIC_RESTART_COUNT": str(used), "TORCHELASTIC_MAX_RESTARTS": str(most)}
    assert Launch.read(given)._has_restarts_left == is_so
