"""No harm by default, in the simulator. `play` also checks each history."""

from statistics import median

import pytest

from cotune.core.configuration import Setting
from tests.tuning.toy import Model, play, settings_of

RECIPE = Setting(32, 1)
HEAVY = {"count": 3, "gradient": "20 GB"}


def used(jobs):
    return {setting for job in jobs.values() for setting in settings_of(job)}


def test_jobs_leave_a_harmless_rung_only_on_trial_and_stay_below_4_bits_only_where_that_works(
    tmp_path,
):
    for cost, is_left in (1, False), (12, True):
        model = Model(cost=lambda bits, cost=cost: cost if bits < 4 else 1)
        for job in play(tmp_path, model=model, jobs=(HEAVY,))[1].values():
            settings = settings_of(job)
            assert settings[0].accumulation == 1
            assert settings[0].bits >= 8 or job.versions[0].configuration.risky
            assert (median(each.bits for each in settings) >= 4) == is_left


@pytest.mark.parametrize(
    ("load", "monitor", "bits"), [(0, True, 32), (0.95, False, 32), (0.95, True, 8)]
)
def test_a_job_opens_exact_unless_its_link_is_known_to_be_crowded(tmp_path, load, monitor, bits):
    _, jobs = play(tmp_path, model=Model(steps=5), loads=((0, load),), monitor=monitor)
    assert settings_of(jobs["a"])[0] == Setting(bits, 1)


def test_a_job_trains_as_written_until_the_link_fills_and_again_once_it_is_idle(tmp_path):
    loads = ((0, 0.0), (40, 0.99), (80, 0.0))
    light = {"gradient": "20 MB", "compute": "500 ms"}
    _, jobs = play(tmp_path, loads=loads, jobs=(light,))
    strayed = [step.at for step in jobs["a"].steps if step.measurement.setting != RECIPE]
    assert 40 < strayed[0] < strayed[-1] < 110 < jobs["a"].ended


def test_a_job_of_one_worker_gets_no_codec_under_any_policy(tmp_path):
    for policy in ("joint", "fixed:1:2"):
        _, jobs = play(tmp_path, policy, jobs=({"workers": 1},))
        assert {setting.bits for setting in used(jobs)} == {32}


def test_a_job_in_one_pod_keeps_to_its_recipe_while_no_rung_saves_time(tmp_path):
    _, jobs = play(tmp_path, jobs=({"pods": [0], "gradient": "1 MB"},))
    assert used(jobs) == {RECIPE}


def test_a_rival_is_not_held_to_the_promise(tmp_path):
    _, jobs = play(tmp_path, "fixed:1:2")
    assert used(jobs) == {Setting(1, 2)}
