import pytest

from cotune.storage import rejoin
from cotune.storage.rejoin import Halt, Join, Phase, Position, Promise, Seed, Standing, Wait
from rigs.explorer.rejoin_model import Budget, Disk, Model, Violation

SMALL = {"replicas": 3, "budget": Budget(1, 1, 1), "last_epoch": 6, "slow_readers": 0}


def stopped(epoch, revision):
    return Standing(Phase.STOPPED, epoch, Position(1, revision))


def test_no_interleaving_loses_a_saved_write_or_gets_stuck():
    assert Model(**SMALL).explore() > 10_000


class MajorityIsEnough(Model):
    def decide(self, number, reports, claim):
        silent = [n for n, report in enumerate(reports) if report is None]
        return rejoin.decide(number, reports, claim, excused=silent[:1])


class DiscardsItsCopyFirst(Model):
    def disk_while_joining(self, disk):
        return Disk(disk.promised)


class TrustsEtcdsMajority(Model):
    def holders_needed(self, etcd):
        return len(etcd.voters) // 2 + 1


@pytest.mark.parametrize("broken", [MajorityIsEnough, DiscardsItsCopyFirst, TrustsEtcdsMajority])
def test_each_rule_is_needed(broken):
    with pytest.raises(Violation, match="a saved write is lost"):
        broken(**SMALL).explore(check_recovery=False)


def test_the_freshest_seeds_only_once_all_have_promised():
    reports = [stopped(1, 5), stopped(1, 9), stopped(1, 7)]
    assert rejoin.decide(1, reports, None) == Promise(4, claim=True)
    reports[:2] = stopped(4, 5), stopped(4, 9)
    assert rejoin.decide(1, reports, 4) == Wait("others", (2,))
    assert rejoin.decide(2, reports, None) == Promise(4)
    reports[2] = stopped(4, 7)
    assert rejoin.decide(1, reports, 4) == Seed()


def test_an_override_starts_an_epoch_that_the_excused_replica_must_join():
    reports = [stopped(1, 5), stopped(1, 4), None]
    assert rejoin.decide(0, reports, None) == Wait("missing", (2,))
    assert rejoin.decide(0, reports, None, [2], lowest_epoch=1000) == Promise(1002, claim=True)
    reports = [Standing(Phase.SERVING, 1002), None, stopped(8, 99)]
    assert rejoin.decide(2, reports, None) == Join(1002, through=0)


def test_a_stranded_member_stops_only_if_a_cold_restart_can_finish():
    stranded = Standing(Phase.STRANDED, 1)
    assert rejoin.decide(0, [stranded, stopped(1, 5), None], None) == Wait("nothing-to-do")
    assert rejoin.decide(0, [stranded, stopped(1, 5), stranded], None) == Halt()


def test_empty_disks_never_start_an_empty_ledger():
    assert rejoin.decide(0, [Standing(Phase.STOPPED, 0)] * 3, None) == Wait("empty")


def test_a_replica_with_no_room_seeds_only_if_it_is_fresher_and_not_excused():
    def cramped(revision):
        return Standing(Phase.STOPPED, 1, Position(1, revision), is_cramped=True)

    others = [stopped(1, 5), stopped(1, 5)]
    assert rejoin.decide(1, [cramped(5), *others], None) == Promise(4, claim=True)
    assert rejoin.decide(1, [cramped(6), *others], None) == Wait("others", (0,))
    assert rejoin.decide(1, [cramped(6), *others], None, excused=[0]) == Promise(4, claim=True)


def test_a_quorum_stops_for_a_restored_copy_though_a_replica_is_missing():
    """Or it would stop when that one came back, and lose all that it had saved meanwhile."""
    others = [*[Standing(Phase.SERVING, 1)] * 3, None]
    restored = Standing(Phase.STOPPED, 1000, Position(1000, 5))
    assert rejoin.decide(1, [restored, *others], None) == Halt()
    assert rejoin.decide(1, [stopped(1000, 5), *others], None) == Wait("nothing-to-do")
    others[0] = stopped(1, 9)
    assert rejoin.decide(1, [restored, *others], None) == Wait("missing", (4,))
