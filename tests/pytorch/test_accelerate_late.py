"""What a script prepares or registers inside its loop outlasts a relaunch."""

import signal
from contextlib import suppress
from copy import deepcopy
from types import SimpleNamespace

import pytest
import torch
from torch.utils.data import DataLoader

from cotune.core.errors import InputError
from cotune.torch.checkpoint import snapshots
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher

pytest.importorskip("accelerate")

from safetensors.torch import load_file

from cotune.accelerate.late_parts import LateParts
from tests.pytorch.accelerate_scripts import NEVER_FREED, make_accelerator, preempt


def train(habits, folder, stop=False, is_stock=False):
    """From the second epoch on, a copy of the model follows it, or else teaches it."""
    accelerator = make_accelerator(None if is_stock else {"pin": (32, 1), "epochs": 6})
    torch.manual_seed(0)
    model, copy, step = torch.nn.Linear(1, 1), None, 0
    parts = model, torch.optim.SGD(model.parameters(), 0.01), DataLoader(torch.ones(4, 1))
    wrapped, optimizer, loader = accelerator.prepare(*parts)
    NEVER_FREED.append(wrapped)

    def make_copy():
        if "registers" not in habits:
            return accelerator.prepare_model(deepcopy(model), evaluation_mode=True)
        accelerator.register_for_checkpointing(made := deepcopy(model))
        return made

    for epoch in range(6):
        is_past = getattr(accelerator, "is_catching_up", False)
        if epoch and "evaluates" in habits and not is_past:
            make_copy()(torch.ones(1))
        if epoch == 1 and "in mid-epoch" not in habits and not (is_past and "skips it" in habits):
            copy = make_copy()
        for rows in loader:
            target = copy(rows) / 2 if copy and "teaches" in habits else 0
            accelerator.backward((wrapped(rows) - target).square().mean())
            optimizer.step()
            optimizer.zero_grad()
            if copy and "teaches" not in habits:
                copy.weight.data.lerp_(model.weight.data, 0.1)
            if (step := step + 1) == 6 and "in mid-epoch" in habits:
                copy = make_copy()
            if step == 10 and "saves" in habits:
                accelerator.save_model(copy, folder / str(is_stock))
            if stop and step == 10:
                preempt()
    accelerator.end_training()
    saved = "saves" in habits and load_file(folder / str(is_stock) / "model.safetensors")
    return model.weight.item(), copy.weight.item(), saved and saved["weight"].item()


def refusal(*arguments):
    with pytest.raises(InputError) as caught:
        train(*arguments)
    return str(caught.value)


def stopped(issue_ticket, folder, habits):
    launcher = on_cluster(issue_ticket, folder, 1)
    (worker := launcher.start(0, train, habits, folder, True)).process.join()
    assert worker.process.exitcode == -signal.SIGTERM, worker.result()
    return launcher


@pytest.mark.parametrize(
    "habits",
    [["teaches", "evaluates"], ["in mid-epoch", "saves"], ["in mid-epoch", "registers"]],
    ids=str,
)
def test_a_late_copy_of_the_model_is_resumed(issue_ticket, tmp_path, habits):
    [ours] = stopped(issue_ticket, tmp_path, habits).run(train, habits, tmp_path)
    [stock] = Launcher(tmp_path, "ddp", 1).run(train, habits, tmp_path, False, True)
    assert ours == pytest.approx(stock, abs=1e-6)


@pytest.mark.parametrize("habits", [["skips it"], ["skips it", "teaches"]], ids=str)
def test_a_relaunch_that_lacks_it_is_refused(issue_ticket, tmp_path, habits):
    [words] = stopped(issue_ticket, tmp_path, habits).run(refusal, habits, tmp_path)
    assert "is_catching_up" in words


def test_a_model_that_no_checkpoint_can_hold_fails_no_save(caplog):
    late = LateParts(
        SimpleNamespace(_models=[], _optimizers=[], _schedulers=[], _custom_objects=[])
    )
    late.add_model(torch.nn.LazyLinear(1))
    late.load_state_dict(snapshots.unpack([snapshots.pack(late.state_dict())])[0])
    assert "LazyLinear" in caplog.text


@pytest.mark.parametrize("is_refilled", [False, True])
def test_a_copy_to_evaluate_asks_nothing_of_a_relaunch(is_refilled):
    model = torch.nn.Linear(1, 1)
    lists = SimpleNamespace(_models=[model], _optimizers=[], _schedulers=[], _custom_objects=[])
    late, relaunched = LateParts(lists), LateParts(deepcopy(lists))
    with late.over_batch():
        lists._models.append(copy := deepcopy(model))
        late.add_model(copy)
    for refills in is_refilled, False:
        with late.over_batch():
            model.weight.data += 1
            if refills:
                copy.load_state_dict(model.state_dict())
    relaunched.load_state_dict(late.state_dict())
    relaunched.require_all()
    assert not relaunched.came_with_a_batch


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its use is guessed from its calls")
@pytest.mark.parametrize("use", ["teaches by a method", "is kept", "evaluates before backward"])
def test_a_relaunch_may_lack_only_a_copy_that_evaluates(use):
    model = torch.nn.Linear(1, 1)
    lists = SimpleNamespace(_models=[model], _optimizers=[], _schedulers=[], _custom_objects=[])
    late, relaunched = LateParts(lists), LateParts(lists)
    late.add_model(copy := deepcopy(model))
    with late.over_batch():
        if use != "is kept":
            (copy if "evaluates" in use else copy.forward)(torch.ones(1))
    relaunched.load_state_dict(late.state_dict())
    goes_on = False
    with suppress(InputError):
        relaunched.require_all()
        goes_on = True
    assert goes_on == ("evaluates" in use)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its use is guessed from its changes")
@pytest.mark.parametrize("is_new_average", [True, False])
def test_a_new_average_is_told_from_a_rounded_copy_to_evaluate(is_new_average):
    model = torch.nn.Linear(1, 1)
    lists = SimpleNamespace(_models=[model], _optimizers=[], _schedulers=[], _custom_objects=[])
    with (late := LateParts(lists)).over_batch():
        late.add_model(copy := deepcopy(model).bfloat16())
    if not is_new_average:
        with late.over_batch():
            model.weight.data.fill_(1.2345)
            copy.load_state_dict(model.state_dict())
    assert late.state_dict()["with a batch"] == is_new_average
