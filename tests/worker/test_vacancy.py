"""Which doors a crew files, and what a later launch may conclude from them."""

import asyncio

import pytest

from cotune.core.tickets import Address, Ticket
from cotune.worker.core.round_messages import Ports, Present
from cotune.worker.membership import vacancy
from cotune.worker.placement import Placement
from rigs.ports import free_port

TICKET = Ticket(job="job", key=b"key", controllers=(Address("192.0.2.9", 1),))


def filed(monkeypatch, crew):
    """`crew` has each rank's pod, its door, and whether it is new."""
    monkeypatch.setattr(vacancy, "address_towards", lambda _: "192.0.2.1")
    place = Placement(ticket=TICKET, rank=0, workers=len(crew), pod=0, lead=crew[0][1], host="")
    answers = {
        rank: Present(1, pod, Ports(door, door, door), 0, is_new=is_new)
        for rank, (pod, door, is_new) in enumerate(crew)
    }
    return vacancy.landmarks(place, answers)


@pytest.mark.parametrize("host", ["localhost", "127.0.0.1"])
@pytest.mark.parametrize(("machine", "found"), [("192.0.2.1", "vacant"), ("192.0.2.2", "silent")])
def test_a_loopback_door_is_vacant_only_on_its_own_machine(monkeypatch, host, machine, found):
    (door,) = filed(monkeypatch, [(0, Address(host, free_port()), False)])
    monkeypatch.setattr(vacancy, "address_towards", lambda _: machine)
    assert asyncio.run(vacancy.knock(TICKET, door)) == found


def test_the_doors_of_those_that_hold_the_state_are_filed_first_and_from_every_pod(monkeypatch):
    crew = [(rank // 8, Address(f"192.0.2.{rank}", rank), rank < 8) for rank in range(24)]
    assert [door.port for door in filed(monkeypatch, crew)] == [8, 16, 9, 10]
