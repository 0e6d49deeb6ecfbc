"""Real jobs that stream, on two pods of two workers and a pod of one."""

import math
import os
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load_file
from torch import nn
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import OneCycleLR
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.core.errors import CotuneError, InputError
from cotune.history.check import check
from cotune.history.events import StepMeasured
from cotune.history.files import read_history
from cotune.torch import Job
from cotune.worker.kinds.streaming import Streaming
from rigs.ports import free_port
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import Line, classifier, points, train, weights

WORKERS, PIN = 5, (8, 1, "split")


def notes(job, model, after_step=lambda result: None):
    seen = SimpleNamespace(results=[], taken=[], shown=[])
    for step in job.steps():
        seen.shown.append(weights(model).tobytes())
        for batch in step:
            seen.taken += batch
            step.backward(model(batch), count=len(batch))
        seen.results.append(step.commit())
        seen.shown.append(weights(model).tobytes())
        after_step(seen.results[-1])
    seen.weights, seen.progress = weights(model), job.progress
    return seen


def line(loader, **options):
    model = Line()
    return Job(model, torch.optim.SGD(model.parameters(), lr=1), loader, pin=PIN, **options), model


def numbers(count, **options):
    return DataLoader(range(count), 2, collate_fn=list, **options)


def epochs(rank, folder):
    return notes(*line(numbers(103, shuffle=True), epochs=3))


def mean_of_gradients(rank, folder):
    return notes(*line(numbers(100), epochs=1))


def schedule(rank, folder):
    """One pod meets a bad batch, and the schedule would raise if it were stepped too far."""
    model = Line()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)
    scheduler = OneCycleLR(optimizer, 0.1, total_steps=14)
    data = [[math.nan if (rank, index) == (3, 5) else 1.0] for index in range(50)]
    options = {"scheduler": scheduler, "max_samples": 14 * WORKERS, "sharded": True}
    return notes(Job(model, optimizer, data, pin=PIN, **options), model)


def stopped_by(*ranks):
    def case(rank, folder):
        job, model = line(numbers(1000))
        return notes(job, model, lambda result: result.step == 6 and rank in ranks and job.stop())

    return case


def ended_by_one(rank, folder):
    """As a trainer does whose callback stops early."""
    job, model = line(numbers(1000))
    seen = SimpleNamespace(results=[])
    with job.running():
        while step := job.next_step(ends=lambda: rank == 1 and len(seen.results) == 5):
            for batch in step:
                step.backward(model(batch), count=len(batch))
            seen.results.append(step.commit())
    return SimpleNamespace(results=seen.results[:5], shown=[], weights=weights(model))


class Stream:
    def __init__(self, numbers):
        self._numbers = numbers

    def __iter__(self):
        return ([number] for number in self._numbers)


def uneven_streams(rank, folder):
    return notes(*line(Stream(range(100 * rank, 100 * rank + 3 + 4 * rank)), epochs=2))


def classify(model, optimizer, pin=(1, 1, "on-time"), after_step=lambda: None, **options):
    job, shown = Job(model, optimizer, points(2000), pin=pin, **options), []

    def note(_):
        after_step()
        shown.append([each.numpy().tobytes() for each in model.state_dict().values()])

    results = train(job, model, note)
    inputs, labels = points(2000).dataset.tensors
    loss = cross_entropy(model(inputs), labels).item()
    ends = {"weights": weights(model), "outcome": job.outcome, "loss": loss}
    return SimpleNamespace(results=results, shown=shown, **ends)


def target(rank, folder):
    """With the pin that 0.2.0 had for local steps."""
    model = classifier()
    return classify(model, torch.optim.AdamW(model.parameters(), 0.01), (2, 1, 4), target_loss=0.5)


def dashboard(rank, folder):
    job, model = line(numbers(200), epochs=1)
    rows = {}
    writer = SimpleNamespace(
        add_scalar=lambda name, value, step: rows.update({(step, name): value})
    )
    seen = notes(job, model, lambda result: result.step % 10 or job.to_tensorboard(writer))
    seen.rows = rows
    return seen


def batch_norm(rank, folder):
    model = nn.Sequential(classifier(), nn.BatchNorm1d(3))
    return classify(model, torch.optim.AdamW(model.parameters(), 0.01), max_steps=12)


def clamping(rank, folder):
    model = classifier()
    optimizer = torch.optim.SGD(model.parameters(), 0.3)
    clamp = partial(model[0].weight.data.clamp_, -0.3, 0.3)
    return classify(model, optimizer, after_step=clamp, max_steps=40)


class Masters(torch.optim.Optimizer):
    """Steps a copy of the weights, as optimizers for low precision do."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": 0.3})

    @torch.no_grad()
    def step(self):
        for weight in self.param_groups[0]["params"]:
            master = self.state[weight].setdefault("master", weight.clone())
            weight.copy_(master.sub_(weight.grad, alpha=self.param_groups[0]["lr"]))


def masters(rank, folder):
    model = classifier()
    return classify(model, Masters(model.parameters()), max_steps=40)


def exporting(rank, folder):
    job, model = line(numbers(200), epochs=1)
    return notes(job, model, lambda result: result.step == 14 and job.export(folder / "export"))


def resuming(rank, folder):
    return notes(*line(numbers(200), epochs=1, resume=folder / "export"))


CASES = {each.__name__: each for each in (epochs, mean_of_gradients, schedule, uneven_streams)}
CASES |= {"one stops": stopped_by(4), "all stop": stopped_by(*range(WORKERS)), "target": target}
CASES |= {"exporting": exporting, "resuming": resuming, "one ends": ended_by_one}
CASES |= {each.__name__: each for each in (batch_norm, clamping, masters, dashboard)}


def run_all(ports, folder):
    rank, ends = int(os.environ["RANK"]), {}
    os.environ["COTUNE_POD"] = str(rank // 2)
    for port, (name, case) in zip(ports, CASES.items(), strict=True):
        os.environ["COTUNE_PORT"], os.environ["COTUNE_HISTORY"] = str(port), str(folder / name)
        ends[name] = case(rank, folder)
    return ends


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("streaming")


@pytest.fixture(scope="module")
def runs(folder):
    ports = [free_port() for _ in CASES]
    ends = Launcher(folder, "cotune", WORKERS).run(run_all, ports, folder)
    return {name: [each[name] for each in ends] for name in CASES}


@pytest.mark.parametrize("name", CASES)
def test_all_workers_see_the_same_steps_and_one_model_after_each(runs, folder, name):
    first, *others = runs[name]
    for each in others:
        assert repr(each.results) == repr(first.results)
        assert (each.shown, each.weights.tobytes()) == (first.shown, first.weights.tobytes())
    assert check(read_history(folder / name)).violations == []
    assert any(result.setting.streams for result in first.results)


def test_each_epoch_takes_every_sample_once_in_as_many_steps_as_ever(runs):
    ranks = runs["epochs"]
    assert sorted(n for each in ranks for n in each.taken) == sorted(3 * list(range(103)))
    assert [result.epoch for result in ranks[0].results] == [0] * 11 + [1] * 11 + [2] * 11
    assert {(each.progress.samples, each.progress.own_steps) for each in ranks} == {(309, 33)}


def test_where_gradients_do_not_depend_on_the_weights_nothing_is_lost_or_counted_twice(runs):
    assert runs["mean_of_gradients"][0].weights == pytest.approx(-sum(range(100)) / 10, rel=1e-4)


def test_a_bad_batch_costs_its_pod_one_step_and_leaves_the_schedule_in_step(runs):
    ranks = runs["schedule"]
    results = ranks[0].results
    assert {r.step: r.non_finite_ranks for r in results if r.non_finite_ranks} == {6: (3,)}
    assert all(result.applied and math.isfinite(result.loss) for result in results)
    assert len(results) == 14 and np.isfinite(ranks[0].weights).all()


@pytest.mark.parametrize("name", ["all stop", "one stops"])
def test_all_stop_after_the_next_step(runs, name):
    assert [result.applied for result in runs[name][0].results] == [True] * 7


def test_the_last_commit_returns_with_the_model_that_the_job_ends_with(runs):
    assert runs["epochs"][0].shown[-1] == runs["epochs"][0].weights.tobytes()


@pytest.mark.parametrize("name", ["clamping", "masters"])
def test_a_script_that_streaming_cannot_serve_goes_back_to_one_model_and_loses_no_step(runs, name):
    results = [result for result in runs[name][0].results if result.applied]
    assert [result.step for result in results] == list(range(1, 41))
    assert not any(result.setting.streams for result in results[4:])
    assert runs[name][0].loss < 0.5


def test_streams_of_unknown_and_uneven_lengths_are_read_whole(runs):
    for rank, each in enumerate(runs["uneven_streams"]):
        assert each.taken == 2 * list(range(100 * rank, 100 * rank + 3 + 4 * rank))


def test_a_job_ends_at_its_target_and_reports_each_step(runs, folder):
    assert {each.outcome for each in runs["target"]} == {"reached"}
    assert runs["target"][0].loss < 0.5
    history = read_history(folder / "target")
    steps = [event.measurement for event in history if isinstance(event, StepMeasured)]
    assert [each.signals.loss for each in steps] == [r.loss for r in runs["target"][0].results]
    assert {each.setting for each in steps} == {Setting(0.5, 1, landing="late")}
    assert [bool(transfer.sent_bytes) for transfer in steps[5].transfers] == [True] * 3


def test_a_dashboard_gets_the_setting_from_any_rank_and_the_bytes_from_the_lead(runs, folder):
    lead, other = (each.rows for each in runs["dashboard"][:2])
    knobs = {"cotune/bits": 8, "cotune/accumulation": 1, "cotune/streaming": 1}
    assert other == {(step, name): knobs[name] for step in (10, 20) for name in knobs}
    assert other.items() < lead.items()
    history = read_history(folder / "dashboard")
    steps = [event.measurement for event in history if isinstance(event, StepMeasured)]
    sent = [sum(transfer.sent_bytes for transfer in step.transfers) for step in steps]
    # The lead may measure a step just after its script has gone on.
    assert lead[10, "cotune/sent_bytes"] in (sum(sent[:9]) / 9, sum(sent[:10]) / 10)
    assert lead[20, "cotune/spine_s"] <= lead[20, "cotune/waiting_s"] < lead[20, "cotune/step_s"]


def test_an_export_holds_the_model_that_the_script_saw(runs, folder):
    exported = load_file(folder / "export" / "model.safetensors")["weight"]
    assert exported.numpy().tobytes() == runs["exporting"][0].shown[2 * 14 - 1]
    assert [result.step for result in runs["resuming"][0].results] == list(range(15, 21))


@pytest.mark.parametrize(
    "options",
    [
        {"pin": (32, 1, 0)},
        {"pin": (32, 1, 2.5)},
        {"pin": (32, 1, 2, 2)},
        {"pin": 4},
        {"max_local_steps": 0},
        {"pin": (32, 1, 8), "max_local_steps": 1},
        {"pin": (0.5, 1, "soon")},
        {"pin": (0, 1, "late")},
    ],
    ids=str,
)
def test_bad_options_are_refused(options):
    model = Line()
    with pytest.raises(InputError, match=r"pin|local.steps"):
        Job(model, torch.optim.SGD(model.parameters()), [[1.0]], **options)


def stray(steps, versions):
    """Rank 1 takes its pod's steps for another round, or under another version."""
    rank, step = int(os.environ["RANK"]), Streaming.step
    os.environ["COTUNE_POD"] = str(rank // 2)

    def astray(self, *arguments):
        round, stamp = self._rounds._round, self._rounds.stamp
        round.stamp = replace(stamp, step=stamp.step + steps, version=stamp.version + versions)
        return step(self, *arguments)

    if rank == 1:
        Streaming.step = astray
    job, model = line(numbers(64), epochs=1)
    try:
        notes(job, model)
    except CotuneError as error:
        return str(error), model.weight.item()
    return "no error", model.weight.item()


@pytest.mark.parametrize("offsets", [(1, 0), (0, 1)], ids=["round", "version"])
def test_a_pod_applies_no_step_that_one_of_it_took_under_another_stamp(tmp_path, offsets):
    for error, weight in Launcher(tmp_path, "cotune", 4).run(stray, *offsets)[:2]:
        assert "workers in pod 0 differ" in error and weight == 0
