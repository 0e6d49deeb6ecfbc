# A log that a kill left due lacked the dead rank's loss

State: fixed.

A model found this. Under Hugging Face's trainer, one of two ranks was killed in `on_step_end` of a step that logs. The relaunch logged 3.059 for that step, where an unbroken run has 2.960. Only the log was compared.

Cause: each rank saved its own loss since the last log, and a rank that has died gets another's part.

Fix: each rank saves the mean of all, which every step reports, streamed or summed. The trainer's state also holds the step's `grad_norm` and rate, which such a log lacked.

Cost: one sum for each step. It was not measured.

Test: `test_a_log_that_a_kill_left_due_has_the_dead_ranks_loss`.
