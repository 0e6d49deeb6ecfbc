"""What the gate does to Garage when a caller hangs up."""

import asyncio
from unittest.mock import AsyncMock, Mock, patch

import pytest

from cotune.cluster.gate import Gate


@pytest.mark.parametrize(
    "head, size, body, is_cut_short",
    [(b"PUT /", 5, b"whole", False), (b"PUT /", 5, b"who", True), (b"GET /", 0, b"", True)],
)
def test_garage_may_finish_a_write_that_has_all_arrived(head, size, body, is_cut_short):
    """Cut short as it commits, it would erase the copy that another request had saved."""

    async def run():
        gate, garage = Gate(*(Mock() for _ in range(6))), Mock(drain=AsyncMock())
        gate._garage_socket = "unused"
        request, answer = asyncio.StreamReader(), asyncio.StreamReader()
        request.feed_data(body)
        request.feed_eof()
        with patch.object(asyncio, "open_unix_connection", return_value=(answer, garage)):
            passing = asyncio.create_task(gate._pass_on(head, size, request, Mock()))
            for _ in range(20):
                await asyncio.sleep(0)
        assert garage.transport.abort.called == is_cut_short
        answer.feed_eof()
        await passing
        assert garage.transport.abort.called

    asyncio.run(run())
