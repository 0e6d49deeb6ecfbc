# A rank that was cut off read `missed`

Ids: K19. State: fixed.

A model found it in the audit. After `stop(reached_target=True)`, a rank that was cut off as the job ended read `job.outcome` as `missed`.

The claim was kept beside the state, so a rank that took the state from another lacked it. Commit 76fa470 put it in the state, after the note that
the list of known bugs was made from. Nothing more was changed, and the audit's run was not repeated.

Test: `test_a_worker_that_joins_a_job_as_it_ends_learns_that_the_target_was_claimed` in `tests/pytorch/test_outcome.py`.
