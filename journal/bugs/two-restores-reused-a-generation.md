# Two restores used a generation again

Ids: operator4/two_restores. State: fixed.

A model found it, testing from outside. An operator restored an old backup, ran a job, and then restored a newer one. The job finished at step 200, but `export` and `fork` gave step 30.

The newer backup had more entries than the store's record, so it took only that record's checkpoints, and kept its own, lower generation. Later checkpoints then sorted before an earlier one.

A record of a later generation is now taken whole, whatever its count of entries.

Cost: pins that only the newer backup had are lost.

Test: `test_a_second_restore_takes_no_job_back_to_an_earlier_generation`, which failed before.
