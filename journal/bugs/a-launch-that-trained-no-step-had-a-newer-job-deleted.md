# A launch that trained no step had a newer job deleted

Ids: lives/2. State: fixed.

A model found this while testing the fix of operator/4. With `ended_jobs_kept = 2`, a finished job was launched with a wrong model
and failed before its first step. When a third job ended, the second lost its checkpoints, and the first stayed.

Opening a generation erased the time of the job's end, and the next end got a new one, though the job had its old outcome back.

The time now stays for as long as the old outcome does: until the job trains a step. That costs nothing.

A job that had failed, or been killed, keeps its time too, though `explain` gives its latest failure. It is new once it trains or
succeeds.

Tests: `test_a_launch_makes_an_ended_job_younger_only_by_a_step` in tests/controller/test_lives.py, and the one after it.
