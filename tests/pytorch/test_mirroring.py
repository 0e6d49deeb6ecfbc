"""The training side of a mirrored step. test_table.py compares each interface with stock."""

import os
import random
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, Dataset, DistributedSampler

from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.core.overrides import Overrides
from cotune.core.terms import Limits, under
from cotune.torch import Job, Session, containment
from cotune.torch.generators import Generators
from cotune.worker.core.quotas import Quotas
from rigs.ports import free_port
from rigs.table.probe import switch_at_random
from rigs.table.recipe import Kept
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, weights

SUMS, MIRRORS = (32, 2), (32, 2, "mirror")


def in_turn(runs, ports):
    Quotas.wants_timing = lambda *_: False  # On a busy machine, a rank could pass for slow.
    found = []
    for run, port in zip(runs, ports, strict=True):
        os.environ["COTUNE_PORT"] = str(port)
        found.append(run())
    return found


def launch(tmp_path, *runs, workers=2, pod_size=None):
    """By run, and then by rank."""
    launcher = Launcher(tmp_path, "cotune", workers)
    launcher.environment |= {"POD_SIZE": pod_size} if pod_size else {}
    return [*zip(*launcher.run(in_turn, runs, [free_port() for _ in runs]), strict=True)]


class Counting(nn.Module):
    """Its passes leave all kinds of marks, on which later ones depend."""

    def __init__(self):
        super().__init__()
        self.net, self.passes = classifier().insert(1, nn.BatchNorm1d(32)), 0
        self.register_buffer("mean", torch.zeros(8))

    def forward(self, inputs):
        if not hasattr(self, "ramp"):
            self.register_buffer("ramp", torch.arange(8) / 8, persistent=False)
        self.mean = self.mean.lerp(inputs.mean(0), 0.1)
        return self.net(inputs - self.mean + self.ramp)


def train(pin, model=Counting, loader=lambda: points(106, shuffle=True), seed=0, **options):
    model, export = model(), options.pop("export", None)
    optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)
    given = {"epochs": 2, "accumulation": 2, "pin": pin, "seed": seed} | options
    job, seen = (
        Job(model, optimizer, loader(), **given),
        {"own": [], "last": [], "views": [], "replicas": 0, "steps": []},
    )
    for step in job.steps():
        for inputs, labels in step:
            loss = cross_entropy(model(inputs), labels, reduction="sum")
            step.backward(loss, count=len(labels))
            seen["own"] += [] if step.is_replica else inputs[:, 0].tolist()
            seen["last"] += [] if step.is_replica else [step.is_last]
            seen["replicas"] += step.is_replica
            model.passes = getattr(model, "passes", 0) + 1
        if (result := step.commit()).outcome != "aborted":
            seen["steps"].append((result.loss, result.samples_seen, job.progress.noise_scale or 0))
            seen["views"].append(float(getattr(model, "mean", torch.zeros(())).sum()))
    if export:
        job.export(export)
    buffers = [it.flatten().float() for it in model.buffers()]
    return seen | {
        "weights": np.concatenate([weights(model), *buffers]),
        "passes": getattr(model, "passes", 0),
        "draws": (torch.rand(()).item(), np.random.rand(), random.random()),
        "largest": job.progress.gradient_baseline.largest,
        "refusal": job._learner.mirror.refusal,
    }


def switching(*given):
    switch_at_random(3)
    return train(*given)


def strided():
    dataset, place = points(106).dataset, map(int, map(os.environ.get, ["WORLD_SIZE", "RANK"]))
    return DataLoader(dataset, 4, sampler=DistributedSampler(dataset, *place))


@pytest.mark.parametrize(
    ("workers", "pod_size", "loader"),
    [(2, 1, partial(points, 106, shuffle=True)), (4, 2, strided), (3, 1, partial(points, 106))],
    ids=["1+1", "2+2", "1+1+1"],
)
def test_each_place_counts_once(tmp_path, workers, pod_size, loader):
    runs = [partial(it, pin, Counting, loader) for it, pin in [(train, SUMS), (train, MIRRORS)]]
    runs.append(partial(switching, MIRRORS, Counting, loader))
    summed, *others = launch(tmp_path, *runs, workers=workers, pod_size=pod_size)
    assert 0 < others[1][0]["replicas"] < others[0][0]["replicas"]
    for ranks in others:
        for ours, theirs in zip(ranks, summed, strict=True):
            for name in "own", "last", "views", "passes", "draws":
                assert ours[name] == theirs[name]
            np.testing.assert_allclose(ours["weights"], theirs["weights"], atol=1e-5)
            np.testing.assert_allclose(ours["steps"], theirs["steps"], rtol=1e-3)
            assert ours["largest"] == pytest.approx(theirs["largest"], rel=0.05)
    assert summed[0]["steps"][-1][2] > 0


def test_on_uneven_pods_one_worker_counts_each_batch(tmp_path):
    runs = (partial(train, pin, classifier) for pin in (SUMS, MIRRORS))
    summed, mirrored = launch(tmp_path, *runs, workers=3, pod_size=2)
    assert mirrored[1]["passes"] < mirrored[0]["passes"] / 4
    rows = [sorted(row for it in ranks for row in it["own"]) for ranks in (summed, mirrored)]
    assert rows[0] == rows[1]
    for ours in mirrored:
        np.testing.assert_allclose(ours["weights"], summed[0]["weights"], atol=1e-5)


class Noisy(Dataset):
    def __init__(self):
        self.clean, self.own = points(40).dataset, np.random.default_rng()

    def __len__(self):
        return 40

    def __getitem__(self, row):
        inputs, label = self.clean[row]
        noise = torch.randn(8) + np.random.rand() + random.random() + self.own.random()
        return inputs + 0.1 * noise, label


def noisy(seed, processes, **options):
    def model():
        made = classifier(dropout=0.5)
        torch.manual_seed(seed + 100 * int(os.environ["RANK"]))
        return made

    return train(
        MIRRORS, model, lambda: DataLoader(Noisy(), 2, num_workers=processes), None, **options
    )


def test_random_numbers_follow_from_the_seed(tmp_path):
    runs = launch(
        tmp_path, *(partial(noisy, *it) for it in [(1, 0), (1, 0), (2, 0), *[(1, 2)] * 2])
    )
    first, again, other, apart, apart_again = (lead["weights"] for lead, _ in runs)
    assert (first == again).all() and (apart == apart_again).all()
    assert np.abs(first - other).max() > 1e-3
    for lead, twin in runs:  # A mismatch would have ended the mirroring.
        assert lead["replicas"] == twin["replicas"] == 20
        assert len({*lead["own"], *twin["own"]}) == 80


@pytest.mark.parametrize("processes", [0, 1])
def test_a_resume_draws_the_numbers_of_an_unbroken_run(tmp_path, processes):
    runs = (
        partial(noisy, 1, processes),
        partial(noisy, 1, processes, max_steps=3, export=tmp_path / "out"),
        partial(noisy, 2, processes, resume=tmp_path / "out"),
    )
    (unbroken, _), _, (resumed, _) = launch(
        tmp_path, *(partial(it, data_id="noisy") for it in runs)
    )
    assert resumed["replicas"] == 14 and (resumed["weights"] == unbroken["weights"]).all()


def test_generators_that_are_in_step_stay_so():
    image, label, other = (np.random.RandomState(seed) for seed in (7, 7, 8))
    seeding = Generators({"image": image, "label": label, "other": other}).seeding(1)
    assert image.rand() == label.rand() != other.rand()
    seeding.end()
    assert image.rand() == np.random.RandomState(7).rand()


class Taught(nn.Module):
    def __init__(self):
        super().__init__()
        self.net, self.teacher = classifier(), nn.Parameter(torch.ones(8), requires_grad=False)

    def forward(self, inputs):
        self.teacher.data.mul_(0.9)
        return self.net(inputs * self.teacher)


class Large(nn.Module):
    def __init__(self):
        super().__init__()
        self.net = classifier()
        self.register_buffer("scales", torch.ones(300_000))

    def forward(self, inputs):
        return self.net(inputs * self.scales.mul_(0.9)[:8])


class Lazy(Taught):
    is_ready = False

    def forward(self, inputs):
        if not self.is_ready:
            self.net[3].weight.data.mul_(0.1)
            self.register_buffer("ramp", torch.arange(8) / 8, persistent=False)
            self.is_ready = True
        return self.net(inputs + self.ramp)


class Remembering(Taught):
    hidden = 0.0

    def forward(self, inputs):
        inputs, self.hidden = inputs + self.hidden, inputs.mean(0)
        return self.net(inputs)


@pytest.mark.parametrize(
    ("model", "words"),
    [(Taught, "the weights"), (Lazy, "the weights"), (Large, "too large"), (Remembering, "hidden")],
)
def test_passes_that_write_what_cannot_be_shared_are_done_again_and_summed(tmp_path, model, words):
    runs = (partial(train, pin, model, partial(points, 96)) for pin in (SUMS, MIRRORS))
    summed, mirrored = launch(tmp_path, *runs)
    for ours, theirs in zip(mirrored, summed, strict=True):
        assert ours["replicas"] and words in ours["refusal"]
        assert (ours["weights"] == theirs["weights"]).all()


def test_so_they_are_if_a_worker_had_none(tmp_path):
    runs = (partial(train, pin, Taught, partial(points, 96)) for pin in (SUMS, MIRRORS))
    summed, mirrored = launch(tmp_path, *runs, workers=3, pod_size=2)
    assert mirrored[0]["replicas"]
    assert all((it["weights"] == summed[0]["weights"]).all() for it in mirrored)


def wide():
    torch.manual_seed(0)
    return nn.Sequential(nn.Linear(8, 4096), nn.Tanh(), nn.Linear(4096, 3), Summing())


class Summing(nn.Module):
    """PyTorch splits a long sum among its threads."""

    def forward(self, outputs):
        terms = torch.linspace(0.1, 0.9, 200_001).sin() * outputs.detach().abs().mean()
        return outputs * terms.sum() / terms.double().sum().float()


def with_threads(pin):
    torch.set_num_threads(1 + 2 * int(os.environ["RANK"]))
    return train(pin, wide, lr=lambda _: 1e-3)


def test_pods_with_other_thread_counts_soon_stop(tmp_path):
    summed, mirrored = launch(tmp_path, *(partial(with_threads, it) for it in (SUMS, MIRRORS)))
    assert 0 < mirrored[0]["replicas"] < mirrored[0]["passes"] * 2 / 3
    assert (mirrored[0]["weights"] == mirrored[1]["weights"]).all()
    np.testing.assert_allclose(mirrored[0]["weights"], summed[0]["weights"], atol=1e-5)


def draws_its_own(seed):
    model = classifier()
    optimizer, own = torch.optim.SGD(model.parameters(), 0.1), []
    session = Session(model, optimizer, max_steps=6, accumulation=2, pin=MIRRORS, seed=seed)
    for step in session.steps():
        for _ in step:
            inputs = torch.randn(4, 8)
            (loss := cross_entropy(model(inputs), inputs[:, :3].argmax(1))).backward()
            step.record(loss)
            own.append((step.is_replica, inputs[0, 0].item()))
        with step.update():
            optimizer.step()
    return own


def test_a_script_that_draws_its_own_batches_gets_each_place_in_both_pods(tmp_path):
    [(lead, other)] = launch(tmp_path, partial(draws_its_own, 0))
    assert [(not is_replica, it) for is_replica, it in lead] == other
    assert len({it for _, it in lead}) == 24


def terms(kind=Job, data=points, **options):
    """Its spec on two workers."""
    optimizer = torch.optim.SGD((model := classifier()).parameters(), 0.1)
    with pytest.MonkeyPatch.context() as patch:
        for name, value in {"RANK": "0", "WORLD_SIZE": "2", "COTUNE_DISABLE": "1"}.items():
            patch.setenv(name, value)
        job = kind(model, optimizer, data(), max_steps=9, **options)
    job._decide_terms()
    return job._spec


class Stateful(Kept, Dataset):
    def __len__(self):
        return 8

    def __getitem__(self, row):
        return row


@pytest.mark.parametrize("options", [{}, {"kind": Session, "data": lambda: None}])
def test_a_script_mirrors_only_on_its_owners_word(options, monkeypatch):
    spec, mirrored = terms(**options), Setting(32, 1, landing="mirror")
    assert {it.landing for it in spec.offered if it.kind.keeps_off_spine} == {"twin"}
    asked = terms(**options, mirror=True)
    assert mirrored in asked.harmless
    assert mirrored in under(spec, Overrides.parse(["mirror=True"])).harmless
    assert not under(asked, Overrides.parse(["mirror=False"])).may_mirror
    forbidden = terms(**options, mirror=False)
    assert not under(forbidden, Overrides(mirror=True)).may_mirror
    assert not any(it.kind.keeps_off_spine for it in forbidden.offered)
    monkeypatch.setattr(containment, "_IS_BUILT", False)
    placed = [it.placed({0: 1, 1: 1}) for it in (terms(**options), spec, asked, forbidden)]
    hints = [it.hint_to_mirror(compute_s=1, spine_s=5) for it in placed]
    assert ["mirror=True" in it for it in hints] == [True, False, False, False]
    assert not placed[0].hint_to_mirror(compute_s=1, spine_s=1)


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"sharded": True}, "its own part"),
        ({"data": lambda: DataLoader(Stateful(seen=0), 2)}, "has a state"),
        ({"kind": Session, "data": Kept}, "reader"),
    ],
)
def test_data_that_no_other_rank_can_read_is_refused(options, words):
    spec = terms(**options)
    assert not (spec.may_mirror or under(spec, Overrides(mirror=True)).may_mirror)
    assert "does not let it" in Limits.of(spec).objection("mirror", True, spec.default)
    with pytest.raises(InputError, match=f"mirror=True is not supported: .*{words}"):
        terms(**options, mirror=True)
