"""Commands that a restore could undo or mislead, at a leader whose store may be slow or away."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from cotune.controller import leader
from cotune.controller.core.work import Adopt, Cancel, Delete
from cotune.core.errors import CotuneError
from cotune.core.transactions import Outcome
from cotune.storage.checkpoints import Store, StoreError
from tests.controller.stored_world import with_store


def leader_of(world):
    """On the world's ledger and store. It reviews nothing, as if it had only just been elected."""

    def commit(transaction):
        world.ledger.update(transaction.put)
        (outcome := asyncio.get_running_loop().create_future()).set_result(Outcome.SAVED)
        return outcome

    term = Mock(values=world.ledger, commit=commit)
    fleet = replace(world.controller.fleet, policy="untuned")
    return leader.Leader(term, fleet, Mock(), Mock(), world.collector._stores, Mock(), Mock())


async def restored_behind_the_store(world):
    await world.train("run")
    backup = dict(world.ledger)
    await world.train("run")
    world.ledger = backup | {leader.records.ERA: b"restored"}
    return leader_of(world)


async def empty(leading):
    await leading._collector._collect(leading._collector._due.pop("run"))


@with_store
async def test_a_delete_after_a_restore_waits_for_a_slow_store(make, monkeypatch):
    leading = await restored_behind_the_store(world := make())
    monkeypatch.setattr(leader, "_FILING_S", 0)
    await leading.answer(Delete("run"))
    await empty(leading)
    assert not world.objects


@pytest.mark.parametrize("failing", ["contents", "get_record"])
@with_store
async def test_a_delete_after_a_restore_is_refused_while_the_store_is_away(make, failing):
    leading = await restored_behind_the_store(world := make())
    with pytest.MonkeyPatch.context() as patch, pytest.raises(CotuneError):
        patch.setattr(Store, failing, AsyncMock(side_effect=StoreError("away")))
        await leading.answer(Delete("run"))
    await leading.answer(Delete("run"))
    await empty(leading)
    assert not world.objects


@with_store
async def test_a_delete_needs_no_store_where_no_restore_came_between(make, monkeypatch):
    await (world := make()).train("run")
    monkeypatch.setattr(Store, "contents", AsyncMock(side_effect=StoreError("away")))
    await (leading := leader_of(world)).answer(Delete("run"))
    assert leading.controller.is_emptying("run")


@with_store
async def test_a_cancel_that_the_store_lacks_stops_the_job_but_is_unconfirmed(make):
    await (world := make()).fork("run")
    backup, leading = dict(world.ledger), leader_of(world)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(StoreError, match="is cancelled"):
        patch.setattr(Store, "contents", AsyncMock(side_effect=StoreError("away")))
        await leading.answer(Cancel("run"))
    assert leading.controller.jobs["run"].saved.cancelled
    await leading.answer(Cancel("run"))
    await world.restore(backup)
    assert await world.resumes_from("run") == "cancelled"


@pytest.mark.parametrize("is_alive", [True, False])
@with_store
async def test_adopt_gives_a_lead_time_to_call_before_it_ends_the_job(make, is_alive, monkeypatch):
    async def pause(_):
        clock.return_value = world.now = world.now + 1
        if is_alive:
            world.controller = leading.controller
            job.do(job.lead.connected(world.now))
            world.settle()

    await (world := make()).checkpoint(job := await world.launch("run"), 10)
    await world.upload("run", 1, job.step_number - 1)
    world.ledger[leader.records.ERA] = b"restored"
    monkeypatch.setattr(leader, "now", clock := Mock(return_value=world.now))
    monkeypatch.setattr(leader, "asyncio", Mock(wraps=asyncio, sleep=pause))
    await (leading := leader_of(world)).answer(Adopt("run"))
    assert leading.controller.jobs["run"].live == is_alive
