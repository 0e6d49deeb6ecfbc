"""A resume equals an unbroken run, or is refused by name."""

import os
from collections import defaultdict, deque
from contextlib import nullcontext
from functools import partial

import numpy as np
import pytest
import safetensors.torch
import torch
from torch import nn, optim
from torch.optim.lr_scheduler import CosineAnnealingLR, LambdaLR, OneCycleLR
from torch.utils.data import DataLoader, Subset, TensorDataset

from cotune.core.errors import CotuneError, InputError
from cotune.torch import Job
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.own_state import OWN_EXTRA_BYTES
from tests.pytorch.launching import Launcher
from tests.pytorch.scripts import Convolution, OwnRate, Twice, Versioned
from tests.pytorch.toys import Line, classifier, points, train, weights


def stop_after(job, step):
    return lambda result: result.step + 1 == step and job.stop()


@pytest.mark.parametrize("carry", [bytes, lambda it: memoryview(bytearray(it))])
def test_state_comes_back_with_its_types(carry):
    state = {
        "array": np.arange(6, dtype=np.uint32).reshape(2, 3),
        "scalar": np.float32(0.1),
        "recent": deque([1, 2], maxlen=2),
        "counts": defaultdict(int, {(1, "a"): 2}),
        "raw": [b"", b"bytes"],
        "a.b": torch.ones(1),
        "kinds": [torch.tensor([True]), torch.ones(3, dtype=torch.bfloat16), torch.tensor(7)],
        "a": {"b": torch.zeros(1)},
    }
    assert repr(snapshots.unpack([carry(snapshots.pack(state))])[0]) == repr(state)
    turned = torch.rand(2, 3, 4).permute(2, 0, 1)
    back = snapshots.unpack([carry(snapshots.pack({"turned": turned}))])[0]["turned"]
    assert back.equal(turned) and back.stride() == turned.stride()


@pytest.mark.parametrize("before", [1, 2])
def test_a_shard_from_another_worker_gives_complex_buffers_and_is_not_held_on_to(before):
    turns, kept = torch.tensor([1j, 2]), torch.ones(2)
    model = {"bias": torch.ones(before), "turns": turns, "wide._extra_state": kept}
    received = memoryview(bytearray(snapshots.pack({"parts": {"model": model}})))
    loaded = snapshots.unpack([received])[0]["parts"]["model"]
    assert loaded["turns"].equal(turns)
    assert loaded["wide._extra_state"].untyped_storage().nbytes() == kept.nbytes


def test_ranks_whose_own_state_differs_in_size_make_shards_that_fit():
    model = classifier().state_dict()
    states = [{"parts": {"notes": [torch.ones(900)] * rank, "model": model}} for rank in (1, 0)]
    shards = [snapshots.pack(state, shard, 2) for shard, state in enumerate(states)]
    torch.testing.assert_close(snapshots.unpack(shards)[0], states[0])


class MasterWeights(optim.Optimizer):
    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 1e-3})

    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            master = self.state[weight].setdefault("master", weight.float())
            weight.copy_(master.sub_(self.param_groups[0]["lr"] * weight.grad))


class Growing(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("means", torch.zeros(0))
        self.register_buffer("calls", torch.zeros(()), persistent=False)

    def forward(self, x):
        self.calls += 1
        self.means = torch.cat([self.means, x.detach().mean()[None]])
        return x + self.means.mean() * self.calls


class Half(nn.Linear):
    def forward(self, x):
        return super().forward(x.bfloat16()).float()


@pytest.mark.parametrize(
    ("layer", "optimizer"),
    [
        (Convolution, lambda p: optim.AdamW(p, 0.01, fused=True)),
        (lambda: Versioned(8, 8), optim.SGD),
        (lambda: Half(8, 8).bfloat16(), MasterWeights),
        (nn.Identity, OwnRate),
        (Growing, optim.SGD),
    ],
    ids=["layout", "versions", "master weights", "no rate", "buffers"],
)
def test_a_resume_equals_an_unbroken_run(tmp_path, layer, optimizer):
    def run(stop_at=None, resume=None):
        torch.manual_seed(0)
        model = nn.Sequential(
            layer(), Half(8, 3).bfloat16() if optimizer is MasterWeights else nn.Linear(8, 3)
        )
        job = Job(model, optimizer(model.parameters()), points(), epochs=1, resume=resume)
        train(job, model, stop_after(job, stop_at))
        job.export(tmp_path)
        return weights(model)

    whole, _ = run(), run(stop_at=10)
    assert (run(resume=tmp_path) == whole).all()


def test_plain_pytorch_loads_an_exports_model(tmp_path):
    def build():
        return nn.Sequential(Convolution(), Twice(), nn.BatchNorm1d(8), Half(8, 3).bfloat16())

    model, other = build(), build()
    train(job := Job(model, optim.SGD(model.parameters()), points(), epochs=1), model)
    job.export(tmp_path)
    other.load_state_dict(safetensors.torch.load_file(tmp_path / "model.safetensors"))
    torch.testing.assert_close(other.state_dict(), model.state_dict(), rtol=0, atol=0)


class Holder:
    def __init__(self, size):
        self.values = torch.zeros(size)

    def state_dict(self):
        return {"values": self.values}

    def load_state_dict(self, state):
        self.values = state["values"]


def hold(size, by_rank, epochs, export=None, exporters=(), resume=None, steps=None, kind="state"):
    model, held = classifier(), Holder(size)
    optimizer = optim.SGD(model.parameters())
    options = {"epochs": epochs, "max_steps": steps, kind: {"held": held}, "resume": resume}
    job = Job(model, optimizer, points(100 if steps else 8), **options)
    train(job, model, lambda _: held.values.add_(1 + by_rank * job.rank))
    if job.rank in exporters:
        job.export(export)
    return held.values[0].item()


def test_each_rank_gets_its_own_state_back_and_a_new_rank_the_lowest(tmp_path):
    folder = tmp_path / "export"
    assert Launcher(tmp_path, "ddp").run(hold, 3, True, 1, folder, (0, 1)) == [1, 2]
    assert Launcher(tmp_path, "ddp", 3).run(hold, 3, True, 2, None, (), folder) == [2, 4, 4]


def test_an_export_by_rank_0_alone_serves_other_ranks_only_as_shared(tmp_path):
    folder, launcher = tmp_path / "export", Launcher(tmp_path, "ddp")
    assert launcher.run(hold, 3, False, 1, folder, (0,)) == [1, 1]
    with pytest.raises(RuntimeError, match="lacks rank 1's own held"):
        launcher.start(1, hold, 3, False, 2, None, (), folder).result()
    assert launcher.run(hold, 3, False, 2, None, (), folder, None, "shared") == [2, 2]


def test_large_state_is_saved_once(issue_ticket, tmp_path):
    pair = Launcher(tmp_path, "cotune")
    issue_ticket("large", pair.environment["COTUNE_TICKET"])
    assert [pair.run(hold, OWN_EXTRA_BYTES, False, epochs) for epochs in (1, 2)][-1] == [2, 2]


def part_after(step, folder):
    model, held = classifier(), Holder(OWN_EXTRA_BYTES)
    job = Job(model, optim.SGD(model.parameters()), points(), max_steps=8, state={"held": held})
    with pytest.raises(CotuneError, match="'held' differs by rank"):
        train(job, model, lambda result: held.values.add_(job.rank * (result.step == step)))
    job.export(folder)
    return job.progress.step


@pytest.mark.parametrize(("parts_after", "refused_after"), [(1, 2), (3, 5), (5, 8)])
def test_large_state_that_differs_by_rank_is_refused_by_the_first_save_but_can_be_exported(
    issue_ticket, tmp_path, parts_after, refused_after
):
    pair, folder = Launcher(tmp_path, "cotune"), tmp_path / "export"
    issue_ticket(f"large-{parts_after}", pair.environment["COTUNE_TICKET"])
    assert pair.run(part_after, parts_after, folder) == [refused_after] * 2
    if refused_after == 8:
        resumed = Launcher(tmp_path, "ddp").run(hold, OWN_EXTRA_BYTES, True, 1, None, (), folder, 8)
        assert resumed == [0, 1]


def part_for_good(option):
    model, held = classifier(), Holder(OWN_EXTRA_BYTES)
    job = Job(
        model, optim.SGD(model.parameters()), points(), max_steps=12, **{option: {"it": held}}
    )
    try:
        return train(job, model, lambda result: held.values.add_(job.rank * (result.step == 6)))[
            0
        ].step
    except CotuneError as error:
        return "differs by rank" in str(error) and "refused"


def test_such_a_refusal_costs_no_step_and_stands_until_the_script_is_mended(issue_ticket, tmp_path):
    pair = Launcher(tmp_path, "cotune")
    issue_ticket("parted", pair.environment["COTUNE_TICKET"])
    ends = [pair.run(part_for_good, option) for option in ("state", "state", "shared")]
    assert ends == [["refused"] * 2, ["refused"] * 2, [10] * 2]


def test_state_that_was_refused_can_be_passed_in_shared_at_the_next_launch(tmp_path):
    def job(**options):
        model = classifier()
        return Job(model, optim.SGD(model.parameters()), points(), **options)

    before, after = Holder(3), Holder(3)
    before.values += 7
    job(state={"held": before}).export(tmp_path)
    job(shared={"held": after}, resume=tmp_path)
    assert after.values.tolist() == [7] * 3


def recipe(kind=optim.AdamW, lr=0.01, decay=0.1, period=9, floor=0, samples=40, shift=0, **options):
    model = classifier()
    optimizer = kind(model.parameters(), lr, weight_decay=decay)
    scheduler = CosineAnnealingLR(optimizer, period)
    if floor:
        scheduler = LambdaLR(optimizer, lambda step: max(floor, 1 - step / 9))
    inputs, labels = points(samples).dataset.tensors
    loader = DataLoader(TensorDataset(inputs + shift, labels), 4)
    return model, Job(model, optimizer, loader, scheduler=scheduler, **{"epochs": 1, **options})


@pytest.mark.parametrize(
    ("before", "after", "words"),
    [
        ({}, {"kind": optim.RAdam}, "optimizer was AdamW, and is now RAdam"),
        ({}, {"lr": 0.02}, "lr was 0.01, and is now 0.02"),
        ({}, {"decay": 0}, "weight_decay was 0.1"),
        ({}, {"period": 20}, "T_max was 9"),
        ({}, {"floor": 0.1}, "scheduler was CosineAnnealingLR"),
        ({"floor": 0.1}, {"floor": 0.2}, "function 0 gave 0.1 for 10"),
        ({}, {"samples": 44}, "dataset was 40 items"),
        ({}, {"shift": 1}, "dataset was 40 items"),
    ],
)
def test_another_recipe_is_refused_even_after_the_end(tmp_path, before, after, words):
    model, job = recipe(**before)
    train(job, model)
    job.export(tmp_path)
    with pytest.raises(InputError, match=words):
        recipe(**after, resume=tmp_path)
    model, job = recipe(**before, epochs=2, resume=tmp_path)
    assert len(train(job, model)) == 10


@pytest.mark.parametrize(
    ("before", "after", "same"),
    [
        (Subset(range(9), [0, 1, 2]), Subset(range(9), [3, 4, 5]), False),
        (["a line", "another"], ["a line", "a third"], False),
        (["/here/a.png", "/here/b.png"], ["/there/a.png", "/there/b.png"], True),
    ],
    ids=["fold", "text", "moved files"],
)
def test_data_of_one_length_is_told_apart(tmp_path, before, after, same):
    def job(data, resume=None):
        model = Line()
        return Job(model, optim.SGD(model.parameters()), DataLoader(data), resume=resume)

    job(before).export(tmp_path)
    with nullcontext() if same else pytest.raises(InputError, match="the dataset was"):
        job(after, tmp_path)


def test_a_second_job_may_take_over_the_optimizer_of_the_first(tmp_path):
    model = classifier()
    optimizer = optim.SGD(model.parameters(), 0.1)
    options = {"scheduler": CosineAnnealingLR(optimizer, 50)}
    train(first := Job(model, optimizer, points(), epochs=1, **options), model)
    first.export(tmp_path)
    train(Job(model, optimizer, points(), epochs=2, resume=tmp_path, **options), model)
    assert optimizer.param_groups[0]["lr"] == pytest.approx(0)


SCHEDULES = {
    "fixed": lambda optimizer, steps: CosineAnnealingLR(optimizer, 48),
    "fitted": CosineAnnealingLR,
    "function": lambda optimizer, steps: LambdaLR(optimizer, lambda step: 1 - step / steps),
    "one cycle": lambda optimizer, steps: OneCycleLR(optimizer, 1, 48),
}


def rates(folder, batch, epochs, resumed):
    """For each schedule, the rate by the samples seen."""
    found = {}
    for name, schedule in SCHEDULES.items():
        model = classifier()
        optimizer = optim.SGD(model.parameters(), 1)
        steps = 4 * 96 // (batch * int(os.environ["WORLD_SIZE"]))
        loader = DataLoader(points(96).dataset, batch)
        options = {
            "scheduler": schedule(optimizer, steps),
            "resume": folder / name if resumed else None,
            "fitted_schedule": name == "function" or None,
        }
        job = Job(model, optimizer, loader, epochs=epochs, max_grad_norm=0.1, **options)
        results = train(job, model)
        size = batch * job.workers
        found[name] = {result.samples_seen - size: result.lr for result in results}
        if not resumed:
            job.export(folder / name)
    return found


@pytest.mark.parametrize(("workers", "batch"), [(4, 4), (1, 4), (2, 8)])
def test_a_schedule_keeps_its_course_at_another_size(tmp_path, workers, batch):
    whole = Launcher(tmp_path, "ddp").run(rates, tmp_path / "whole", 4, 4, False)[0]
    Launcher(tmp_path, "ddp").run(rates, tmp_path, 4, 1, False)
    resumed = Launcher(tmp_path, "ddp", workers).run(rates, tmp_path, batch, 4, True)[0]
    for name in SCHEDULES:
        both = [samples for samples in resumed[name] if samples in whole[name]]
        assert len(both) >= 18
        assert [resumed[name][at] for at in both] == pytest.approx([whole[name][at] for at in both])


def test_a_milestone_cuts_such_a_rate_only_once(tmp_path):
    def cut(result):
        if result.step == 2:
            optimizer.param_groups[0]["lr"] /= 2
        if result.step == 13:
            job.export(tmp_path)

    for size, resume in (8, None), (16, tmp_path):
        model, loader = classifier(), DataLoader(points(100).dataset, size)
        optimizer = optim.SGD(model.parameters(), 1)
        steps = optim.lr_scheduler.StepLR(optimizer, len(loader))
        job = Job(model, optimizer, loader, scheduler=steps, epochs=2, resume=resume)
        assert train(job, model, cut)[-2].lr == pytest.approx(0.05)


@pytest.mark.parametrize("cut_at", [4, 6])
def test_a_rate_that_the_script_has_cut_stays_so_at_another_size(tmp_path, cut_at):
    def cut(result):
        if result.step == cut_at:
            optimizer.param_groups[0]["lr"] /= 10
        if result.step == 6:
            job.export(tmp_path)

    for size, resume in (4, None), (8, tmp_path):
        model, loader = classifier(), DataLoader(points(96).dataset, size)
        optimizer = optim.SGD(model.parameters(), 0.1)
        warm_up = optim.lr_scheduler.LinearLR(optimizer, total_iters=8 // size)
        job = Job(model, optimizer, loader, scheduler=warm_up, epochs=1, resume=resume)
        assert train(job, model, cut)[-1].lr == pytest.approx(0.01)


@pytest.mark.parametrize("batch", [2, 8])
@pytest.mark.parametrize(
    "budget",
    [
        lambda batch: {"max_steps": 96 // batch},
        lambda batch: {"max_steps": 24},
        lambda batch: {"epochs": 1, "extra_training": 0.25},
    ],
    ids=["worked out", "fixed", "from epochs"],
)
def test_a_budget_in_steps_keeps_its_samples_at_another_size(tmp_path, budget, batch):
    for size, stop_at, resume in (4, 4, None), (batch, 6, tmp_path), (batch, None, tmp_path):
        model, loader = classifier(), DataLoader(points(96).dataset, size)
        job = Job(model, optim.SGD(model.parameters()), loader, resume=resume, **budget(size))
        results = train(job, model, stop_after(job, stop_at))
        job.export(tmp_path)
    assert results[-1].samples_seen == 96


@pytest.mark.parametrize("accumulation", [1, 4])
def test_max_samples_counts_samples_and_no_step_overshoots_it(accumulation):
    model = Line()
    optimizer = optim.SGD(model.parameters())
    scheduler = OneCycleLR(optimizer, 0.1, 10)
    loader = DataLoader(torch.ones(200, 50), 6)
    job = Job(model, optimizer, loader, scheduler=scheduler, max_samples=60, pin=(32, accumulation))
    for step in job.steps():
        for batch in step:
            step.backward(model(batch), count=batch.numel())
        result = step.commit()
    assert (result.samples_seen, scheduler.last_epoch) == (60 * 50, 10)


def test_an_epochs_short_last_step_is_a_whole_step_of_the_schedule():
    model = classifier()
    optimizer = optim.SGD(model.parameters())
    scheduler = CosineAnnealingLR(optimizer, 21)
    train(Job(model, optimizer, points(), accumulation=4, epochs=3, scheduler=scheduler), model)
    assert scheduler.last_epoch == 21


def test_a_parameter_may_be_a_column_of_a_matrix():
    digests = []
    for column in torch.ones(4, 2)[:, 0], torch.ones(4):
        model = nn.ParameterList([column])
        job = Job(model, optim.SGD(model.parameters()), [0])
        digests.append(job._learner.state.digest())
    assert digests[0] == digests[1]


def test_the_last_step_at_a_smaller_batch_is_whole(tmp_path):
    for size, stop_at, resume in (4, 2, None), (2, None, tmp_path):
        model, loader = classifier(), DataLoader(points(96).dataset, size)
        job = Job(
            model, optim.SGD(model.parameters()), loader, accumulation=4, max_steps=4, resume=resume
        )
        results = train(job, model, stop_after(job, stop_at))
        job.export(tmp_path)
    assert [result.samples_seen for result in results] == [40, 48, 56, 64]


def test_a_cut_that_a_milestone_has_undone_is_not_made_again_at_another_size(tmp_path):
    def cut(result):
        if result.step == 2:
            optimizer.param_groups[0]["lr"] /= 2
        if result.step == 18:
            job.export(tmp_path)

    for size, resume in (4, None), (8, tmp_path):
        model, loader = classifier(), DataLoader(points(96).dataset, size)
        optimizer, steps = optim.SGD(model.parameters(), 0.1), len(loader) // 4
        phases = [
            optim.lr_scheduler.LinearLR(optimizer, total_iters=steps),
            optim.lr_scheduler.StepLR(optimizer, 100 * steps),
        ]
        scheduler = optim.lr_scheduler.SequentialLR(optimizer, phases, [steps])
        job = Job(model, optimizer, loader, scheduler=scheduler, epochs=1, resume=resume)
        assert train(job, model, cut)[-1].lr == pytest.approx(0.1)


def sequence(kind, optimizer, steps):
    kinds = optim.lr_scheduler
    last = {
        "multiplied": partial(kinds.MultiplicativeLR, lr_lambda=lambda _: 1.0),
        "with a floor": partial(kinds.CosineAnnealingLR, T_max=4 * steps, eta_min=0.04),
        "below it": partial(kinds.CosineAnnealingLR, T_max=4 * steps, eta_min=0.08),
    }.get(kind, partial(kinds.ExponentialLR, gamma=1.0))
    phases = [kinds.ConstantLR(optimizer, 1.0, steps), last(optimizer)]
    inner = kinds.SequentialLR(optimizer, phases, [steps])
    if kind == "nested":
        return kinds.SequentialLR(optimizer, [inner, kinds.StepLR(optimizer, steps)], [9 * steps])
    return kinds.ChainedScheduler([inner]) if kind == "chained" else inner


@pytest.mark.parametrize("cut_after", [2, 8])
@pytest.mark.parametrize("kind", ["nested", "chained", "multiplied", "with a floor", "below it"])
def test_a_cut_lasts_at_another_size_as_in_the_scripts_own_sequence(tmp_path, kind, cut_after):
    def cut(result):
        if result.step == cut_after:
            optimizer.param_groups[0]["lr"] /= 2
        if result.step == 18:
            job.export(tmp_path)

    rates = []
    for size, resume in (4, None), (8, tmp_path):
        model, loader = classifier(), DataLoader(points(96).dataset, size)
        optimizer = optim.SGD(model.parameters(), 0.1)
        scheduler = sequence(kind, optimizer, len(loader) // 4)
        options = {"resume": resume, "fitted_schedule": kind == "multiplied" or None}
        job = Job(model, optimizer, loader, scheduler=scheduler, epochs=1, **options)
        train(job, model, cut)
        rates.append(optimizer.param_groups[0]["lr"])
    assert rates[1] == pytest.approx(rates[0], rel=0.02)  # A replay may be one step ahead.
