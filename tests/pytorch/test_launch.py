import os
import socket

import msgspec
import pytest
import torch
import torch.distributed as dist
from torch.utils.data import DataLoader

from cotune.core.errors import InputError
from cotune.core.tickets import Address, StoreAccess, Ticket
from cotune.torch import Job, adapter
from cotune.torch.launch import Launch
from cotune.transport.hosts import EVERYWHERE
from cotune.worker.core.round_messages import Source, Start
from cotune.worker.membership.discovery import as_seen_from_here
from tests.pytorch.launching import Launcher

SRUN = {
    "SLURM_JOB_ID": "12",
    "SLURM_PROCID": "5",
    "SLURM_STEP_NUM_TASKS": "8",
    "SLURM_STEP_NODELIST": "cpu[07-08]",
}


@pytest.fixture
def place(tmp_path):
    def place(job="job", ports=None, **variables):
        (path := tmp_path / job).write_bytes(
            msgspec.json.encode(Ticket(job=job, key=b"key", ports=ports))
        )
        torchrun = {"RANK": "0", "WORLD_SIZE": "2", "COTUNE_POD": "0", "COTUNE_TICKET": str(path)}
        return Launch.read(torchrun | variables).placement(600)

    return place


@pytest.mark.parametrize(
    ("exported", "expected"),
    [
        ({}, (5, 8, "cpu07:29512")),
        ({"WORLD_SIZE": "8"}, (5, 8, "cpu07:29512")),
        ({"WORLD_SIZE": "8", "MASTER_ADDR": "head", "MASTER_PORT": "9"}, (5, 8, "head:9")),
        ({"WORLD_SIZE": "16", "RANK": "11", "MASTER_ADDR": "[::1]"}, (11, 16, "[::1]:29512")),
    ],
)
def test_slurm_gives_whatever_the_script_does_not_export(exported, expected):
    launch = Launch.read(SRUN | exported)
    assert (launch.rank, launch.workers, str(launch.master)) == expected


@pytest.mark.parametrize("slurm", [{}, SRUN])
def test_a_world_that_nothing_has_started_is_refused(slurm):
    with pytest.raises(InputError, match="WORLD_SIZE is 4, but RANK is not set"):
        Launch.read(slurm | {"WORLD_SIZE": "4"})


@pytest.mark.parametrize("master", ["127.0.1.1", "::1"])
def test_workers_leave_loopback_only_for_a_job_of_several_machines(place, master):
    if ":" in master and not socket.has_dualstack_ipv6():
        pytest.skip("no IPv6 here")
    several = place(MASTER_ADDR=master, LOCAL_WORLD_SIZE="1")
    assert several.lead.host == several.host == EVERYWHERE
    one = place(MASTER_ADDR=master, LOCAL_WORLD_SIZE="2")
    assert one.lead.host == master and one.host in ("127.0.0.1", "::1")


def test_workers_on_the_leads_machine_are_reached_where_the_lead_is():
    addresses = {0: Address(EVERYWHERE, 1), 1: Address("other", 2)}
    start = Start(1, 1, *[None] * 5, addresses, (Source(Address(EVERYWHERE, 3)),), {}, None, {})
    seen = as_seen_from_here(start, Address("head", 9))
    assert seen.addresses == {0: ("head", 1), 1: ("other", 2)}
    assert seen.sources == (Source(("head", 3)),)


def test_names_that_share_a_port_have_spare_ones_within_the_clusters_range(place):
    first, second = (place(job).lead_addresses for job in ("sweep-27", "sweep-118"))
    assert first[0] == second[0] and len(set(first)) == 8
    assert sorted(each.port for each in place(ports=(7, 9)).lead_addresses) == [7, 8, 9]
    assert len(place(COTUNE_PORT="7").lead_addresses) == 1


TWO_NODES = {"RANK": "1", "WORLD_SIZE": "2", "LOCAL_WORLD_SIZE": "1"}
ONE_NODE = TWO_NODES | {"LOCAL_WORLD_SIZE": "2"}
BY_HAND = {"RANK": "1", "WORLD_SIZE": "2"}
FAR_STORE = StoreAccess(endpoints=(), bucket="", region="", pod=1)


@pytest.mark.parametrize(
    ("variables", "cluster", "pod"),
    [
        (TWO_NODES, {"pods": 2}, None),
        (TWO_NODES, {}, None),
        (TWO_NODES, {"pods": 2, "host_pods": {"another": 1}}, None),
        (SRUN | {"SLURM_STEP_NUM_NODES": "2"}, {"pods": 2}, None),
        (BY_HAND | {"MASTER_ADDR": "head"}, {"pods": 2}, None),
        (ONE_NODE, {"pods": 2, "store": FAR_STORE}, None),
        (TWO_NODES | {"COTUNE_POD": "1"}, {"pods": 2}, 1),
        (TWO_NODES, {"pods": 1}, 0),
        (ONE_NODE, {"pods": 2}, 0),
        (BY_HAND, {"pods": 2}, 0),
    ],
)
def test_no_pod_is_assumed_where_traffic_might_cross_the_spine(tmp_path, variables, cluster, pod):
    (path := tmp_path / "ticket").write_bytes(
        msgspec.json.encode(Ticket(job="job", key=b"key", **cluster))
    )
    launch = Launch.read(variables | {"COTUNE_TICKET": str(path), "COTUNE_HOST": "127.0.0.1"})
    if pod is None:
        with pytest.raises(InputError, match="set COTUNE_POD"):
            launch.placement(600)
    else:
        assert launch.placement(600).pod == pod


def test_a_job_with_pods_and_no_ticket_is_refused_unless_it_is_switched_off(monkeypatch):
    variables = TWO_NODES | {"COTUNE_POD": "1"}
    with pytest.raises(InputError, match="COTUNE_TICKET is not"):
        Launch.read(variables).placement(600)
    assert Launch.read(variables | {"COTUNE_DISABLE": "1"}).placement(600) is None
    monkeypatch.setattr(os, "environ", variables)
    with pytest.raises(InputError, match="COTUNE_TICKET is not"):
        adapter.is_asked_for()


def sum_in_the_loop(own_group):
    if own_group:
        dist.init_process_group("gloo")
    else:  # As srun starts it.
        os.environ.update(SLURM_JOB_ID="1", SLURM_STEP_NUM_TASKS="2")
        os.environ["SLURM_PROCID"] = os.environ.pop("RANK")
    model, sums = torch.nn.Linear(1, 1), []
    loader = DataLoader(torch.ones(4, 1))
    job = Job(model, torch.optim.SGD(model.parameters(), 0.1), loader, epochs=1)
    for step in job.steps():
        for batch in step:
            step.backward(model(batch).sum(), count=1)
        if step.commit().applied:
            try:
                dist.all_reduce(total := torch.ones(1))
                sums.append(total.item())
            except ValueError as error:
                sums.append("init_process_group" in str(error) and "refused")
    return sums


@pytest.mark.parametrize("engine", ["ddp", "cotune"])
@pytest.mark.parametrize(("own_group", "each"), [(True, 2.0), (False, "refused")])
def test_a_scripts_own_collective_needs_its_own_group_with_or_without_the_off_switch(
    tmp_path, engine, own_group, each
):
    assert Launcher(tmp_path, engine).run(sum_in_the_loop, own_group) == [[each] * 2] * 2
