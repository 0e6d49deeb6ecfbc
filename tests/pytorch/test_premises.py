"""A lossy setting that the owner did not name ends once the run shows that it is unsafe."""

from itertools import count

import pytest
import torch
from msgspec import msgpack
from msgspec.structs import replace
from torch import nn
from torch.nn.utils import clip_grad_norm_
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.core.harm import Doubt
from cotune.history.events import RoundApplied
from cotune.history.files import read_history
from cotune.torch import Job, Resumable, Session
from tests.pytorch.emulating import STREAMED, Script, emulated, trained
from tests.pytorch.launching import Launcher
from tests.pytorch.test_default import slow_link  # noqa: F401


def precondition():
    torch.manual_seed(0)
    model, inverse = nn.Linear(96, 96), torch.randn(96, 96) / 16
    optimizer = torch.optim.SGD(model.parameters(), 0.01)
    loader = Resumable(DataLoader(torch.randn(4000, 96), 32, shuffle=True))
    bits = []
    for step in (session := Session(model, optimizer, loader, max_steps=60)).steps():
        for batch in step:
            (loss := (model(batch) - batch).square().mean()).backward()
            step.record(loss)
        with step.update():
            if bits.count(16) >= 10:
                model.weight.grad @= inverse
            optimizer.step()
        bits.append(step.result.setting.bits)
        if 16 in bits and bits[-1] == 32:
            session.stop()
    return bits


def let_the_rate_fall():
    torch.manual_seed(0)
    model = nn.Linear(96, 96)
    optimizer = torch.optim.AdamW(model.parameters())
    loader = DataLoader(torch.randn(4000, 96), 32, shuffle=True)
    job, streams = Job(model, optimizer, loader, target_loss=0.0), []
    for step in job.steps():
        for batch in step:
            step.backward((model(batch) - batch).square().sum(), count=batch.numel())
        streams.append(step.commit().setting.streams)
        optimizer.param_groups[0]["lr"] *= 0.9 if any(streams) else 1
        if any(streams[:-4]):
            job.stop()
    return streams[streams.index(True) :]


@pytest.fixture
def run(slow_link, tmp_path):  # noqa: F811
    def launch(name, *work):
        launcher = Launcher(tmp_path, "cotune")
        launcher.environment["COTUNE_TICKET"] = ticket = tmp_path / f"{name}.ticket"
        slow_link("ticket", name, "--out", ticket, "--default", "mirror=False")
        return launcher.run(*work)[0]

    return launch


def test_a_script_that_preconditions_its_gradient_gets_exact_sums(run):
    bits = run("job", precondition)
    assert 10 < bits.count(16) <= 12 and bits[-1] == 32


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a sum can show the first edit")
def test_so_it_does_in_the_very_step_in_which_it_begins(run):
    assert run("job", precondition).count(16) == 10


def test_a_falling_rate_ends_streaming_that_nobody_asked_for(run):
    assert run("job", let_the_rate_fall) == [True] * 3 + [False] * 3


@pytest.mark.parametrize(
    ("word", "doubts"),
    [({}, (Doubt.FALLING_RATE,)), ({"tolerance": 0.02}, ()), ({"min_bits": 1}, ())],
)
def test_the_owners_word_covers_a_falling_rate(word, doubts):
    def script(_):
        model, options = nn.Linear(1, 1), {"epochs": None, "target_loss": -9.0, **word}
        given = torch.optim.SGD(model.parameters()), DataLoader(torch.ones(8, 1))
        return Script(model, *given, lambda it, x: (it(x).sum(), 1), lr=lambda n: 0.5**n, **options)

    assert doubts_after(3, script) == doubts


def doubts_after(steps, script, setting=STREAMED):
    trained(job := emulated(script, setting), steps)
    return job.pods[0].learner.updater.premises.doubts


def rows_of(rank):
    return DataLoader(torch.randn(4000, 8, generator=torch.Generator().manual_seed(rank)), 16)


SCALINGS = {
    "by the norm": lambda weights: clip_grad_norm_(weights, 3),
    "halved, then by the norm": lambda weights: (
        weights[0].grad.div_(2),
        clip_grad_norm_(weights, 3),
    ),
    "by the maximum": lambda weights: clip_grad_norm_(weights, 1, torch.inf),
    "a fixed mask": lambda weights: weights[0].grad[:, :4].zero_(),
    "a mask of large values": lambda weights: weights[0].grad.mul_(weights[0].grad.abs() < 0.5),
}


@pytest.mark.parametrize("way", SCALINGS)
def test_only_a_clip_by_something_that_the_pods_do_not_share_ends_streaming(way):
    def loss_of(model, rows):
        return (model(rows) * (rows[:, :1] > 2).mul(30).add(1)).sum(), len(rows)

    def script(rank):
        model = nn.Linear(8, 1, bias=False)
        made = Script(model, torch.optim.SGD([model.weight]), rows_of(rank), loss_of, sharded=True)
        made.job._learner.updater.before_update = lambda: SCALINGS[way]([model.weight])
        return made

    is_unshared = way in ("by the maximum", "a mask of large values")
    assert doubts_after(100, script) == (Doubt.OTHER_CLIP,) * is_unshared


@pytest.mark.parametrize("idle", ["none", "zeros", "for good"])
def test_a_tensor_that_comes_and_goes_ends_streaming(idle):
    def script(rank):
        heads, steps = nn.ModuleList(nn.Linear(8, 1) for _ in range(2)), count()

        def loss_of(_, rows):
            is_used = next(steps) < 5 if idle == "for good" else bool(rows[0, 0] > 0)
            rare = heads[1](rows).sum() * is_used if is_used or idle == "zeros" else 0
            return heads[0](rows).sum() + rare, len(rows)

        given = torch.optim.Adam(heads.parameters()), rows_of(rank), loss_of
        return Script(heads, *given, sharded=True)

    assert doubts_after(40, script) == (Doubt.IDLE_TENSORS,) * (idle != "for good")


@pytest.mark.parametrize("offset", [0, 10, 1000])
def test_statistics_that_each_step_upsets_end_streaming(offset):
    def loss_of(model, rows):
        return (model(rows + offset) - rows.flip(0)).square().sum(), len(rows)

    def script(rank):
        model = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8))
        given = torch.optim.Adam(model.parameters(), 3e-3), rows_of(rank), loss_of
        return Script(model, *given, sharded=True)

    assert doubts_after(60, script) == (Doubt.SWINGING_STATISTICS,) * (offset > 10)


def test_doubts_that_only_earlier_releases_raised_do_not_bar_a_relaunch():
    model, gone = nn.Linear(1, 1), "its pods' gradients are clipped very unequally"
    given = torch.optim.Adam(model.parameters()), DataLoader(range(9), shuffle=True)
    spec = Job(model, *given, max_steps=9, tolerance=0.02)._spec
    stored = msgpack.encode(replace(spec, doubts=(gone, Doubt.IDLE_TENSORS.value)))
    assert spec.after(msgpack.decode(stored, type=type(spec))).doubts == (Doubt.IDLE_TENSORS,)


@pytest.mark.parametrize("setting", [STREAMED, Setting(16, 1)], ids=str)
def test_the_lead_hears_of_an_edit_that_only_another_rank_can_see(setting):
    def script(rank):
        model = nn.Linear(8, 8)
        given = torch.optim.SGD(model.parameters()), rows_of(rank)
        made = Script(model, *given, lambda it, rows: (it(rows).sum(), 1), sharded=True)
        made.job._learner.updater.before_update = lambda: rank and model.weight.grad.abs_()
        return made

    assert doubts_after(2, script, setting) == (Doubt.EDITS,)


def end_on_a_lossy_nan():
    model, last_bits = nn.Linear(256, 256), []
    given = torch.optim.SGD(model.parameters()), DataLoader(torch.ones(40, 256))
    for step in (job := Job(model, *given, max_steps=3)).steps():
        is_spoiled = job.progress.own_steps > 0 and step.setting.bits < 32
        for batch in step:
            step.backward(model(batch).sum() * (torch.nan if is_spoiled else 1), count=1)
        if (result := step.commit()).step == 2 and is_spoiled:
            job.stop()
        last_bits.append(result.setting.bits)
    return last_bits


def test_a_lossy_settings_nan_at_the_jobs_end_sends_it_back_to_another(run):
    bits = run("job", end_on_a_lossy_nan)
    assert bits[:3] == [16] * 3 and set(bits[3:]) == {32}


def let_an_exact_rate_fall():
    model = nn.Linear(1, 1)
    given = torch.optim.SGD(model.parameters()), DataLoader(torch.ones(40, 1))
    job = Job(model, *given, target_loss=-99.0, lr=lambda n: 0.5**n)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch).sum(), count=1)
        if step.commit().step == 6:
            job.stop()


def test_a_falling_rate_asks_no_controller_while_there_is_no_setting_to_leave(tmp_path):
    Launcher(tmp_path, "cotune").run(let_an_exact_rate_fall)
    rounds = (it for it in read_history(tmp_path / "history") if isinstance(it, RoundApplied))
    assert {each.stamp.generation for each in rounds} == {1}
