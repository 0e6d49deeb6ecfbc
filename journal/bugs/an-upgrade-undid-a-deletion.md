# An upgrade undid a deletion

State: fixed.

A model found this by reading. If 0.3.0 was stopped between a `delete` and the emptying of the store, the job was back after the upgrade.

0.3.0 noted only the name. In a restored ledger that may be a later job's by now, so such a deletion was dropped if the job was whole.

It is now finished if the ledger has never been restored, and so has no era. 0.3.0 marked no restore, but a restore or an override took
the clock for its epoch, so a ledger with such an epoch begins an era at the upgrade. That one still spares the job. It also counts as
restored once: a job that was killed just after an upload needs `cotune adopt`.

Tests: `test_a_deletion_that_a_failover_cut_short_is_finished` in tests/controller/test_lives.py, and
`test_a_restore_by_an_earlier_release_is_known_by_its_epoch` in tests/cluster/test_small_files.py.
