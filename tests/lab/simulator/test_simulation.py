import json
from statistics import geometric_mean

import pytest
from typer.testing import CliRunner

from cotune.cli.main import app
from cotune.core.errors import InputError
from cotune.history import events as ev
from cotune.history.results import results
from cotune.lab.costs import WIRE_OVERHEAD
from cotune.lab.scenario.loading import load
from cotune.lab.simulator import spine
from cotune.lab.simulator.comparison import POLICIES, run_policy
from cotune.lab.simulator.participants import DEAD_S, SILENT_S
from cotune.lab.simulator.simulation import simulate
from cotune.tuning.fixed import FixedPolicy
from cotune.tuning.policy import Decision
from cotune.worker.core.bit_rate import HARMLESS_WAIT
from cotune.worker.core.lead import Lead
from cotune.worker.core.round_health import REPEAT_LIMIT
from tests.lab.scenario.samples import background, fault, sample, write

WORKERS = 2
STEPS = 101
# One step of the sample job at 32 bits, alone on an idle link.
STEP_S = 1 + WIRE_OVERHEAD


def time_to_loss(scenario, policy="untuned"):
    outcome = run_policy(scenario, policy)
    assert not outcome.violations
    return outcome.geomean_s


def all_workers(at, do, *duration):
    return "".join(fault(at, do, f"worker:a:{rank}", *duration) for rank in range(WORKERS))


def of_kind(events, kind):
    return [event for event in events if isinstance(event, kind)]


@pytest.mark.parametrize(
    ("parts", "policy", "expected"),
    [
        ({}, "untuned", STEPS * STEP_S),
        ({}, "fixed:4:2", 51 * (2 + WIRE_OVERHEAD / 8)),
        ({"rest": background((0, 0.75))}, "untuned", STEPS * (1 + 4 * WIRE_OVERHEAD)),
        ({"rest": background((0, 1.2))}, "fixed:4:1", STEPS * (1 + 20 * WIRE_OVERHEAD / 8)),
        ({"rest": background((0, 0.5), extra="pods = [1]")}, "untuned", STEPS * (2 * STEP_S - 1)),
        ({"job": "pods = [1]", "rest": background((0, 1))}, "untuned", STEPS),
        ({"job": "overlap = 0.5"}, "untuned", STEPS * (STEP_S - 0.5)),
        ({"network": 'fleet_cap = "4 Gb/s"'}, "untuned", STEPS * (1 + 2 * WIRE_OVERHEAD)),
    ],
    ids=["idle", "compressed", "congested", "min-share", "one-link", "one-pod", "overlap", "cap"],
)
def test_a_lone_job_takes_the_time_worked_out_by_hand(tmp_path, parts, policy, expected):
    assert time_to_loss(sample(tmp_path, **parts), policy) == pytest.approx(expected, rel=0.03)


@pytest.mark.parametrize(
    ("load_share", "way", "step_s"),
    [(0, "late", 1), (0.9, "late", 2.5 * WIRE_OVERHEAD), (0.9, "on-time", 1 + 2.5 * WIRE_OVERHEAD)],
)
def test_only_bits_that_land_late_cross_behind_the_next_step(tmp_path, load_share, way, step_s):
    recording = "bits,accumulation,landing,step,loss\n32,1,,1,3\n32,1,,9,1\n"
    recording += f"8,1,{way},1,3\n8,1,{way},100,1\n"
    scenario = sample(tmp_path, recording=recording, rest=background((0, load_share)))
    assert time_to_loss(scenario, f"fixed:8:1:{way}") == pytest.approx(100 * step_s, rel=0.03)


def test_a_streaming_job_rides_out_a_spike_on_fewer_bits(tmp_path):
    """In the spike, its setting's bits would take over twice as long as a step."""
    recording = "bits,accumulation,landing,step,loss\n4,1,late,1,3\n4,1,late,100,1\n"
    spike = background((0, 0.0), (60, 0.94), (70, 0.0))
    scenario = sample(tmp_path, recording=recording, rest=spike)
    measured = (each for each in simulate(scenario, "untuned") if isinstance(each, ev.StepMeasured))
    in_spike = [each.measurement for each in measured if 67 < each.at < 70.1]
    assert len(in_spike) == 3 and all(step.parts.spine_s < HARMLESS_WAIT for step in in_spike)


def test_jobs_that_fill_a_link_end_when_it_has_carried_all_their_bytes(tmp_path):
    outcome = run_policy(sample(tmp_path, job="count = 8", rest=background((0, 0.5))), "untuned")
    assert outcome.worst_job.time_to_loss_s == pytest.approx(16 * STEPS * WIRE_OVERHEAD, rel=0.04)
    assert outcome.tenants_kept > 0.999 and outcome.free_capacity_used > 0.95


@pytest.mark.parametrize(("transport", "notes"), [("udp", 1), ("tcp", 0)])
def test_the_results_say_when_a_flooded_link_makes_them_optimistic(tmp_path, transport, notes):
    tenants = background((0, 0.5), (20, 1.1), extra=f'transport = "{transport}"')
    assert len(run_policy(sample(tmp_path, rest=tenants), "fixed:4:1").notes) == notes


def test_scaling_leaves_times_as_they_are_and_a_seed_decides_all(tmp_path):
    scenario = sample(tmp_path, job="count = 3\ncompute_jitter = 0.1", rest=background((0, 0.6)))
    assert simulate(scenario, "joint") == simulate(scenario, "joint")
    assert time_to_loss(scenario.scaled(128)) == pytest.approx(time_to_loss(scenario), rel=1e-3)


@pytest.mark.parametrize(("apart", "is_lost"), [(0, True), (5, False)])
def test_a_checkpoint_is_lost_with_all_disks_at_once_but_not_one_by_one(tmp_path, apart, is_lost):
    wipes = "".join(fault(60 + apart * node, "wipe", f"store:{node}", 3) for node in range(3))
    rest = wipes + all_workers(60.5 + 2 * apart, "kill", 3)
    outcome = run_policy(
        sample(tmp_path, job='checkpoint = { every = "40 s" }', rest=rest), "untuned"
    )
    assert any("no store node holds" in note for note in outcome.notes) == is_lost
    assert outcome.jobs[0].reached != is_lost


def test_checkpoints_cross_the_spine_only_to_a_store_in_one_pod(tmp_path):
    often = 'checkpoint = { every = "20 s" }'

    def carried(network):
        events = simulate(sample(tmp_path, network=network, job=often), "untuned")
        saved = len(of_kind(events, ev.CheckpointAcknowledged))
        return saved, {(e.pod, e.direction): e.fleet_bytes for e in of_kind(events, ev.LinkCounted)}

    (_, plain), (saved, stored) = carried(""), carried("store_pod = 0")
    assert stored[0, "up"] == stored[1, "down"] == pytest.approx(plain[0, "up"])
    assert stored[1, "up"] - plain[1, "up"] == pytest.approx(
        saved * 1.5e9 * WIRE_OVERHEAD, rel=0.15
    )


@pytest.mark.parametrize("target", ["controller:leader", "controller:all", "store:0", "monitor:1"])
@pytest.mark.parametrize("do", ["kill", "pause", "isolate", "wipe", "rollback"])
def test_no_step_waits_for_a_node_outside_the_job(tmp_path, target, do):
    hit = sample(tmp_path, rest=fault(30, do, target, 60))
    assert time_to_loss(hit) == time_to_loss(sample(tmp_path))


@pytest.mark.parametrize("rank", [0, 1])
@pytest.mark.parametrize(("do", "noticed_s"), [("kill", DEAD_S), ("pause", SILENT_S)])
def test_a_lost_worker_costs_seconds_and_no_step(tmp_path, rank, do, noticed_s):
    outcome = run_policy(sample(tmp_path, rest=fault(100, do, f"worker:a:{rank}", 30)), "untuned")
    lost, back = outcome.regroups
    assert (lost.causes, lost.absent) == (("lost-worker",), (rank,))
    assert (back.causes, back.absent) == (("rejoined",), ())
    assert noticed_s < lost.held_up_s < noticed_s + STEP_S + 1
    assert lost.steps_done_again == back.steps_done_again == 0
    assert not outcome.violations
    assert noticed_s < outcome.geomean_s - STEPS * STEP_S < 40


def test_losing_all_workers_costs_the_work_since_the_checkpoint(tmp_path):
    job = 'checkpoint = { every = "60 s" }'
    events = simulate(sample(tmp_path, job=job, rest=all_workers(100, "kill", 5)), "untuned")
    saved, entered = (
        of_kind(events, ev.CheckpointAcknowledged),
        of_kind(events, ev.GenerationEntered),
    )
    assert entered[1].after_step == saved[0].step > 0
    outcome = results(events)
    assert (outcome.jobs[0].restarts, outcome.violations) == (1, [])
    assert outcome.regroups[0].steps_done_again == pytest.approx(
        100 / STEP_S - saved[0].step, abs=2
    )
    # Each worker loads all 3 GB at 1 GB/s, and packs half of each later checkpoint.
    pauses_s = 3 + 1.5 * (len(saved) - 2)
    steps_s = (STEPS - saved[0].step) * STEP_S
    assert outcome.geomean_s == pytest.approx(115 + steps_s + pauses_s, rel=0.02)


def test_a_short_pause_stalls_its_job_without_a_restart(tmp_path):
    outcome = run_policy(sample(tmp_path, rest=fault(50, "pause", "worker:a:0", 8)), "untuned")
    assert outcome.jobs[0].restarts == 0
    assert outcome.geomean_s == pytest.approx(8 + STEPS * STEP_S, rel=0.02)


def test_a_trial_is_undone_from_the_workers_copy(tmp_path, monkeypatch):
    def plan(policy, now, jobs):
        for name, view in jobs.items():
            now_at = view.current
            if view.changeable and view.step >= 20 + 10 * now_at.risky and now_at.version < 3:
                trial = not now_at.risky
                yield Decision(name, now_at.setting, now_at.grant, now_at.reason, trial, undo=True)

    monkeypatch.setattr(FixedPolicy, "plan", plan)
    events = simulate(sample(tmp_path), "untuned")
    trial = next(
        e.entry.configuration for e in of_kind(events, ev.EntrySaved) if e.entry.number == 2
    )
    outcome = results(events)
    assert of_kind(events, ev.GenerationEntered)[1].after_step == trial.effective_step - 1
    assert [each.causes for each in outcome.regroups] == [("undone",)]
    assert not outcome.violations


def test_a_job_waits_to_start_until_a_majority_of_replicas_is_back(tmp_path):
    faults = fault(1, "kill", "controller:1", 50) + fault(1, "wipe", "controller:2", 10)
    events = simulate(sample(tmp_path, job='start = "5 s"', rest=faults), "untuned")
    assert 51 < of_kind(events, ev.GenerationEntered)[0].at < 54


def test_one_good_disk_restarts_the_ledger_once_every_replica_is_there(tmp_path):
    faults = fault(1, "wipe", "controller:1", 20) + fault(1, "rollback", "controller:2", 10)
    events = simulate(sample(tmp_path, job='start = "5 s"', rest=faults), "untuned")
    assert 21 < of_kind(events, ev.GenerationEntered)[0].at < 30


def test_a_lead_notices_that_every_replica_was_rolled_back(tmp_path):
    rest, job = fault(100, "rollback", "controller:all"), 'checkpoint = { every = "60 s" }'
    outcome = run_policy(sample(tmp_path, job=job, rest=rest), "untuned")
    assert "this lead has seen entry 2" in outcome.notes[0]
    assert outcome.geomean_s and not outcome.violations


@pytest.mark.parametrize(
    ("parts", "policy", "cause"),
    [
        ({}, "fixed:1:1", "stood still"),
        ({}, "fixed:0.5:1", "diverged"),
        ({"rest": all_workers(9, "kill")}, "untuned", "workers never came back"),
        ({"rest": fault(0, "kill", "controller:all")}, "untuned", "controller"),
        ({"network": "protect_tenants = true", "rest": background((0, 1))}, "untuned", "tenants"),
        ({"top": 'deadline = "1 min"'}, "untuned", "deadline"),
    ],
)
def test_a_job_that_cannot_finish_ends_early_with_the_cause(tmp_path, parts, policy, cause):
    events = simulate(sample(tmp_path, **parts), policy)
    outcome = results(events)
    assert (outcome.geomean_s, outcome.jobs[0].reached) == (None, False)
    assert cause in outcome.notes[-1]
    assert events[-1].at < 3600


def test_restarting_in_a_setting_that_diverged_is_a_repeated_bad_trial(tmp_path):
    assert run_policy(sample(tmp_path), "fixed:0.5:1").repeated_bad_trials == REPEAT_LIMIT - 1


@pytest.mark.parametrize("seed", range(4))
def test_random_faults_break_no_promise(tmp_path, seed):
    job = 'count = 3\ncheckpoint = { every = "15 s" }\nrestart = "2 s"\nmin_bits = 4'
    faults = '[random_faults]\ncount = 40\nevery = "8 s"\nlongest = "4 s"'
    path = write(tmp_path, network="store_pod = 1", job=job, rest=background((0, 0.6)) + faults)
    outcome = run_policy(load(path, seed), "joint")
    assert outcome.geomean_s and not outcome.violations
    assert sum(job.restarts for job in outcome.jobs)


def test_a_lead_that_switches_a_step_late_is_caught(tmp_path, monkeypatch):
    announce = Lead.announce

    def announce_late(lead, step):
        before = lead._in_force
        announce(lead, step)
        return before

    monkeypatch.setattr(Lead, "announce", announce_late)
    scenario = sample(tmp_path, job='count = 4\nstart_every = "9 s"')
    assert run_policy(scenario, "fixed:4:1").violations


def test_a_real_model_cannot_be_simulated(tmp_path):
    real = '[[jobs]]\nname = "real"\nworkers = 2\nmodel = "mlp"\ntarget_loss = 1'
    with pytest.raises(InputError, match="'real' trains a real model"):
        run_policy(sample(tmp_path, rest=real), "joint")


def test_simulate_prints_one_object_and_leaves_a_history_that_checks(tmp_path):
    command = ["simulate", str(write(tmp_path, job="count = 2")), "--policy", "fixed:4:1", "--json"]
    for _ in range(2):
        printed = CliRunner().invoke(app, [*command, "--out", str(tmp_path / "run")]).stdout
    result = json.loads(printed)
    times = [job["time_to_loss_s"] for job in result["jobs"]]
    assert result["geomean_s"] == pytest.approx(geometric_mean(times))
    assert result["worker_hours"] == pytest.approx(2 * sum(times) / 3600)
    assert {"name", "reached", "changes", "restarts"} < result["jobs"][0].keys()
    assert {"largest_move", "reversals_per_job_minute", "swing"} < result["herding"].keys()
    assert {"policy", "tenants_kept", "tenants_kept_worst_10s", "violations"} < result.keys()
    assert CliRunner().invoke(app, ["check", str(tmp_path / "run")]).exit_code == 0


def test_compare_runs_every_policy_and_draws_a_plot(tmp_path, monkeypatch):
    monkeypatch.setattr("os.cpu_count", lambda: 2)
    path = write(tmp_path, job="min_bits = 4", rest=background((0, 0.8)))
    run = CliRunner().invoke(app, ["compare", str(path), "--json", "--out", str(tmp_path / "all")])
    policies = json.loads(run.stdout)["policies"]
    assert list(policies) == list(POLICIES)
    assert policies["best-fixed"]["geomean_s"] < policies["untuned"]["geomean_s"] / 3
    assert (tmp_path / "all" / "comparison.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize("network", ["", 'fleet_cap = "4 Gb/s"'])
def test_a_crowd_simulated_in_beats_ends_when_it_would_have(tmp_path, monkeypatch, network):
    scenario = sample(tmp_path, network=network, job="count = 8", rest=background((0, 0.3)))
    exact = results(simulate(scenario, "fixed:4:2"))
    monkeypatch.setattr(spine, "CROWD", 2)
    monkeypatch.setattr(spine, "FEW_FLOWS", 2)
    beaten = run_policy(scenario, "fixed:4:2")
    assert not beaten.violations
    assert beaten.geomean_s != exact.geomean_s
    assert beaten.geomean_s == pytest.approx(exact.geomean_s, rel=0.03)


def test_a_simulated_gateway_names_the_generation_whose_ceiling_it_obeys(tmp_path):
    """Or the check would hold it to the ceiling of a version as that was first saved."""
    events = simulate(sample(tmp_path, rest=all_workers(50, "kill", 5)), "untuned")
    assert {event.generation for event in of_kind(events, ev.GrantHeard)} == {1, 2}


@pytest.mark.parametrize(("way", "trips"), [("", 0.5 + 12.2), ("late", 0.5)])
def test_a_round_trip_costs_a_sum_its_slow_start_and_late_bits_only_the_votes(tmp_path, way, trips):
    """At 2 bits a crossing is 67 MB, for which a window doubles 12.2 times."""
    recording = f"bits,accumulation,landing,step,loss\n2,1,{way},1,3\n2,1,{way},100,1\n"
    near, far = (
        time_to_loss(sample(tmp_path, recording=recording, network=f'round_trip = "{ms} ms"'))
        for ms in (0, 50)
    )
    assert (far - near) / 100 == pytest.approx(trips * 0.05, rel=0.05)


def test_a_step_of_fewer_bits_than_its_settings_is_worth_what_their_run_made(tmp_path):
    """A quarter of the setting's bits fit, and their run takes twice the steps."""
    rows = ((32, "", 100), (4, "late", 100), (1, "late", 200))
    recording = "bits,accumulation,landing,step,loss\n"
    recording += "".join(f"{bits},1,{way},1,3\n{bits},1,{way},{n},1\n" for bits, way, n in rows)
    scenario = sample(
        tmp_path, recording=recording, network='fleet_cap = "200 Mb/s"', job="min_bits = 1"
    )
    assert run_policy(scenario, "fixed:4:1:late").jobs[0].steps == pytest.approx(200, rel=0.03)
