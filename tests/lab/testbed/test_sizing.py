from pathlib import Path

from msgspec.structs import replace

from cotune.lab.scenario.loading import load
from cotune.lab.testbed.layout import berths
from cotune.lab.testbed.sizing import Machine, fit

SCENARIOS = Path(__file__).parents[3] / "scenarios"
LARKSPUR = load(SCENARIOS / "larkspur.toml")
LAPTOP, SERVER = Machine(2, 4 << 30), Machine(64, 256 << 30)


def notes(*arguments, **options):
    return " ".join(fit(*arguments, **options).notes)


def test_the_automatic_scale_distorts_nothing_and_a_given_one_may():
    assert "distorts" not in notes(LARKSPUR, SERVER)
    # Two cores cannot carry enough bytes for the two lowest rungs, and the run says so.
    assert "transfer is under 10 packets" in notes(LARKSPUR, LAPTOP)
    coarse = replace(LARKSPUR, jobs=[replace(job, min_bits=0.125) for job in LARKSPUR.jobs])
    assert "distorts" not in notes(coarse, LAPTOP)
    assert "queue holds under 64 packets" in notes(LARKSPUR, SERVER, scale=2000)


def test_workers_share_processes_only_on_a_small_machine():
    assert fit(LARKSPUR, SERVER).workers_per_process == 1
    assert fit(LARKSPUR, LAPTOP).workers_per_process > 1
    assert "Each replay process hosts" in notes(LARKSPUR, LAPTOP)


def test_a_real_model_keeps_its_links_unscaled():
    demo = load(SCENARIOS / "demo.toml")
    assert fit(demo, LAPTOP).scale == 1
    assert "Real models are not scaled" in notes(demo, LAPTOP, scale=2)


def test_a_fault_strikes_one_worker_alone():
    scenario = load(SCENARIOS / "live/faults.toml")
    for job in scenario.jobs:
        hosts = berths(scenario, job, per_process=5)
        processes = [ranks for host in hosts for ranks in host.processes]
        assert sorted(rank for ranks in processes for rank in ranks) == list(range(job.workers))
        for host in hosts:
            assert {job.pod_of(rank) for ranks in host.processes for rank in ranks} == {host.pod}
        for fault in (fault for fault in scenario.faults if fault.target.job == job.name):
            alone = (fault.target.which,)
            assert alone in processes
            assert fault.do != "isolate" or [alone] in [host.processes for host in hosts]
