"""An operator can always go on without replicas that cannot take part."""

import asyncio
import errno
from unittest.mock import AsyncMock, Mock

import pytest

from cotune.cluster import ledger_supervisor
from cotune.cluster.calls import Excuse, Unreachable
from cotune.cluster.copies import LedgerCopies
from cotune.storage import rejoin
from rigs.cluster import Rig
from tests.cluster.store.helping import synchronous, until


def one_of_five(tmp_path, monkeypatch):
    monkeypatch.setattr(
        ledger_supervisor, "gather_reports", AsyncMock(return_value=[Unreachable("")] * 5)
    )
    return ledger_supervisor.LedgerSupervisor(Rig(tmp_path, "controller", 5).cluster, 0)


@synchronous
async def test_a_second_override_does_not_replace_the_first(tmp_path, monkeypatch):
    supervisor = one_of_five(tmp_path, monkeypatch)
    monkeypatch.setattr(rejoin, "decide", decide := Mock())
    for lost in (3, 4):
        await supervisor.answer(Excuse((lost,)))
    await supervisor._decide()
    assert set(decide.call_args.args[3]) == {3, 4}


@synchronous
async def test_one_that_can_promise_nothing_counts_as_missing_until_it_can(tmp_path, monkeypatch):
    supervisor = one_of_five(tmp_path, monkeypatch)
    decisions = [rejoin.Promise(7, claim=False), rejoin.Seed()]
    monkeypatch.setattr(rejoin, "decide", Mock(side_effect=decisions))
    with monkeypatch.context() as read_only, pytest.raises(OSError):
        read_only.setattr(LedgerCopies, "promise", Mock(side_effect=OSError(errno.EROFS, "")))
        await supervisor._await_turn()
    report = supervisor._describe()
    assert report.can_be_excused and report.ledger is None
    await supervisor._await_turn()
    report = supervisor._describe()
    assert report.ledger and not report.can_be_excused


@synchronous
async def test_so_does_one_that_cannot_read_its_copy(tmp_path, monkeypatch):
    supervisor = one_of_five(tmp_path, monkeypatch)
    monkeypatch.setattr(LedgerCopies, "position", AsyncMock(side_effect=OSError(errno.EIO, "")))
    running = asyncio.create_task(supervisor.run())
    await until(lambda: supervisor._failure)
    running.cancel()
    assert supervisor._describe().can_be_excused
