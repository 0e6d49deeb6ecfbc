"""Which of two machines that claim one node may run it."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from cotune.cluster import Node, create_cluster, places
from cotune.cluster.calls import NodeReport
from cotune.core.errors import CotuneError
from cotune.core.tickets import Address

ELSEWHERE = Address("192.0.2.1", 7401)


class Waits(Exception):
    pass


@pytest.fixture
def starts(tmp_path, monkeypatch):
    cluster = create_cluster(tmp_path)
    monkeypatch.setattr(places.asyncio, "sleep", AsyncMock(side_effect=Waits))

    def starts(named_at, rival_says=None):
        """Each of these is "here" or "elsewhere"."""
        place = places.Place(cluster, Node("store", 2))
        files = {"here": place.addresses, "elsewhere": (*place.addresses[:2], ELSEWHERE)}
        reports = {key: NodeReport(state="serving", addresses=files[key]) for key in files}
        monkeypatch.setattr(
            places, "gather_reports", AsyncMock(return_value=[reports[named_at]] * 2)
        )
        answer = reports.get(rival_says, CotuneError("no answer"))
        monkeypatch.setattr(places, "call", AsyncMock(side_effect=[answer]))
        try:
            asyncio.run(place.await_vacant())
        except Waits:
            return False
        return True

    return starts


def test_a_replacement_starts_before_the_others_know_of_it(starts):
    assert starts("elsewhere")


def test_a_node_gives_way_to_the_one_that_the_others_name_but_not_to_itself(starts):
    assert not starts("elsewhere", rival_says="elsewhere")
    assert starts("elsewhere", rival_says="here")


def test_a_replaced_machine_stays_out_even_while_its_replacement_is_down(starts):
    assert starts("here")
    assert not starts("elsewhere")
