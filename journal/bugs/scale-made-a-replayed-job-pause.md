# `--scale` made a replayed job pause

Promise: R13. State: fixed.

A model found it, testing from outside: a live replay at a scale of 500 had a gap between steps that one at 15 had not.

`RollbackSchedule` spaced its copies by the scaled gradient's size, so they came every 30 s. The replay waited for each as long as the whole state would take. A replayed job's spec now has `unscaled_bytes`, and the schedule goes by that.

Cost: one more optional field in a job's spec. Not measured.

Test: `test_a_scaled_job_pauses_to_copy_its_state_no_more_often`, which failed before, with 133 copies for 70.
