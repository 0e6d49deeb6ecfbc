"""What a module holds beside its weights goes back with an aborted step, and into a save."""

from types import SimpleNamespace

import pytest
import torch
from torch import nn

from cotune.torch.checkpoint import snapshots
from cotune.torch.tensors.buffers import ROOM_BYTES, Buffers
from tests.pytorch.test_module_notes import session_of


class Counting(nn.Linear):
    def __init__(self):
        super().__init__(2, 1)
        self.passes = []

    def forward(self, factor):
        self.passes.append(factor)
        return super().forward(torch.ones(2)).sum() * factor

    def get_extra_state(self):
        return {"passes": self.passes}

    def set_extra_state(self, state):
        self.passes = state["passes"]


def train(session, factor=lambda step: float(step)):
    for step in session.steps():
        for _ in step:
            (loss := session.model(factor(session.progress.step + 1))).backward()
            step.record(loss)
        step.commit()
    return session


def test_an_aborted_step_leaves_nothing_in_extra_state():
    (model := Counting())(1.0)
    (buffers := Buffers(nn.Sequential(model))).begin()
    model(2.0)
    buffers.undo()
    assert model.passes == [1.0]


def test_a_skipped_step_does_as_under_stock():
    train(session_of(model := Counting(), 2), lambda step: torch.inf if step == 1 else 1.0)
    assert model.passes[:2] == [torch.inf, 1.0]


FLAGS = {
    "list": (lambda: [False], lambda it: it[0], lambda it: it.__setitem__(0, True)),
    "dict": (dict, lambda it: it.get("ready"), lambda it: it.update(ready=True)),
    "set": (set, lambda it: "ready" in it, lambda it: it.add("ready")),
    "object": (
        lambda: SimpleNamespace(ready=False),
        lambda it: it.ready,
        lambda it: setattr(it, "ready", True),
    ),
}


class Filling(nn.Linear):
    """It fills a buffer from its first batch."""

    def __init__(self, kind):
        torch.manual_seed(0)
        super().__init__(2, 1)
        make, self.is_ready, self.note = FLAGS[kind]
        self.flag = make()
        self.register_buffer("centre", torch.zeros(2))

    def forward(self, factor):
        if not self.is_ready(self.flag):
            self.centre.fill_(factor)
            self.note(self.flag)
        return super().forward(self.centre).sum()


@pytest.mark.parametrize("kind", FLAGS)
def test_a_flag_in_a_container_goes_back_with_its_buffer(kind):
    (buffers := Buffers(model := Filling(kind))).begin()
    flag, _ = model.flag, model(1.0)
    buffers.undo()
    assert model.flag is flag and not model.is_ready(flag) and not model.centre.any()


class Late(nn.Linear):
    """It makes a buffer from its first batch."""

    def __init__(self, kind):
        torch.manual_seed(0)
        super().__init__(2, 1)
        self.kind, self.is_ready = kind, False
        if kind == "none":
            self.register_buffer("centre", None, persistent=False)

    def forward(self, factor):
        if not (
            self.is_ready if self.kind == "flag" else getattr(self, "centre", None) is not None
        ):
            self.register_buffer("centre", torch.full((2,), factor), persistent=False)
            self.is_ready = self.kind == "flag"
            if self.kind == "with a number":
                self.scale = factor
        return super().forward(self.centre).sum() * (self.scale if "number" in self.kind else 1)


MODELS = [(Filling, kind) for kind in FLAGS]
MODELS += [(Late, kind) for kind in ("absent", "none", "flag")]


@pytest.mark.parametrize(("make", "kind"), MODELS)
def test_a_resume_has_the_buffer_of_the_first_batch(tmp_path, make, kind):
    unbroken = train(session_of(make(kind), 6)).model
    train(session_of(make(kind), 2)).export(tmp_path / "first")
    train(session_of(make(kind), 4, resume=tmp_path / "first")).export(tmp_path / "second")
    resumed = train(session_of(make(kind), 6, resume=tmp_path / "second")).model
    assert resumed.centre.tolist() == [1, 1] and torch.equal(resumed.weight, unbroken.weight)


@pytest.mark.parametrize("kind", FLAGS)
def test_a_job_that_goes_back_to_before_that_batch_fills_it_anew(tmp_path, kind):
    (session := session_of(model := Filling(kind), 2)).export(tmp_path)
    train(session)._learner.restore(snapshots.read_folder(tmp_path))
    model(7.0)
    assert model.centre.tolist() == [7, 7]


def test_a_resume_keeps_the_options_that_lie_beside_a_flag(tmp_path):
    (first := Filling("object")).flag.dropout = 0.1
    train(session_of(first, 2)).export(tmp_path)
    (second := Filling("object")).flag.dropout = 0.2
    train(session_of(second, 4, resume=tmp_path))
    assert second.centre.tolist() == [1, 1] and second.flag.dropout == 0.2


def test_a_large_buffer_that_an_aborted_step_has_grown_goes_back_with_its_length():
    (model := nn.Module()).register_buffer("bank", torch.zeros(ROOM_BYTES))
    model.length = ROOM_BYTES
    (buffers := Buffers(model)).begin()
    model.bank, model.length = torch.ones(2 * ROOM_BYTES), 2 * ROOM_BYTES
    buffers.undo()
    assert len(model.bank) == model.length == ROOM_BYTES and not model.bank.any()


class SettingUp(Late):
    """It sets up more than its buffer, in place of a plain None."""

    def __init__(self, width=2):
        super().__init__("absent")
        self.centre, self.tables, self.width = None, {}, width

    def forward(self, factor):
        if self.centre is None:
            del self.centre
            self.register_buffer("centre", torch.full((self.width,), factor), persistent=False)
            self.mask, self.tables["scale"] = torch.ones(self.width), 1
        return self.weight.sum() * (self.centre * self.mask).sum() * self.tables["scale"]


@pytest.mark.parametrize(("width", "expected"), [(2, [1, 1]), (3, [3, 3, 3])])
def test_its_module_still_sets_itself_up_and_may_need_another_shape(tmp_path, width, expected):
    train(session_of(SettingUp(), 2)).export(tmp_path / "first")
    session_of(SettingUp(), 2, resume=tmp_path / "first").export(tmp_path / "untrained")
    resumed = train(session_of(SettingUp(width), 4, resume=tmp_path / "untrained")).model
    assert resumed.centre.tolist() == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it passes for a cache with a key")
def test_a_late_buffer_with_a_number_beside_it_comes_back(tmp_path):
    train(session_of(Late("with a number"), 2)).export(tmp_path)
    resumed = train(session_of(Late("with a number"), 4, resume=tmp_path)).model
    assert resumed.centre.tolist() == [1, 1]


class Logging(Filling):
    def __init__(self):
        super().__init__("list")
        self.count, self.log = 0, {}

    def forward(self, factor):
        self.centre += 1
        self.count += 1
        self.log |= dict.fromkeys(range(100 * self.count), factor)
        return super().forward(factor)


def test_a_log_that_outgrows_a_record_keeps_no_other_note_out_of_a_save(tmp_path):
    train(session_of(Logging(), 4)).export(tmp_path)
    assert train(session_of(Logging(), 5, resume=tmp_path)).model.count == 5
