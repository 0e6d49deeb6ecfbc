# A revoke deleted a killed job's checkpoints

Ids: none. State: fixed. A model found it, testing from outside.

**How it showed.** Under `ended_jobs_kept = 2`, a job was killed and two others ended. `revoke` or `cancel` then deleted all of its checkpoints within 3 s, so it could not be forked.

**Cause.** Retention passes over a killed job until it is cancelled, and it then joined the queue at the age of its kill.

**Fix.** Like a stopped job, it ends when it is cancelled.

**Cost.** It takes a place among the kept jobs, as any job that ends does.

**Test.** `test_a_killed_job_is_kept_until_it_is_cancelled_and_is_new_then`, in place of one that expected the deletion.
