"""A signal comes when only pod 0 has landed a step, or has settled, and no save can be arranged.

The loss is linear, so the next launch must end where one worker's plain loop does.
"""

import asyncio
import os
import signal

import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import ExponentialLR
from torch.utils.data import DataLoader, IterableDataset

from cotune.codecs.streaming import Match
from cotune.core.labels import Kind
from cotune.history.check import check
from cotune.history.files import read_history
from cotune.torch import Job
from cotune.worker.core import pod_state
from cotune.worker.core.round_messages import Present
from cotune.worker.kinds import streaming
from cotune.worker.membership.member import Member
from cotune.worker.parcels import Parcels
from tests.pytorch import test_aborted_updates as tally
from tests.pytorch.emulating import SUMMED, trained
from tests.pytorch.test_on_cluster import launcher

STEPS, BATCH, LAST = 12, 4, 7
GRADIENTS = torch.randn(STEPS * BATCH, 64, 64, generator=torch.Generator().manual_seed(0))
GRADIENTS.round_()  # So that a pod's sum in bfloat16 is exact.


class Strided(IterableDataset):
    def __iter__(self):
        return iter(GRADIENTS[int(os.environ["RANK"]) :: int(os.environ["WORLD_SIZE"])])


def recipe():
    model = nn.ParameterList([torch.zeros(64, 64)])
    model.register_buffer("mark", torch.zeros(()))
    optimizer = torch.optim.SGD(model.parameters(), 1, momentum=0.8)
    return model, optimizer, ExponentialLR(optimizer, 0.9)


def plain():
    model, optimizer, scheduler = recipe()
    for batch in GRADIENTS.split(BATCH):
        model[0].grad = batch.mean(0)
        optimizer.step()
        scheduler.step()
    return model[0].detach()


def cut(folder, missed):
    """Pod 1 never has the last step's parcels of that kind, and no roll call is answered since."""
    gather, send = Parcels.gather, Member._send

    async def unless_missed(parcels, stamp, kind, pods):
        found = await gather(parcels, stamp, kind, pods)
        if stamp.step >= LAST and kind is missed:
            Member._send = lambda member, it: isinstance(it, Present) or send(member, it)
            if os.environ["COTUNE_POD"] == "1":
                while not (folder / "landed").exists():
                    await asyncio.sleep(0.01)
                if missed is Kind.BALLOT:
                    os.kill(os.getpid(), signal.SIGTERM)
                await asyncio.Event().wait()
        return found

    Parcels.gather = unless_missed


def script(folder, case, missed=None):
    rank, (model, optimizer, scheduler) = int(os.environ["RANK"]), recipe()
    Match.rate = lambda *_: 1.0  # A match that changes would rescale the momentum.
    streaming.SETTLING_BITS = pod_state.SETTLING_BITS = 16
    if missed:
        cut(folder, missed)
    elif rank == 3:
        os.environ["COTUNE_STASH"] = str(folder / "a new machine")
    data = Strided() if case == "stream" else GRADIENTS
    loader = DataLoader(data, BATCH // int(os.environ["WORLD_SIZE"]))
    options = {"pin": (0.25, 1, "split"), "sharded": case == "stream", "max_steps": STEPS}
    for step in Job(model, optimizer, loader, scheduler=scheduler, **options).steps():
        for batch in step:
            step.backward((model[0] * batch).sum(), count=len(batch))
        if (result := step.commit()).applied:
            with (folder / f"steps of {rank}").open("a") as steps:
                print(result.step, file=steps)
            if case == "taken back" and result.step == LAST - 1:
                model.mark.fill_(1 + rank)
        if missed and result.step == LAST and result.applied != (case == "taken back"):
            (folder / "landed").touch()
            signal.raise_signal(signal.SIGTERM)
    return float((model[0].detach() - plain()).square().mean().sqrt())


@pytest.mark.parametrize(
    ("workers", "case", "missed"),
    [
        (4, "dealt", Kind.BALLOT),
        (2, "stream", Kind.BALLOT),
        (2, "taken back", Kind.BALLOT),
        (2, "dealt", Kind.SETTLING),
    ],
)
def test_the_next_launch_does_no_step_again_and_counts_each_once(
    cotune, tmp_path, workers, case, missed
):
    launch = launcher(cotune, tmp_path, f"lagging-{workers}-{case[:5]}", workers)
    launch.environment["COTUNE_GRACE"] = 5
    first = [launch.start(rank, script, tmp_path, case, missed) for rank in range(workers)]
    for worker in first:
        worker.process.join(60)
        worker.kill()
    assert [worker.process.exitcode for worker in first] == [-signal.SIGTERM] * workers

    errors = launch.run(script, tmp_path, case)
    assert [*map(int, (tmp_path / "steps of 0").read_text().split())] == [*range(1, STEPS + 1)]
    assert max(errors) < 1e-4  # A step is about 0.5.
    assert check(read_history(tmp_path / "history")).violations == []


@pytest.mark.parametrize("setting", [tally.SPLIT, tally.LATE, tally.ON_TIME])
def test_a_pod_catches_up_with_the_first_streamed_step_from_a_stash_of_a_summed_one(setting):
    first, second, sent = tally.tallying(SUMMED), tally.tallying(setting), []
    ahead, behind = first.pods

    def miss(arrivals, _):
        sent.extend(piece for piece in arrivals.due if piece.pod == 1)
        raise TimeoutError

    first.step()
    first.setting, behind.streamed.land = setting, miss
    with pytest.raises(TimeoutError):
        first.step()
    behind.streamed.drop_step()
    behind.learner.resume()
    stash = behind.learner.state.pack(), behind.streamed.unlanded_update(sent)
    for pod in second.pods:
        tally.lend(ahead, pod)
    second.pods[1].streamed.catch_up(ahead.streamed.state(), *stash)
    trained(second, tally.SAMPLES // tally.BATCH - 2)
    assert tally.counts(second.pods[0]) == tally.once(range(tally.SAMPLES))
