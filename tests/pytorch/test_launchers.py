"""What the recipes in deploy/, and a worker, assume of Slurm, torchrun and Kubernetes."""

import os
import socket
import subprocess
from pathlib import Path
from unittest.mock import Mock

import pytest
import yaml

from cotune.core.errors import InputError
from cotune.torch import launch

DEPLOY = Path(__file__).parents[2] / "deploy"
SLURM = {"SLURM_JOB_ID": "7", "SLURM_JOB_NODELIST": "n[0-1]", "SLURM_CPUS_PER_TASK": "1"}


def batch_script(folder, preempt_time):
    """With stand-ins that answer as Slurm 22.05 does. Its tasks end on SIGTERM."""
    programs = {
        "scontrol": f"""case "$2 $3" in
            hostnames*) echo n0; echo n1;;
            "node n0") echo NodeName=n0; echo "   NodeAddr=127.0.0.7 NodeHostName=host";;
            "job 7") echo "PreemptEligibleTime=2027-01-08T08:00:00 PreemptTime={preempt_time}";;
        esac""",
        "srun": "echo $MASTER_ADDR; exit 143",
        "sleep": "kill -KILL $PPID",
    }
    for name, text in programs.items():
        (folder / name).write_text(f"#!/bin/sh\n{text}\n")
        (folder / name).chmod(0o755)
    environment = SLURM | {"COTUNE_TICKET": "ticket", "PATH": f"{folder}:{os.environ['PATH']}"}
    command = ["bash", DEPLOY / "train.sbatch", "train.py"]
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def test_the_batch_script_gives_the_first_nodes_address_and_its_tasks_status(tmp_path):
    done = batch_script(tmp_path, "None")
    assert (done.stdout, done.returncode) == ("127.0.0.7\n", 143)


def test_a_preempted_batch_script_waits_for_slurm_to_end_it(tmp_path):
    assert batch_script(tmp_path, "2027-01-08T08:30:00").returncode == -9


def test_a_slurm_name_that_does_not_resolve_is_told_what_to_export(monkeypatch):
    monkeypatch.setattr(launch, "address_towards", Mock(side_effect=socket.gaierror("unknown")))
    step = {"SLURM_PROCID": "1", "SLURM_STEP_NUM_TASKS": "2", "SLURM_STEP_NODELIST": "n[0-1]"}
    with pytest.raises(InputError, match=r"MASTER_ADDR n0.*NodeAddr"):
        launch.Launch.read(SLURM | step)._own_address()


@pytest.mark.parametrize(
    ("given", "grace"),
    [
        ({}, 300),
        ({"TORCHELASTIC_MAX_RESTARTS": "0"}, 30),
        ({"TORCHELASTIC_MAX_RESTARTS": "0", "TORCH_ELASTIC_SHUTDOWN_TIMEOUT": "310"}, 300),
    ],
)
def test_a_save_is_planned_to_end_before_torchrun_kills_it(given, grace, caplog):
    assert launch.Launch.read(given | {"COTUNE_GRACE": "300"}).grace_s == grace
    assert ("set TORCH_ELASTIC_SHUTDOWN_TIMEOUT" in caplog.text) == (grace < 300)


def test_evictions_do_not_use_up_the_manifests_retries():
    _, job = yaml.safe_load_all((DEPLOY / "train-kubernetes.yaml").read_text())
    evicted, signalled = rules = job["spec"]["podFailurePolicy"]["rules"]
    assert {rule["action"] for rule in rules} == {"Ignore"}
    assert evicted["onPodConditions"][0]["type"] == "DisruptionTarget"
    assert signalled["onExitCodes"]["values"] == [143]
    assert job["spec"]["template"]["spec"]["restartPolicy"] == "Never"
    assert "backoffLimit" not in job["spec"]
