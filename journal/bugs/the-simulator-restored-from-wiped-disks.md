# The simulator restored from wiped disks

Ids: inputs/8. State: fixed.

A model found it, testing from outside. With all three store nodes wiped, a simulated job resumed from its checkpoint and read `reached`.

A store's `wipe` and `rollback` were simulated as kills. The store now knows what all of its nodes have lacked at once, and a job that needs such a checkpoint fails, with a note. A node heals the moment that it is up beside a whole one.

Test: `test_a_checkpoint_is_lost_with_all_disks_at_once_but_not_one_by_one`.
