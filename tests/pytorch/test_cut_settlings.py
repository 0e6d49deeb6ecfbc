"""Rank 2 is killed as three pods settle at the end: early, or once pod 0 alone has settled."""

import asyncio
import os
import signal
from functools import partial

import pytest
import torch

from cotune.history.events import GenerationEntered
from cotune.history.files import read_history
from cotune.torch import Job
from cotune.worker.kinds.streaming import Streaming
from tests.pytorch.launching import Launcher
from tests.pytorch.test_losses import once
from tests.pytorch.test_resume import Holder
from tests.pytorch.toys import classifier, points, train, weights

STEPS = 8


def script(folder, is_late, quorum, option):
    """The steps that its object counted; and whether the last commit gave the final weights, and
    the optimizer still holds what it did before the settling."""
    rank, settle, seen = int(os.environ["RANK"]), Streaming.settle, {}
    workers, os.environ["COTUNE_POD"] = int(os.environ["WORLD_SIZE"]), str(min(rank, 2))
    model, held = classifier(), Holder(1)
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)

    def momentum():
        return optimizer.state[model[0].bias]["momentum_buffer"].tolist()

    async def with_a_fault(streaming, spread):
        seen["momentum"] = momentum()
        if once(folder, f"settling {rank}"):
            if rank == 2 and not is_late:
                await die_after(*(folder / f"settling {n}" for n in range(workers)))
            if rank and is_late:
                streaming._pieces = partial(never_come, folder, rank)
        return await settle(streaming, spread)

    def after_step(result):
        held.values += result.applied
        if result.applied and result.step == STEPS:
            seen["weights"] = weights(model).tolist()
            (folder / "settled").touch()

    Streaming.settle = with_a_fault
    options = {"pin": (2, 1, "split"), option: {"held": held}, "quorum": quorum}
    train(Job(model, optimizer, points(200), max_steps=STEPS, **options), model, after_step)
    is_final = seen.get("weights") == weights(model).tolist()
    return int(held.values[0]), is_final, seen.get("momentum") == momentum()


async def never_come(folder, rank, *_):
    await (die_after(folder / "settled") if rank == 2 else asyncio.Event().wait())


async def die_after(*marks):
    while not all(mark.exists() for mark in marks):
        await asyncio.sleep(0.01)
    signal.raise_signal(signal.SIGKILL)


def survivors(folder, is_late, count, option="shared", is_replaced=False, ranks=(0, 1)):
    """Of four workers, the last keeps the third pod's state."""
    launch = Launcher(folder, "cotune", count)
    arguments = folder, is_late, 1 if is_replaced else 0.5, option
    workers = [launch.start(rank, script, *arguments) for rank in range(count)]
    try:
        if is_replaced:
            workers[2].process.join(120)
            workers[2] = launch.start(2, script, *arguments)
        return [workers[rank].result() for rank in ranks]
    finally:
        for worker in workers:
            worker.kill()


@pytest.mark.parametrize("count", [3, 4])
@pytest.mark.parametrize("is_late", [False, True])
def test_the_last_commit_gives_the_final_weights_and_each_pod_keeps_its_optimizer(
    tmp_path, is_late, count
):
    assert survivors(tmp_path, is_late, count) == [(STEPS, True, True)] * 2
    events = read_history(tmp_path / "history")
    entered = {it.after_step for it in events if isinstance(it, GenerationEntered)}
    assert entered == ({0, STEPS} if count == 4 else {0})


@pytest.mark.parametrize("count", [3, 4])
def test_so_it_does_if_the_job_goes_back_for_a_ranks_state(tmp_path, count):
    assert survivors(tmp_path, False, count, "state", is_replaced=True) == [(STEPS, True, True)] * 2


def test_it_raises_if_a_replacement_needs_the_scripts_objects_before_the_pods_can_settle(tmp_path):
    with pytest.raises(RuntimeError, match="does not hold the final weights"):
        survivors(tmp_path, False, 4, is_replaced=True, ranks=[3])
