# `ended_jobs_kept` misjudged jobs that had exited

Ids: admin/1, admin/2, probe/2, probe/3. State: fixed.

A model found both as a tester. Ten minutes after a job was killed, one that had finished since was deleted in its place. And a
pre-empted job that read `stopped`, and waited in a queue, lost its checkpoints.

The end of a job whose lead exits is written only after 600 s, in case it comes back. It was dated then, and counted like any end.

Such a job is now dated when its exit is noticed. One that reads `stopped` may be archived, but is not forgotten, and takes no place
among the kept. So a stopped job that nobody launches again keeps its disk space until it is cancelled or deleted.

A model that tested this fix found two gaps. A stopped job whose next launch failed before its first step read `failed`, and so could be
deleted; it now stays `stopped`. And a restore dated a stopped job's cancel anew; it now keeps the time of the cancel.

Tests: `test_a_killed_job_is_kept_until_it_is_cancelled_and_is_new_then` and the two after it, in tests/controller/test_lives.py.
