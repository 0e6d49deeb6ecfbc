"""A fault as pods unite loses no pod's optimizer."""

import pytest

from cotune.core.configuration import Grant, Reason, Setting
from cotune.history.events import RoundApplied
from cotune.tuning.policy import Decision
from rigs.explorer.cluster import Restless
from rigs.explorer.model import StreamingModel
from rigs.explorer.schedule import judge
from rigs.toy import JOB
from tests.lab.explorer.test_losses import streaming


def uniting(monkeypatch):
    """The pods unite after rank 3 has been killed."""
    world = streaming(monkeypatch, steps=40, checkpoint_every=600)
    summed = Decision(JOB, Setting(32, 1), Grant(1e7, 1e7), Reason("fixed", ""))
    monkeypatch.setattr(
        Restless,
        "start",
        lambda _, now, job, cause, *__: Restless._choose() if cause == "first" else summed,
    )
    monkeypatch.setattr(Restless, "plan", lambda *_: [])
    world.at(3, world.kill, 3, 60)
    return world


@pytest.mark.parametrize("call", ["lend_optimizer", "lend_united", "restore"])
@pytest.mark.parametrize("rank", [0, 1, 2])
def test_a_worker_is_killed_as_they_unite(monkeypatch, call, rank):
    world, struck, work = uniting(monkeypatch), [], getattr(StreamingModel, call)

    async def with_a_kill(model, *given):
        if model.state.pods and not struck:
            struck.append(world.at(world.loop.time(), world.kill, rank, 5))
        return await work(model, *given)

    monkeypatch.setattr(StreamingModel, call, with_a_kill)
    assert world.run() and judge(world) == [] and struck
    assert not world.of(RoundApplied)[-1].setting.streams


def test_the_judge_sees_a_pod_that_is_left_out(monkeypatch):
    monkeypatch.setattr("cotune.worker.core.handover.Inventory.optimizer_sources", lambda *_: {})
    world = uniting(monkeypatch)
    assert world.run() and "as the pods united" in str(judge(world))
