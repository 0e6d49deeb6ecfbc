# A cancel was undone by a restore, or refused after one

Ids: vault/8, vault/9. State: fixed.

A model found these as a tester. A fork that was cancelled before its launch trained after a restore. And `revoke` of a job that
read `ledger-behind` said that nothing was running, and left it so.

Such a cancel made no entry, so nothing was filed in the store. `Cancel` was refused for a job that was behind, and `revoke` took
every refusal for "no such job".

A cancel is now filed, and the command waits for that. A survey reads the store's record even if its edition is no
higher. A job that is behind can be cancelled: its lead's entry is adopted, and its end follows that.

While the store is away the job is still stopped at once, but nothing that outlasts the ledger can note it. The command used to
succeed after 2 s all the same. It now fails, and says that the job is cancelled and that a restore could undo it.

Tests: `test_a_restore_does_not_undo_a_cancel` and the one after it, in tests/controller/test_lives.py, and
`test_a_cancel_that_the_store_lacks_stops_the_job_but_is_unconfirmed` in tests/controller/test_store_away.py.
