"""Pods that hold different kinds of data go back to one model."""

import os

import pytest
import torch
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, DistributedSampler, Subset

from cotune.torch import Job
from rigs.ports import free_port
from tests.pytorch.emulating import Script, emulated, trained
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, train

DATA, STEPS = points(4000).dataset, 160
BY_CLASS = DATA.tensors[1].argsort(stable=True)


def job_on(model, loader, **options):
    return Job(model, torch.optim.AdamW(model.parameters(), 0.01), loader, **options)


def streamed_steps(ports):
    counts = []
    for port, order in zip(ports, (BY_CLASS, torch.arange(len(DATA))), strict=True):
        os.environ["COTUNE_PORT"], model = str(port), classifier()
        own = Subset(DATA, order.chunk(2)[int(os.environ["RANK"])].tolist())
        options = {"pin": (0.35, 1, "split"), "max_steps": STEPS, "sharded": True}
        job = job_on(model, DataLoader(own, 16, shuffle=True), **options)
        job._learner.doubts_split = True  # With no controller, only a pin streams.
        applied = [result for result in train(job, model) if result.applied]
        assert len(applied) == STEPS
        counts.append(sum(result.setting.streams for result in applied))
    return counts


def test_pods_with_other_classes_stop_streaming_and_those_with_mixed_data_go_on(tmp_path):
    for by_class, mixed in Launcher(tmp_path, "cotune").run(
        streamed_steps, [free_port(), free_port()]
    ):
        assert 0 < by_class < mixed == STEPS


@pytest.mark.xfail(strict=True, reason="the gradients show it only after 50 steps")
def test_pods_with_other_classes_are_found_in_a_short_job():
    def script(rank):
        model, own = classifier(), Subset(DATA, BY_CLASS.chunk(2)[rank].tolist())
        optimizer, loader = torch.optim.AdamW(model.parameters()), DataLoader(own, 16)
        return Script(model, optimizer, loader, loss_of, sharded=True)

    def loss_of(model, batch):
        return cross_entropy(model(batch[0]), batch[1], reduction="sum"), len(batch[1])

    trained(job := emulated(script), 20)
    assert job.pods[0].streamed._will_unite


class Wrapped:
    def __init__(self, loader):
        self._loader = loader

    def __iter__(self):
        return iter(self._loader)


def may_stream(monkeypatch, folder, loader, **options):
    place = Launcher(folder, "cotune").environment | {"RANK": 0, "COTUNE_POD": 0}
    for name, value in place.items():
        monkeypatch.setenv(name, str(value))
    return job_on(classifier(), loader, **{"tolerance": 0.02} | options)._spec.may_stream


@pytest.mark.parametrize(
    ("options", "may"),
    [
        ({"max_steps": 399, "sharded": True}, False),
        ({"max_steps": 400, "sharded": True}, True),
        ({"max_steps": 20, "sharded": True, "min_bits": 0.35}, True),
        ({"max_steps": 20}, True),
        ({"max_steps": 20, "sharded": True, "tolerance": None}, True),  # On an operator's pin.
    ],
)
def test_a_short_job_does_not_stream_on_data_that_may_be_unlike(
    monkeypatch, tmp_path, options, may
):
    assert may_stream(monkeypatch, tmp_path, points(shuffle=True), **options) == may


@pytest.mark.parametrize(
    ("loader", "options", "is_doubted"),
    [
        (points(shuffle=True), {}, False),
        (points(), {}, True),
        (points(), {"sharded": True}, True),
        (points(), {"sharded": True, "min_bits": 0.35}, False),
        (list(points()), {}, True),
        (DataLoader(DATA, batch_sampler=[[0], [1]]), {}, True),
    ],
)
def test_only_a_stock_shuffle_is_trusted(monkeypatch, loader, options, is_doubted):
    for name, value in {"RANK": "0", "WORLD_SIZE": "2", "MASTER_ADDR": "127.0.0.1"}.items():
        monkeypatch.setenv(name, value)
    assert job_on(classifier(), loader, **options)._learner.doubts_split == is_doubted


def test_a_short_job_on_a_stream_does_not_stream_either(monkeypatch, tmp_path):
    assert not may_stream(monkeypatch, tmp_path, Wrapped(points()), epochs=1)
    assert may_stream(monkeypatch, tmp_path, Wrapped(points()), max_steps=400)
    assert may_stream(monkeypatch, tmp_path, Wrapped(points()), target_loss=0.1)


def test_nor_does_one_whose_samples_may_alternate_with_the_ranks(monkeypatch, tmp_path):
    loader = DataLoader(DATA, 4, sampler=DistributedSampler(DATA, 2, 0, shuffle=False))
    assert not may_stream(monkeypatch, tmp_path, loader, max_steps=20)
