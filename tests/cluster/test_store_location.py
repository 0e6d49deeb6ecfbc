"""Checkpoints keep to the grant unless the cluster file shows that they avoid the spine."""

from unittest import mock

import msgspec
import pytest
import tomlkit

from cotune.cluster import create_cluster
from cotune.cluster.folder import FILE_NAME, find_cluster
from cotune.collective.core.plan import Plan
from cotune.core.errors import InputError
from cotune.core.tickets import Address, Ticket
from cotune.worker.core.handover import uploaders
from cotune.worker.placement import Placement
from cotune.worker.recovery import uploader

STORES = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]


def described(folder, checkpoints, hosts=([], [])):
    create_cluster(folder, stores=STORES)
    file = tomlkit.loads((folder / FILE_NAME).read_text()).unwrap() | {"checkpoints": checkpoints}
    for pod, listed in zip(file["pods"], hosts, strict=True):
        pod["hosts"] = listed
    (folder / FILE_NAME).write_text(tomlkit.dumps(file))
    return find_cluster(folder)


def is_paced(ticket, pod):
    place = Placement(ticket=ticket, rank=0, workers=1, pod=pod, lead=Address("", 1), host="")
    with mock.patch.object(uploader, "Store") as store:
        uploader.open_store(place, mock.sentinel.pacer)
    return mock.sentinel.pacer in store.call_args.args


@pytest.mark.parametrize(
    ("checkpoints", "hosts", "paced_pods", "uploading_ranks"),
    [
        ({}, ([], []), [0, 1], [0, 2]),
        ({}, ([], STORES), [0], [2, 3]),
        ({}, ([], STORES[2:]), [0, 1], [0, 2]),
        ({}, (STORES[:1], STORES[1:]), [0], [2, 3]),
        ({"pod": 0}, ([], STORES), [1], [0, 1]),
        ({"own_network": True}, ([], []), [], [0, 1, 2, 3]),
    ],
)
def test_a_store_is_across_the_spine_unless_it_is_known_not_to_be(
    tmp_path, checkpoints, hosts, paced_pods, uploading_ranks
):
    cluster = described(tmp_path, checkpoints, hosts)
    ticket = cluster.ticket("job")
    assert [pod for pod in (0, 1) if is_paced(ticket, pod)] == paced_pods
    assert uploaders(Plan([0, 0, 1, 1], 1000), ticket.near_pods) == uploading_ranks
    assert [pod for pod in (0, 1) if cluster.fleet.links_used([pod])] == paced_pods


def test_so_it_is_by_a_ticket_of_an_earlier_release(tmp_path):
    ticket = msgspec.to_builtins(described(tmp_path, {}).ticket("job"))
    ticket["store"].pop("own_network", None)
    assert is_paced(msgspec.convert(ticket, Ticket), 0)


def test_a_store_cannot_be_both_in_a_pod_and_on_its_own_network(tmp_path):
    with pytest.raises(InputError, match="either `pod` or `own_network`"):
        described(tmp_path, {"pod": 0, "own_network": True})
