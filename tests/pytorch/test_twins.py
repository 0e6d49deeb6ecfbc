"""A twinned run is a summed one to the bit, whatever the script does in its passes."""

import itertools
import os
import random
import signal
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from queue import Queue
from threading import Thread

import numpy as np
import psutil
import pytest
import torch
from torch import nn
from torch.nn.functional import cross_entropy
from torch.utils.data import DataLoader, Dataset, default_collate

from cotune.torch import Job, Session
from cotune.torch.data.resumable import Resumable
from cotune.torch.engines.posting import PostingTrainer
from cotune.torch.twins import room, twins
from tests.pytorch.test_mirroring import Counting, Lazy, Remembering, Taught, launch, strided
from tests.pytorch.toys import classifier, points, weights

SUMS, TWINS = (32, 2), (32, 2, "twin")
# No search finds it, as it is no generator.
UNKNOWN = itertools.count(1)


class Script:
    """Each subclass has a habit. What it puts in `seen` must not depend on the kind of step."""

    # The steps in which a prediction may fail, or None if it may in all.
    misses = 0
    options = ()

    def __init__(self, folder):
        self.folder, self.rank, self.seen = folder, int(os.environ["RANK"]), Counter()
        self.model = self.make_model()
        torch.manual_seed(self.rank), np.random.seed(self.rank), random.seed(self.rank)
        self.optimizer = torch.optim.SGD(self.model.parameters(), 0.05, momentum=0.9)

    def make_model(self):
        return classifier(dropout=0.2)

    def make_loader(self):
        return points(106, shuffle=True)

    def factor(self, number, step):
        return 1.0

    def after(self, result):
        pass

    def loss(self, batch, number, step):
        self.seen["rows"] += len(batch[1])
        return cross_entropy(self.model(batch[0]), batch[1]) * self.factor(number, step)

    def run(self, **options):
        self.job = Job(self.model, self.optimizer, self.make_loader(), **options)
        for step in self.job.steps():
            for number, batch in enumerate(step):
                step.backward(self.loss(batch, number, step), count=1)
            if self.after(step.commit()):
                break


class WarmsUpByItsPasses(Script):
    def factor(self, number, step):
        self.seen["passes"] += 1
        return min(1.0, self.seen["passes"] / 12)


class WarmsUpByItsSteps(Script):
    misses = 2

    def factor(self, number, step):
        return min(1.0, (1 + self.seen["steps"]) / 20)

    def after(self, result):
        self.seen["steps"] += 1


class WarmsUpByTheJobsSteps(Script):
    def factor(self, number, step):
        return (1 + self.job.own_steps) / 20 + step.is_last / step.micro_batches


class AnnealsEachEpoch(Script):
    def factor(self, number, step):
        return 1 / (1 + self.seen["epoch"])

    def after(self, result):
        self.seen["epoch"] = self.job.progress.epoch


class ChangesOnce(Script):
    misses = 1

    def factor(self, number, step):
        return 1 + self.seen["late"]

    def after(self, result):
        self.seen["late"] = result.step > 3


class Enumerates(Script):
    misses = 2

    def factor(self, number, step):
        return 2.0 if number == 0 else 1.0


class FavoursARank(Script):
    misses = None

    def factor(self, number, step):
        return 1 + self.rank


class CountsInCollate(Script):
    def make_loader(self):
        def collate(samples):
            self.seen["collated"] += 1
            inputs, labels = default_collate(samples)
            return inputs * min(1.0, self.seen["collated"] / 9), labels

        return points(106, collate_fn=collate)


class AddsToAttributes(Script):
    misses = None

    def factor(self, number, step):
        self.model.total = getattr(self.model, "total", torch.zeros(())).add_(1)
        self.seen["total"] = self.model.total.item()
        return 1 / self.seen["total"]


class Noisy(Dataset):
    """Two of its generators are in step, as for an image and its label."""

    def __init__(self):
        self.clean, self.pair = points(106).dataset, [np.random.default_rng(7) for _ in range(2)]

    def __len__(self):
        return len(self.clean)

    def __getitem__(self, row):
        inputs, label = self.clean[row]
        noise = torch.randn(8) + np.random.rand() + random.random()
        return inputs + 0.1 * noise + self.pair[0].random() - self.pair[1].random(), label


class Augments(Script):
    processes = ()

    def make_loader(self):
        return DataLoader(Noisy(), 4, shuffle=True, **dict(self.processes))


class AugmentsInProcesses(Augments):
    processes = ("num_workers", 3), ("multiprocessing_context", "fork")


class AugmentsInLastingProcesses(Augments):
    processes = *AugmentsInProcesses.processes, ("num_workers", 2), ("persistent_workers", True)


class DrawsUnknownInProcesses(Script):
    """Misses end its twins, and the processes must outlast that."""

    misses, rows, lasts = None, 200, False

    def make_loader(self):
        def collate(samples):
            return *default_collate(samples), 1 / next(UNKNOWN)

        options = {"multiprocessing_context": "fork", "persistent_workers": self.lasts}
        return points(self.rows, shuffle=True, collate_fn=collate, num_workers=2, **options)

    def loss(self, batch, number, step):
        return super().loss(batch, number, step) * batch[2]


class DrawsUnknownInLastingProcesses(DrawsUnknownInProcesses):
    """Each step is an epoch."""

    rows, lasts, options = 16, True, (("epochs", 10),)


class DrawsBetweenSteps(Script):
    def after(self, result):
        if self.rank == 0 and result.step % 3 == 0:
            self.seen["drawn"] += torch.rand(()).item()


class HasAnUnknownGenerator(Script):
    misses = None

    def factor(self, number, step):
        return vars(self).setdefault("own", random.Random(self.rank)).random()


class NamesItsGenerator(Script):
    def factor(self, number, step):
        return self.own.random()

    def run(self, **options):
        self.own = random.Random(self.rank)
        super().run(state={"own": self.own}, **options)


class Strides(Script):
    def make_loader(self):
        return strided()


class HasAList(Script):
    options = (("sharded", False),)

    def make_loader(self):
        return [*points(106)]


class KeepsBuffers(Script):
    make_model = Counting


class ScalesItsWeightsOnce(Script):
    misses, make_model = 1, Lazy


class ClampsItsWeights(Script):
    misses = 1

    def make_model(self):
        return classifier()

    def factor(self, number, step):
        self.model[0].bias.data.clamp_(-0.1, 0.1)
        return 1.0


class MovesATeacher(Script):
    misses, make_model, make_loader = 0, Taught, staticmethod(partial(points, 96))


class CarriesAHiddenState(Script):
    misses, make_model = None, Remembering


class Stops(Script):
    def after(self, result):
        if result.step == 4 and self.rank == int(os.environ["WORLD_SIZE"]) - 1:
            self.job.stop()


class Breaks(Script):
    def after(self, result):
        return result.step == 9


class Logs(Script):
    """To a file that is open already."""

    def run(self, **options):
        with (path := self.folder / f"{self.rank}.log").open("w") as self.log:
            super().run(**options)
        self.seen["logged"] = len(path.read_text())

    def factor(self, number, step):
        print(number, file=self.log, flush=True)
        return 1.0


class LogsByAThread(Script):
    def run(self, **options):
        self.queue = Queue(1)
        (thread := Thread(target=lambda: self.seen.update(iter(self.queue.get, None)))).start()
        super().run(**options)
        self.queue.put(None)
        thread.join()

    def factor(self, number, step):
        self.queue.put("logged")
        return 1.0


class LosesATwin(Script):
    """The other pod hears of that only after its next passes."""

    misses = 1

    def factor(self, number, step):
        if step.is_twin and self.rank and self.job.own_steps == 3:
            time.sleep(0.2)
            os._exit(1)
        return 1.0


class AppendsToAFile(Script):
    misses = None

    def factor(self, number, step):
        with (path := self.folder / f"{self.rank}-{self.job.rank}-{id(self)}.log").open("a") as log:
            log.write(".")
        self.seen["logged"] = len(path.read_text())
        path.unlink() if self.job.progress.step == 13 else None
        return 1.0


class HangsInATwin(Script):
    misses = None

    def run(self, **options):
        self.pid = os.getpid()
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(twins, "_PATIENCE_S", 0.05)
            super().run(**options)

    def factor(self, number, step):
        time.sleep(600 * (os.getpid() != self.pid))
        return 1.0


class WaitsForItsChildren(Script):
    def after(self, result):
        if result.step == 3 and not os.fork():
            os._exit(0)
        with suppress(ChildProcessError):
            while os.wait():
                self.seen["children"] += 1


class WatchesItsChildren(Script):
    """Each epoch's end is that of a twin."""

    def run(self, **options):
        super().run(**options)
        signal.signal(signal.SIGCHLD, self.handler)

    def after(self, result):
        if result.step == 2:
            self.handler = signal.signal(signal.SIGCHLD, lambda *_: self.seen.update(["ended"]))


class LacksMemory(Script):
    misses = None

    def run(self, **options):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(room, "peak_bytes", lambda: 1 << 50)
            super().run(**options)


class HasThreads(Script):
    def make_model(self):
        torch.manual_seed(0)
        return nn.Sequential(nn.Linear(8, 20_000), nn.Tanh(), nn.Linear(20_000, 3))

    def factor(self, number, step):
        self.seen["threads"] = torch.get_num_threads()
        return 1e-3

    def run(self, **options):
        torch.set_num_threads(2)
        super().run(**options)
        torch.set_num_threads(1)


class MakesItsOwnUpdates(Script):
    def run(self, **options):
        session = Session(self.model, self.optimizer, Resumable(self.make_loader()), **options)
        for step in session.steps():
            with torch.autocast("cpu"):
                for batch in step:
                    (loss := self.loss(batch, 0, step)).backward()
                    step.record(loss)
            with step.update() as has_gradients:
                if has_gradients:
                    self.optimizer.step()


class DrawsItsBatches(Script):
    def run(self, epochs, **options):
        session = Session(self.model, self.optimizer, max_steps=14, **options)
        for step in session.steps():
            for _ in step:
                inputs = torch.randn(4, 8)
                (loss := self.loss((inputs, inputs[:, :3].argmax(1)), 0, step)).backward()
                step.record(loss)
            with step.update():
                self.optimizer.step()


def kinds_of(kind):
    return [kind, *(it for each in kind.__subclasses__() for it in kinds_of(each))]


def noting_steps(run):
    """Also gives for each step whether it was twinned, or else that it was missed."""
    stock, steps = PostingTrainer.apply, []

    async def apply(trainer, commit):
        steps.append("missed" if commit.missed else trainer._assignment.twinned)
        return await stock(trainer, commit)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(PostingTrainer, "apply", apply)
        return run(), steps


def train(kind, pin, folder):
    script, options = kind(folder), {"epochs": 2, "accumulation": 2, **dict(kind.options)}
    _, steps = noting_steps(partial(script.run, pin=pin, **options))
    buffers = [it.flatten().float() for it in script.model.buffers()]
    draws = torch.rand(()).item(), np.random.rand(), random.random()
    return np.concatenate([weights(script.model), *buffers]), (script.seen, draws), steps


def compare(tmp_path, kinds, **layout):
    runs = (partial(train, kind, pin, tmp_path) for kind in kinds for pin in (SUMS, TWINS))
    ranks = launch(tmp_path, *runs, **layout)
    return dict(zip(kinds, zip(ranks[::2], ranks[1::2], strict=True), strict=True))


@pytest.fixture(scope="module")
def outcomes(tmp_path_factory):
    return compare(tmp_path_factory.mktemp("twins"), kinds_of(Script))


@pytest.mark.parametrize("kind", kinds_of(Script), ids=lambda it: it.__name__)
def test_a_twinned_run_is_a_summed_one(outcomes, kind):
    for (summed, saw, _), (twinned, seen, steps) in zip(*outcomes[kind], strict=True):
        assert (twinned == summed).all() and seen == saw
        if kind.misses is None:
            assert "missed" in steps
        else:
            assert all(steps[:-1]) and steps.count("missed") == kind.misses


@pytest.mark.parametrize(("workers", "pod_size"), [(4, 2), (3, 1), (3, 2)])
def test_so_it_is_to_rounding_on_other_pods(tmp_path, workers, pod_size):
    kinds = Augments, Strides, KeepsBuffers
    for runs in compare(tmp_path, kinds, workers=workers, pod_size=pod_size).values():
        for (summed, saw, _), (twinned, seen, steps) in zip(*runs, strict=True):
            np.testing.assert_allclose(twinned, summed, atol=1e-5)
            assert seen == saw and {*steps[:-1]} == {True}


@pytest.mark.parametrize(
    ("threads", "launchers_cores", "passes"), [(2, 8, 1), (2, 32, 4), (1, 8, 8)]
)
def test_workers_that_share_their_cores_leave_no_threads_to_spin(
    monkeypatch, threads, launchers_cores, passes
):
    monkeypatch.setenv("LOCAL_WORLD_SIZE", "4")
    monkeypatch.setattr(torch, "get_num_threads", lambda: threads)
    monkeypatch.setattr(os, "sched_getaffinity", lambda it: {*range(launchers_cores if it else 8)})
    assert room.passes_at_once() == passes


def children_in_a_step(folder):
    script, children = Script(folder), []
    script.after = lambda _: children.extend(psutil.Process().children())
    script.run(max_steps=1, pin=TWINS)
    return len(children)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a twin is its worker's child")
def test_a_script_has_no_child_that_it_did_not_start(tmp_path):
    assert launch(tmp_path, partial(children_in_a_step, tmp_path)) == [(0, 0)]


def raise_from_a_handler(folder, where):
    def handle(*_):
        raise TimeoutError

    stock = getattr(twins.Process, where)

    def signalled(*arguments):
        signal.raise_signal(signal.SIGUSR1)
        time.sleep(0.001)
        return stock(*arguments)

    before = signal.signal(signal.SIGUSR1, handle)
    try:
        with pytest.MonkeyPatch.context() as patch, suppress(TimeoutError):
            patch.setattr(twins.Process, where, signalled)
            Script(folder).run(max_steps=4, pin=TWINS)
            return "swallowed"
    finally:
        signal.signal(signal.SIGUSR1, before)
    return "raised"


@pytest.mark.parametrize("where", ["__init__", "has_stirred"])
def test_a_handlers_exception_does_not_pass_for_a_twins_failure(tmp_path, where):
    assert launch(tmp_path, partial(raise_from_a_handler, tmp_path, where)) == [("raised",) * 2]
