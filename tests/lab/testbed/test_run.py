"""`cotune run` as a user calls it."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from cotune.history.events import Fault, GenerationEntered, RunEnded, RunStarted
from cotune.history.files import read_history
from cotune.lab.testbed import sandbox
from cotune.lab.testbed.network import Network
from cotune.lab.testbed.shaping import LinkShape

RECORDING = Path(__file__).parents[3] / "scenarios/recordings/lion-lm.csv"
SCENARIO = f"""
deadline = "200 s"
[network]
spine = "100 Gb/s"
store_pod = 1
[[background]]
load = 0.5
[[jobs]]
name = "lm"
count = 2
workers = 4
gradient = "0.3 GB"
compute = "100 ms"
recording = "{RECORDING}"
target_loss = 3.73
checkpoint = {{ size = "0.1 GB", every = "1 s" }}
restart = "0 s"
"""
FAULTS = [
    ("kill", "controller:leader", ""),
    ("rollback", "store:1", ""),
    ("skew", "worker:lm-1:0", 'by = "-30 min"'),
    ("isolate", "worker:lm-1:2", 'direction = "in"'),
    ("pause", "monitor:0", ""),
    ("wipe", "worker:lm-0:3", ""),
]


def command(folder, text, *options):
    (path := folder / "scenario.toml").write_text(text)
    return [sys.executable, "-m", "cotune", "run", str(path), "--scale", "1000", *options]


def test_jobs_spread_over_machines_finish_through_every_kind_of_fault(namespaces, tmp_path):
    faults = "".join(
        f'[[faults]]\nat = "{1.5 + number / 4} s"\ndo = "{do}"\ntarget = "{target}"\n'
        f'duration = "1 s"\n{more}\n'
        for number, (do, target, more) in enumerate(FAULTS)
    )
    run = command(tmp_path, SCENARIO + faults, "--workers-per-process", "2", "--json")
    results = json.loads(subprocess.check_output([sys.executable, __file__, tmp_path, *run]))
    assert [job["reached"] for job in results["jobs"]] == [True, True]
    assert results["violations"] == []
    assert len(results["promises_checked"]) == 6
    for machine in "012":
        assert any((tmp_path / machine).glob("worker-*")) == (machine != "0")
    events = read_history(tmp_path / "0")
    started = next(event.at for event in events if isinstance(event, RunStarted))
    assert min(event.at for event in events if isinstance(event, GenerationEntered)) > started
    struck = [event.target for event in events if isinstance(event, Fault) and not event.healed]
    assert sorted(struck) == sorted(target for _, target, _ in FAULTS)


def test_ctrl_c_stops_everything_and_closes_the_history(namespaces, tmp_path):
    run = command(tmp_path, SCENARIO, "--out", str(tmp_path))
    with subprocess.Popen(run, stderr=subprocess.PIPE, text=True) as process:
        assert any("lm-1 from step 1" in line for line in process.stderr)
        process.send_signal(signal.SIGINT)
        assert "Traceback" not in process.stderr.read()
    assert process.returncode == 130
    assert any(isinstance(event, RunEnded) for event in read_history(tmp_path))
    assert not list(tmp_path.glob(".disks-*"))


@pytest.mark.parametrize(
    ("text", "options", "complaint"),
    [
        (SCENARIO, ["--policy", "best"], "unknown policy 'best'"),
        ("controllers = 4" + SCENARIO, [], "needs 3 or 5"),
    ],
    ids=["policy", "controllers"],
)
def test_bad_input_is_refused_before_anything_starts(tmp_path, text, options, complaint):
    run = command(tmp_path, text, "--out", str(tmp_path / "out"), *options)
    refused = subprocess.run(run, capture_output=True, text=True)
    assert refused.returncode == 2 and complaint in refused.stderr
    assert not (tmp_path / "out").exists()


def on_three_machines(out, *run):
    """The machines are hosts of an emulated network."""
    sandbox.enter()
    network = Network(1, LinkShape(1e6))
    machines = [network.add_host() for _ in range(3)]
    os.environ["COTUNE_RUN_KEY"] = "a secret"
    spread = "--machines", ",".join(machine.address for machine in machines)
    parts = [
        subprocess.Popen(machine.command(*run, *spread, "--out", f"{out}/{number}"))
        for number, machine in enumerate(machines)
    ]
    sys.exit(any(part.wait() for part in parts))


if __name__ == "__main__":
    on_three_machines(*sys.argv[1:])
