import pytest
from msgspec.structs import replace

from benchmarks.suite_targets import TARGETS, Case
from cotune.lab.simulator.comparison import run_policy
from tests.lab.scenario.samples import background, sample

OVER_FIXED = TARGETS[0]


@pytest.fixture
def case(tmp_path):
    def make(name, load=0.8, rival_s=120.0, **joint):
        scenario = sample(tmp_path, top=f'name = "{name}"', rest=background((0, load)))
        run = replace(run_policy(scenario, "fixed:4:2"), geomean_s=100.0, tenants_kept=1.0)
        runs = {"joint": replace(run, **joint), "best-fixed": replace(run, geomean_s=rival_s)}
        return Case(scenario, runs)

    return make


def test_a_ratio_is_averaged_over_congested_scenarios_that_the_rival_finishes(case):
    cases = [case("a", rival_s=90.0), case("b", rival_s=160.0), case("idle", 0.1, 900.0)]
    verdict = OVER_FIXED.judge([*cases, case("c", rival_s=None)])
    assert verdict["value"] == pytest.approx(1.2) and verdict["met"] == "goal"
    assert (verdict["worst_scenario"], verdict["rival_failed"]) == ("a", ["c"])


@pytest.mark.parametrize("fault", [{"geomean_s": None}, {"tenants_kept": 0.98}])
def test_one_unfinished_run_or_a_gain_taken_from_tenants_misses_the_target(case, fault):
    verdict = OVER_FIXED.judge([case("a", rival_s=200.0), case("b", **fault)])
    assert (verdict["met"], verdict["void"]) == ("MISSED", ["b"])
