"""One replica's bad disk neither spreads to the others nor keeps them from restarting."""

import asyncio
import errno
from unittest.mock import Mock

import pytest

from cotune.cluster import copies
from cotune.cluster.copies import LedgerCopies
from cotune.cluster.etcd import Etcd
from cotune.cluster.joining import Joining
from cotune.core.transactions import Outcome, Transaction
from cotune.storage.ledger import Ledger, term
from cotune.storage.ledger.members import Members
from rigs.cluster import Rig

VALUE = b"a checkpoint of step 10"


@pytest.fixture(scope="module")
def rig(tmp_path_factory):
    with Rig(tmp_path_factory.mktemp("damaged"), "controller", scribes=False) as rig:
        yield rig


@pytest.mark.parametrize("damage", ["a bit", "zeros", "its seat"])
def test_the_sound_copies_prevail_over_a_fresher_one_that_is_damaged(rig, damage, monkeypatch):
    async def run():
        await rig.start()
        ledger = Ledger(rig.cluster.ledger)
        leader = await ledger.campaign(0)
        assert await leader.commit(Transaction(0, {}, {"key": VALUE}, ())) == Outcome.SAVED
        leader.resign()
        point, _ = await ledger._members.scan(b"seat")
        await asyncio.gather(*(member.hold(point) for member in ledger._members.all))
        for process in reversed(rig.processes):
            process.kill()
        database = LedgerCopies(rig[0].disk).database
        field = b"*%c%b" % (len(VALUE), VALUE)
        bad = field[:-1] + b"1" if damage == "a bit" else bytes(len(field))
        if damage == "its seat":
            field, bad = b'"token":"', b'"token";"'
        content = database.read_bytes()
        assert field in content
        database.write_bytes(content.replace(field, bad))
        await rig.start()
        assert (await ledger.read("key", timeout=60)) == {"key": VALUE}
        assert await ledger.leader(timeout=60) == 0
        await ledger.close()

    monkeypatch.setattr(term, "STEP_DOWN_S", 60.0)
    asyncio.run(run())


def test_a_new_member_takes_no_id_from_a_list_that_has_only_its_old_self(rig, tmp_path):
    async def run():
        await rig.start()
        rig[2].kill()
        members = Members(rig.cluster.ledger)
        etcd_cluster = (await rig.reports())[0].etcd_cluster
        await members.range(key=b"seat")
        one, other = [
            await Joining(rig.cluster, 2, members.all[0], etcd_cluster).enrol() for _ in range(2)
        ]
        await members.close()
        assert one != other
        # To the first, the peers' lists hold another member of its name and address.
        async with Etcd(rig.cluster, 2).join(tmp_path, one) as etcd:
            await asyncio.wait_for(etcd.ended(), 60)
        assert (
            "error validating peerURLs" in (rig.cluster.home(rig.nodes[2]) / "etcd.log").read_text()
        )

    asyncio.run(run())


def test_a_replica_can_promise_on_a_full_disk(tmp_path, monkeypatch):
    LedgerCopies(tmp_path).promise(9)
    monkeypatch.setattr(copies, "write_private", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    LedgerCopies(tmp_path).promise(12)
    assert LedgerCopies(tmp_path).promised == 12
