# A delete just after a restore was undone

State: fixed.

A model saw it once, from outside, on an overloaded machine. Just after a restore, with a slow store, `cotune delete` said "Deleted",
and the job came back with all its checkpoints. No data was lost.

The leader gave the store 2 s, and then doomed only the backup's edition of the record. The collector found a later one, and spared it.

If a restore has come between, `delete` now waits for the store, and is refused unless the ledger has all that is there. So it fails
while the store is away, for a job that has not trained since a restore.

Tests: the first three of tests/controller/test_store_away.py.
