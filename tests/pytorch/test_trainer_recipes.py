"""Both trainers start under no more variables than the recipes in deploy/ give."""

import importlib
import os
from pathlib import Path

import pytest
import yaml

import cotune.transformers
from cotune.lightning.signals import terminated
from tests.pytorch import test_lightning, test_transformers
from tests.pytorch.launching import Launcher

MANIFEST = Path(__file__).parents[2] / "deploy" / "train-kubernetes.yaml"


def as_slurm(rank):
    """The port is the only one of torchrun's variables that stays, as tests run side by side."""
    for name in "RANK", "WORLD_SIZE", "MASTER_ADDR":
        del os.environ[name]
    given = dict.fromkeys(["NTASKS", "NNODES", "STEP_NUM_TASKS", "STEP_NUM_NODES"], "2")
    given |= dict.fromkeys(["NODELIST", "STEP_NODELIST"], "localhost,other")
    given |= {"PROCID": rank, "NODEID": rank, "LOCALID": "0", "NTASKS_PER_NODE": "1", "JOB_ID": "7"}
    os.environ |= {f"SLURM_{name}": value for name, value in given.items()}


def as_kubernetes(rank):
    os.environ["JOB_COMPLETION_INDEX"] = rank


def hugging_face(folder):
    importlib.reload(cotune.transformers)
    return test_transformers.train(folder, max_steps=2)


def lightning(folder):
    return test_lightning.fit(folder, max_steps=2, devices=1, num_nodes=2, strategy="ddp")


def started(recipe, trainer, folder):
    recipe(os.environ["RANK"])
    run = trainer(folder)
    return run["outcome"], run["weights"].tolist()


@pytest.mark.parametrize("recipe", [as_slurm, as_kubernetes])
@pytest.mark.parametrize("trainer", [hugging_face, lightning])
def test_it_trains(tmp_path, recipe, trainer):
    first, second = Launcher(tmp_path, "cotune").run(started, recipe, trainer, tmp_path)
    assert first == second
    assert first[0] == "finished"


def test_kubernetes_does_not_take_a_signalled_rank_for_a_finished_one(monkeypatch):
    monkeypatch.setenv("JOB_COMPLETION_INDEX", "1")
    assert terminated(None).code == 143


def test_the_manifests_stash_outlives_the_pod():
    _, job = yaml.safe_load_all(MANIFEST.read_text())
    pod = job["spec"]["template"]["spec"]
    [worker] = pod["containers"]
    [stash] = (each["value"] for each in worker["env"] if each["name"] == "COTUNE_STASH")
    [name] = (each["name"] for each in worker["volumeMounts"] if each["mountPath"] == stash)
    assert any("hostPath" in each for each in pod["volumes"] if each["name"] == name)
