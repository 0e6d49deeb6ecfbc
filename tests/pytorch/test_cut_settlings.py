"""Rank 2 of three pods is killed in the last settling: early, or once rank 0 alone has settled."""

import asyncio
import os
import signal
from functools import partial

import pytest
import torch

from cotune.torch import Job
from cotune.worker.streaming import Streaming
from tests.pytorch.launching import Launcher
from tests.pytorch.test_losses import once
from tests.pytorch.test_resume import Holder
from tests.pytorch.toys import classifier, points, train, weights

STEPS = 8


def script(folder, is_late, quorum):
    """The steps that its object counted; and whether the last commit gave the final weights, and
    the optimizer still holds what it did before the settling."""
    rank, settle, seen = int(os.environ["RANK"]), Streaming.settle, {}
    model, held = classifier(), Holder(1)
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.9)

    def momentum():
        return optimizer.state[model[0].bias]["momentum_buffer"].tolist()

    async def with_a_fault(streaming, spread):
        if once(folder, f"settling {rank}"):
            seen["momentum"] = momentum()
            if rank == 2 and not is_late:
                await die_after(folder / "settling 0", folder / "settling 1")
            if rank and is_late:
                streaming._pieces = partial(never_come, folder, rank)
        return await settle(streaming, spread)

    def after_step(result):
        held.values += result.applied
        if result.applied and result.step == STEPS:
            seen["weights"] = weights(model).tolist()
            (folder / "settled").touch()

    Streaming.settle = with_a_fault
    options = {"pin": (2, 1, "split"), "state": {"held": held}, "quorum": quorum}
    train(Job(model, optimizer, points(200), max_steps=STEPS, **options), model, after_step)
    is_final = seen.get("weights") == weights(model).tolist()
    return int(held.values[0]), is_final, seen.get("momentum") == momentum()


async def never_come(folder, rank, *_):
    await (die_after(folder / "settled") if rank == 2 else asyncio.Event().wait())


async def die_after(*marks):
    while not all(mark.exists() for mark in marks):
        await asyncio.sleep(0.01)
    signal.raise_signal(signal.SIGKILL)


def survivors(folder, is_late, is_replaced=False):
    launch, arguments = Launcher(folder, "cotune", 3), (folder, is_late, 1 if is_replaced else 0.5)
    workers = [launch.start(rank, script, *arguments) for rank in range(3)]
    try:
        if is_replaced:
            workers[2].process.join(120)
            workers[2] = launch.start(2, script, *arguments)
        return [worker.result() for worker in workers[:2]]
    finally:
        for worker in workers:
            worker.kill()


@pytest.mark.parametrize("is_late", [False, True])
def test_the_last_commit_gives_the_final_weights_and_each_pod_keeps_its_optimizer(
    tmp_path, is_late
):
    assert survivors(tmp_path, is_late) == [(STEPS, True, True)] * 2


@pytest.mark.xfail(strict=True, reason="the script must count the step before its objects are lent")
def test_so_it_does_on_a_rank_that_gives_a_replacement_its_state(tmp_path):
    assert survivors(tmp_path, False, is_replaced=True) == [(STEPS, True, True)] * 2
