"""Which doors a group files, and what a later launch may conclude from them."""

import asyncio
from unittest import mock

import pytest

from cotune.core.tickets import Address, Ticket
from cotune.worker.core.lead_work import Knock
from cotune.worker.core.round_messages import Ports, Present
from cotune.worker.membership import controller_link, vacancy
from cotune.worker.placement import Placement
from rigs.ports import free_port

TICKET = Ticket(job="job", key=b"key", controllers=(Address("192.0.2.9", 1),))


def filed(monkeypatch, participants):
    """`group` has each rank's pod, its door, and whether it is new."""
    monkeypatch.setattr(vacancy, "address_towards", lambda _: "192.0.2.1")
    place = Placement(
        ticket=TICKET, rank=0, workers=len(participants), pod=0, lead=participants[0][1], host=""
    )
    answers = {
        rank: Present(1, pod, Ports(door, door, door), 0, is_new=is_new)
        for rank, (pod, door, is_new) in enumerate(participants)
    }
    return vacancy.landmarks(place, answers)


@pytest.mark.parametrize("host", ["localhost", "127.0.0.1"])
@pytest.mark.parametrize(("machine", "found"), [("192.0.2.1", "vacant"), ("192.0.2.2", "silent")])
def test_a_loopback_door_is_vacant_only_on_its_own_machine(monkeypatch, host, machine, found):
    (door,) = filed(monkeypatch, [(0, Address(host, free_port()), False)])
    monkeypatch.setattr(vacancy, "address_towards", lambda _: machine)
    assert asyncio.run(vacancy.knock(TICKET, door)) == found


def test_the_doors_of_those_that_hold_the_state_are_filed_first_and_from_every_pod(monkeypatch):
    participants = [(rank // 8, Address(f"192.0.2.{rank}", rank), rank < 8) for rank in range(24)]
    assert [door.port for door in filed(monkeypatch, participants)][:4] == [8, 16, 9, 10]


@pytest.mark.parametrize(
    ("host", "is_proof"),
    [("192.0.2.1", True), ("127.0.0.1 on 192.0.2.1", True), ("192.0.2.2", False)],
)
def test_a_refused_call_frees_a_grant_only_on_a_machine_of_the_new_group(host, is_proof):
    lead = mock.Mock(doors=(Address("192.0.2.1", 1),))

    async def try_it():
        context = mock.Mock(placement=mock.Mock(ticket=Ticket(job="job", key=b"key")))
        await controller_link.ControllerLink(context, lead, lambda _: None)._knock(
            Knock(1, Address(host, 2))
        )

    with mock.patch.object(controller_link, "knock", return_value="vacant"):
        asyncio.run(try_it())
    assert (lead.vacated.called, lead.unanswered.called) == (is_proof, not is_proof)


def test_a_busy_worker_has_time_to_give_its_recipe(monkeypatch):
    async def greet(*_):
        await asyncio.sleep(1.2)
        return "its recipe"

    monkeypatch.setattr("cotune.worker.membership.discovery.call_door", mock.AsyncMock())
    monkeypatch.setattr("cotune.worker.membership.discovery._greet", greet)
    door = Address("127.0.0.1", 1)
    assert asyncio.run(vacancy.knock(TICKET, door, asks_recipe=True)) == "its recipe"
