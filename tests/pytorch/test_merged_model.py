"""A script may merge its adapter in the loop. No checkpoint holds the merged model."""

import numpy as np
import pytest
import torch
from torch.nn.utils import parametrizations, parametrize

from cotune.history.events import CheckpointAcknowledged
from cotune.history.files import read_history
from cotune.torch import Session, boundary
from cotune.torch.checkpoint.model_form import ModelForm
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher
from tests.pytorch.toys import weights


def merging(steps, ranks):
    torch.manual_seed(0)
    model = parametrizations.weight_norm(torch.nn.Linear(3, 2))
    session = Session(model, torch.optim.SGD(model.parameters(), 0.1), max_steps=steps, pin=(32, 1))
    for step in session.steps():
        for _ in step:
            (loss := model(torch.eye(3)).square().sum()).backward()
            step.record(loss)
        if step.commit().applied and session.own_steps == steps:
            session.step_done()
            if session.rank in ranks:
                parametrize.remove_parametrizations(model, "weight").bfloat16()
    return weights(model.float())


def test_the_checkpoint_has_the_trained_model(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    launcher.run(merging, 3, [0, 1])
    launcher.run(merging, 6, [0])
    unbroken = Launcher(tmp_path, "ddp").run(merging, 9, [0, 1])
    np.testing.assert_allclose(launcher.run(merging, 9, [0, 1]), unbroken, atol=1e-6)


def merging_unsaid(steps, then="", merges_at=None):
    """With no `step_done()` first. Its scheduler steps after each commit."""
    boundary._FEW_VALUES *= then != "no room"
    torch.manual_seed(0)
    model = parametrizations.weight_norm(torch.nn.Linear(3, 2))
    model.register_buffer("count", torch.zeros(1))
    optimizer = torch.optim.SGD(model.parameters(), 0.1, momentum=0.5)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.8)
    options = {"max_steps": steps, "pin": (32, 1), "shared": {"scheduler": scheduler}}
    session = Session(model, optimizer, **options)
    for step in session.steps():
        for _ in step:
            (loss := model(torch.eye(3)).square().sum()).backward()
            step.record(loss)
        if not step.commit().applied:
            continue
        scheduler.step()
        model.bias.data *= 0.5 if then == "weight" else 1
        model.count += then == "buffer"
        if session.own_steps == (merges_at or steps):
            if then != "cast":
                parametrize.remove_parametrizations(model, "weight")
            model.bfloat16() if then == "cast" else None
            session.step_done() if then == "says so late" else None
    return weights(model.float())


@pytest.mark.parametrize("then", ["", "cast", "says so late"])
def test_so_it_has_with_no_word_from_the_script(issue_ticket, tmp_path, then):
    launcher = on_cluster(issue_ticket, tmp_path)
    merged = launcher.run(merging_unsaid, 3, then)
    assert len(merged[0]) == (10 if then == "cast" else 8)
    unbroken = Launcher(tmp_path, "ddp").run(merging_unsaid, 6, "", 99)
    np.testing.assert_allclose(launcher.run(merging_unsaid, 6, "", 99), unbroken, atol=1e-6)


@pytest.mark.parametrize("then", ["no room", "weight", "buffer"])
def test_with_no_exact_copy_the_merged_model_is_not_acknowledged(issue_ticket, tmp_path, then):
    launcher = on_cluster(issue_ticket, tmp_path)
    launcher.run(merging_unsaid, 2, then, 99)
    with pytest.raises(RuntimeError, match="no launch could load it"):
        launcher.run(merging_unsaid, 5, then)
    events = read_history(launcher.environment["COTUNE_HISTORY"])
    assert max(it.step for it in events if isinstance(it, CheckpointAcknowledged)) < 5
    unbroken = Launcher(tmp_path, "ddp").run(merging_unsaid, 6, then, 99)
    np.testing.assert_allclose(launcher.run(merging_unsaid, 6, then, 99), unbroken, atol=1e-6)


class Distilling(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.student = torch.nn.Linear(3, 2)
        self.teacher = torch.nn.Linear(3, 2).requires_grad_(False)

    def load_state_dict(self, saved):
        if "teacher.weight" not in saved:
            self._modules.pop("teacher", None)
        return super().load_state_dict(saved)


def dropping_its_teacher(steps, has_room=True):
    boundary._FEW_VALUES *= has_room
    torch.manual_seed(0)
    model, done = Distilling(), []
    optimizer = torch.optim.SGD(model.student.parameters(), 0.1)
    session = Session(model, optimizer, max_steps=steps, pin=(32, 1))
    for step in session.steps():
        for _ in step:
            (loss := model.student(torch.eye(3)).square().sum()).backward()
            step.record(loss)
        if step.commit().applied:
            done.append(session.own_steps)
            if session.own_steps == 2:
                del model.teacher
    return done


def test_a_model_that_trains_on_in_another_form_is_saved_in_it(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    launcher.run(dropping_its_teacher, 4)
    assert launcher.run(dropping_its_teacher, 6) == [[5, 6]] * 2


def test_so_is_one_that_loads_itself_and_changes_after_its_last_step(issue_ticket, tmp_path):
    launcher = on_cluster(issue_ticket, tmp_path)
    launcher.run(dropping_its_teacher, 2, False)
    assert launcher.run(dropping_its_teacher, 3) == [[3]] * 2


def test_but_not_one_that_has_lost_what_was_trained():
    form = ModelForm((model := Distilling()).state_dict, [*model.parameters()], model)
    form.note(is_ending=False)
    del model.student.bias
    assert form.objection()


def test_a_form_counts_only_once_a_step_has_been_committed_in_it():
    model = parametrizations.weight_norm(torch.nn.Linear(3, 2))
    form = ModelForm(model.state_dict, [*model.parameters()], model)
    form.note(is_ending=False)
    parametrize.remove_parametrizations(model, "weight")
    form.note(is_ending=False)
    assert form.objection()
    form.commit()
    assert not form.objection()
