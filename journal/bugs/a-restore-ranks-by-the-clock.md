# A restore ranks by the clock

State: open.

A model found this by reading. A restored copy gets an epoch above those of the replicas that answer, and above the time in seconds, which
stands for those that are off. If an earlier restore or override ran on a clock that is still ahead of this one, a replica that was off
outranks the restored copy. The ledger then goes on as it was, and nothing that was saved is lost.

Two other rules were weighed, and are worse. If a restored copy that has never run outranked all, one that was overridden, or an old image
of its disk, would later discard all that was saved since. To refuse while a replica is off would bar a restore after a machine is lost.

Start the other replicas first: no clock counts then.

Test: `test_a_restored_copy_outranks_a_replica_that_is_off_whatever_the_clock`, in tests/cluster/test_overriding.py, expected to fail.
