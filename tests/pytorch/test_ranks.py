"""A job takes its ranks and its network from where PyTorch does, or refuses by name."""

import os
import socket
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from torch.multiprocessing import ProcessRaisedException, start_processes

from cotune.core.errors import InputError
from cotune.torch import Session, ranks
from cotune.torch.launch import Launch
from rigs.ports import free_port
from tests.pytorch.launching import Launcher

OPEN_MPI = {"OMPI_COMM_WORLD_RANK": "1", "OMPI_COMM_WORLD_SIZE": "4"}
MPICH = {"PMI_RANK": "1", "PMI_SIZE": "4"}
SRUN = {"SLURM_JOB_ID": "7", "SLURM_PROCID": "1", "SLURM_STEP_NUM_TASKS": "2"}
SRUN["SLURM_STEP_NODELIST"] = "n[0-1]"
HEAD = {"MASTER_ADDR": "head"}


def session_of(model):
    return Session(
        model, optimizer := torch.optim.SGD(model.parameters(), 0.1), max_steps=2
    ), optimizer


def train(session, optimizer, rank):
    for step in session.steps():
        for _ in step:
            (loss := session.model(torch.tensor([rank + 1.0])).sum()).backward()
            step.record(loss)
        with step.update():
            optimizer.step()
    return session.model.weight.item()


def with_only_a_group(method, is_late=False):
    rank = int(os.environ.pop("RANK"))
    for name in "WORLD_SIZE", "MASTER_ADDR", "MASTER_PORT":
        del os.environ[name]
    torch.nn.init.zeros_((model := torch.nn.Linear(1, 1)).weight)
    early = is_late and session_of(model)
    dist.init_process_group("gloo", method, rank=rank, world_size=2)
    try:
        return train(*early or session_of(model), rank)
    except InputError as error:
        return str(error)


@pytest.mark.parametrize(
    ("engine", "kind"), [("ddp", "tcp"), ("cotune", "tcp"), ("cotune", "file")]
)
def test_workers_that_only_their_group_knows_of_train_one_model(tmp_path, engine, kind):
    method = f"tcp://127.0.0.1:{free_port()}" if kind == "tcp" else f"file://{tmp_path}/store"
    weights = Launcher(tmp_path, engine).run(with_only_a_group, method)
    assert weights == [pytest.approx(-2 * 0.1 * 1.5)] * 2


def test_a_group_that_is_made_after_the_session_is_refused(tmp_path):
    errors = Launcher(tmp_path, "cotune").run(with_only_a_group, f"file://{tmp_path}/store", True)
    assert ["call init_process_group before" in each for each in errors] == [True] * 2


def read_launch(_):
    Launch.read({})


def test_a_spawned_process_with_no_rank_is_refused():
    with pytest.raises(ProcessRaisedException, match="as process 1, but it has no rank"):
        start_processes(read_launch, nprocs=2, start_method="fork")


@pytest.mark.parametrize(
    ("variables", "expected"),
    [
        (OPEN_MPI | {"OMPI_COMM_WORLD_LOCAL_SIZE": "4"}, (1, 4, "127.0.0.1")),
        (MPICH | HEAD, (1, 4, "head")),
        (OPEN_MPI | SRUN | HEAD, (1, 4, "head")),  # That step is of mpirun's daemons.
        (SRUN | {"PMI_RANK": "1", "PMI_SIZE": "2"}, (1, 2, "n0")),
        (SRUN | {"PMI_RANK": "0", "PMI_SIZE": "1"}, (1, 2, "n0")),
        (SRUN | {"RANK": "1"}, (1, 2, "n0")),
        (OPEN_MPI | HEAD | {"RANK": "9", "WORLD_SIZE": "16"}, (9, 16, "head")),
        ({"WORLD_SIZE": "1"}, (0, 1, "127.0.0.1")),
    ],
)
def test_the_innermost_launcher_gives_the_ranks(variables, expected):
    launch = Launch.read(variables)
    assert (launch.rank, launch.workers, launch.master.host) == expected


@pytest.mark.parametrize(
    ("variables", "group", "words"),
    [
        (OPEN_MPI, None, "export MASTER_ADDR"),
        ({"RANK": "0"}, None, "RANK is 0, but WORLD_SIZE is not set"),
        (SRUN | {"RANK": "0"}, None, "RANK is 0.*rank 1 of 2 by SLURM_PROCID"),
        ({"RANK": "0", "WORLD_SIZE": "1"}, (1, 2), "1 of 2 by its process group.*0 of 1 by RANK"),
        ({"RANK": "0", "WORLD_SIZE": "2"}, (1, 2), "1 of 2 by its process group.*0 of 2 by RANK"),
        ({"WORLD_SIZE": "4"}, (1, 2), "WORLD_SIZE is 4.*1 of 2 by its process group"),
        (MPICH, (0, 1), "0 of 1 by its process group.*1 of 4 by PMI_RANK"),
        (SRUN, (0, 2), "0 of 2 by its process group.*1 of 2 by SLURM_PROCID"),
    ],
)
def test_sources_that_disagree_are_refused_by_name(monkeypatch, variables, group, words):
    monkeypatch.setattr(ranks, "_group", lambda: group and ranks.Ranks("its process group", *group))
    with pytest.raises(InputError, match=words):
        Launch.read(variables)


def test_a_task_of_srun_may_start_several_workers(monkeypatch):
    monkeypatch.setattr(ranks, "_group", lambda: ranks.Ranks("its process group", 5, 8))
    assert ranks.find_ranks(SRUN)[1:3] == (5, 8)


@pytest.fixture
def address(monkeypatch):
    """Of a worker whose host has three networks, and reaches rank 0 over the first."""
    held = {"admin0": ["10.9.0.2"], "fast0": ["10.8.0.2", "fe80::1%fast0"], "fast1": ["fd00::2"]}
    held |= {"lo": ["127.0.0.1"], "bare0": ["fe80::2%bare0"]}
    found = {
        name: [
            SimpleNamespace(family=socket.AF_INET6 if ":" in it else 2, address=it) for it in its
        ]
        for name, its in held.items()
    }
    monkeypatch.setattr("psutil.net_if_addrs", lambda: found)
    monkeypatch.setattr("cotune.torch.launch.address_towards", lambda _: "10.9.0.2")

    def address(interfaces, **more):
        given = {"RANK": "1", "WORLD_SIZE": "2", "MASTER_ADDR": "10.9.0.1"}
        return Launch.read(given | {"GLOO_SOCKET_IFNAME": interfaces} | more)._own_address()

    return address


def test_a_worker_listens_on_the_first_interface_that_gloo_is_given(address):
    assert address("") == "10.9.0.2"
    assert address("fast0") == address("fast0,fast1") == "10.8.0.2"
    assert address("fast1,fast0") == address("fast0,fast1", COTUNE_HOST="fd00::2") == "fd00::2"


@pytest.mark.parametrize(
    ("interfaces", "more", "words"),
    [
        ("fast0,ib0", {}, "GLOO_SOCKET_IFNAME names 'ib0'"),
        ("bare0", {}, "GLOO_SOCKET_IFNAME names 'bare0'"),
        ("lo", {}, "GLOO_SOCKET_IFNAME is lo, which cannot reach rank 0"),
        ("fast0", {"COTUNE_HOST": "10.9.0.2"}, "GLOO_SOCKET_IFNAME is fast0, but COTUNE_HOST"),
    ],
)
def test_an_interface_that_cannot_be_used_is_refused(address, interfaces, more, words):
    with pytest.raises(InputError, match=words):
        address(interfaces, **more)
