"""A setting that can hurt, and is new to the family, runs only where it can be undone."""

from itertools import groupby

import pytest
from msgspec.structs import replace

from cotune.core.configuration import Setting
from cotune.core.measurements import Signals
from cotune.tuning.policies import make_policy
from cotune.tuning.policy import LONGEST_TRIAL_S
from tests.tuning.toy import FLEET, Bench, spec

LADDER = tuple(Setting(bits, 1) for bits in (32.0, 4.0, 2.0, 1.0, 0.5, 0.25, 0.125))


def falling(step):
    return {"job": Signals(1 + 20 / (5 + step), 8.0)}.get


def versions(bench, seconds_a_bit):
    """Each round's version and time."""
    for step, seconds in enumerate(seconds_a_bit):
        ran = bench.views["job"].current
        bench.step(falling(step), seconds)
        yield ran, bench.step_s


@pytest.mark.parametrize("calm_steps", [0, 1500], ids=["early", "late"])
@pytest.mark.parametrize("growth", [1.01, 1.03, 1.1])
def test_trials_are_protected_to_their_end_and_let_checkpoints_through(calm_steps, growth):
    """The link fills ever more, so one trial follows another."""
    loads = [0.001] * calm_steps + [min(0.05 * growth**step, 40) for step in range(600)]
    rounds = list(versions(Bench(spec(offered=LADDER)), loads))
    trusted, tried = 4.0, set()
    for is_risky, spell in groupby(rounds, lambda each: each[0].risky):
        ran, seconds = zip(*spell, strict=True)
        if is_risky:
            assert sum(seconds) < LONGEST_TRIAL_S
            tried |= {each.setting.bits for each in ran}
        else:
            assert all(each.setting.bits >= min({trusted, *tried}) for each in ran)
    assert len(tried) > 1 and not rounds[-1][0].risky


def test_a_trial_that_lasts_minutes_is_undone_when_it_blows_the_loss_up():
    bench, on_trial_s = Bench(spec(offered=LADDER[:3])), 0.0
    for step in range(2000):
        bench.views["job"].pinned = LADDER[1] if step < 1500 else None
        is_bad = on_trial_s > 100
        on_trial_s += bench.step_s * (bench.views["job"].current.setting.bits == 2)
        signals = {"job": Signals(9.0)}.get if is_bad else falling(step)
        if undos := [each for each in bench.step(signals, 0.001 + (step > 1500)) if each.undo]:
            break
    assert is_bad and [each.setting.bits >= 4 for each in undos] == [True]


@pytest.mark.parametrize(
    ("gigabytes", "finite", "cause", "opening"),
    [
        (400, False, "first", (1, True)),
        (400, True, "first", (4, False)),
        (400, False, "undone", (4, False)),
        (40, False, "first", (4, False)),
    ],
)
def test_only_a_new_job_with_time_to_make_up_opens_on_trial_and_only_on_a_very_slow_link(
    gigabytes, finite, cause, opening
):
    policy = make_policy("joint", FLEET)
    policy.admit(0.0, spec(offered=LADDER, gradient_bytes=gigabytes * 10**9, finite=finite), None)
    decision = policy.start(0.0, "job", cause, 0, {})
    assert (decision.setting.bits, decision.risky) == opening


@pytest.mark.parametrize("cause", ["lost-worker", "rejoined", "pre-empted"])
def test_a_restart_before_the_retreat_has_run_does_not_go_back_to_what_diverged(cause):
    bench, bad = Bench(spec(offered=LADDER)), LADDER[1]
    view = bench.views["job"]
    view.current = replace(view.current, setting=bad, risky=False)
    assert bench.policy.start(1.0, "job", cause, 0, bench.views).setting == bad
    bench.policy.start(2.0, "job", "diverged", 0, bench.views)
    assert bench.policy.start(3.0, "job", cause, 0, bench.views).setting.bits > bad.bits


@pytest.mark.parametrize("cause", ["lost-worker", "rejoined", "pre-empted"])
def test_a_restart_does_not_go_on_with_a_trial_unprotected(cause):
    bench = Bench(spec(offered=LADDER))
    on_trial = next(ran for ran, _ in versions(bench, [5.0] * 50) if ran.risky)
    opening = bench.policy.start(9.0, "job", cause, bench.views["job"].step, bench.views)
    assert on_trial.setting.bits < 4 and (opening.risky or opening.setting.bits >= 4)
