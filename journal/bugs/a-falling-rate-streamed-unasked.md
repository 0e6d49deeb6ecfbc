# A job whose rate fell streamed unasked, and never reached its target

Ids: numerics/2. State: fixed.

A model found it, testing from outside. A job with only a target and a decaying `LambdaLR` stayed at 0.957 with a rate of 0, where DDP reached 0.85 at step 433.

Such a job may stream unasked because it can train on to make up for harm. `LambdaLR` was taken not to decay, and a rate that was seen to fall barred only trials.

`LambdaLR` now counts as decaying, since the job never calls a schedule ahead of time. A rate that is set by `lr` or by hand cannot be judged beforehand, so its first fall is a `Doubt`, which ends streaming and sums under 16 bits.
Counting `lr` as decaying too was not done: it would leave no way to give a warm-up by samples to a job that is tuned by trials. What such a job streamed before the fall stays in its weights.

At first every doubt asked for a new generation. Another model then showed a job at 32 bits stand still for a whole outage of the controllers. Now only an edit, or a setting that must be left, asks for one. Those two can still wait so.

Cost: a job whose `LambdaLR` only warms up needs `tolerance` to stream, and no longer averages its weights. The time was not measured.

Tests: `test_a_falling_rate_asks_no_controller_while_there_is_no_setting_to_leave`, `test_only_a_scheduler_that_cannot_fall_is_no_finite_schedule`, `test_a_falling_rate_ends_streaming_that_nobody_asked_for`.
