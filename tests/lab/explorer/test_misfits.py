"""A new process that is unlike the others ends only itself."""

import pytest
from msgspec.structs import replace

from cotune.history.events import CheckpointAcknowledged
from rigs.explorer.model import StreamingModel
from tests.lab.explorer.test_differing_weights import WAYS
from tests.lab.explorer.test_stories import no_trials  # noqa: F401
from tests.lab.explorer.test_ways_out import given_up, unsaved


def with_replacement(monkeypatch, way, pods, rank, goes_wrong, is_written=False):
    """`goes_wrong` is given the number of a process, and how many steps that has applied."""

    class Unlike(StreamingModel):
        taken = 0

        async def apply(self, commit):
            applied = await super().apply(commit)
            self.state.weights ^= (is_wrong := self._is_wrong())
            before = 777 * (is_written and is_wrong)
            return replace(applied, digest=self.state.weights, digest_before=before)

        async def land(self, arrivals):
            applied = await super().land(arrivals)
            self.state.own ^= self._is_wrong()
            return replace(applied, pod_digest=self.state.own)

        def _is_wrong(self):
            self.taken += 1
            return goes_wrong([it.model for it in world.workers].index(self), self.taken)

    monkeypatch.setattr("rigs.explorer.world.StreamingModel", Unlike)
    world = unsaved(monkeypatch if way == "streamed" else None, steps=90)
    world.pods, world.restarts_failed = pods, True
    world.values = 8 if way == "streamed" else way
    world.at(3, world.kill, rank, 0.5)
    return world


@WAYS
@pytest.mark.parametrize(
    ("pods", "rank", "step", "quorum"),
    [([0, 0, 1, 1], 3, 1, 0.5), ([0, 0, 1], 0, 3, 1), ([0, 0, 0, 1], 1, 50, 0.5)],
)
def test_one_that_rounds_differently_costs_no_step(monkeypatch, way, pods, rank, step, quorum):
    world = with_replacement(monkeypatch, way, pods, rank, lambda *it: it == (len(pods), step))
    world.quorum = quorum
    assert world.run() and not given_up(world)
    (failed,) = (it for it in world.workers if it.error)
    assert failed is world.workers[len(pods)] and "round differently" in str(failed.error)
    assert len({it.model.state.weights for it in world.ranks.values() if it.returned}) == 1


@pytest.mark.parametrize(
    ("process", "step", "is_written"), [(0, 70, False), (2, 1, True)], ids=["elder", "script"]
)
def test_it_is_not_blamed_on_a_lone_elders_late_word_or_for_a_write(
    monkeypatch, process, step, is_written
):
    world = with_replacement(
        monkeypatch, 8, [0, 1], 1, lambda *it: it == (process, step), is_written
    )
    assert world.run() and given_up(world)[0].cause == "unsound"


def with_other_models(monkeypatch, processes):
    def init(model, world, rank, init=StreamingModel.__init__):
        init(model, world, rank)
        model.shapes = [*model.shapes, *[(0,)] * (len(world.workers) in processes)]

    monkeypatch.setattr(StreamingModel, "__init__", init)
    return unsaved(steps=60)


def test_a_rank_0_with_another_model_ends_no_worker_that_waits(monkeypatch):
    world = with_other_models(monkeypatch, [4])
    world.quorum = 1
    world.at(3, world.kill, 0, 5)
    world.at(20, world.kill, 0, 1)
    assert world.run() and not given_up(world)
    assert all(it.returned for it in world.workers[1:4])


def test_those_save_for_a_whole_launch_that_they_do_not_fit(monkeypatch):
    world = with_other_models(monkeypatch, range(4, 8))
    world.cluster.upload_s = 5
    for rank in range(3):
        world.at(3, world.kill, rank, 5 + 3 * rank)
    world.at(20, world.start, 3)
    assert world.run() and not given_up(world)
    assert world.of(CheckpointAcknowledged)[0].step == world.workers[3].model.applied[1]
    assert all(it.returned for it in world.workers[4:])
