"""A job with a tolerance begins exactly, buys bits against its drift, and sums if none will do."""

import itertools
from functools import partial
from types import SimpleNamespace

import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.utils.data import DataLoader

from cotune.controller.core.rules import why_empty
from cotune.core.drift import Drift, Reading
from cotune.core.harm import Doubt
from cotune.lab.workloads.attention import Lion
from cotune.torch import Job
from cotune.torch.update.travel import Travel
from tests.pytorch.emulating import SUMMED, Script, emulated, trained
from tests.pytorch.test_default import slow_link  # noqa: F401
from tests.pytorch.test_premises import run  # noqa: F401
from tests.pytorch.test_streaming_harm import TOLERATED


def bowl(
    floor=100.0, centre=1.0, rate=0.01, setting=TOLERATED, kind=torch.optim.SGD, count=1, **options
):
    """Noisy gradients of a loss whose curvature is 1 in every direction. Its floor differs by pod,
    as noise does. `constant` is given the step."""
    constant = options.pop("constant", lambda _: 0.0)

    def script(rank):
        random, steps = torch.Generator().manual_seed(rank), itertools.count(1)

        def loss_of(model, _):
            offsets = model[0] - centre
            pull = (offsets * torch.randn(64, 64, generator=random)).sum()
            rest = floor * (0.5 + rank) + constant(next(steps))
            return rest + offsets.square().sum() / 2 + pull - pull.detach(), count

        model = nn.ParameterList([torch.full((64, 64), centre)])
        given = kind(model.parameters(), rate), DataLoader(range(999), shuffle=True)
        return Script(model, *given, loss_of, **{"tolerance": 0.02, **options})

    (job := emulated(script, setting)).opens = False
    return job


def state_of(job):
    first, second = (pod.learner.state.progress.drift for pod in job.pods)
    assert first == second
    return first


def test_the_drift_is_the_curvature_along_the_pods_distances():
    job, seen = bowl(floor=1e4, rate=0.05), []
    for _ in range(200):
        job.step()
        own, agreed = (weights := job.pods[0].streamed._weights).own.values, weights.agreed.values
        seen.append((own - agreed) @ (own - agreed) / 1e4)
    assert state_of(job).reading == pytest.approx(sum(seen[-32:]) / 32, rel=0.4)


@pytest.mark.parametrize("word", [{}, {"tolerance": None, "min_bits": 0.35}], ids=list)
def test_a_job_buys_as_many_bits_as_keep_its_drift_at_its_budget(word):
    trained(calm := bowl(rate=0.05, **word | {"floor": 1e4}), 150)
    trained(stiff := bowl(rate=0.05, **word), 150)
    assert calm.signals.bought_bits == 0 and stiff.signals.bought_bits > 0.3
    assert 0.02 < state_of(stiff).reading < 0.04


@pytest.mark.parametrize(
    ("word", "buys"), [({}, True), ({"steady_rate": True}, False), ({"min_bits": 0.1}, False)]
)
def test_a_job_with_only_a_target_buys_bits_unless_its_rate_is_known_to_hold(word, buys):
    trained(job := bowl(rate=0.05, tolerance=None, epochs=None, held_out_target=0.0, **word), 100)
    assert (job.signals.bought_bits > 0.3) == buys


@pytest.mark.parametrize(("last_loss", "load"), [(1.0, 0.2), (0.5, 0.8)])
def test_a_steep_loss_has_a_quarter_of_the_budget(last_loss, load):
    drift = Drift(loss=last_loss, past_loss=1.0, fall=1 - last_loss, deviation=1.0)
    drift.observe(Reading(0.0, last_loss, 1.0, spread=0.002), 1000, allowance=0.02)
    assert drift.load == pytest.approx(load)


def test_a_constant_in_the_loss_buys_no_fewer_bits():
    trained(plain := bowl(rate=0.05), 100)
    trained(offset := bowl(rate=0.05, constant=lambda _: 1e4), 100)
    assert offset.signals.bought_bits >= plain.signals.bought_bits > 0.3


@pytest.mark.parametrize(("rise", "noise"), [(0.1, 0.01), (0.1, 0.5), (0.01, 0)])
def test_a_loss_that_streaming_has_clearly_raised_ends_it(rise, noise):
    def level(step):
        return 1e4 * (rise * (step > 32) + noise * (-1) ** step)

    trained(job := bowl(floor=1e4, setting=SUMMED, constant=level), 32)
    job.setting = TOLERATED
    trained(job, 32)
    assert job.pods[0].learner.updater.premises.doubts == (Doubt.RISEN_LOSS,) * (noise == 0.01)


@pytest.mark.parametrize(("steps", "begins"), [(80, False), (90, True)])
def test_no_job_begins_to_stream_just_before_its_end(steps, begins):
    job, streams = bowl(floor=1e4, setting=SUMMED, max_steps=steps), []
    for _ in range(steps):
        job.follow_lead(TOLERATED)
        streams.append(job.step().setting.streams)
    assert any(streams) == all(streams[20:]) == begins


def test_a_wider_tolerance_has_as_much_wider_a_budget():
    trained(job := bowl(rate=0.05, tolerance=0.05), 150)
    assert job.signals.bought_bits > 0 and 0.05 < state_of(job).reading < 0.1


def test_distances_that_are_long_beside_the_weights_buy_bits_however_flat_the_loss():
    trained(job := bowl(floor=1e4, centre=0.0, rate=0.05), 150)
    assert job.signals.bought_bits > 0.3 and state_of(job).reading < 0.001


def test_a_job_whose_bits_run_out_sums():
    job, streams = bowl(floor=-10.0, centre=1e3, rate=1.0, setting=SUMMED, tolerance=1e-6), []
    for _ in range(100):
        job.follow_lead(TOLERATED)
        streams.append(job.step().setting.streams)
    assert job.pods[0].learner.updater.premises.doubts == (Doubt.DRIFT,)
    assert any(streams) and not streams[-1]


def test_a_job_is_exact_for_as_long_as_its_weights_are_being_remade():
    job, cleared = bowl(floor=1e4, centre=0.1, setting=SUMMED), []
    for rate in 0.05, 1e-3, 0.05:
        for pod in job.pods:
            pod.script.optimizer.param_groups[0]["lr"] = rate
        trained(job, 32, lambda _: job.follow_lead(TOLERATED))
        cleared.append((job.signals.cleared_pods, job.setting.streams))
    assert cleared == [(0, False), (2, True), (0, False)]


@pytest.mark.parametrize("limit", [1.0, 100.0])
def test_a_script_that_zeroes_large_values_never_begins_to_stream(limit):
    for pod in (job := bowl(setting=SUMMED)).pods:
        [weights] = pod.script.model
        pod.learner.updater.before_update = lambda it=weights: it.grad.mul_(it.grad.abs() < limit)
    trained(job, 16)
    assert job.signals.cleared_pods == 2 * (limit > 1)


def test_a_job_that_goes_back_forgets_its_clearance():
    learner = (job := bowl(setting=SUMMED)).pods[0].learner
    first = learner.state.shared_shard(), learner.state.pack()[1]
    trained(job, 16)
    assert job.signals.cleared_pods == 2
    learner.restore(first)
    assert learner.travel.allows_streaming is None


def test_an_operators_pin_leaves_the_drift_as_it_was():
    for pod in (job := bowl(rate=0.05)).pods:
        pod.sending = lambda *bits, it=pod.sending: replace(it(*bits), is_pinned=True)
    trained(job, 20)
    assert state_of(job) == Drift()


@pytest.mark.parametrize(("beta", "count"), [(0.95, 8), (0.95, 1024), (0.999, 8)])
def test_a_short_second_moment_streams_only_on_large_counts(beta, count):
    kind = partial(torch.optim.Adam, betas=(0.9, beta))
    trained(job := bowl(setting=SUMMED, kind=kind, count=count), 16)
    assert bool(job.signals.cleared_pods) == ((beta, count) != (0.95, 8))


def test_the_tuner_is_told_only_of_the_bits_that_a_reading_has_called_for():
    jobs = bowl(setting=SUMMED), bowl(floor=1e4), bowl(floor=10.0, rate=0.05)
    unread, calm, stiff = (trained(job, 12) and job.signals for job in jobs)
    assert unread.needed_bits == 0 < unread.bought_bits
    assert calm.needed_bits < calm.bought_bits / 4 and stiff.needed_bits > stiff.bought_bits / 2


def test_a_large_table_of_idle_rows_hides_no_travel():
    small, table = torch.ones(1000), torch.ones(50_000)
    travel = Travel([small, table], torch.optim.Adam([small]))
    for _ in range(16):
        small += torch.linspace(0.1, 0.2, 1000)
        table[:400] += 0.01
        travel.observe(2048, 0.02, streams=False)
    assert travel.allows_streaming is False


def test_a_pin_buys_none():
    trained(job := bowl(rate=0.05, pin=(0.35, 1, "split")), 4)
    assert job.signals.bought_bits == 0


def test_a_new_stage_takes_no_step_under_a_version_that_the_last_was_cleared_for():
    spec = replace(bowl().pods[0].script.job._spec, minds_drift=True)
    job = SimpleNamespace(pending=SimpleNamespace(setting=TOLERATED, warrant=None))
    for wanted in SUMMED, TOLERATED:
        opening = SimpleNamespace(setting=wanted, diverged=())
        assert bool(why_empty(job, opening, spec.placed({0: 1, 1: 1}), False)) != wanted.streams


def test_beside_a_tolerance_min_bits_opens_nothing_worse_to_a_job_that_may_not_stream():
    job = bowl(min_bits=0.125).pods[0].script.job
    harmless = job._spec.placed({0: 1, 1: 1}).harmless
    assert {it.bits for it in harmless if not it.streams} == {32, 16, 8, 5, 2.7}
    assert min(it.bits for it in harmless) == 0.35


@pytest.mark.parametrize("word", [{"tolerance": 0.02}, {"min_bits": 0.35}], ids=list)
@pytest.mark.parametrize(
    ("kind", "may_stream"),
    [(torch.optim.NAdam, True), (torch.optim.SGD, True), (torch.optim.Muon, False), (Lion, False)]
    + [(partial(torch.optim.RMSprop, alpha=it), it > 0.9) for it in (0.9, 0.99)],
)
def test_a_budget_streams_only_if_its_pods_can_keep_one_optimizers_moments(kind, may_stream, word):
    def streams(**options):
        given = kind(model.parameters()), DataLoader(range(9), shuffle=True)
        spec = Job(model, *given, **options, **word)._spec.placed({0: 1, 1: 1})
        return any(each.streams for each in spec.harmless)

    model = nn.Linear(4, 4, bias=False)
    assert (streams(max_steps=9), streams(target_loss=0.1)) == (may_stream, True)


def fit_noise(rate):
    torch.manual_seed(0)
    model = nn.Linear(96, 96)
    loader = DataLoader(torch.randn(9000, 2, 96), 16, shuffle=True)
    optimizer, streams = torch.optim.AdamW(model.parameters(), rate), []
    for step in (
        job := Job(model, optimizer, loader, max_steps=900, tolerance=0.02, mirror=False)
    ).steps():
        for batch in step:
            step.backward((model(batch[:, 0]) - batch[:, 1]).square().sum(), count=len(batch))
        streams.append(step.commit().setting.streams)
        if sum(streams) > 16 or (rate > 0.01 and len(streams) > 50):
            job.stop()
    return streams, job._learner.bought_bits


def test_a_job_streams_after_its_exact_start_and_a_relaunch_keeps_its_bits(run):  # noqa: F811
    streams, bits = run("job", fit_noise, 1e-5)
    assert streams.index(True) >= 16
    streams, later_bits = run("job", fit_noise, 1e-5)
    assert all(streams) and later_bits < bits / 2
    assert not any(run("remade", fit_noise, 0.1)[0])
