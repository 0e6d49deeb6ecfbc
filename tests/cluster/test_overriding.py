import asyncio
import time
from unittest.mock import AsyncMock, Mock

import pytest

from cotune.cluster import backup, calls, create_cluster
from cotune.cluster.calls import NodeReport, Unreachable
from cotune.cluster.copies import LedgerCopies
from cotune.cluster.ledger_supervisor import LedgerSupervisor
from cotune.cluster.model import Node
from cotune.cluster.status import can_go_on_without
from cotune.core.errors import CotuneError, InputError
from cotune.storage.rejoin import Halt, Join, Phase, Position, Standing


@pytest.mark.parametrize(("full", "may"), [(1, True), (2, False)])
def test_full_replicas_are_overridden_only_if_a_majority_of_copies_remains(full, may):
    standings = (Standing(Phase.STOPPED, 1, Position(1, 5), number < full) for number in range(3))
    reports = {
        Node("controller", number): NodeReport(state="waiting", ledger=standing)
        for number, standing in enumerate(standings)
    }
    assert can_go_on_without(Node("controller", 0), reports) == may


def test_a_restore_outranks_every_replica_whatever_the_clock_or_is_refused(tmp_path, monkeypatch):
    cluster = create_cluster(tmp_path)
    here, away, gone = cluster.nodes_of("controller")
    theirs, ours = LedgerCopies(cluster.disk(away)), LedgerCopies(cluster.disk(here))
    theirs.seal(theirs.draft(), epoch=int(time.time()) + 86400)
    (file := tmp_path / "backup").write_bytes(b"a ledger")
    monkeypatch.setattr(backup, "_verify", Mock())
    monkeypatch.setattr(backup, "revision_of", AsyncMock())
    with pytest.raises(InputError, match="controller:1 does not answer"):
        asyncio.run(backup.restore(cluster, [here], file, discard=True))
    assert ours.promised == 0

    answer = NodeReport(state="waiting", ledger=Standing(Phase.STOPPED, theirs.promised))
    reports = [Unreachable("it is stopped"), answer, Unreachable("it is off")]
    monkeypatch.setattr(backup, "gather_reports", AsyncMock(return_value=reports))
    asyncio.run(backup.restore(cluster, [here], file, discard=True, lost=[gone]))
    assert ours.promised > theirs.promised


@pytest.mark.parametrize(
    ("own", "theirs", "decision"),
    [(Phase.STOPPED, Phase.SERVING, Join(1, 2)), (Phase.STRANDED, Phase.STOPPED, Halt())],
)
def test_a_replica_behind_a_slow_spine_is_not_missing(tmp_path, monkeypatch, own, theirs, decision):
    async def call(cluster, node, request, timeout):
        if timeout < 4 * 0.5:  # With its handshakes, a report takes four round trips.
            raise CotuneError("timed out")
        return NodeReport(state="waiting", ledger=Standing(theirs, 1))

    async def run():
        supervisor = LedgerSupervisor(create_cluster(tmp_path), 0)
        supervisor._enter(own)
        return [await supervisor._decide() for _ in range(2)]

    monkeypatch.setattr(calls, "call", call)
    assert decision in asyncio.run(run())
