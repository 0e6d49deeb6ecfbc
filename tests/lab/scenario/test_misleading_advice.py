"""`cotune place` and `cotune scenario` on links that differ, or that the fleet uses in bursts."""

import pytest
from msgspec.structs import replace

from cotune.controller.core.controller import Controller
from cotune.controller.core.placement import swaps
from cotune.controller.core.status import fleet_status
from cotune.history.results import results
from cotune.lab.scenario.snapshot import snapshot
from cotune.lab.simulator.simulation import Simulation, simulate
from tests.lab.explorer.test_open_bugs import fails
from tests.lab.scenario.test_budgets import loaded

PINNED = {"pin": [32, 1], "max_steps": 40}


def statuses(scenario, *times):
    taken, simulation = [], Simulation(scenario, "joint", lambda _: None)
    clock, control = simulation.world.clock, simulation.control
    for time in times:
        clock.at(time, lambda: taken.append(fleet_status(control.controller, clock.now)))
    simulation.run()
    return taken


def times_of(scenario):
    return {job.name: job.time_to_loss_s for job in results(simulate(scenario, "joint")).jobs}


@fails("a forecast goes by the number of pods, and not by their links")
def test_no_swap_moves_a_job_onto_a_link_that_slows_it(tmp_path):
    def placed(pods):
        jobs = (PINNED | {"name": name, "pods": its} for name, its in pods.items())
        network = {"pods": 3, "spine": "1 GB/s"}
        return loaded(tmp_path, *jobs, network=network, background=[{"pods": [1], "load": 0.9}])

    before = {"a": [0, 1], "b": [0, 2]}
    [fleet] = statuses(placed(before), 50)
    after = dict(before)
    for swap in swaps({job.name: job.running_profile for job in fleet.jobs}):
        after |= {move.job: sorted(move.pod_sizes) for move in swap.moves}
    was, now = times_of(placed(before)), times_of(placed(after))
    if slowed := {job: now[job] / was[job] for job in was if now[job] > 1.2 * was[job]}:
        pytest.fail(f"the swap slows {slowed}")


@fails("a scenario has one cap, and takes the least")
def test_a_snapshot_puts_no_pods_cap_on_the_links_of_others(tmp_path):
    def foretold_s(fleet):
        return times_of(loaded(tmp_path, **snapshot(fleet, 1)))["a"]

    network = {"pods": 3, "spine": "1 GB/s"}
    [fleet] = statuses(loaded(tmp_path, PINNED | {"pods": [0, 1]}, network=network), 50)
    *used, unused = fleet.links
    capped = replace(fleet, links=(*used, replace(unused, fleet_cap=5e7)))
    if (ratio := foretold_s(capped) / foretold_s(fleet)) > 1.1:
        pytest.fail(f"a cap on a link that it does not use makes it {ratio:.0f} times slower")


@fails("the fleet's mean over ten steps is taken from one second's load")
def test_a_snapshot_takes_none_of_the_fleets_own_bursts_for_tenants(tmp_path, monkeypatch):
    def link_sample(controller, now, sample, link_sample=Controller.link_sample):
        """As from a monitor that reads an interface."""
        return link_sample(controller, now, replace(sample, fleet_bytes=None))

    monkeypatch.setattr(Controller, "link_sample", link_sample)
    scenario = loaded(tmp_path, PINNED | {"compute": "4 s"}, background=[])
    tenants = [snapshot(it, 1)["background"] for it in statuses(scenario, *range(60, 72))]
    if (most := max((it["load"] for each in tenants for it in each), default=0)) > 0.1:
        pytest.fail(f"tenants fill {most:.0%} of a link that has none")
