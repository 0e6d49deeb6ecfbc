"""Gateways leave room in the ceiling for what they cannot pace."""

from unittest import mock

from cotune.core.configuration import Grant
from cotune.transport.pacer import Pacer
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
