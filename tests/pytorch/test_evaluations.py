"""`steps(evaluate=...)`: wherever a signal falls, each evaluation counts exactly once."""

import asyncio
import os
import signal
import threading
import time
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.distributed as dist
from safetensors.torch import load_file
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import ReduceLROnPlateau

from cotune.core import configuration
from cotune.core.errors import InputError
from cotune.history.check import check
from cotune.history.files import read_history
from cotune.storage.checkpoints import Store
from cotune.torch import Job, Resumable, Session
from cotune.worker.recovery.shards import Shards
from tests.pytorch import sharded
from tests.pytorch.killing import be_impatient, on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.test_ways_out import meet, run_out, saved_steps
from tests.pytorch.toys import classifier, line_job, points

STREAMS = 1, 1, "split"


class Losses(list):
    def state_dict(self):
        return {"losses": [*self]}

    def load_state_dict(self, saved):
        self[:] = saved["losses"]


def script(kind, stop=None, stalls=(0, 1), signalled=(0, 1)):
    """Its evaluation draws, rounds the weights, cuts the rate and notes a loss by rank."""
    be_impatient()
    model, rank = classifier(dropout=0.2), int(os.environ["RANK"])
    if kind == "fsdp":
        model = sharded.shard(model, sharded.mesh_of_pods())
    torch.manual_seed(rank)
    optimizer, losses = torch.optim.Adam(model.parameters(), 0.01), Losses()
    plateau = ReduceLROnPlateau(optimizer, factor=0.5, patience=0, threshold=0.9)
    data = None if kind == "own data" else Resumable(points(48, shuffle=True))
    options = {"shared": {"plateau": plateau}, "max_steps": 12, "pin": (32, 1), "quorum": 1}
    if kind == "elastic":
        options["shared"]["losses"] = losses
    else:
        options["state"] = {"losses": losses}
    job = Session(model, optimizer, data, **options)

    def evaluate():
        with torch.no_grad():
            loss = sum(cross_entropy(model.eval()(x), y) for x, y in points(8)).item()
        plateau.step(loss)
        losses.append(loss + rank * (kind != "elastic"))
        if kind != "fsdp":
            model.bfloat16()
        if job.own_steps == stop:
            meet(job)
            if rank in signalled:
                signal.raise_signal(signal.SIGTERM)
            while rank in stalls and not goes_on().exists():
                time.sleep(0.05)
        model.float().train()
        torch.rand(1)

    for step in job.steps(evaluate, every=3):
        for batch in step:
            inputs, labels = batch or (torch.randn(4, 8), torch.randint(3, [4]))
            (loss := cross_entropy(model(inputs), labels)).backward()
            step.record(loss)
        step.commit()
    return [*losses, optimizer.param_groups[0]["lr"]]


def goes_on():
    return Path(os.environ["COTUNE_HISTORY"]).with_name("goes on")


def folder_of(launcher):
    return launcher.environment["COTUNE_HISTORY"].parent


def assert_unbroken(found, launcher, tmp_path, kind):
    plain = Launcher(tmp_path, "ddp")
    plain.environment |= {"POD_SIZE": 2} if kind == "fsdp" else {}
    assert not check(read_history(folder_of(launcher) / "history")).violations
    assert len(found[0]) == 5
    np.testing.assert_allclose(found, plain.run(script, kind), rtol=1e-4)


@pytest.mark.parametrize(
    ("kind", "stop", "stalls", "signalled"),
    [
        ("elastic", 3, [0], [1]),
        ("state", 6, [1], [1]),  # It ends an epoch.
        ("own data", 12, [0, 1], [0, 1]),  # It ends the job.
        ("fsdp", 9, [1], [0]),
    ],
)
def test_a_relaunch_repeats_one_that_was_cut_short(
    issue_ticket, tmp_path, kind, stop, stalls, signalled
):
    launcher = on_cluster(issue_ticket, tmp_path)
    launcher.environment |= {"POD_SIZE": 2} if kind == "fsdp" else {}
    workers = [launcher.start(rank, script, kind, stop, stalls, signalled) for rank in (0, 1)]
    workers[signalled[0]].process.join(60)
    for worker in workers:
        worker.kill()
    assert saved_steps(folder_of(launcher)) == [stop]
    assert_unbroken(launcher.run(script, kind), launcher, tmp_path, kind)


@pytest.mark.parametrize("kind", ["elastic", "state"])
def test_so_does_a_rank_that_stays_while_another_is_replaced(issue_ticket, tmp_path, kind):
    launcher = on_cluster(issue_ticket, tmp_path)
    workers = [launcher.start(rank, script, kind, 3, [0, 1], [1]) for rank in (0, 1)]
    try:
        workers[1].process.join(60)
        (folder_of(launcher) / "goes on").touch()
        workers[1] = launcher.start(1, script, kind)
        found = [worker.result() for worker in workers]
    finally:
        for worker in workers:
            worker.kill()
    assert_unbroken(found, launcher, tmp_path, kind)


def random_rows():
    return torch.randn(64, 4096, generator=torch.Generator().manual_seed(0))


def streaming(is_signalled):
    """Its gradients do not depend on the weights, so their sum shows what any pod has lost."""
    be_impatient()
    configuration.OPENING_STEPS, model = 0, torch.nn.Linear(4096, 1, False)
    torch.nn.init.zeros_(model.weight)
    rows = random_rows()
    expected, rows = -rows.sum(0) / 4, rows.split(2)
    optimizer = torch.optim.SGD(model.parameters(), 1)
    job, seen = Job(model, optimizer, rows, epochs=1, sharded=False, pin=STREAMS), []

    def evaluate():
        seen.append(job.own_steps)
        if is_signalled:
            model.weight.data.fill_(100)
            meet(job)
            signal.raise_signal(signal.SIGTERM)
            time.sleep(600)

    for step in job.steps(evaluate, every=6):
        for batch in step:
            step.backward(model(batch).sum(), count=len(batch))
        step.commit()
    return seen, job.progress.dropped_distances, (model.weight - expected).std().item()


@pytest.mark.parametrize("has_store", [True, False])
def test_streaming_pods_lose_nothing_that_they_had_yet_to_land(
    cotune, issue_ticket, tmp_path, has_store
):
    launcher = on_cluster(issue_ticket, tmp_path)
    launcher.environment["COTUNE_GRACE"] = 25 if has_store else 6
    run_out(launcher, *[without_a_store] * (not has_store), streaming, True)
    assert saved_steps(folder_of(launcher)) == [6] * has_store
    if has_store:
        cotune("export", folder_of(launcher).name, tmp_path / "export")
        [weight] = load_file(tmp_path / "export" / "model.safetensors").values()
        torch.testing.assert_close(weight[0], -random_rows()[:24].sum(0) / 4)
    for seen, dropped, error in launcher.run(streaming, False):
        assert (seen, dropped) == ([6, 12], 0) and error < 0.05
    assert not check(read_history(folder_of(launcher) / "history")).violations


def without_a_store(train, *arguments):
    Store.put = lambda *_: asyncio.sleep(600)
    train(*arguments)


def in_a_collective(is_signalled):
    """Rank 0 waits in gloo, where no handler runs, for a rank that will never come."""
    be_impatient()
    dist.init_process_group("gloo")
    os.environ["COTUNE_POD"], seen = "0", []
    model, job = line_job([[1]] * 16, quorum=1)

    def evaluate():
        seen.append(job.own_steps)
        meet(job)
        if is_signalled and job.rank:
            time.sleep(600)
        if is_signalled:
            threading.Timer(0.3, os.kill, (os.getpid(), signal.SIGTERM)).start()
        group._get_backend(torch.device("cpu")).barrier().wait()

    group = dist.group.WORLD
    for step in job.steps(evaluate, every=5):
        for batch in step:
            step.backward(model(batch), count=1)
        step.commit()
    return seen


def test_a_rank_in_native_code_is_saved_and_ended(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    workers = [launcher.start(rank, in_a_collective, True) for rank in (0, 1)]
    workers[0].process.join(60)
    code = workers[0].process.exitcode
    for worker in workers:
        worker.kill()
    assert (code, saved_steps(folder_of(launcher))) == (-signal.SIGTERM, [5])
    assert launcher.run(in_a_collective, False) == [[5]] * 2


def stopping(signalled_in=None):
    be_impatient()
    model, job = line_job([[1]] * 40)

    def signal_after_the_last_step(place):
        if (place, job.own_steps) == (signalled_in, 5):
            meet(job)
            signal.raise_signal(signal.SIGTERM)
            time.sleep(600 if place == "evaluation" else 1)

    def evaluate():
        signal_after_the_last_step("evaluation")
        if (job.own_steps, job.rank) == (4, 0):
            job.stop()

    for step in job.steps(evaluate, every=1):
        for batch in step:
            step.backward(model(batch), count=1)
        step.commit()
        signal_after_the_last_step("body")
    return job.own_steps


@pytest.mark.parametrize("place", ["body", "evaluation"])
def test_a_stop_outlasts_a_signal_after_its_last_step(issue_ticket, tmp_path, place):
    launcher = on_cluster(issue_ticket, tmp_path)
    assert run_out(launcher, stopping, place) == [-signal.SIGTERM] * 2
    # Once the script has come out of its loop, that stop is only a pause.
    assert [launcher.run(stopping) for _ in range(2)] == [[5, 5], [20, 20]]


def signalled_in_the_last_save():
    gather = Shards.gather

    def stall_once(shards, *parts):
        if not shards._trainer.is_ending:
            return gather(shards, *parts)
        Shards.gather = gather
        return os.kill(os.getpid(), signal.SIGTERM)

    Shards.gather = stall_once
    stopping()


def test_a_stop_is_a_pause_once_its_last_save_has_begun(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    assert run_out(launcher, signalled_in_the_last_save) == [-signal.SIGTERM]
    assert launcher.run(stopping) == [40]


def evaluated_at(folder=None, **options):
    (model, job), seen = line_job([[1]] * 7, **options), []
    for step in job.steps(lambda: seen.append(job.own_steps), every=2):
        for batch in step:
            step.backward(model(batch), count=1)
        if step.commit().step == 4 and folder:
            job.export(folder)
    return seen


def test_an_export_from_before_one_repeats_it(tmp_path):
    assert evaluated_at(tmp_path / "export") == [2, 4, 6]
    assert evaluated_at(resume=tmp_path / "export") == [4, 6]


@pytest.mark.parametrize(
    "given", [(print, None), (None, 2), (print, 0), (print, 2.5), (print, True), (2, print)]
)
def test_it_takes_a_function_and_a_count(given):
    with pytest.raises(InputError, match="every=100"):
        line_job([[1]])[1].steps(*given)
