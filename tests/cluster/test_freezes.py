import asyncio
from unittest.mock import Mock

from cotune.cluster import freezes


def test_a_peer_that_keeps_stalling_costs_ever_fewer_restarts(monkeypatch):
    now, restarts = 0.0, []

    async def pass_time(seconds):
        nonlocal now
        now += seconds

    async def run():
        watch = freezes.Freezes(Mock(), {})
        for quiet_s in (12, 12, 12, 12, 86400, 12):
            watch._await_frozen = lambda _, quiet_s=quiet_s: pass_time(quiet_s)
            await watch.await_next(Mock())
            restarts.append(now)

    monkeypatch.setattr(freezes, "time", Mock(monotonic=lambda: now))
    monkeypatch.setattr(freezes, "asyncio", Mock(sleep=pass_time))
    asyncio.run(run())
    assert restarts == [12, 624, 1836, 4248, 95448, 96060]
