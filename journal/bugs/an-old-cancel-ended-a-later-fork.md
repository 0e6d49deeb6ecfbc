# After a restore, an old cancel ended a later fork

State: fixed.

A model found this by reading, and a test showed it. A job was cancelled before it began, and deleted, and a fork took its name. A restore
of a backup from before the deletion cancelled the fork for good.

A record that had never begun was taken for the same job as the store's. It is now an earlier one if the fork was made after the cancel.
That compares two leaders' clocks, but only for a cancel that the store had not confirmed.

Test: `test_the_cancel_of_a_job_that_never_began_spares_a_later_fork_of_its_name`, in tests/controller/test_lives.py.
