# One fault cost most of a fleet its checkpoints

Ids: a lead of store3. State: fixed.

A model saw it while MinIO's disk was read-only. MinIO then answers 403, so every job stashed its step and failed, as it should when its key is refused. Under `ended_jobs_kept`, each failure pushed out an earlier one, and jobs that only waited for the store lost their checkpoints.

A failed job with a checkpoint is now outlasted only by jobs that did not fail. A finished one is pushed out as before.

Cost: while no job ends well, the failed ones all stay.

Test: `test_a_fault_that_fails_many_jobs_costs_none_of_them_its_checkpoints`, which failed before.
