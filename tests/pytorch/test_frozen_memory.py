"""What a job copies or sends is reckoned by all that it saves, and not by its gradient."""

import torch
from msgspec.structs import replace
from torch import nn

from cotune.core.configuration import Setting
from cotune.torch import Job
from cotune.torch.tensors import memory
from cotune.worker.core.rollback_schedule import RollbackSchedule
from tests.lab.replay.test_trainer import FIRST
from tests.pytorch.launching import Launcher
from tests.pytorch.test_sharded_updates import on_one_machine
from tests.pytorch.toys import classifier, points, train, weights

LARGE = 150_000_000


def holding(where):
    """Its large tensor is never written to, and so takes no memory."""
    model, other, large = classifier(), nn.Module(), torch.empty(LARGE)
    if where == "frozen":
        model.table = nn.Parameter(large, requires_grad=False)
    elif where:
        (model if where == "buffer" else other).register_buffer("table", large)
    optimizer = torch.optim.SGD(model[0].parameters(), 0.1)
    return Job(model, optimizer, points(), max_steps=2, shared={"other": other})


def would_take_a_snapshot():
    return [holding(where).boundary.is_small for where in ("", "frozen", "buffer", "shared")]


def test_no_snapshot_of_a_large_state_is_taken_unasked(tmp_path):
    (found,) = Launcher(tmp_path, "ddp", 1).run(would_take_a_snapshot)
    assert found == [True, False, False, False]


def plans():
    job = holding("frozen")
    next(steps := job.steps())
    trainer = job._running._trainer
    steps.close()
    return job._spec, trainer.state_bytes, trainer.shards


def test_frozen_weights_count_in_a_saves_size_and_in_a_copys_price(tmp_path):
    ((spec, state_bytes, shards),) = Launcher(tmp_path, "cotune", 1).run(plans)
    assert state_bytes > 4 * LARGE and shards > 2

    def copies(spec):
        schedule = RollbackSchedule(0, replace(spec, pod_sizes={0: 1}), False, 0)
        lossy = replace(FIRST, setting=Setting(4.0, 1))
        return sum(schedule.due(now, now, lossy, lossy, True) for now in range(800))

    assert 0 < copies(spec) < 11


def trains_a_large_model(can_count):
    if not can_count:
        del torch._C._storage_Use_Count
    torch.manual_seed(0)
    model = nn.Sequential(nn.Linear(8, 400_000), nn.Linear(400_000, 3))
    job = Job(model, torch.optim.AdamW(model.parameters(), 1e-5), points(), max_steps=4)
    train(job, model)
    return memory.digest(torch.from_numpy(weights(model)))


def test_an_update_is_shared_where_pytorch_counts_no_storages_users(tmp_path):
    """As its CPU builds of 2.5 do not."""
    found = []
    for can_count in True, False:
        (launcher := on_one_machine(tmp_path, 2))._pods = 1
        found += launcher.run(trains_a_large_model, can_count)
    assert len(set(found)) == 1
