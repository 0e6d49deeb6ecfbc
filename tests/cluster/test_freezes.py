import asyncio
import contextlib
from unittest.mock import Mock

import pytest

from cotune.cluster import freezes


@pytest.fixture
def restarts(monkeypatch):
    """At which seconds of an hour, given in which the peer is silent."""

    def within_an_hour(is_silent):
        now, found = 0, []

        async def pass_time(_):
            nonlocal now
            if (now := now + 1) > 3600:
                raise TimeoutError

        async def run():
            watch = freezes.Freezes(Mock(), {})
            watch._frozen_peer = lambda _: asyncio.sleep(0, "peer" if is_silent(now) else None)
            with contextlib.suppress(TimeoutError):
                while await watch.await_next(Mock()):
                    found.append(now)

        monkeypatch.setattr(freezes, "time", Mock(monotonic=lambda: now))
        monkeypatch.setattr(freezes, "asyncio", Mock(sleep=pass_time))
        asyncio.run(run())
        return found

    return within_an_hour


def test_a_peer_that_keeps_stalling_soon_costs_no_more_restarts(restarts):
    assert restarts(lambda now: now % 12 > 8) == [9, 11]


def test_a_freeze_soon_after_another_is_heeded_a_little_later(restarts):
    assert restarts(lambda now: now in (10, 60, 61, 1000)) == [10, 61, 1000]
