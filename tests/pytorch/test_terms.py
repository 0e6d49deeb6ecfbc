"""The owner's terms, in `Job` and both trainers: a tolerance, extra training, a held-out target."""

import math
from functools import partial

import pytest
import torch
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import OneCycleLR
from torch.utils.data import DataLoader

from cotune.core.configuration import SAFE_BITS
from cotune.core.errors import InputError
from cotune.torch import Job
from cotune.torch.update.optimizers import holds_weights
from tests.pytorch import hosting, test_lightning, test_transformers
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import Line, line_job

# Its harm would call for more than this share of extra data.
MADE_UP = {"pin": (0.0625, 2, "split"), "extra_training": 0.25}


def budgeted(budget, by_samples):
    model, seen = Line(), []
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    rate = {"scheduler": OneCycleLR(optimizer, 0.1, total_steps=40)}
    rate = {"lr": lambda samples: 1 - samples / 320} if by_samples else rate
    loader = DataLoader(range(160), 2, collate_fn=list)
    job = Job(model, optimizer, loader, accumulation=2, **rate, **budget, **MADE_UP)
    for step in job.steps():
        batches = [step.backward(model(batch), count=len(batch)) for batch in step]
        seen.append((len(batches), step.commit().lr))
    return seen


@pytest.mark.parametrize(
    ("budget", "by_samples"), [({"epochs": 2}, False), ({"max_samples": 320}, True)]
)
def test_extra_training_adds_data_to_the_same_steps_and_rates(tmp_path, budget, by_samples):
    lead, other = Launcher(tmp_path, "cotune").run(budgeted, budget, by_samples)
    assert lead == other and len(lead) == 40
    assert [count for count, _ in lead[:8]] == [2, 3] * 4
    assert sum(count for count, _ in lead) == pytest.approx(100, abs=3)
    optimizer = torch.optim.SGD(Line().parameters(), lr=1)
    scheduler = OneCycleLR(optimizer, 0.1, total_steps=40)
    for step, (_, rate) in enumerate(lead):
        assert rate == pytest.approx(1 - step / 40 if by_samples else scheduler.get_last_lr()[0])
        optimizer.step()
        scheduler.step()


def test_a_job_that_does_not_stream_takes_no_extra_data():
    model, job = line_job([[1.0]] * 30, extra_training=1)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        step.commit()
    assert job.progress.step == job.progress.samples_seen == 30


@pytest.mark.parametrize(("reports", "outcome"), [((3, 0.9), "reached"), ((math.nan, 2), "missed")])
def test_only_a_reported_loss_reaches_a_held_out_target(reports, outcome):
    """The training loss is below the target from the start."""
    model, job = line_job([[1.0]] * 30, held_out_target=1)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        if (number := step.commit().step) in (10, 20):
            job.report(torch.tensor(reports[number // 20]))
    assert job.outcome == outcome and (job.progress.own_steps == 21) == (outcome == "reached")


@pytest.mark.parametrize(
    ("options", "said"),
    [
        ({"tolerance": 5}, "as 0.05 is for 5%"),
        ({"tolerance": math.nan}, "tolerance is a share"),
        ({"extra_training": "10%"}, "extra_training is a share"),
        ({"extra_training": 0.1, "epochs": None, "target_loss": 1}, "lengthens a budget"),
        ({"held_out_target": 1, "target_loss": 1}, "not both"),
        ({"held_out_target": math.nan}, "finite number"),
    ],
)
def test_terms_that_make_no_sense_are_refused(options, said):
    with pytest.raises(InputError, match=said):
        line_job([[1.0]], **options)


class Validated(test_lightning.Module):
    def validation_step(self, batch, batch_idx):
        self.log("val_loss", cross_entropy(self.net(batch[0]), batch[1]), sync_dist=True)


def in_trainers(folder):
    torch.distributed.init_process_group("gloo")
    runs = {}
    for name, options in ("extra", MADE_UP), ("target", {"held_out_target": 99, "tolerance": 0.05}):
        with hosting.on_cluster(folder, f"hf-{name}"):
            runs["hf", name] = test_transformers.train(folder / f"hf-{name}", cotune=options)
        with hosting.on_cluster(folder, f"pl-{name}"):
            runs["pl", name] = test_lightning.fit(folder / name, cotune=options, kind=Validated)
    return runs


def test_both_trainers_take_the_terms(on_two_workers):
    jobs = [f"{trainer}-{name}" for trainer in ("hf", "pl") for name in ("extra", "target")]
    runs, _ = on_two_workers("", jobs, in_trainers)
    heard = runs["hf", "extra"]["heard"]
    assert heard["step_end"] == 8 and heard["step_end"] + heard["substep_end"] > 14
    assert runs["pl", "extra"]["place"][0] == 12
    assert runs["pl", "extra"]["heard"]["train_batch_start"] > 24
    # The first evaluations are after steps 3 and 2, and one more step follows a stop.
    assert (runs["hf", "target"]["heard"]["step_end"], runs["pl", "target"]["place"][0]) == (4, 3)
    assert runs["hf", "target"]["outcome"] == runs["pl", "target"]["outcome"] == "reached"


def test_lightning_refuses_extra_training_under_a_schedule_by_epochs(tmp_path):
    with hosting.ticket(tmp_path), pytest.raises(InputError, match="epochs pass sooner"):
        test_lightning.fit(tmp_path, "epochs", cotune={"extra_training": 0.1})


class OwnRule(torch.optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.1})

    def step(self):
        for weight in self.param_groups[0]["params"]:
            self.state[weight]["preconditioner"] = torch.eye(len(weight), dtype=torch.float64)
            weight.data -= 0.1 * weight.grad


@pytest.mark.parametrize(
    ("kind", "options", "fewest"),
    [
        (torch.optim.AdamW, {}, 16),
        (torch.optim.AdamW, {"min_bits": SAFE_BITS}, SAFE_BITS),
        (torch.optim.AdamW, {"tolerance": 0}, 16),
        (torch.optim.AdamW, {"min_bits": 16}, 16),
        (torch.optim.Rprop, {}, 16),
        (OwnRule, {}, 32),
        (OwnRule, {"tolerance": 0.02}, 16),
        (OwnRule, {"min_bits": 8}, 8),
    ],
)
def test_an_optimizer_that_may_magnify_rounding_gets_exact_sums_by_default(kind, options, fewest):
    model = Line()
    spec = Job(model, kind(model.parameters()), DataLoader(range(8)), epochs=1, **options)._spec
    harmless = spec.placed({0: 1, 1: 1}).harmless
    assert min(each.bits for each in harmless if not each.streams) == fewest


def fewest_bits_with_a_hook(is_late):
    model = Line()
    optimizer = torch.optim.SGD(model.parameters())
    make_job = partial(Job, model, optimizer, DataLoader(range(8)), epochs=1)
    job = make_job() if is_late else None
    optimizer.register_step_pre_hook(lambda *_: None)
    job = job or make_job()
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=1)
        step.commit()
    return min(each.bits for each in job._spec.harmless)


@pytest.mark.parametrize("is_late", [False, True])
def test_so_does_one_with_a_step_hook(tmp_path, is_late):
    assert Launcher(tmp_path, "cotune").run(fewest_bits_with_a_hook, is_late) == [32] * 2


def test_an_optimizer_may_keep_its_state_in_float64():
    model = torch.nn.Linear(2, 2)
    optimizer = OwnRule(model.parameters())
    model(torch.ones(2)).sum().backward()
    optimizer.step()
    assert not holds_weights(optimizer, list(model.parameters()))
