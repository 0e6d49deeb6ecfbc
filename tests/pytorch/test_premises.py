"""A lossy setting that the owner did not name ends once the run shows that it is unsafe."""

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

from cotune.core.harm import Doubt
from cotune.torch import Job, Resumable, Session
from tests.pytorch.emulating import Script, emulated, trained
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
        slow_link("ticket", name, "--out", ticket)
        return launcher.run(*work)[0]

    return launch


def test_a_script_that_preconditions_its_gradient_gets_exact_sums(run):
    bits = run("job", precondition)
    assert 10 < bits.count(16) <= 12 and bits[-1] == 32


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


def doubts_after(steps, script):
    trained(job := emulated(script), steps)
    return job.pods[0].learner.updater.premises.doubts
