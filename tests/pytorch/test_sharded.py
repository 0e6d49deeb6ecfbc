"""FSDP2, and optimizers that shard their state, inside each of two pods."""

import asyncio
import os
import signal
import sys
import time
from functools import partial
from types import FunctionType
from unittest.mock import patch

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.distributed.tensor import Shard
from torch.utils.checkpoint import checkpoint

from cotune.torch import Job, Resumable, Session
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.slices import Slices
from cotune.torch.hybrid.trainer import SlicedTrainer
from tests.pytorch import sharded
from tests.pytorch.killing import be_impatient, kill, on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.sharded import STEPS, run, stock
from tests.pytorch.toys import points, train, weights


def in_pods(launcher, workers, size):
    launcher.workers = workers
    launcher.environment |= {"WORLD_SIZE": workers, "POD_SIZE": size}
    return launcher


def assert_as_stock(ranks, first_step=lambda number: number == 1):
    for found, results in ranks:
        assert first_step(results[0].step) and results[-1].step == STEPS
        np.testing.assert_array_equal(found, ranks[0][0])
        np.testing.assert_allclose(found, stock(), atol=3e-6)


@pytest.mark.parametrize(
    ("sharding", "way"), [("hsdp", "job"), ("fsdp", "loop"), ("zero", "job"), ("turns", "loop")]
)
def test_it_equals_plain_pytorch_through_a_kill(issue_ticket, tmp_path, sharding, way):
    launcher = in_pods(on_cluster(issue_ticket, tmp_path), 4, 2)
    kill(launcher, run, sharding, way, {})
    assert_as_stock(launcher.run(run, sharding, way, {}), lambda first: first > 1)


@pytest.mark.parametrize("sharding", ["hsdp", "zero"])
def test_switched_off_it_equals_plain_pytorch(tmp_path, sharding):
    assert_as_stock(in_pods(Launcher(tmp_path, "ddp"), 4, 2).run(run, sharding, "job", {}))


def test_a_checkpoint_resumes_on_other_meshes(cotune, issue_ticket, tmp_path):
    launcher, folder = on_cluster(issue_ticket, tmp_path), tmp_path / "export"
    for steps, sharding, workers, size in (5, "none", 2, 1), (10, "hsdp", 4, 4), (15, "hsdp", 4, 2):
        found, results = in_pods(launcher, workers, size).run(
            run, sharding, "job", {"max_steps": steps}
        )[0]
        assert len(results) == 5
    cotune("export", launcher.job, folder)
    model = sharded.network()
    model.load_state_dict(safetensors.torch.load_file(folder / "model.safetensors"))
    np.testing.assert_array_equal(weights(model), found)
    assert_as_stock(in_pods(launcher, 2, 1).run(run, "none", "job", {}), lambda first: first == 16)


def test_the_scripts_own_export_resumes(tmp_path):
    folder = tmp_path / "export"
    launcher = in_pods(Launcher(tmp_path, "cotune"), 4, 2)
    launcher.run(run, "fsdp", "loop", {"max_steps": 7, "export": folder})
    ranks = in_pods(launcher, 4, 4).run(run, "fsdp", "loop", {"resume": folder})
    assert_as_stock(ranks, lambda first: first == 8)


def has_been_ended(worker, number=signal.SIGTERM):
    """By that signal, or by the error of a collective with a worker that was."""
    with pytest.raises((EOFError, RuntimeError)) as raised:
        worker.result()
    worker.process.join()
    if raised.type is RuntimeError:
        return raised.match("gloo|lost a worker")
    return worker.process.exitcode == -number


def signal_one(rank, number, step):
    if step == 9 and os.environ["RANK"] == str(rank):
        os.kill(os.getpid(), number)


@pytest.mark.parametrize(("rank", "way"), [(3, "job"), (0, "loop")])
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_if_one_worker_is_ended_all_save_the_last_step_and_exit(
    issue_ticket, tmp_path, rank, way, number
):
    launcher, end = (
        in_pods(on_cluster(issue_ticket, tmp_path), 4, 2),
        partial(signal_one, rank, number),
    )
    workers = [launcher.start(each, run, "hsdp", way, {}, end) for each in range(4)]
    for worker in workers:
        assert has_been_ended(worker, number if worker is workers[rank] else signal.SIGTERM)
    lasts = (9, 10) if number == signal.SIGTERM else (9,)
    assert_as_stock(launcher.run(run, "hsdp", way, {}), lambda first: first - 1 in lasts)


def stalling(where):
    """Rank 1 stalls between two of FSDP2's collectives, and rank 0 waits in the second."""
    be_impatient()
    model = sharded.shard(sharded.network(), sharded.mesh_of_pods())
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), points(96), max_steps=6)

    def stall(here, *_):
        if (job.rank, job.own_steps, here) == (1, 4, where):
            os.kill(os.getpid(), signal.SIGTERM)
            time.sleep(600)

    model[1].register_forward_hook(partial(stall, "evaluation"))
    model[1].register_full_backward_hook(partial(stall, "backward"))
    steps = []
    for step in job.steps():
        for inputs, labels in step:
            step.backward(nn.functional.cross_entropy(model(inputs), labels), count=1)
        steps.append(step.commit().step)
        job.step_done()
        with torch.no_grad():
            model(inputs)
    return steps


@pytest.mark.parametrize("where", ["evaluation", "backward"])
def test_so_they_do_from_inside_fsdp2s_collectives(issue_ticket, tmp_path, where):
    launcher = in_pods(on_cluster(issue_ticket, tmp_path), 2, 2)
    assert all(map(has_been_ended, [launcher.start(each, stalling, where) for each in range(2)]))
    assert launcher.run(stalling, None) == [[5, 6]] * 2


def leaving(ranks, where):
    be_impatient()
    model = sharded.shard(sharded.network(), sharded.mesh_of_pods())
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), points(96), max_steps=12)
    steps = []

    def leaves(here):
        return (where, job.progress.step) == (here, 9) and job.rank in ranks

    for step in job.steps():
        if leaves("top"):
            break
        for inputs, labels in step:
            step.backward(nn.functional.cross_entropy(model(inputs), labels), count=1)
        steps.append(step.commit().step)
        job.step_done()
        if leaves("end"):
            time.sleep(job.rank / 4)
            break
    sharded.whole_weights(model)  # It waits for its pod.
    return steps


@pytest.mark.parametrize(("rank", "where"), [(3, "end"), (0, "top")])
def test_so_they_do_if_one_leaves_its_loop(issue_ticket, tmp_path, rank, where):
    launcher = in_pods(on_cluster(issue_ticket, tmp_path), 4, 2)
    workers = [launcher.start(each, leaving, [rank], where) for each in range(4)]
    assert all(map(has_been_ended, workers))
    assert launcher.run(leaving, [], where) == [[10, 11, 12]] * 4


@pytest.mark.parametrize("where", ["end", "top"])
def test_but_all_may_leave_at_one_place(issue_ticket, tmp_path, where):
    launcher = in_pods(on_cluster(issue_ticket, tmp_path), 4, 2)
    assert launcher.run(leaving, range(4), where) == [[*range(1, 10)]] * 4
    assert launcher.run(leaving, [], where) == [[10, 11, 12]] * 4


@pytest.mark.parametrize("bits", [16, 4])
def test_pods_stay_equal_at_fewer_bits(tmp_path, bits):
    ranks = in_pods(Launcher(tmp_path, "cotune"), 4, 2).run(run, "hsdp", "job", {"pin": (bits, 2)})
    np.testing.assert_array_equal(ranks[0][0], ranks[3][0])
    moved = np.linalg.norm(stock() - weights(sharded.network()))
    assert 0 < np.linalg.norm(ranks[0][0] - stock()) < 0.2 * moved


def patched_in_a_step(way):
    """The modules and classes of PyTorch's that hold some code of ours."""

    def is_of(package, thing):
        is_code = isinstance(thing, FunctionType | type)
        return is_code and str(thing.__module__).partition(".")[0] == package

    def look(step):
        if step == 2:
            modules = [it for name, it in [*sys.modules.items()] if name.split(".")[0] == "torch"]
            held = (it for module in modules for it in [*vars(module).values()])
            classes = {it for it in held if type(it) is not FunctionType and is_of("torch", it)}
            for owner in *modules, *classes:
                if any(is_of("cotune", it) for it in [*vars(owner).values()]):
                    found.add(owner.__name__)

    found = set()
    run("hsdp", way, {"max_steps": 3}, look)
    return found


@pytest.mark.parametrize("way", ["loop", "job"])
def test_nothing_of_pytorchs_is_patched_but_its_groups(tmp_path, way):
    patched = in_pods(Launcher(tmp_path, "cotune"), 2, 1).run(patched_in_a_step, way)
    assert patched == [{"ProcessGroup"}] * 2


def summing_once(switch, is_right):
    model = sharded.shard(sharded.network(), sharded.mesh_of_pods())
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    session = Session(model, optimizer, Resumable(points(96)), max_steps=3, accumulation=2)
    for step in session.steps():
        for inputs, labels in step:
            if switch:
                getattr(model, switch)(step.is_last and is_right)
            (loss := nn.functional.cross_entropy(model(inputs), labels)).backward()
            step.record(loss)
        with step.update():
            optimizer.step()
    return sharded.whole_weights(model)


@pytest.mark.parametrize("switch", ["set_requires_gradient_sync", "set_requires_all_reduce"])
def test_a_pod_may_sum_only_a_steps_last_pass_but_must_sum_that(tmp_path, switch):
    launcher = in_pods(Launcher(tmp_path, "cotune"), 2, 2)
    always, once = (launcher.run(summing_once, each, True)[0] for each in (None, switch))
    np.testing.assert_allclose(once, always, atol=1e-6)
    with pytest.raises(RuntimeError, match="FSDP2 has not summed"):
        launcher.run(summing_once, switch, False)


def across_pods():
    os.environ["POD_SIZE"] = "2"
    return run("hsdp", "job", {})


def test_sharding_across_the_spine_is_refused(tmp_path):
    with pytest.raises(RuntimeError, match="pod"):
        Launcher(tmp_path, "cotune").run(across_pods)


def writes_on_one_rank():
    model = sharded.shard(sharded.network(), sharded.mesh_of_pods())
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), points(96), epochs=2)

    def write(result):
        if result.step == 3 and job.rank == 3:
            model[0].weight.data.add_(1)

    train(job, model, write)


def test_replicas_that_differ_stop_the_job(tmp_path):
    with pytest.raises(RuntimeError, match="weights differ"):
        in_pods(Launcher(tmp_path, "cotune"), 4, 2).run(writes_on_one_rank)


def test_a_sharded_optimizer_needs_the_same_pods(tmp_path):
    launcher, folder = in_pods(Launcher(tmp_path, "cotune"), 2, 2), tmp_path / "export"
    launcher.run(run, "turns", "loop", {"max_steps": 2, "export": folder})
    with pytest.raises(RuntimeError, match="only the same sharding"):
        in_pods(launcher, 2, 1).run(run, "turns", "loop", {"resume": folder})


def missing_a_commit():
    """Rank 3 leaves its generation with step 6 unapplied, as if the commit had not reached it."""
    apply, missed = SlicedTrainer.apply, []

    async def apply_or_miss(trainer, commit):
        if trainer._learner.rank == 3 and trainer._learner.state.progress.step == 5 and not missed:
            missed.append(True)
            await asyncio.sleep(1)
            os.kill(os.getpid(), signal.SIGTERM)
            raise asyncio.CancelledError
        return await apply(trainer, commit)

    signal.signal(signal.SIGTERM, lambda *_: None)
    with patch.object(SlicedTrainer, "apply", apply_or_miss):
        return run("hsdp", "job", {})


def test_a_pod_applies_a_step_together_or_takes_it_from_the_other(issue_ticket, tmp_path):
    ranks = in_pods(on_cluster(issue_ticket, tmp_path), 4, 2).run(missing_a_commit)
    applied = [6 in (each.step for each in results if each.applied) for _, results in ranks]
    assert applied == [True, True, False, False]
    assert_as_stock(ranks)


def noting_slices(options):
    fetched, add = [], Slices.add

    def note(slices, shard):
        fetched.append(snapshots.place_of(shard)[1])
        add(slices, shard)

    with patch.object(Slices, "add", note):
        run("hsdp", "job", options)
    return fetched


def test_a_worker_restores_from_its_own_slice_alone(issue_ticket, tmp_path):
    launcher = in_pods(on_cluster(issue_ticket, tmp_path), 4, 2)
    launcher.run(noting_slices, {"max_steps": 2})
    assert launcher.run(noting_slices, {"max_steps": 3}) == [[0], [1], [0], [1]]


def language_model(is_tuned, dtype):
    """With tied and frozen weights, a cut along columns, recomputation and evaluations."""
    mesh = sharded.mesh_of_pods()
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(11, 8), nn.Linear(8, 8), nn.Linear(8, 11))
    model[2].weight, model[1].bias.requires_grad = model[0].weight, False
    shard = partial(fully_shard, mesh=mesh, mp_policy=MixedPrecisionPolicy(dtype, torch.float32))
    model[1].forward = partial(checkpoint, model[1].forward, use_reentrant=False)
    shard(model[1], shard_placement_fn=lambda each: Shard(each.ndim - 1))
    optimizer = torch.optim.SGD(shard(model).parameters(), 0.1, momentum=0.9)
    torch.manual_seed(torch.distributed.get_rank())
    spoiled = [torch.nan] * 4

    def backward(factor=1):
        tokens = torch.randint(11, (6,))
        loss = nn.functional.cross_entropy(model(tokens).float(), (tokens + 1) % 11) * factor
        loss.backward()
        return loss

    for _ in range(12 * (not is_tuned)):
        backward()
        optimizer.step()
        optimizer.zero_grad()
    for step in Session(model, optimizer, max_steps=12, pin=(32, 1)).steps() if is_tuned else ():
        for _ in step:
            step.record(backward(spoiled.pop() if spoiled and step.progress.step > 4 else 1))
        with step.update():
            optimizer.step()
        with torch.no_grad():
            model(torch.arange(3))
    return sharded.whole_weights(model), len(spoiled)


def both_ways(dtype):
    return language_model(False, dtype), language_model(True, dtype)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_it_equals_stock_hsdp_though_it_diverges_and_goes_back(issue_ticket, tmp_path, dtype):
    launcher = in_pods(on_cluster(issue_ticket, tmp_path), 4, 2)
    for (hsdp, _), (found, unspoiled) in launcher.run(both_ways, dtype):
        assert not unspoiled
        np.testing.assert_allclose(found, hsdp, atol=1e-6)
