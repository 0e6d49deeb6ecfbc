"""A relaunch under Accelerate never goes on with another best loss, or a scheduler that lags."""

import signal
import time
from copy import deepcopy
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
import torch
from torch.optim import lr_scheduler as stock
from torch.utils.data import DataLoader
from tqdm import tqdm

from cotune.core.errors import InputError
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher

pytest.importorskip("accelerate")

from cotune.accelerate.variables import Variables
from tests.pytorch.accelerate_scripts import make_accelerator

lowest, NO_LIMIT = None, np.inf


class Stopper:
    def __init__(self, worst):
        self.low, self.waited = worst, 0

    def improves(self, loss):
        is_lower = loss < self.low
        self.low, self.waited = (np.float32(loss), 0) if is_lower else (self.low, self.waited + 1)
        return is_lower or self.waited == 4


def train(kind, folder, resumes, names=(), skips=True, budget=True, breaks=False, worst=np.inf):
    """The epochs after the third that it would save, and their rates. The second is the best."""
    global lowest
    options = {"pin": (32, 1)} | {"epochs": 6 if budget else None, "resume": resumes and folder}
    accelerator = make_accelerator({name: it for name, it in options.items() if it})
    model = torch.nn.Linear(1, 1, bias=False)
    model.weight.data.zero_()
    optimizer = torch.optim.SGD(model.parameters(), 1)
    schedulers = {
        "plateau": lambda: stock.ReduceLROnPlateau(optimizer, patience=2),
        "phases": lambda: stock.SequentialLR(
            optimizer, [stock.LinearLR(optimizer), stock.StepLR(optimizer, 2)], [1]
        ),
    }
    scheduler = schedulers.get(kind, bool)()
    model, prepared, loader = accelerator.prepare(model, optimizer, DataLoader(torch.ones(4, 1)))
    least, lowest, stopper, losses = torch.tensor(worst), None, Stopper(worst), []
    books, found = {"run": SimpleNamespace(top=-worst)}, {}
    is_best, best_path, mean, history = False, None, [], []
    steps, logged_at, total, best_weights = 0, time.time(), 0.0, None
    record = worst if kind == "helper" else None
    if kind == "in model":
        model.best = np.inf
    if names:
        accelerator.register_variables(*names)
    for epoch in range(6):
        for number, rows in enumerate(tqdm(loader, mininterval=0)):
            accelerator.backward(-model(rows).sum())
            prepared.step()
            steps, total = steps + 1, total + model.weight.item()
            if steps > 999 or (breaks and number == 2):
                break
        if epoch == 2 and not resumes:
            accelerator.job.export(folder)
        if time.time() > logged_at:
            logged_at = time.time()
        if skips and accelerator.is_catching_up:
            continue
        loss, saves = abs(model.weight.item() - 7), False
        if kind in ("local", "copy") and (saves := bool(loss < least)):
            least = torch.tensor(loss)
            best_weights = deepcopy(model) if kind == "copy" else best_weights
        if kind == "global" and (saves := lowest is None or loss < lowest):
            lowest = loss
        if kind == "nested":
            saves, books["run"].top = -loss > books["run"].top, max(-loss, books["run"].top)
        if kind in ("in model", "late") and (saves := loss < getattr(model, "best", np.inf)):
            model.best = loss
        if kind == "late local" and (saves := not epoch or loss < floor):  # noqa: F821
            floor = loss  # noqa: F841
        if kind == "late best":
            if not epoch:
                best = loss
            saves, best = loss < best, min(loss, best)
        if kind == "helper" and (saves := bool(np.less(loss, record))):
            record = loss
        if kind == "list":
            losses.append(loss)
            saves = loss <= min(losses)
        if kind == "object":
            saves = stopper.improves(loss)
        if kind == "odd types":
            mean, is_best = np.mean([loss]), np.mean([loss]) < 2
            best_path = folder / str(epoch) if is_best and mean < 9 else best_path
            history += [loss] * 600
            saves = len(history) > 0 and best_path
        if scheduler:
            scheduler.step(*[loss] * (kind == "plateau"))
        found[epoch] = saves, optimizer.param_groups[0]["lr"]
    accelerator.state.destroy_process_group = bool  # The next launch is in this process.
    accelerator.end_training()
    return [found[epoch] for epoch in range(2, 6)]


NAMES = {
    "local": ["least"],
    "global": ["lowest"],
    "nested": ["books.run.top"],
    "in model": ["model.best"],
    "late": ["model.best"],
    "late local": ["floor"],
    "late best": ["best"],
    "helper": ["record"],
    "list": ["losses"],
    "object": ["stopper.low"],
    "plateau": [],
    "phases": [],
    "only logs": [],
}


def relaunch_each(folder, habits):
    for kind, names in NAMES.items():
        unbroken = train(kind, folder / kind, False, **habits)
        if names:
            names = names + ["stopper.waited"] * (kind == "object" and "skips" in habits)
            names = sorted(names + ["steps"] * (not habits))  # It was given no batches to count.
            with pytest.raises(InputError, match=rf"register_variables\({str(names)[1:-1]}\)"):
                train(kind, folder / kind, True, **habits)
        assert train(kind, folder / kind, True, names, **habits) == unbroken, kind
    unbroken, names = train("odd types", folder / "odd", False, **habits), ["best_path", "mean"]
    assert train("odd types", folder / "odd", True, names, **habits) == unbroken
    train("copy", folder / "copy", False, ["least"], **habits)
    with pytest.raises(InputError, match="best_weights is too large"):
        train("copy", folder / "copy", True, ["least"], **habits)
    with pytest.raises(InputError, match="names 'leest'"):
        train("local", folder, False, ["leest"])


@pytest.mark.parametrize(
    "habits", [{}, {"skips": False, "budget": False}, {"breaks": True}], ids=str
)
def test_a_relaunch_decides_as_an_unbroken_run_or_names_the_line_to_add(tmp_path, habits):
    Launcher(tmp_path, "cotune", 1).run(relaunch_each, tmp_path, habits)


def relaunch_with_none_noted(folder):
    with patch.object(Variables, "state_dict", lambda _: None):  # As up to 0.5.0.
        unbroken = train("local", folder, False)
    names = ["books.run.top", "least", "stopper.low"]
    for given in (), names:
        with pytest.raises(InputError, match=r"0\.5\.0.*least"):
            train("local", folder, True, given)
    assert train("local", folder, True, names, worst=1.0) == unbroken


def test_a_checkpoint_that_noted_no_best_loss_needs_to_be_given_it(tmp_path):
    Launcher(tmp_path, "cotune", 1).run(relaunch_with_none_noted, tmp_path / "export")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that it decides")
def test_a_finite_best_loss_that_only_a_helper_compares_outlasts_a_relaunch(tmp_path):
    launcher, run = Launcher(tmp_path, "cotune", 1), partial(train, "helper", tmp_path, worst=99.0)
    assert launcher.run(run, False) == launcher.run(run, True)


def judge_on_rank_0(dies):
    accelerator, model = make_accelerator({"pin": (32, 1), "epochs": 4}), torch.nn.Linear(1, 1)
    parts = model, torch.optim.SGD(model.parameters()), DataLoader(torch.ones(8, 1))
    model, optimizer, loader = accelerator.prepare(*parts)
    best, steps = np.inf, 0
    accelerator.register_variables("best", "steps")
    for loss in 3.0, 1.0, 4.0, 2.0:
        for rows in loader:
            if dies and steps == 10 and accelerator.is_main_process:
                signal.raise_signal(signal.SIGKILL)
            accelerator.backward(model(rows).sum())
            optimizer.step()
            steps += 1
        assert dies or loss != 1 or accelerator.is_catching_up
        if accelerator.is_main_process and not accelerator.is_catching_up:
            best = min(best, loss)
    accelerator.end_training()
    return best, steps


def test_a_rank_that_died_gets_its_own_best_loss_back(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    for worker in [launcher.start(rank, judge_on_rank_0, True) for rank in (0, 1)]:
        worker.process.join()
    assert launcher.run(judge_on_rank_0, False) == [(1, 16), (np.inf, 16)]


def count_to_the_end(folder, resumes, names=()):
    options = {"pin": (32, 1), "max_steps": 8} | ({"resume": folder} if resumes else {})
    accelerator, model, steps = make_accelerator(options), torch.nn.Linear(1, 1), 0
    parts = model, torch.optim.SGD(model.parameters()), DataLoader(torch.ones(4, 1))
    model, optimizer, loader = accelerator.prepare(*parts)
    accelerator.register_variables(*names)
    while steps < 8:
        for rows in accelerator.skip_first_batches(loader, 0):
            accelerator.backward(model(rows).sum())
            optimizer.step()
            steps += 1
        if steps == 4 and not resumes:
            accelerator.job.export(folder)
    accelerator.end_training()
    return steps


def test_a_loop_that_waits_for_steps_that_it_has_missed_does_not_spin_for_ever(tmp_path):
    launcher, folder = Launcher(tmp_path, "cotune", 1), tmp_path / "export"
    launcher.run(count_to_the_end, folder, False)
    with pytest.raises(RuntimeError, match="still asks for batches"):
        launcher.run(count_to_the_end, folder, True)
    assert launcher.run(count_to_the_end, folder, True, ["steps"]) == [8]


class Fitter:
    """It evaluates in mid-epoch, in a method that is called anew for each epoch."""

    def __init__(self, folder, resumes):
        options = {"pin": (32, 1), "epochs": 3} | ({"resume": folder} if resumes else {})
        self.accelerator, model = make_accelerator(options), torch.nn.Linear(1, 1)
        parts = model, torch.optim.SGD(model.parameters()), DataLoader(torch.ones(6, 1))
        self.model, self.optimizer, self.loader = self.accelerator.prepare(*parts)
        self.low, self.folder = np.inf, None if resumes else folder

    def fit(self, names):
        self.accelerator.register_variables(*names)
        for _ in range(3):
            self.epoch()
        self.accelerator.end_training()

    def epoch(self):
        for rows in self.loader:
            self.accelerator.backward(self.model(rows).sum())
            self.optimizer.step()
            step = self.accelerator.job.global_step
            if step % 3 == 0 and step < self.low:
                self.low = step
            if step == 8 and self.folder:
                self.accelerator.job.export(self.folder)


def fit(folder, resumes, names=()):
    (fitter := Fitter(folder, resumes)).fit(names)
    return fitter.low


def test_a_variable_may_be_registered_by_any_of_its_names(tmp_path):
    launcher, folder = Launcher(tmp_path, "cotune", 1), tmp_path / "export"
    launcher.run(fit, folder, False)
    with pytest.raises(RuntimeError, match=r"fitter\.low was 3"):
        launcher.run(fit, folder, True)
    assert launcher.run(fit, folder, True, ["self.low"]) == [3]


def fit_twice(folder):
    (fitter := Fitter(folder, False)).fit(())
    fitter.accelerator.free_memory()
    fitter.accelerator.prepare(torch.optim.SGD(torch.nn.Linear(1, 1).parameters()))


def test_a_second_training_is_refused_by_name(tmp_path):
    with pytest.raises(RuntimeError, match="another optimizer"):
        Launcher(tmp_path, "cotune", 1).run(fit_twice, tmp_path / "export")


def has_a_namesake():
    """It is never called. Its variable is not the loop's, which no relaunch must be refused for."""
    found = []
    return len(found) == 1
