"""What a script adds or swaps in mid-run acts as under DDP, or is refused before any update."""

import os

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.nn.functional import cross_entropy
from torch.nn.parallel import DistributedDataParallel

from cotune.core.errors import CotuneError
from cotune.torch import Job
from cotune.torch.tensors.buffers import ROOM_BYTES
from tests.pytorch import toys
from tests.pytorch.hosting import on_cluster
from tests.pytorch.launching import Launcher, agreed_port

KINDS = "sum", "first batch", "between steps"


class Late(nn.Linear):
    """It gets a buffer that is not persistent in its third step, or just before that."""

    def __init__(self, kind):
        torch.manual_seed(0)
        super().__init__(8, 3)
        self.kind, self.steps, self.seen = kind, 0, {}

    def forward(self, inputs):
        if self.steps >= 2:
            if not hasattr(self, "late"):
                self.register_buffer("late", inputs[0].clone(), persistent=False)
            self.seen[self.steps] = self.late.tolist()
            if self.kind == "sum":
                self.late += inputs[0]
        return super().forward(inputs)

    def after_step(self, steps):
        if steps == 2 and self.kind == "between steps":
            self.register_buffer("late", torch.full((8,), dist.get_rank()), persistent=False)


def stock(kind):
    wrapped = DistributedDataParallel(model := Late(kind))
    for model.steps, (inputs, labels) in enumerate([*toys.points(96)][dist.get_rank() :: 2]):
        wrapped._assign_modules_buffers()  # Only a model that began with a buffer is looked over.
        cross_entropy(wrapped(inputs), labels).backward()
        model.after_step(model.steps + 1)
    return model.seen


def ours(kind, stop_at=None, **options):
    model = Late(kind)
    job = Job(model, torch.optim.SGD(model.parameters()), toys.points(96), epochs=1, **options)
    for step in job.steps():
        model.steps = job.progress.step
        for inputs, labels in step:
            step.backward(cross_entropy(model(inputs), labels), count=1)
        if (result := step.commit()).applied:
            model.after_step(result.step)
        if result.step == stop_at:
            job.stop()
    assert "late" not in model.state_dict()
    return model.seen


def beside_stock(kinds, pin):
    dist.init_process_group("gloo")
    for kind in kinds:
        os.environ["COTUNE_PORT"] = agreed_port()
        assert ours(kind, pin=pin) == stock(kind), kind


@pytest.mark.parametrize("pin", [(32, 1), (8, 1, "split")], ids=str)
def test_a_late_buffer_is_shared_as_under_ddp(tmp_path, pin):
    Launcher(tmp_path, "cotune").run(beside_stock, KINDS, pin)


def test_the_off_switch_shares_it_too_or_refuses(tmp_path):
    Launcher(tmp_path, "ddp").run(beside_stock, KINDS[:2], None)
    with pytest.raises(RuntimeError, match="added between two steps"):
        Launcher(tmp_path, "ddp").run(beside_stock, KINDS[2:], None)


def resumed(folder):
    dist.init_process_group("gloo")
    seen = []
    for stop_at in 5, None:
        with on_cluster(folder, "late-sum"):
            seen.append(ours("sum", stop_at))
    assert all(seen) and seen[0] | seen[1] == stock("sum")


def test_a_resume_brings_back_one_that_training_has_updated(on_two_workers):
    on_two_workers("late-", ["sum"], resumed)


def lazy_caches():
    rank, (model, job) = int(os.environ["RANK"]), toys.line_job([[1]] * 4, sharded=True)
    lengths = {"equal": 3, "large": ROOM_BYTES, "own": 3 + rank, "large_own": ROOM_BYTES + rank}
    for step in job.steps():
        for batch in step:
            if not job.progress.step:
                model.add_module(f"on_{rank}", only_here := nn.Module())
                only_here.register_buffer("cache", torch.ones(1), persistent=False)
                for name, length in lengths.items():
                    model.register_buffer(name, torch.arange(length), persistent=False)
            step.backward(model(batch), count=1)
        assert step.commit().applied and not job.buffers.dynamic
    held = {name: len(each) for name, each in model.named_buffers()}
    assert held == lengths | {f"on_{rank}.cache": 1}


def test_caches_that_a_first_pass_makes_stay_and_cost_no_broadcast(tmp_path):
    Launcher(tmp_path, "cotune").run(lazy_caches)


@pytest.mark.parametrize("change", ["thaw", "thaw for the pass", "new group"])
def test_a_parameter_that_joins_inside_a_step_is_refused_before_the_update(change):
    first, *_, last = model = toys.classifier()
    first.requires_grad_(False)
    optimizer = torch.optim.SGD((last if change == "new group" else model).parameters(), 0.1)
    job = Job(model, optimizer, toys.points(), epochs=1)
    with pytest.raises(CotuneError, match="trained parameters changed"):
        for step in job.steps():
            before, is_due = toys.weights(model), job.progress.step == 2
            first.requires_grad_(is_due)
            if is_due and change == "new group":
                optimizer.add_param_group({"params": first.parameters()})
            for inputs, labels in step:
                step.backward(cross_entropy(model(inputs), labels), count=1)
            first.requires_grad_(is_due and change != "thaw for the pass")
            step.commit()
    assert job.progress.step == 2 and (toys.weights(model) == before).all()


def test_a_gradient_from_before_a_freeze_moves_nothing():
    model = toys.classifier()
    model(torch.ones(8)).sum().backward()
    before = toys.weights(model[0].requires_grad_(False))
    toys.train(Job(model, torch.optim.SGD(model.parameters(), 0.1), toys.points(), epochs=1), model)
    assert (toys.weights(model[0]) == before).all()


def draws(folder, resumes):
    np.random.seed(0)
    model, job = toys.line_job([[1]] * 4, epochs=2, resume=folder if resumes else None)
    drawn = {}
    for step in job.steps():
        for batch in step:
            drawn[job.progress.step] = np.random.normal()
            step.backward(model(batch), count=1)
        if (result := step.commit()).step == 1:
            np.random.set_bit_generator(np.random.PCG64(1))
        if result.step == 2:
            job.export(folder)
    return drawn


def test_numpys_global_generator_resumes_with_other_bits(tmp_path):
    launcher = Launcher(tmp_path, "ddp", workers=1)
    [unbroken], [rest] = (launcher.run(draws, tmp_path / "export", it) for it in (False, True))
    assert rest == {step: unbroken[step] for step in range(2, 8)}
