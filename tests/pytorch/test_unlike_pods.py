"""A job streams only on a stock shuffle that all workers share, or on its owner's word."""

import re

import pytest
import torch
from accelerate.data_loader import prepare_data_loader
from torch.utils.data import DataLoader, DistributedSampler, Subset

from cotune.accelerate.data import shuffles
from cotune.controller.core.advice import options_for, terms_of
from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.lab.workloads.catalogue import find
from cotune.torch import Job
from cotune.worker.core.spine_wait import SpineWait
from tests.pytorch.emulating import Script, emulated, trained
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points
from tests.tuning.test_no_harm import CONGESTED_S, TWO_PODS, NoisyRun, Run, declared

DATA, USUAL = points(4000).dataset, Setting(0.35, 1, landing="split")
SOME_CLASSES = Subset(DATA, DATA.tensors[1].argsort(stable=True).chunk(2)[0].tolist())
ENDS = {"max_steps": 20}, {"max_steps": 10_000}, {"target_loss": 1.01}


@pytest.fixture
def spec_of(monkeypatch, tmp_path):
    place = Launcher(tmp_path, "cotune").environment | {"RANK": 0, "COTUNE_POD": 0}
    for name, value in place.items():
        monkeypatch.setenv(name, str(value))

    def spec_of(loader, **options):
        model = classifier()
        job = Job(model, torch.optim.AdamW(model.parameters()), loader, tolerance=0.02, **options)
        return job._spec.placed(TWO_PODS)

    return spec_of


def strided(shuffle):
    return DataLoader(DATA, 4, sampler=DistributedSampler(DATA, 2, 0, shuffle=shuffle))


@pytest.mark.parametrize("end", ENDS, ids=str)
@pytest.mark.parametrize(
    ("loader", "options", "streams"),
    [
        (points(shuffle=True), {}, True),
        (strided(shuffle=True), {}, True),
        (strided(shuffle=False), {}, False),
        (points(), {}, False),
        (list(points()), {}, False),
        (DataLoader(DATA, batch_sampler=[[0], [1]]), {}, False),
        (DataLoader(SOME_CLASSES, 16, shuffle=True), {"sharded": True}, False),
        (points(), {"sharded": True, "iid_data": True}, True),
        (points(), {"sharded": True, "min_bits": 0.35}, True),
        (points(), {"sharded": True, "pin": (0.35, 1, "split")}, True),
    ],
)
def test_only_a_stock_shuffle_or_the_owners_word_lets_a_job_stream(
    spec_of, caplog, loader, options, end, streams
):
    spec = spec_of(loader, **options, **end)
    streamed = [each for each in spec.offered if each.streams]
    assert spec.permits(USUAL, None) == streams
    assert any(spec.permits(each, "evidence") for each in streamed) == streams
    assert ("iid_data=True" in caplog.text) != streams
    assert spec.permits(USUAL, "pin")


def test_the_word_is_true_or_false(spec_of):
    with pytest.raises(InputError, match="iid_data is True or False"):
        spec_of(points(), iid_data="no")


@pytest.mark.parametrize("seedable", [False, True])
@pytest.mark.parametrize("shuffle", [False, True])
def test_accelerates_shuffle_is_a_stock_one(shuffle, seedable):
    place = {"num_processes": 2, "process_index": 0, "use_seedable_sampler": seedable}
    assert shuffles(prepare_data_loader(points(shuffle=shuffle), **place)) == shuffle


@pytest.mark.parametrize("end", ENDS, ids=str)
@pytest.mark.parametrize("word", [False, True])
def test_the_tuner_streams_on_other_data_only_at_the_owners_word(end, word):
    run = Run(declared(shuffle=False, tolerance=0.02, iid_data=word, **end), CONGESTED_S)
    settings = run.train(100)
    assert any(each.streams for each in settings) == word
    assert settings[-1].bits <= 16


@pytest.mark.parametrize(
    ("options", "advice"),
    [
        ({"epochs": 50}, {"tolerance": 0.02}),
        ({"epochs": 50, "shuffle": False}, {"tolerance": 0.02, "iid_data": True}),
        ({"epochs": 50, "shuffle": False, "tolerance": 0.02}, {"iid_data": True}),
        ({"target_loss": 1.01, "shuffle": False}, {"iid_data": True}),
    ],
    ids=str,
)
def test_what_is_advised_is_all_that_a_job_needs_to_stream(options, advice):
    run, wait = NoisyRun(declared(**options), CONGESTED_S), SpineWait()
    run.speed, run.stall = 1.0, 0.0
    run.train(40)
    spec, typed = run.job.spec, ", ".join(f"{name}={value}" for name, value in advice.items())
    [hint] = [hint for step in run.steps if (hint := wait.hint(spec, step))]
    assert re.search("With (.*) it may stream", hint)[1] == typed
    assert f"({typed} would let it stream)" in terms_of(spec)
    assert options_for(spec, USUAL) == advice
    assert Run(declared(**options | advice), CONGESTED_S).train(40)[-1].streams


def test_mixed_data_streams_on_however_its_gradients_lean():
    """Each pod's own weights pull its gradients one way for a while, as other data would."""
    workload, seed = find("next-item"), 31011
    order = torch.randperm(workload.samples, generator=torch.Generator().manual_seed(seed))

    def script(_):
        model = workload.seeded_model(seed)
        optimizer, scheduler = workload.scheduled_optimizer(model)
        loader = DataLoader(order[: 500 * 576].tolist(), 288, collate_fn=workload.batch)
        return Script(model, optimizer, loader, workload.loss, scheduler=scheduler)

    trained(job := emulated(script, USUAL), 240)
    assert not any(pod.streamed._will_unite for pod in job.pods)
