"""A job with a tolerance sums until it has seen that streaming would keep to that."""

from itertools import count
from types import SimpleNamespace

import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.utils.data import DataLoader

from cotune.controller.core.rules import why_empty
from cotune.core.harm import Doubt
from cotune.lab.workloads.attention import Lion
from cotune.torch import Job
from tests.pytorch.emulating import STREAMED, SUMMED, Script, emulated, trained
from tests.pytorch.test_default import slow_link  # noqa: F401
from tests.pytorch.test_premises import run  # noqa: F401
from tests.pytorch.test_streaming_harm import TOLERATED

GRADIENTS = {
    "plain": lambda noise: noise - 1,
    "partly quiet": lambda noise: noise * torch.tensor([0, 1])[:, None, None] - 0.1,
    "opposite": lambda noise: noise + 1,
    "up": lambda noise: noise + 0.23,
    "down": lambda noise: noise - 0.23,
    "sparse": lambda noise: noise * (noise.abs() > 2) + 0.01,
    "none": torch.zeros_like,
}


def given_gradients(kind_at, loss_at=lambda _: 1.0, pods=2, setting=SUMMED, **options):
    def script(rank):
        random, steps = torch.Generator().manual_seed(rank), count(1)

        def loss_of(model, _):
            noise = torch.randn(2, 64, 64, generator=random)
            pull = (torch.stack([*model]) * GRADIENTS[kind_at(step := next(steps))](noise)).sum()
            return pull - pull.detach() + loss_at(step), 1

        model = nn.ParameterList(torch.zeros(64, 64) for _ in range(2))
        given = torch.optim.Adam(model.parameters()), DataLoader(range(999), shuffle=True), loss_of
        return Script(model, *given, **{"tolerance": 0.02, **options})

    return emulated(script, setting, pods)


def first_pass(job, steps=64):
    return next((job.steps for _ in range(steps) if job.step() and job.signals.rehearsed_pods), 0)


@pytest.mark.parametrize("kind", ["plain", "partly quiet", "none"])
def test_any_even_gradient_passes_that_does_not_swing(kind):
    assert first_pass(given_gradients(lambda _: kind)) == 32 * (kind != "none")


def swinging(step):
    """About a twentieth of each gradient is taken back by the next."""
    return ["up", "down"][step % 2]


@pytest.mark.parametrize(
    ("kind", "loss_at", "passes"),
    [
        ("plain", lambda step: step**-0.5, False),
        ("plain", lambda step: -(step**0.5), False),
        (None, lambda step: 1 + 0.5**step * 9, True),
        (None, lambda step: 1 + 9 * (1 < step < 6), False),
    ],
    ids=["steep", "steep and negative", "levelled", "a hump"],
)
def test_a_gap_weighs_as_much_as_the_loss_may_still_fall(kind, loss_at, passes):
    assert bool(first_pass(given_gradients(lambda at: kind or swinging(at), loss_at))) == passes


@pytest.mark.parametrize(("fall", "tolerance"), [(0, 0.05), (9, 0.02), (9, 0.05)])
def test_tables_pass_only_a_wider_tolerance_and_once_their_loss_has_fallen(fall, tolerance):
    job = given_gradients(lambda _: "sparse", lambda at: 1 + fall * 0.5**at, tolerance=tolerance)
    assert bool(first_pass(job)) == (fall > 0 and tolerance > 0.02)


def test_a_gradient_that_swings_from_step_to_step_does_not_pass():
    assert not first_pass(given_gradients(lambda step: ["plain", "opposite"][step % 2]))


def test_no_job_begins_to_stream_just_before_its_end():
    assert not first_pass(given_gradients(lambda _: "plain", max_steps=80))


def test_a_wider_tolerance_bears_a_wider_gap():
    assert [first_pass(given_gradients(swinging, tolerance=it)) for it in (0.02, 0.1)] == [0, 32]


@pytest.mark.parametrize("word", [{}, {"min_bits": 1}], ids=list)
@pytest.mark.parametrize("later", ["plain", "opposite"])
def test_the_pods_rehearse_on_while_they_stream(later, word):
    def kind_at(step):
        return later if step > 32 and step % 2 else "plain"

    job = given_gradients(kind_at, pods=3, setting=STREAMED, **word)
    for _ in range(48):
        job.step()
    assert job.pods[0].learner.updater.premises.doubts == (Doubt.REHEARSAL,) * (later != "plain")


@pytest.mark.parametrize(("rise", "noise"), [(0.1, 0.01), (0.1, 0.5), (0.01, 0)])
def test_a_loss_that_streaming_has_clearly_raised_ends_it(rise, noise):
    job = given_gradients(lambda _: "plain", lambda at: 1 + rise * (at > 32) + noise * (-1) ** at)
    trained(job, 32)
    job.setting = STREAMED
    trained(job, 32)
    assert bool(job.pods[0].learner.updater.premises.doubts) == (noise == 0.01)


def test_a_new_stage_takes_no_step_under_a_version_that_the_last_had_rehearsed_for():
    spec = replace(given_gradients(None).pods[0].script.job._spec, rehearses=True)
    job = SimpleNamespace(pending=SimpleNamespace(setting=TOLERATED, warrant=None))
    for wanted in SUMMED, TOLERATED:
        opening = SimpleNamespace(setting=wanted, diverged=())
        assert bool(why_empty(job, opening, spec.placed({0: 1, 1: 1}), False)) != wanted.streams


def test_beside_a_tolerance_min_bits_opens_nothing_worse_to_a_job_that_may_not_stream():
    job = given_gradients(lambda _: "plain", min_bits=0.125).pods[0].script.job
    harmless = job._spec.placed({0: 1, 1: 1}).harmless
    assert {it.bits for it in harmless if not it.streams} == {32, 16, 8, 5, 2.7}
    assert min(it.bits for it in harmless) == 0.35


@pytest.mark.parametrize("word", [{"tolerance": 0.02}, {"min_bits": 0.35}], ids=list)
@pytest.mark.parametrize(
    ("kind", "may_stream"),
    [(torch.optim.NAdam, True), (torch.optim.SGD, True), (torch.optim.Muon, False), (Lion, False)],
)
def test_a_budget_streams_only_if_its_pods_can_keep_one_optimizers_moments(kind, may_stream, word):
    def streams(**options):
        given = kind(model.parameters()), DataLoader(range(9), shuffle=True)
        spec = Job(model, *given, **options, **word)._spec.placed({0: 1, 1: 1})
        return any(each.streams for each in spec.harmless)

    model = nn.Linear(4, 4, bias=False)
    assert (streams(max_steps=9), streams(target_loss=0.1)) == (may_stream, True)


def fit_noise(swings):
    torch.manual_seed(0)
    model = nn.Linear(96, 96)
    loader = DataLoader(torch.randn(9000, 2, 96), 16, shuffle=True)
    optimizer, streams = torch.optim.AdamW(model.parameters(), 1e-5), []
    for step in (job := Job(model, optimizer, loader, max_steps=900, tolerance=0.02)).steps():
        for batch in step:
            goals = batch[:, 1] + swings * (-1) ** len(streams) * batch[:, 0].sum(1, True)
            step.backward((model(batch[:, 0]) - goals).square().sum(), count=goals.numel())
        streams.append(step.commit().setting.streams)
        if any(streams) or (swings and len(streams) > 50):
            job.stop()
    return streams


def test_a_job_streams_after_its_rehearsals_and_a_relaunch_needs_no_more(run):  # noqa: F811
    assert run("job", fit_noise, False).index(True) >= 32
    assert all(run("job", fit_noise, False))
    assert not any(run("swinging", fit_noise, True))
