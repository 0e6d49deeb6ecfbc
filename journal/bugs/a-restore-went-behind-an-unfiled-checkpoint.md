# After a restore, a job started behind an acknowledged checkpoint

Ids: K4, vault/2. State: fixed.

A model noted this while building the restore, and another showed it as a tester: with the replicas cut off from the store, a
checkpoint was acknowledged and never filed. After a restore, that one snapshot beyond the record was taken for a crash's
leftover. So was a lone one of 0.2.0.

The leader could not tell that its ledger had gone back. Now the replica that starts a ledger from a backup, or from nothing,
writes a new random era into it, before any leader can be elected. A record notes the era of its last generation or checkpoint. If
that is another, and the job had not ended, a single later snapshot holds back a launch until `cotune adopt`.

We did not make each acknowledgement wait for the leader to reach the store. A job's last save, and every regrouping behind it,
would then hang on a route that the workers do not need.

The cost: after a restore, a job that really did crash just after an upload needs an operator too.

Tests: `test_after_a_restore_no_job_starts_behind_a_checkpoint_that_was_not_filed` and the one after it, in
tests/controller/test_lives.py; `test_a_restored_ledger_is_in_a_new_era` in tests/cluster/test_restore.py.
