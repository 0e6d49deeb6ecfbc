import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from cotune.storage.ledger import client


def test_a_watch_that_is_cancelled_just_as_news_comes_ends(monkeypatch):
    async def run():
        news, is_reading = asyncio.get_running_loop().create_future(), asyncio.Event()
        reads = iter([news, asyncio.Future()])

        def read():
            is_reading.set()
            return next(reads)

        members = Mock(saved=AsyncMock())
        members.scan = AsyncMock(return_value=(client.Point(1, 1), []))
        members.preferred.watch.Watch.return_value.read = read
        monkeypatch.setattr(client, "Members", lambda *_: members)
        monkeypatch.setattr(client, "read_seat", AsyncMock())
        watching = asyncio.ensure_future(anext(client.Ledger(Mock()).watch()))
        await is_reading.wait()
        news.set_result(Mock(canceled=False, events=[]))
        watching.cancel()
        with pytest.raises(asyncio.CancelledError):
            await watching

    asyncio.run(run())
