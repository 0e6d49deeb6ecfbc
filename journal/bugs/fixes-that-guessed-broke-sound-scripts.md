# Fixes that guessed broke sound scripts

Ids: library2/1 to 12. State: 1 to 4 and 6 to 8 are fixed, before any release.

A model found these from outside, by running scripts that 0.5.0 served against the fixes to schedulers, caches, stages and `.grad`.

| | how it showed | cause | fix |
| --- | --- | --- | --- |
| 1, 2, 3 | After a resize the rate was 9e-10 for 0.015, or a count of epochs was halved | A scheduler that was no longer stepped passed for one that moves with the batches, and was run again | Only one that has moved with every batch is. If any takes turns, all keep their saved state |
| 4 | An Accelerate relaunch skipped its `break` along with its evaluation | The `break` had to come again | One before a signal holds, if the script skips that batch |
| 6 | A cache's length came back without the cache | Only tensors and numbers were seen | A module that keeps tensors in a container is left alone |
| 7 | A stage was refused for a copy that nobody held | A frozen weight equalled its twin's first value | The model's own weights are no copies |
| 8 | Compiling after `backward()` raised | The compiler reads the shape of `.grad` | A tripwire raises only when its values are used |

Not fixed:

- 5 was [fixed later](accelerate-failed-at-uneven-ends.md).
- 9 to 11 were [fixed later](a-rate-by-hand-left-its-course.md).
- 12. Only the manual was wrong.

Cost: none was measured.

Tests: `test_a_warm_up_that_is_no_longer_stepped_is_not_run_again`, `test_a_signal_changes_nothing`, `test_the_length_of_a_cache_that_is_no_buffer_is_not_restored`, `test_a_frozen_twin_of_a_weight_is_no_stale_copy`, `test_a_forward_pass_may_be_compiled_after_the_backward_pass`.
