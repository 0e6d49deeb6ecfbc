# After a restore, a cancelled fork trained on

Ids: lives/3. State: fixed.

A model found this while testing the fix of vault/9. A fork made after the backup was cancelled while the restored replicas could
not reach the store. The command succeeded, but the job never stopped, and read `running` once the store was back.

The ledger adopted the lead's entry without its life. The lead ignored the cancel as one of an earlier job of its name, and the
survey then replaced the cancelled record with the store's.

A blank record now takes the life of the entry that it adopts. That costs nothing.

Test: `test_a_fork_that_only_its_lead_knows_can_be_cancelled` in tests/controller/test_lives.py.
