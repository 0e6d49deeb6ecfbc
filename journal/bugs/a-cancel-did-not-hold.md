# A cancel was undone by a restore, or refused after one

Ids: vault/8, vault/9. State: fixed.

A model found these as a tester. A fork that was cancelled before its launch trained after a restore. And `revoke` of a job that
read `ledger-behind` said that nothing was running, and left it so.

Such a cancel made no entry, so nothing was filed in the store. `Cancel` was refused for a job that was behind, and `revoke` took
every refusal for "no such job".

A cancel is now filed, and the command waits up to 2 s for that. A survey reads the store's record even if its edition is no
higher. A job that is behind can be cancelled: its lead's entry is adopted, and its end follows that.

A cancel does not wait longer for a store that is away, as a job must be stoppable then. If the ledger is lost before the store is
back, that cancel is lost.

Tests: `test_a_restore_does_not_undo_a_cancel` and the one after it, in tests/controller/test_lives.py.
