"""After a signal, a kill or an abort, a script ends as an unbroken stock run, or is refused."""

import logging
import os
import random
import signal
import time
from contextlib import nullcontext
from copy import deepcopy
from itertools import cycle, islice

import numpy as np
import pytest
import torch
from torch.nn.functional import cross_entropy
from torch.optim.lr_scheduler import ExponentialLR
from torch.utils.data import DataLoader

from tests.pytorch.killing import on_cluster, wait_for_all
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import classifier, points, weights

pytest.importorskip("accelerate")

from accelerate import DistributedDataParallelKwargs

from cotune.accelerate import Place
from cotune.accelerate.wrapper import Wrapper
from tests.pytorch.accelerate_scripts import (
    NEVER_FREED,
    Counter,
    make_accelerator,
    preempt,
    rest,
    resume,
)
from tests.pytorch.test_accelerate_loader import resize

EPOCHS, BATCHES = 3, 8


def own_place(accelerator, habits, folder, counter):
    """As stock scripts find it: from the last folder's name, or else from a registered count."""
    if not (saved := sorted(folder.glob("step_*"))):
        return 0, 0
    accelerator.load_state(saved[-1])
    return divmod(counter.batches if "counts" in habits else 2 * int(saved[-1].name[5:]), BATCHES)


def for_ever(loader):
    while True:
        yield from loader


def strike(accelerator, how):
    if how == "signal":
        preempt()
    elif how == "kill":
        wait_for_all()
        os.kill(os.getpid(), signal.SIGKILL)
    else:  # The job gives up the step to save, and the handler then returns.
        wait_for_all()
        signal.raise_signal(signal.SIGHUP)
        while not accelerator.job.step.is_aborted:
            time.sleep(0.01)


def train(habits, folder, fault=(None, None), is_stock=False):
    """On two workers, an epoch has four steps. A fault is at a batch or an epoch's end."""
    signal.signal(signal.SIGHUP, lambda *_: None)
    handlers = [DistributedDataParallelKwargs(broadcast_buffers=True)] * ("broadcasts" in habits)
    opens = ["model", "objects"] * ("hides its opening" not in habits)
    options = {"epoch_changes": opens + ["optimizer"] * ("says that epochs decay" in habits)}
    accelerator = make_accelerator(
        None if is_stock else options, gradient_accumulation_steps=2, kwargs_handlers=handlers
    )
    bare, counter = classifier(dropout=0.1), Counter()
    bare.insert(0, torch.nn.BatchNorm1d(8, affine=False))
    bare.register_buffer("scale", torch.ones(1))
    bare.register_forward_hook(lambda _, __, outputs: outputs * bare.scale.clone())
    optimizer, data = torch.optim.SGD(bare.parameters(), 0.1, 0.9), points(64).dataset
    others = points(32 if {"repeats", "cycles"} & {*habits} else 64).dataset
    loaders = DataLoader(data, 4, True), DataLoader(others, 4, True), DataLoader(data, 4, True)
    model, optimizer, loader, second, held_out = accelerator.prepare(bare, optimizer, *loaders)
    NEVER_FREED.append(model)
    scheduler, counter.batches, counter.loss = ExponentialLR(optimizer, 0.8), 0, 0.0
    accelerator.register_for_checkpointing(counter, *[scheduler] * ("unsaved" not in habits))
    random.seed(0)
    if "loads" in habits:
        place = Place(*own_place(accelerator, habits, folder, counter))
        place = resume(accelerator) if "also resumes" in habits else place
    else:
        told = "next epoch" if "islice" in habits else None
        place = Place() if "does not resume" in habits else resume(accelerator, after_break=told)
    torch.rand(int("draws first" in habits))
    if "lowers the rate" in habits:
        optimizer.param_groups[0]["lr"] /= 10
    kept, trained = (cycle if "cycles" in habits else for_ever)(second), 0
    for epoch in range(0 if "from epoch 0" in habits else place.epoch, EPOCHS):
        model.train()
        counter.loss = 0.0
        optimizer.param_groups[0]["lr"] *= 0.5 if "says that epochs decay" in habits else 1
        bare[1].bias.data.mul_(0.9)
        gain = random.random() if "draws a gain" in habits else 1
        first = 0 if "from batch 0" in habits else place.first_batch(epoch)
        first = 0 if "ignores the answer" in habits else first
        batches = accelerator.skip_first_batches(loader, first) if first else loader
        if "zips" in habits:
            batches = ((x + x2, y) for (x, y), (x2, _) in zip(batches, second, strict=False))
        if "zips first" in habits:
            batches = ((x + x2, y) for (x2, _), (x, y) in zip(second, batches, strict=False))
        if {"repeats", "cycles"} & {*habits}:
            batches = ((x + next(kept)[0], y) for x, y in batches)
        limit = 6 - first if "islice" in habits else None
        for number, (inputs, labels) in enumerate(islice(batches, limit), first):
            if "warms up" in habits:
                optimizer.param_groups[0]["lr"] = (1 + epoch * BATCHES + number) / 200
            with accelerator.accumulate(model):
                loss = cross_entropy(model(gain * inputs), labels)
                counter.batches, counter.loss = counter.batches + 1, counter.loss + 1
                counter.loss += accelerator.process_index
                if fault == ("abort", counter.batches):
                    strike(accelerator, "abort")
                accelerator.backward(loss)
                optimizer.step()
                optimizer.zero_grad()
            if "scales by rank" in habits and accelerator.sync_gradients:
                bare.scale += 0.01 * (1 + accelerator.process_index)
            trained, step = trained + 1, (epoch * BATCHES + number + 1) // 2
            if "loads" in habits and accelerator.sync_gradients and step in (3, 7):
                accelerator.save_state(folder / f"step_{step:02}")
            if fault[1] == counter.batches and fault[0] != "abort":
                strike(accelerator, fault[0])
        if fault[1] == f"end {epoch}":
            preempt(waits=True)
        scheduler.step()
        model.eval()
        with torch.no_grad():
            inputs, labels = [*held_out][-1]
            loss = accelerator.gather(cross_entropy(bare(inputs), labels)[None])[0].item()
        of_all = accelerator.reduce(torch.tensor(counter.loss)).item()
        counter.best = min(counter.best, loss) + of_all
        if "loads" in habits and "saves epochs" in habits:
            accelerator.save_state(folder / f"step_{(epoch + 1) * BATCHES // 2:02}")
        if fault[1] == f"saved {epoch}":
            strike(accelerator, fault[0])
        if "adds a teacher" in habits:
            accelerator.prepare_model(deepcopy(bare), evaluation_mode=True)
    if "loads best" in habits:
        accelerator.load_state(folder / "step_03")
    accelerator.end_training()
    return [*weights(bare), counter.best, counter.batches], trained


class Runs:
    def __init__(self, issue_ticket, folder, workers=2, script=train):
        self.launcher, self.folder = on_cluster(issue_ticket, folder, workers), folder
        self.script = script

    def stop(self, habits, fault):
        ranks, work = range(self.launcher.workers), (self.script, habits, self.folder, fault)
        for worker in [self.launcher.start(it, *work) for it in ranks]:
            worker.process.join()
            assert worker.process.exitcode in (-signal.SIGTERM, -signal.SIGKILL), worker.result()

    def end_as_stock(self, habits, fault=(None, None)):
        """Gives the batches that the launch has trained on."""
        (stocks := self.folder / "stock").mkdir()
        stock = Launcher(stocks, "ddp", self.launcher.workers)
        ours, trained = self.launcher.run(self.script, habits, self.folder, fault)[0]
        theirs, _ = stock.run(self.script, habits, stocks, (None, None), True)[0]
        np.testing.assert_allclose(ours, theirs, atol=1e-5)
        return trained

    def refuse(self, habits, words):
        with pytest.raises(RuntimeError, match=f"InputError.*{words}"):
            self.launcher.run(self.script, habits, self.folder)


@pytest.fixture
def runs(issue_ticket, tmp_path):
    return Runs(issue_ticket, tmp_path)


@pytest.mark.parametrize(
    ("habits", "at", "left"),
    [
        (["zips", "warms up", "draws a gain"], 12, 12),
        (["zips"], "end 1", 8),
        (["zips first"], 20, 4),
        (["repeats", "says that epochs decay"], 14, 10),
        (["islice", "draws a gain"], 2, 16),
        (["islice"], "end 0", 12),
    ],
    ids=str,
)
def test_a_relaunch_goes_on_at_its_place(runs, habits, at, left):
    runs.stop(habits, ("signal", at))
    assert runs.end_as_stock(habits) == left


def test_so_does_one_on_one_worker(issue_ticket, tmp_path):
    (runs := Runs(issue_ticket, tmp_path, 1)).stop(["zips"], ("signal", 20))
    assert runs.end_as_stock(["zips"]) == 28


@pytest.mark.parametrize("batch", [3, 12])
def test_the_script_sees_an_aborted_steps_batches_once(runs, batch):
    assert runs.end_as_stock(["zips", "warms up", "islice"], ("abort", batch)) == 18


def test_a_relaunch_that_is_not_at_its_place_is_refused_and_loses_nothing(runs):
    runs.stop(["does not resume"], ("signal", 12))
    runs.refuse(["does not resume"], "does not resume")
    runs.refuse(["from epoch 0"], "begins at epoch 0")
    runs.refuse(["from batch 0"], "must say where it begins")
    runs.refuse(["ignores the answer"], "skips 0 batches")
    runs.refuse(["lowers the rate"], "the optimizer changed.*epoch_changes")
    runs.refuse(["hides its opening"], "the model and the objects changed")
    runs.refuse(["draws first"], "other random numbers")
    assert runs.end_as_stock([]) == 12


def warnings_of(*arguments):
    heard = []
    (handler := logging.Handler()).emit = lambda record: heard.append(record.getMessage())
    logging.getLogger("cotune.accelerate").addHandler(handler)
    train(*arguments)
    return heard


def test_a_script_that_does_not_resume_is_told_at_its_first_launch(tmp_path):
    launcher = Launcher(tmp_path, "cotune", 1)
    [[words]] = launcher.run(warnings_of, ["does not resume"], tmp_path)
    assert "accelerator.resume()" in words and launcher.run(warnings_of, [], tmp_path) == [[]]


@pytest.mark.parametrize(
    ("habits", "fault", "left"),
    [
        (["zips"], ("signal", 14), 10),
        (["zips"], ("kill", 20), 10),
        (["saves epochs"], ("signal", "saved 1"), 8),
        (["saves epochs", "zips"], ("kill", "saved 0"), 16),
        (["counts"], ("signal", 10), 14),
    ],
    ids=str,
)
def test_a_script_that_loads_its_own_state_needs_only_the_import(runs, habits, fault, left):
    runs.stop(["loads", *habits], fault)
    assert runs.end_as_stock(["loads", *habits]) == left


def test_one_with_no_epoch_left_still_loads_its_best_state(runs):
    runs.stop(habits := ["loads", "saves epochs", "loads best"], ("signal", "saved 2"))
    assert runs.end_as_stock(habits) == 0


def test_a_folder_from_before_the_checkpoint_is_refused_and_a_later_one_written(runs):
    runs.stop(["loads"], ("signal", 10))
    runs.refuse(["loads"], "step_03.*step 5, after 2 batches of epoch 1.*step_05")
    runs.refuse(["loads", "also resumes"], "Leave out load_state")
    assert runs.end_as_stock(["loads"]) == 14


@pytest.mark.parametrize(
    ("habit", "words"),
    [
        ("adds a teacher", "a relaunch would lack it"),
        ("unsaved", "a scheduler that is not saved"),
        ("cycles", "as `cycle` does"),
        ("scales by rank", "broadcast_buffers=True"),
    ],
)
def test_what_no_relaunch_could_follow_is_refused_at_once(tmp_path, habit, words):
    with pytest.raises(RuntimeError, match=f"InputError.*{words}"):
        Launcher(tmp_path, "cotune").run(train, [habit], tmp_path)


def test_buffers_are_broadcast_if_the_script_asks(runs):
    runs.end_as_stock(["scales by rank", "broadcasts"])


def count_steps(habits, folder, fault=(None, None), is_stock=False):
    """Its limit follows `len(loader)`. It ends by loading the state of step 3."""
    options = {"pin": (32, 1)} | {"fitted_schedule": True if "fitted" in habits else None}
    accelerator, bare = make_accelerator(None if is_stock else options), classifier()
    parts = bare, torch.optim.SGD(bare.parameters(), 0.1), DataLoader(points(32).dataset, 4)
    model, optimizer, loader = accelerator.prepare(*parts)
    NEVER_FREED.append(model)
    place = resume(accelerator)
    if "loads early" in habits:
        accelerator.load_state(folder / "best")
    step, epoch, trained = place.step, place.epoch, 0
    while step < 2 * len(loader) or ("closes" in habits and epoch < 2):
        for inputs, labels in rest(accelerator, loader, place, epoch):
            accelerator.backward(cross_entropy(model(inputs), labels))
            optimizer.step()
            optimizer.zero_grad()
            step, trained = step + 1, trained + 1
            if step == 3:
                accelerator.save_state(folder / "best")
            if step == fault[1]:
                preempt()
        epoch += 1
    if fault[1] == "end":
        preempt(waits=True)
    accelerator.load_state(folder / "best")
    accelerator.end_training()
    return weights(bare), trained


def test_a_relaunch_with_no_step_left_must_close_its_epoch(issue_ticket, tmp_path):
    (runs := Runs(issue_ticket, tmp_path, script=count_steps)).stop([], ("signal", "end"))
    runs.refuse([], "left out the code that closes epoch 1")
    runs.refuse(["loads early", "closes"], "loaded after the resume")
    assert runs.end_as_stock(["closes"]) == 0


def test_a_resized_job_is_asked_which_steps_the_script_counts(issue_ticket, tmp_path):
    (runs := Runs(issue_ticket, tmp_path, 1, count_steps)).stop([], ("signal", 10))
    runs.launcher = resize(runs.launcher, 2)
    runs.refuse([], "fitted_schedule")
    assert runs.launcher.run(count_steps, ["fitted"], tmp_path)[0][1] == 3


def weigh_by_labels(accumulates, stop=None, is_stock=False, epochs=3):
    """It fetches a step's batches first. Under `accumulate`, stock steps for each of the last."""
    options = None if is_stock else {"pin": (32, 3), "epoch_changes": ["model"]}
    accelerator = make_accelerator(options, gradient_accumulation_steps=3)
    optimizer = torch.optim.SGD((model := classifier()).parameters(), 0.1)
    parts = model, optimizer, points(72 if accumulates else 64), ExponentialLR(optimizer, 0.9)
    model, optimizer, loader, scheduler = accelerator.prepare(*parts)
    NEVER_FREED.append(model)
    place = resume(accelerator)
    for epoch in range(place.epoch, epochs):
        model.module[0].bias.data.add_(0.1)
        batches = iter(rest(accelerator, loader, place, epoch))
        for _ in range(place.first_batch(epoch), len(loader), 3):
            group = [*islice(batches, 3)]
            count = accelerator.gather(sum((labels + 1).sum() for _, labels in group)).sum()
            for number, (inputs, labels) in enumerate(group, 1):
                by_hand = model.no_sync() if number < len(group) else nullcontext()
                with accelerator.accumulate(model) if accumulates else by_hand:
                    loss = cross_entropy(model(inputs), labels)
                    if epoch == stop:
                        preempt()
                    accelerator.backward(loss * 20 / count)
                    if accumulates or number == len(group):
                        optimizer.step()
                        scheduler.step()
                        optimizer.zero_grad()
        model.module[0].bias.data.mul_(0.5)
    accelerator.end_training()
    assert accelerator.unwrap_model(model) is model.module
    return weights(model.module), [*model.state_dict()]


@pytest.mark.parametrize("accumulates", [False, True])
def test_a_steps_batches_may_be_fetched_first_and_the_model_is_wrapped(runs, accumulates):
    runs.launcher.run(weigh_by_labels, accumulates, None, False, 1)
    for worker in [runs.launcher.start(rank, weigh_by_labels, accumulates, 2) for rank in (0, 1)]:
        worker.process.join()
        assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    ours = runs.launcher.run(weigh_by_labels, accumulates)[0]
    stocks = Launcher(runs.folder, "ddp").run(weigh_by_labels, accumulates, None, True)[0]
    np.testing.assert_allclose(ours[0], stocks[0], atol=1e-6)
    assert ours[1] == stocks[1]


def fit_twice():
    accelerator, model = make_accelerator({}), torch.nn.Linear(1, 1)
    accelerator.prepare(model, torch.optim.SGD(model.parameters()), DataLoader(range(2)))
    accelerator.resume()
    accelerator.free_memory()
    accelerator.prepare(torch.optim.SGD(torch.nn.Linear(1, 1).parameters()))


def test_a_second_training_is_refused_by_name(tmp_path):
    with pytest.raises(RuntimeError, match="another optimizer"):
        Launcher(tmp_path, "cotune", 1).run(fit_twice)


def test_the_wrapper_can_be_copied_and_has_its_models_attributes():
    copy = deepcopy(Wrapper(torch.nn.Linear(2, 3)).eval())
    assert copy.out_features == 3 and not copy.module.training
    assert copy(torch.ones(2)).equal(copy.module(torch.ones(2)))
