# Changes made in hooks were ignored

Ids: trainers/10, trainers/17. State: fixed.

A model found both, testing from outside. A new optimizer, accumulation or `max_epochs` that a hook set was shown by Lightning, and ignored by the job. Both trainers now hold all that they gave the job against its first value before
each step, and a change is an error by name.

A schedule that reads Lightning's `global_step` was a step late, as the job steps it before Lightning counts. During a commit, `global_step` is now the job's own count.

Tests: `test_what_a_hook_changes_and_the_job_cannot_follow_is_refused`, `test_a_hook_that_changes_the_clipping_is_refused`, `test_it_ends_as_the_stock_trainer`.
