# A restore ranked by the clock

State: fixed.

A model found this by reading. A restored copy gets an epoch above those of the replicas that answer, and above the time in seconds, which
stood for those that were off. If an earlier restore or override ran on a clock that is still ahead of this one, a replica that was off
outranked the restored copy, and the ledger went on as it was.

`restore` is now refused while any replica is neither on this machine nor answering, even with `--discard-current`, so it has seen every
epoch. The manual already said to start the others first. `--without NODE` names one whose disk is lost for good, as `override` does.
That costs one option, and a refusal for those who restored with a machine off.

Another rule was weighed, and is worse. If a restored copy that has never run outranked all, one that was overridden, or an old image
of its disk, would later discard all that was saved since.

Test: `test_a_restore_outranks_every_replica_whatever_the_clock_or_is_refused`, in tests/cluster/test_overriding.py.
