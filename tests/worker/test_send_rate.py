"""Gateways leave room in the ceiling for what they cannot pace."""

from unittest import mock

import pytest

from cotune.core.configuration import Grant
from cotune.core.jobs import CONTROL_PER_RANK
from cotune.transport.pacer import Pacer
from cotune.worker.core.send_rate import paced_grant
from rigs.toy import Toy
from tests.worker.test_alone import places, run_all


def test_each_pod_leaves_room_for_its_other_ranks_and_for_a_dropped_gateway():
    with (
        mock.patch("cotune.worker.core.solo_lead.UNLIMITED", Grant(1e6, 1e6)),
        mock.patch.object(Pacer, "obey", autospec=True, side_effect=Pacer.obey) as obey,
    ):
        run_all(places([0, 1, 1, 1]), [Toy(rank, 4, 3) for rank in range(4)])
    ceilings = {call.args[1].ceiling for call in obey.call_args_list}
    assert ceilings - {4000} == {1e6 - 4000, 1e6 - 6000}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pings never wait for the grant")
def test_so_it_does_under_a_tiny_ceiling():
    pings = 7 * CONTROL_PER_RANK
    assert paced_grant(Grant(6000, 6000), 1, pings, holds_back=False).ceiling + pings <= 6000
