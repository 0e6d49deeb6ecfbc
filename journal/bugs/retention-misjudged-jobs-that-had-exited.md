# `ended_jobs_kept` misjudged jobs that had exited

Ids: admin/1, admin/2. State: fixed.

A model found both as a tester. Ten minutes after a job was killed, one that had finished since was deleted in its place. And a
pre-empted job that read `stopped`, and waited in a queue, lost its checkpoints.

The end of a job whose lead exits is written only after 600 s, in case it comes back. It was dated then, and counted like any end.

Such a job is now dated when its exit is noticed. One that reads `stopped` may be archived, but is not forgotten, and takes no place
among the kept. So a stopped job that nobody launches again keeps its disk space until it is cancelled or deleted.

Tests: `test_a_killed_job_is_as_old_as_its_exit` and the one after it, in tests/controller/test_lives.py.
