import asyncio
from unittest import mock

from cotune.controller.switchboard import Switchboard
from cotune.core.messages import JOB, Report, encode
from cotune.transport import ChannelClosed
from tests.controller.core.world import fleet_of
from tests.controller.rig import synchronous


@synchronous
async def test_a_new_leader_can_keep_its_seat_between_any_two_reports():
    order, board = [], Switchboard(fleet_of(), int)
    board.leader = mock.Mock(term=mock.Mock(number=1), report=lambda *_: order.append("report"))

    def lead(number):
        receive = mock.AsyncMock(side_effect=[*[encode(Report())] * 3, ChannelClosed()])
        return board.handle(mock.Mock(identity=f"{JOB}{number}", receive=receive))

    leads = asyncio.gather(*map(lead, range(20)))
    while not leads.done():
        order.append("heartbeat")
        await asyncio.sleep(0)
    assert order.count("report") == 60
    assert "report report" not in " ".join(order)
