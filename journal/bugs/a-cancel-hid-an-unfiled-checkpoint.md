# After a restore, a cancel hid an acknowledged checkpoint

Ids: lives/1. State: fixed.

A model found this while testing the fix of vault/2. A job's last checkpoint was acknowledged but never filed, and the ledger was
restored. `export` gave that checkpoint until the dead job was cancelled, and then gave an earlier one with no warning.

A lone later snapshot counted only while a record of another era was live. The cancel ended the job, though nothing had accounted
for the snapshot.

A record now notes that a later era ended it with no word from its lead. The snapshot counts until `cotune adopt` settles it. That
costs one optional field.

Test: `test_a_cancel_does_not_change_which_checkpoint_is_the_newest` in tests/controller/test_lives.py.
