# A lowered ceiling was booked whole

Ids: none. State: fixed. A model saw it once, testing from outside.

**How it showed.** `status` showed 8.75 MB/s granted on a cap of 7.5. A job's lead had died, others had taken some of its share, and its next generation kept its version at 1.25 MB/s in place of 2.5.

**Cause.** A generation that only saves keeps even a version that has run. The leader still booked the ceiling at which that had run, though no launch had it any more.

**Fix.** Its note of that version takes the new ceiling.

**Cost.** None.

**Test.** `test_a_save_that_keeps_a_version_at_a_lower_ceiling_books_only_that`.
