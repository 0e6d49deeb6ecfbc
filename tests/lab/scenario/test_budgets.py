"""Jobs with a script's own terms, and a running fleet as a scenario."""

import pytest
import tomlkit

from cotune.controller.core.status import fleet_status
from cotune.core.configuration import Setting
from cotune.core.errors import InputError
from cotune.history.events import StepMeasured
from cotune.history.results import results
from cotune.lab.costs import WIRE_OVERHEAD
from cotune.lab.scenario.loading import load
from cotune.lab.scenario.snapshot import snapshot
from cotune.lab.simulator.comparison import resolve
from cotune.lab.simulator.simulation import Simulation, simulate

JOB = {"name": "a", "workers": 2, "gradient": "1 GB", "compute": "1 s", "max_steps": 60}


def loaded(folder, *changes, **tables):
    jobs = [JOB | each for each in changes]
    usual = {"network": {"spine": "1 GB/s"}, "background": [{"load": 0.75}], "jobs": jobs}
    (path := folder / "scenario.toml").write_text(tomlkit.dumps(usual | tables))
    return load(path)


def steps_of(scenario, policy="joint"):
    return [it.measurement for it in simulate(scenario, policy) if isinstance(it, StepMeasured)]


@pytest.mark.parametrize(("packing", "bits"), [({}, 11), ({"packed_bits": 6}, 6)])
def test_a_job_with_a_budget_and_no_option_runs_it_in_packed_floats(tmp_path, packing, bits):
    steps = steps_of(loaded(tmp_path, packing))
    assert len(steps) == 60 and {it.setting for it in steps} <= {Setting(32, 1), Setting(16, 1)}
    assert steps[-1].transfers[0].sent_bytes == pytest.approx(1e9 * bits / 32 * WIRE_OVERHEAD)


@pytest.mark.parametrize(
    ("terms", "holds"),
    [
        ({"tolerance": 0.02}, lambda it: it.kind.pods_differ and it.accumulation == 1),
        ({"min_bits": 2.7}, lambda it: 2.7 <= it.bits < 16),
        ({"max_accumulation": 4}, lambda it: it.bits == 16 and 1 < it.accumulation <= 4),
        ({"pin": [0.35, 2, "split"]}, Setting(0.35, 2, landing="split").__eq__),
    ],
)
def test_each_of_a_scripts_terms_opens_what_it_would_live(tmp_path, terms, holds):
    steps = steps_of(loaded(tmp_path, terms))
    assert holds(steps[-1].setting)
    assert 60 <= sum(it.setting.batches for it in steps) < 64


@pytest.mark.parametrize(
    ("changes", "said"),
    [
        ({"target_loss": 1}, "either `target_loss` or `max_steps`"),
        ({"pin": [7, 1]}, "the rungs are"),
    ],
)
def test_terms_that_no_script_could_give_are_refused(tmp_path, changes, said):
    with pytest.raises(InputError, match=said):
        loaded(tmp_path, changes)


def test_the_best_fixed_setting_keeps_to_each_owners_terms(tmp_path):
    scenario = loaded(tmp_path, {"mirror": True}, {"name": "b", "tolerance": 0.02})
    steps = steps_of(*resolve(scenario, "best-fixed"))
    assert {(it.job, it.setting.can_harm) for it in steps} == {("a", False), ("b", True)}


UNEVEN = {"mirror": True, "workers": 5, "pod_sizes": [4, 1]}
UNLIKE = {"packed_bits": 6}, {"min_bits": 2.7}, {"pin": [32, 1]}, {"pods": [1]}


@pytest.mark.parametrize(
    ("terms", "network"),
    [
        ((*UNLIKE, UNEVEN | {"rest": True}), {}),
        ((UNEVEN, UNEVEN | {"rest": True, "pods": [1, 0]}), {"spine": "10 MB/s"}),
        (({}, {}), {"monitor": False}),
        (({"gradient": "1 MB"},), {"round_trip": "600 ms"}),
    ],
)
def test_a_snapshot_of_a_running_fleet_foretells_the_rest_of_its_run(tmp_path, terms, network):
    jobs = [it | {"name": str(number), "max_steps": 200} for number, it in enumerate(terms)]
    events, taken, network = [], [], {"spine": "1 GB/s"} | network
    simulation = Simulation(loaded(tmp_path, *jobs, network=network), "joint", events.append)
    clock = simulation.world.clock
    clock.at(100, lambda: taken.append(fleet_status(simulation.control.controller, clock.now)))
    simulation.run()
    foretold = results(simulate(loaded(tmp_path, **snapshot(taken[0], 1)), "joint")).jobs
    rest = {job.name: job.time_to_loss_s - 100 for job in results(events).jobs}
    error = 0.1 if network.get("monitor", True) else 0.2
    assert {job.name: job.time_to_loss_s for job in foretold} == pytest.approx(rest, rel=error)
