"""A module notes in a plain number what its buffer holds. The two must never part."""

import math
import os
import signal

import pytest
import torch
from torch import nn

from cotune.core.errors import InputError
from cotune.torch import Session
from cotune.torch.checkpoint import snapshots
from cotune.torch.checkpoint.built_buffers import BuiltBuffers
from cotune.torch.tensors.buffers import ROOM_BYTES, Buffers
from tests.pytorch.killing import on_cluster
from tests.pytorch.launching import Launcher, agreed_port
from tests.pytorch.test_aborted_writes import preempt


class Table(nn.Linear):
    def __init__(self):
        super().__init__(2, 1)
        self.register_buffer("table", torch.zeros(4), persistent=False)
        self.filled, self.temperature = 0, 1.0

    def forward(self, length, factor=1.0):
        if length > self.filled:
            self.table[:length], self.filled = length, length
        return super().forward(self.table[:2] * factor).sum()


def session_of(model, steps, **options):
    return Session(model, torch.optim.SGD(model.parameters(), 0.1), max_steps=steps, **options)


def run(session, *arguments):
    for step in session.steps():
        for _ in step:
            (loss := session.model(*arguments)).backward()
            step.record(loss)
        step.commit()


def skipping_first():
    model, norm = Table(), nn.BatchNorm1d(1, affine=False)
    model.norm = norm
    for number, step in enumerate(session_of(model, 2).steps()):
        for _ in step:
            norm(torch.ones(2, 1))
            ((loss := model(2)) * (1 if number else math.inf)).backward()
            step.record(loss)
        step.commit()
    return model.table.tolist(), int(norm.num_batches_tracked)


@pytest.mark.parametrize("workers", [1, 2])
def test_a_skipped_step_keeps_sound_buffers_as_stock_does(tmp_path, workers):
    found = Launcher(tmp_path, "cotune", workers).run(skipping_first)
    assert found == [([2, 2, 0, 0], 3)] * workers


def test_a_step_that_is_taken_back_takes_the_notes_along():
    buffers = Buffers(model := nn.Sequential(Table()))
    model[0](2)
    buffers.begin()
    model[0](3)
    model.is_ready = True
    buffers.undo()
    assert (model[0].filled, model[0].table[0]) == (2, 2) and not hasattr(model, "is_ready")


def test_and_does_not_write_into_a_buffer_that_it_had_swapped_in():
    (buffers := Buffers(model := Table())).begin()
    model.table = original = torch.ones(4)
    buffers.undo()
    assert original.all() and not model.table.any()


def test_a_checkpoint_has_the_notes_and_no_other_number(tmp_path):
    (session := session_of(model := Table(), 1)).export(tmp_path / "start")
    run(session, 3)
    session.export(tmp_path / "end")
    (resumed := Table()).temperature = 2.0
    run(session_of(resumed, 2, resume=tmp_path / "end"), 2)
    assert (resumed.table[0], resumed.temperature) == (3, 2.0)
    session._learner.restore(snapshots.read_folder(tmp_path / "start"))
    assert (model.table[0], model.filled) == (0, 0)


def test_a_new_stage_keeps_the_buffers_that_its_script_computes(tmp_path):
    run(session := session_of(Table(), 1), 3)
    session.export(tmp_path)
    (model := Table()).table += 7
    run(session_of(model, 1, resume=tmp_path, stage="long"), 0)
    assert (model.table[0], model.filled) == (7, 0)


def test_a_relaunch_does_not_overrule_a_buffer_that_its_script_has_changed(tmp_path):
    run(session := session_of(Table(), 1), 0)
    session.export(tmp_path)
    (model := Table()).table += 7
    with pytest.raises(InputError, match="the buffer table"):
        session_of(model, 2, resume=tmp_path)
    assert model.table[0] == 7


def test_nor_does_it_if_the_checkpoint_has_no_hash_of_that_buffer(tmp_path, monkeypatch):
    with monkeypatch.context() as old_release:
        old_release.setattr(BuiltBuffers, "state_dict", lambda _: {})
        run(session := session_of(Table(), 1), 0)
        session.export(tmp_path)
    (model := Table()).table += 7
    with pytest.raises(InputError, match="the buffer table"):
        session_of(model, 2, resume=tmp_path)


def frequencies(theta):
    return theta ** -torch.linspace(0, 1, 8)


BUFFERS = {
    "frequencies": frequencies,
    "cosines": lambda theta: torch.outer(torch.arange(9.0), frequencies(theta)).cos(),
    "scalar": torch.tensor,
    "mask": lambda theta: torch.arange(8) * 1e4 < theta,
    "random": lambda _: torch.randn(8, 8),
    "random order": lambda _: torch.randperm(64),
}


@pytest.mark.parametrize("stage", [None, "next"])
@pytest.mark.parametrize("kind", BUFFERS)
def test_a_buffer_that_is_built_otherwise_comes_back_only_if_the_script_asks(tmp_path, kind, stage):
    def launch(theta, **options):
        (model := Table()).register_buffer("made", BUFFERS[kind](theta), persistent=False)
        return session_of(model, 2, **options)

    run(first := launch(1e4), 2)
    first.export(tmp_path / "first")
    kept = launch(5e5, resume=tmp_path / "first", keep=["buffers"], stage=stage)
    assert torch.equal(kept.model.made, first.model.made)
    launch(1e4, resume=tmp_path / "first", keep=["buffers"]).export(tmp_path / "again")
    with pytest.raises(InputError, match=r'the buffer made.*keep=\["buffers"\]'):
        launch(5e5, resume=tmp_path / "again")


def test_a_change_to_one_of_several_equal_buffers_is_refused(tmp_path):
    def launch(*thetas, **options):
        model = Table()
        for name, theta in zip("ab", thetas, strict=True):
            model.register_buffer(name, frequencies(theta), persistent=False)
        return session_of(model, 2, **options)

    launch(1e4, 1e4).export(tmp_path)
    with pytest.raises(InputError, match="the buffer a"):
        launch(5e5, 1e4, resume=tmp_path)


@pytest.mark.parametrize("in_place", [False, True])
def test_the_length_of_a_cache_that_is_no_buffer_is_not_restored(tmp_path, in_place):
    class Cached(Table):
        def forward(self, length):
            if length > self.filled:
                self.cache = self.cache if in_place else {}
                self.cache["ones"] = torch.ones(length)
            return super().forward(length) * self.cache["ones"].sum()

    first, again = Cached(), Cached()
    first.cache, again.cache = {}, {}
    run(session := session_of(first, 2), 2)
    session.export(tmp_path)
    run(session_of(again, 3, resume=tmp_path), 2)
    assert again.cache


def test_a_frozen_twin_of_a_weight_is_no_stale_copy(tmp_path):
    for options in {}, {"resume": tmp_path, "stage": "all"}:
        torch.manual_seed(0)
        model = Table()
        model.twin = nn.Parameter(model.weight.detach().clone(), bool(options))
        run(session := session_of(model, 2, **options), 2)
        session.export(tmp_path)
    assert session.outcome == "finished"


class Counting(Table):
    def forward(self, tokens):
        self.table += 1
        self.filled += tokens
        return super().forward(0)


def counted(steps, folder=None, resume=None):
    session = session_of(model := Counting(), steps, resume=resume, pin=(32, 1))
    run(session, 2 * session.rank)
    if folder:
        session.export(folder)
    return model.filled


def test_a_number_that_differs_by_rank_comes_back_to_its_rank(issue_ticket, tmp_path):
    (launcher := on_cluster(issue_ticket, tmp_path, 3)).run(counted, 2, tmp_path / "half")
    assert launcher.run(counted, 4) == [0, 8, 16]
    assert Launcher(tmp_path, "ddp", 3).run(counted, 4, None, tmp_path / "half") == [0, 8, 16]


@pytest.mark.parametrize(
    ("case", "filled"),
    [("own", 2), ("unchanged", 0), ("earlier", 3), ("grown", 3), ("unfinished", 3)],
)
def test_but_not_if_it_describes_other_buffers_than_those_that_are_loaded(case, filled):
    def after(length, steps=1):
        run(session := session_of(Table(), steps), length)
        return session

    lead, own = after(3, 1 + (case == "earlier")), after(2 * (case != "unchanged"))
    if case == "grown":
        own._learner.state.pack()
        own.model.table, own.model.filled = torch.ones(9), 9
    shared, state = lead._learner.state, own._learner.state
    part = state.own_part(is_unfinished=case == "unfinished")
    shards = shared.shared_shard(), snapshots.bundle(shared.progress.step, {0: part})
    (resumed := session_of(Table(), 3))._learner.restore(shards)
    assert resumed.model.filled == filled


def test_a_rank_that_takes_anothers_state_of_its_step_keeps_its_number():
    run(lead := session_of(Counting(), 1), 1)
    lead._learner.state._rank = 1
    for step in (own := session_of(Counting(), 2)).steps():
        for _ in step:
            step.record(own.model(2))
        if own.progress.step:  # This one is aborted.
            break
        step.commit()
    own._learner.restore(lead._learner.state.pack())
    assert own.model.filled == 2


def skipping_with_a_new_buffer(size, is_made_in_step):
    """What the buffer holds after that step, which writes a sound value; and one that does not."""
    torch.distributed.init_process_group("gloo")
    found = []
    for written in 1, math.nan:
        os.environ["COTUNE_PORT"] = agreed_port()
        model = Table()
        for number, step in enumerate(session_of(model, 3).steps()):
            for _ in step:
                if number == 1:
                    if is_made_in_step:
                        model.register_buffer("bank", torch.zeros(size), persistent=False)
                    model.bank += written
                ((loss := model(0)) * (math.inf if number == 1 else 1)).backward()
                step.record(loss)
            step.commit()
            if not (number or is_made_in_step):
                model.register_buffer("bank", torch.zeros(size), persistent=False)
        found.append(getattr(model, "bank", torch.zeros(1)).mean().item())
    return found


@pytest.mark.parametrize("case", [(4, False), (ROOM_BYTES, False), (4, True), (ROOM_BYTES, True)])
def test_a_skipped_step_leaves_no_nan_in_a_new_buffer(tmp_path, case):
    assert Launcher(tmp_path, "cotune").run(skipping_with_a_new_buffer, *case) == [[1, 0]] * 2


class Centre(nn.Linear):
    """Its first pass registers a running mean, and notes that in one of three ways."""

    def __init__(self, way):
        super().__init__(1, 1)
        self.way, self.is_ready = way, False
        if way == "none":
            self.register_buffer("mean", None)

    def forward(self, value):
        if not (self.is_ready if self.way == "flag" else getattr(self, "mean", None) is not None):
            self.is_ready = True
            self.register_buffer("mean", torch.zeros(1), self.way != "absent")
            self.register_buffer("count", torch.zeros(1), self.way != "absent")
        self.mean += value
        self.count += 1
        return super().forward(self.mean / self.count).sum()


def centred(way):
    model, seen = Centre(way), []
    for value, step in zip([math.nan, 1, 2], session_of(model, 2).steps(), strict=True):
        for _ in step:
            (loss := model(value)).backward()
            step.record(loss)
        step.commit()
        seen.append(f"{model.mean.item():g} of {model.count.item():g}")
    return seen


@pytest.mark.parametrize("way", ["flag", "none", "absent"])
def test_its_module_registers_it_anew_and_until_then_the_script_can_read_it(tmp_path, way):
    found = centred(way), *Launcher(tmp_path, "ddp").run(centred, way)
    assert found == (["nan of 1", "1 of 1", "3 of 2"],) * 3


def centred_until_a_signal(way, stop):
    signal.signal(signal.SIGTERM, lambda *_: None)
    model = nn.ModuleList([nn.Linear(1, 1), Centre(way)])
    session = session_of(model, 8)
    for step in session.steps():
        for _ in step:
            loss = model[0](torch.ones(1)).sum() + (session.own_steps >= 5 and model[1](1))
            loss.backward()
            step.record(loss)
            if session.own_steps == stop:
                preempt(step)
                stop = None
        step.commit()
    return model[1].count.item()


@pytest.mark.parametrize("way", ["none", "absent"])
def test_an_aborted_step_that_has_registered_a_buffer_ends_the_launch(issue_ticket, tmp_path, way):
    launcher = on_cluster(issue_ticket, tmp_path, 1)
    with pytest.raises(RuntimeError, match="had registered the buffer"):
        launcher.run(centred_until_a_signal, way, 5)
    assert launcher.run(centred_until_a_signal, way, 6) == [3]
