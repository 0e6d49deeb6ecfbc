"""Real jobs under local steps, on two pods of two workers and a pod of one."""

import math
import os
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import OneCycleLR
from torch.utils.data import DataLoader

from cotune.core.errors import CotuneError, InputError
from cotune.history.check import check
from cotune.history.events import StepMeasured
from cotune.history.files import read_history
from cotune.torch import Job
from cotune.worker.local import LocalRounds
from tests.pytorch.launching import Launcher, free_port
from tests.pytorch.toys import Line, classifier, points, train, weights

WORKERS, PIN = 5, (32, 1, 4)


def notes(job, model, after_step=lambda result: None):
    seen = SimpleNamespace(results=[], taken=[])
    for step in job.steps():
        for batch in step:
            seen.taken += batch
            step.backward(model(batch), count=len(batch))
        seen.results.append(step.commit())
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
    return SimpleNamespace(results=seen.results[:5], weights=weights(model))


class Stream:
    def __init__(self, numbers):
        self._numbers = numbers

    def __iter__(self):
        return ([number] for number in self._numbers)


def uneven_streams(rank, folder):
    return notes(*line(Stream(range(100 * rank, 100 * rank + 3 + 4 * rank)), epochs=2))


def target(rank, folder):
    model = classifier()
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    job = Job(model, optimizer, points(2000), target_loss=0.5, pin=(2, 1, 4))
    results = train(job, model)
    inputs, labels = points(2000).dataset.tensors
    loss = cross_entropy(model(inputs), labels).item()
    return SimpleNamespace(results=results, weights=weights(model), outcome=job.outcome, loss=loss)


def exporting(rank, folder):
    job, model = line(numbers(200), epochs=1)
    return notes(job, model, lambda result: result.step == 14 and job.export(folder / "export"))


def resuming(rank, folder):
    return notes(*line(numbers(200), epochs=1, resume=folder / "export"))


CASES = {each.__name__: each for each in (epochs, mean_of_gradients, schedule, uneven_streams)}
CASES |= {"one stops": stopped_by(4), "all stop": stopped_by(*range(WORKERS)), "target": target}
CASES |= {"exporting": exporting, "resuming": resuming, "one ends": ended_by_one}


def run_all(ports, folder):
    rank, ends = int(os.environ["RANK"]), {}
    os.environ["COTUNE_POD"] = str(rank // 2)
    for port, (name, case) in zip(ports, CASES.items(), strict=True):
        os.environ["COTUNE_PORT"], os.environ["COTUNE_HISTORY"] = str(port), str(folder / name)
        ends[name] = case(rank, folder)
    return ends


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    return tmp_path_factory.mktemp("local")


@pytest.fixture(scope="module")
def runs(folder):
    ports = [free_port() for _ in CASES]
    ends = Launcher(folder, "cotune", WORKERS).run(run_all, ports, folder)
    return {name: [each[name] for each in ends] for name in CASES}


@pytest.mark.parametrize("name", CASES)
def test_all_workers_see_the_same_steps_and_end_with_the_same_weights(runs, folder, name):
    assert len({each.weights.tobytes() for each in runs[name]}) == 1
    assert len({tuple((r.step, r.epoch) for r in each.results) for each in runs[name]}) == 1
    assert check(read_history(folder / name)).violations == []


def test_each_epoch_takes_every_sample_once_in_as_many_steps_as_ever(runs):
    ranks = runs["epochs"]
    assert sorted(n for each in ranks for n in each.taken) == sorted(3 * list(range(103)))
    assert [result.epoch for result in ranks[0].results] == [0] * 11 + [1] * 11 + [2] * 11
    assert {(each.progress.samples, each.progress.own_steps) for each in ranks} == {(309, 33)}


def test_where_gradients_do_not_depend_on_the_weights_nothing_is_lost_or_counted_twice(runs):
    assert runs["mean_of_gradients"][0].weights == pytest.approx(-sum(range(100)) / 10, rel=1e-6)


def test_a_bad_batch_costs_its_pod_one_step_and_leaves_the_schedule_in_step(runs):
    ranks = runs["schedule"]
    blamed = [
        {r.step: r.non_finite_ranks for r in it.results if r.non_finite_ranks} for it in ranks
    ]
    assert blamed == [{}, {}, {6: (3,)}, {6: (3,)}, {}]
    assert all(r.applied and math.isfinite(r.loss) for each in ranks for r in each.results)
    assert len(ranks[0].results) == 14 and np.isfinite(ranks[0].weights).all()
    assert len({tuple(result.lr for result in each.results[6:]) for each in ranks}) == 1


def test_a_pod_stops_after_the_next_step_and_the_others_within_two_rounds(runs):
    def applied(name):
        return [sum(result.applied for result in each.results) for each in runs[name]]

    assert applied("all stop") == [7] * WORKERS
    assert applied("one stops") == [12, 12, 12, 12, 7]


def test_streams_of_unknown_and_uneven_lengths_are_read_whole(runs):
    for rank, each in enumerate(runs["uneven_streams"]):
        assert each.taken == 2 * list(range(100 * rank, 100 * rank + 3 + 4 * rank))


def test_a_job_ends_at_its_target_and_reports_each_round(runs, folder):
    assert {each.outcome for each in runs["target"]} == {"reached"}
    assert runs["target"][0].loss < 0.5
    history = read_history(folder / "target")
    rounds = [event.measurement for event in history if isinstance(event, StepMeasured)]
    assert [each.updates for each in rounds] == [0, 4, *[None] * (len(rounds) - 3), 0]
    losses = [result.loss for result in runs["target"][0].results]
    assert rounds[2].signals.loss == pytest.approx(np.mean(losses[4:8]))
    assert all(transfer.sent_bytes for transfer in rounds[2].transfers) and rounds[2].transfers


def test_an_export_holds_what_the_pods_have_agreed_so_a_resume_loses_nothing(runs):
    whole, resumed = runs["exporting"][0], runs["resuming"][0]
    assert [result.step for result in resumed.results] == list(range(9, 21))
    assert resumed.weights == pytest.approx(whole.weights, rel=1e-6)


@pytest.mark.parametrize(
    "options",
    [
        {"pin": (32, 1, 0)},
        {"pin": (32, 1, 2.5)},
        {"pin": (32, 1, 2, 2)},
        {"pin": 4},
        {"max_local_steps": 0},
        {"pin": (32, 1, 8), "max_local_steps": 4},
    ],
    ids=str,
)
def test_bad_options_are_refused(options):
    model = Line()
    with pytest.raises(InputError, match=r"pin|local.steps"):
        Job(model, torch.optim.SGD(model.parameters()), [[1.0]], **options)


def stray(steps, versions):
    """Rank 1 takes its pod's steps for another round, or under another version."""
    rank, take_steps = int(os.environ["RANK"]), LocalRounds._take_steps
    os.environ["COTUNE_POD"] = str(rank // 2)

    def astray(self, step, configuration, shift):
        other = replace(configuration, version=configuration.version + versions)
        return take_steps(self, step + steps, other, shift)

    if rank == 1:
        LocalRounds._take_steps = astray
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
