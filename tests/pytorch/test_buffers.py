"""Buffers and frozen parameters are one worker's on all of them, or are refused by name."""

import os
import time

import pytest
import torch
import torch.distributed as dist

from cotune.torch import Job
from cotune.torch.tensors import buffers
from cotune.torch.tensors.buffers import ROOM_BYTES, Buffers
from tests.pytorch import toys
from tests.pytorch.launching import Launcher, agreed_port
from tests.pytorch.toys import Line


def train(model, batches=([1], [2]), change=lambda value: None):
    """Each rank has its own `batches`. Returns the buffers."""
    os.environ["COTUNE_PORT"] = agreed_port()
    job = Job(model, torch.optim.SGD([model.weight]), batches[dist.get_rank()], epochs=1)
    for step in job.steps():
        for value in step:
            change(value)
            step.backward(model(value), count=1)
        step.commit()
    return {name: buffer.tolist() for name, buffer in model.named_buffers()}


def drawn(seed):
    torch.manual_seed(seed)
    model = Line()
    for dtype in torch.int64, torch.uint8, torch.float64, torch.bfloat16, torch.complex64:
        model.register_buffer(str(dtype)[6:] + "s", torch.randint(2**62, (9,)).to(dtype))
    model.register_buffer("mask", torch.rand(9) < 0.5)
    model.register_buffer("large", torch.rand(200, 200).T)
    model.register_buffer("unsaved", torch.rand(()), persistent=False)
    model.register_buffer("empty", torch.zeros(0))
    model.register_buffer("equal_and_huge", torch.ones(300_000))
    model.frozen = torch.nn.Parameter(torch.rand(3), requires_grad=False)
    return model


def shared_buffers():
    dist.init_process_group("gloo")
    model, first = drawn(dist.get_rank()), drawn(0)
    assert train(model) == {name: buffer.tolist() for name, buffer in first.named_buffers()}
    assert model.frozen.equal(first.frozen)

    model = Line()
    model.register_buffer("codes", torch.zeros(50_000))
    model.register_buffer("steps", torch.zeros(300_000))
    model.register_buffer("history", torch.zeros(0))
    model.register_buffer("first", None)
    model.register_buffer("only_on_rank_1", torch.zeros(()))
    model.register_buffer("cache", torch.zeros(0), persistent=False)

    def change(value):
        model.codes.data += value
        model.steps += value < 100
        model.history = torch.cat([model.history, torch.full((value // 10 + 1,), float(value))])
        model.first = torch.tensor(value) if model.first is None else model.first
        model.only_on_rank_1 += value == 10
        model.cache = torch.zeros(value)

    # Rank 0 has no batch in the last step.
    buffers = train(model, ([1, 2], [10, 20, 100]), change)
    assert buffers.pop("cache") == [0] * (2, 100)[dist.get_rank()]
    assert buffers == {
        "codes": [103] * 50_000,
        "steps": [2] * 300_000,
        "history": [1, 2] + [100] * 11,
        "first": 1,
        "only_on_rank_1": 0,
    }


@pytest.mark.parametrize("engine", ["cotune", "ddp"])
def test_buffers_of_any_type_size_and_persistence_are_shared(engine, tmp_path):
    Launcher(tmp_path, engine).run(shared_buffers)


def huge_buffer(differs):
    dist.init_process_group("gloo")
    model = Line()
    model.register_buffer(
        "table", torch.full((300_000,), dist.get_rank() * (differs == "at first"))
    )
    try:
        return train(model, ([1], [2]), lambda value: model.table.add_(value))["table"][0]
    except Exception as error:
        return "buffer or frozen parameter table differs" in str(error) and model.weight.item()


@pytest.mark.parametrize("differs", ["at first", "in training"])
def test_a_buffer_too_large_to_share_is_refused_before_any_update(differs, tmp_path):
    refused = Launcher(tmp_path, "cotune").run(huge_buffer, differs)
    assert list(map(repr, refused)) == ["0.0", "0.0"]
    assert Launcher(tmp_path, "ddp").run(huge_buffer, differs) == [1, 1]


def refused_late(differs):
    def refuse(names, stock=buffers.refuse_differing):
        time.sleep(2)
        return stock(names)

    buffers.refuse_differing = refuse
    return huge_buffer(differs)


def test_so_it_is_on_a_rank_that_has_begun_its_first_step_by_then(tmp_path):
    refused = Launcher(tmp_path, "cotune").run(refused_late, "at first")
    assert list(map(repr, refused)) == ["0.0", "0.0"]


class Growing(torch.nn.Linear):
    """Like the observers of quantisation, it resizes a buffer in place."""

    def __init__(self):
        super().__init__(8, 3)
        self.register_buffer("peaks", torch.zeros(0))

    def forward(self, inputs):
        self.peaks.resize_(2 * len(self.peaks) + 1).fill_(inputs.max())
        return super().forward(inputs)


def grow(folder):
    model = Growing()
    job = Job(model, torch.optim.SGD(model.parameters()), toys.points(32), epochs=1)
    toys.train(job, model, lambda _: job.export(folder))
    return model.peaks.tolist()


@pytest.mark.parametrize("engine", ["cotune", "ddp"])
def test_a_buffer_that_the_job_has_read_or_saved_can_still_be_resized(tmp_path, engine):
    first, second = Launcher(tmp_path, engine).run(grow, tmp_path / "export")
    assert first == second and len(first) == 15


@pytest.mark.parametrize("is_persistent", [True, False])
def test_a_step_that_is_dropped_leaves_no_trace_in_a_large_buffer(is_persistent):
    model = Line()
    model.register_buffer("bank", torch.zeros(ROOM_BYTES), is_persistent)
    buffers = Buffers(model)
    for kept in range(3):
        for is_dropped in True, False:
            buffers.begin()
            model.bank.data[-1] += 1
            if is_dropped:
                buffers.undo()
                assert model.bank[-1] == kept


def test_a_cache_that_such_a_step_has_grown_stays_so():
    model = Line()
    model.register_buffer("cache", torch.zeros(ROOM_BYTES), persistent=False)
    (buffers := Buffers(model)).begin()
    model.cache = torch.zeros(2 * ROOM_BYTES)
    buffers.undo()
    assert len(model.cache) == 2 * ROOM_BYTES
