# `ended_jobs_kept` deleted the wrong job

Ids: operator/1, operator/4. State: fixed.

A model found these as a tester. After a restore, the job that had ended last lost its checkpoints within seconds. With no fault
at all, a `revoke`, an `explain` or the late save of a trace made an old job young, so that a newer one was deleted.

A job's age was the serial of its last write, or its place in the archive. And a new leader ranked all jobs as soon as the first
had caught up with the store, the others by their age in the backup.

A record now says when its job ended, once, on a clock that does not go back between leaders. A job is archived or forgotten, and
counts among those kept, only after this leader has compared it with the store. One whose checkpoint is gone, as when a restore
undid its deletion, takes no place among the kept.

It costs one optional field. While the store is away, no job is archived. Jobs that ended under 0.3.0 keep the order of their last
writes.

Tests: `test_after_a_restore_no_job_is_forgotten_by_its_age_in_the_backup`, `test_nothing_makes_an_ended_job_younger` and
`test_a_deleted_job_that_a_restore_brings_back_takes_no_place_among_the_kept`, in tests/controller/test_lives.py.
