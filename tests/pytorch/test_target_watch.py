"""A job that only its held-out target can end does not stay lost, whatever the tuner did to it."""

import logging

import msgspec
import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import LambdaLR
from torch.utils.data import DataLoader

from cotune.core.configuration import Setting
from cotune.core.harm import Doubt
from cotune.torch import Job
from cotune.torch.update.second_pass import SecondPass
from cotune.torch.update.target_watch import TargetWatch
from tests.pytorch.emulating import STREAMED, SUMMED, Script, emulated
from tests.pytorch.test_default import slow_link  # noqa: F401
from tests.pytorch.test_premises import run  # noqa: F401


def stalls_at(training, held_out=None, rate=lambda _: 1.0, batch=1):
    """With a target of 1. A report comes every 50 steps, and so does a relaunch."""
    watch = TargetWatch(1.0)
    for step in range(1, 9000):
        at, is_due = step * batch, step % 50 == 0
        watch.observe(at, rate(at), training(at), held_out(at) if held_out and is_due else None)
        if watch.has_stalled:
            return at
        if is_due:
            saved, watch = watch.state_dict(), TargetWatch(1.0)
            watch.load_state_dict(saved)
    return None


def nearing(batches):
    return 1 + 5 / batches**0.2


def test_a_job_that_slowly_nears_its_target_has_not_stalled():
    assert stalls_at(nearing) is stalls_at(lambda _: 0.5, nearing) is None


def test_a_plateau_is_a_stall_once_it_is_as_long_as_the_run_before():
    assert 2000 < stalls_at(nearing, lambda at: nearing(min(at, 2000))) <= 4000
    assert stalls_at(lambda _: 3.0) == 1000


def test_no_warm_up_is_a_stall():
    assert stalls_at(lambda _: 3.0, rate=lambda at: min(at, 3000)) == 6000


@pytest.mark.parametrize("held_out", [None, lambda at: 1.2 + abs(at - 3200) / 9000])
def test_a_training_loss_far_below_the_target_is_no_progress(held_out):
    assert 4800 < stalls_at(lambda at: 3200 / at, held_out, batch=32) <= 6500


def overfit():
    """Its held-out loss never moves, and a larger batch is all that it may gain by."""
    torch.manual_seed(0)
    logging.getLogger("cotune").addHandler(handler := logging.Handler())
    model, said, settings = nn.Linear(64, 64), [], []
    handler.emit = lambda record: said.append(record.getMessage())
    given = torch.optim.AdamW(model.parameters(), 1e-4), DataLoader(torch.randn(4000, 64), 1)
    job = Job(model, *given, held_out_target=1.0, accumulation=4, max_accumulation=32)
    for step in job.steps():
        for batch in step:
            step.backward((model(batch) - batch).square().sum(), count=batch.numel())
        settings.append(step.commit().setting)
        job.report(2.0)
        if job.progress.own_steps > 1200 or (
            job.progress.own_steps > 1000 and step.setting.bits == 32
        ):
            job.stop()
    return settings, said


def test_a_stalled_job_goes_back_to_its_owners_setting_and_says_so(run, slow_link):  # noqa: F811
    settings, said = run("job", overfit)
    assert settings[-1] == Setting(32, 4) != settings[-5]
    assert any(Doubt.STALLED in line for line in said)
    explained = " ".join(slow_link("explain", "job").split())
    assert f"its owner's setting only, as {Doubt.STALLED}" in explained


def late_decay(step):
    return min((step + 1) / 10, 1, max(60 - step, 0) / 20)


def rates_used(first_setting, **options):
    """By the moves of a weight whose gradient is 1. The job sums once its rate has fallen."""

    def script(_):
        model = nn.ParameterList([torch.zeros(1, dtype=torch.float32)])
        optimizer = torch.optim.SGD(model.parameters(), 0.5)
        given = optimizer, DataLoader(torch.ones(400, 1)), lambda it, _: (it[0].sum(), 1)
        scheduler = LambdaLR(optimizer, late_decay)
        return Script(model, *given, scheduler=scheduler, epochs=None, **options)

    job, weights = emulated(script, first_setting), []
    for step in range(200):
        job.setting = first_setting if step < 42 else SUMMED
        weights.append((job.step().lr, job.model[0].item()))
    rates, values = torch.tensor(weights).T
    assert torch.allclose(-values.diff()[50:], rates[51:], atol=1e-4)
    assert job.optimizer.param_groups[0]["lr"] == 0
    return (2 * rates).tolist()


def test_a_schedule_that_runs_out_after_lossy_steps_is_gone_through_once_more(caplog):
    rates = rates_used(STREAMED, held_out_target=-1e9)
    assert rates[:92] == pytest.approx([*map(late_decay, range(92))])
    assert rates[92:] == pytest.approx([*map(late_decay, range(108))])
    assert caplog.text.count("goes through its rates once more") == 1


@pytest.mark.parametrize(
    ("setting", "options"), [(SUMMED, {}), (Setting(16, 1), {}), (STREAMED, {"tolerance": 0.02})]
)
def test_no_other_job_has_its_rates_changed(setting, options):
    rates = rates_used(setting, held_out_target=-1e9, **options)
    assert rates == pytest.approx([*map(late_decay, range(200))])


@pytest.mark.parametrize(
    ("floor", "lossy", "began_at"),
    [(0, 1, 21_000), (0.03, 9000, 39_600), (0.03, 100, None), (0.1, 9000, None)],
)
def test_a_long_schedule_is_kept_in_brief_and_through_a_checkpoint(floor, lossy, began_at):
    def rate(at):
        return max(min(at / 100, 1, (20_000 - at) / 4000), floor), 0.0

    again = SecondPass()
    for at in range(1, 45_000):
        again.observe(at, rate(at), strays=at <= lossy)
    again = msgspec.convert(msgspec.to_builtins(again), SecondPass)
    assert len(again.notes) < 130
    if began_at is None:
        assert again.rates(45_000) == ()
        return
    assert again.began_at == pytest.approx(began_at, rel=0.01)
    for at in range(0, 19_999, 7):
        assert again.rates(again.began_at + at) == pytest.approx(rate(at + 1), abs=0.08)
