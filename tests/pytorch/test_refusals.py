"""What is not supported, or is used wrongly, fails early and by name."""

import msgspec
import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.core.errors import CotuneError, InputError
from cotune.core.tickets import Ticket
from cotune.torch import Job
from cotune.torch.launch import Launch
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import Line, classifier, line_job, points, train, weights


@pytest.mark.parametrize(
    ("model", "optimizer", "words"),
    [
        (nn.SyncBatchNorm(2), torch.optim.SGD, "SyncBatchNorm"),
        (nn.DataParallel(nn.Linear(2, 2)), torch.optim.SGD, "DataParallel"),
        (nn.LazyLinear(2), torch.optim.SGD, "lazy modules"),
        (nn.Linear(2, 2, device="meta"), torch.optim.SGD, "META"),
        (nn.Linear(2, 2).double(), torch.optim.SGD, "float64"),
        (nn.Linear(2, 2), torch.optim.LBFGS, "LBFGS"),
        (nn.Linear(2, 2), lambda _: torch.optim.SGD(Line().parameters()), "not in the model"),
    ],
)
def test_unsupported_set_ups(model, optimizer, words):
    with pytest.raises(InputError, match=words):
        Job(model, optimizer(model.parameters()), points())


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"mode": "observer"}, "observe, rate-only, full"),
        ({"pin": (3, 1)}, "the rungs are"),
        ({"pin": (4, 1), "min_bits": 8}, "outside its limits"),
        ({"pin": (1, 1, "split"), "tolerance": 0}, "tolerance=0 forbids that"),
        ({"accumulation": 1.5}, "whole number"),
        ({"max_global_batch": 64}, "batch_size"),
        ({"lr": 0.1}, "function"),
        ({"lr_scaling": "root"}, "sqrt"),
    ],
)
def test_bad_options(options, words):
    with pytest.raises(InputError, match=words):
        line_job([[1]], **options)


def test_a_loader_that_cannot_restart():
    with pytest.raises(InputError, match="only once"):
        line_job(iter([[1]]))


def no_commit(model, step):
    list(step)


def early_commit(model, step):
    next(iter(step))
    step.commit()


def own_backward(model, step):
    model(next(iter(step))).backward()


def two_backwards(model, step):
    batch = next(iter(step))
    step.backward(model(batch), count=1)
    step.backward(model(batch), count=1)


@pytest.mark.parametrize(
    ("misuse", "words"),
    [
        (no_commit, "without step.commit"),
        (early_commit, "not inside"),
        (own_backward, "not loss.backward"),
        (two_backwards, "once for each"),
    ],
)
def test_a_misused_step_changes_nothing(misuse, words):
    model, job = line_job([[1], [1]], accumulation=2)
    with pytest.raises(CotuneError, match=words):
        for step in job.steps():
            misuse(model, step)
    assert model.weight.item() == 0


def test_a_scheduler_that_the_script_steps_too():
    model = Line()
    optimizer = torch.optim.SGD(model.parameters())
    scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 10)
    with pytest.raises(CotuneError, match="remove scheduler"):
        for step in Job(model, optimizer, [1, 1], epochs=1, scheduler=scheduler).steps():
            for value in step:
                step.backward(model(value), count=1)
            step.commit()
            scheduler.step()


def test_the_owners_limits_bound_what_is_offered():
    model, limits = nn.Linear(2, 2), {"accumulation": 3, "min_bits": 8, "max_global_batch": 256}
    job = Job(model, torch.optim.Adam(model.parameters()), DataLoader(range(480), 48), **limits)
    counts = [(1,), (2,), (3,), (4,)]
    assert set(job._spec.offered) == {Setting(b, *each) for b in (32, 16, 8) for each in counts}


def test_slurm_gives_rank_and_lead_and_the_ticket_gives_the_pod(tmp_path, monkeypatch):
    ticket = Ticket(job="job", key=b"key", host_pods={"rack2-cpu07": 0, "rack3-cpu01": 1})
    (tmp_path / "ticket").write_bytes(msgspec.json.encode(ticket))
    launch = Launch.read(
        {
            "SLURM_JOB_ID": "12",
            "SLURM_PROCID": "5",
            "SLURM_STEP_NUM_TASKS": "8",
            "SLURM_STEP_NODELIST": "rack2-cpu[07,09-10],rack3-cpu01",
            "COTUNE_TICKET": str(tmp_path / "ticket"),
            "COTUNE_HOST": "127.0.0.1",
        }
    )
    monkeypatch.setattr("socket.gethostname", lambda: "Rack3-CPU01.example")
    placement = launch.placement(600)
    assert (placement.rank, placement.workers, placement.pod) == (5, 8, 1)
    assert placement.lead.host == "rack2-cpu07"
    monkeypatch.setattr("socket.gethostname", lambda: "stranger")
    with pytest.raises(InputError, match="stranger no pod"):
        launch.placement(600)


def step_the_rest_by_hand():
    model = classifier()
    head, rest = (torch.optim.SGD(model[layer].parameters()) for layer in (3, 0))
    with pytest.raises(InputError, match="a second optimizer"):
        train(Job(model, head, points(), epochs=1), model, lambda _: rest.step())
    return weights(model[0]), weights(classifier()[0])


@pytest.mark.parametrize("engine", ["cotune", "ddp"])
def test_a_second_optimizer_is_refused_before_it_parts_the_workers(engine, tmp_path):
    for before, start in Launcher(tmp_path, engine).run(step_the_rest_by_hand):
        assert (before == start).all()
