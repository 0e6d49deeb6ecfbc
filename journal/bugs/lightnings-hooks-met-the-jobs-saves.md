# Lightning's hooks met the job's saves

Ids: hosts/1, hosts/2, hosts/4. State: fixed.

A model found these from outside, against the stock trainer.

A signal from `on_train_epoch_start` until the epoch's first commit saved what that hook had done, and the relaunch called it again. A hook that halves the rate left the weights 0.088 from stock's.
The same held for the weights, buffers, moments and random numbers that it touched, for Hugging Face's `on_epoch_begin`, and for a rate that a step's opening hook writes.

The job now copies its parts before an epoch's hook, and until the next commit a save gives the copies of those that changed. The optimizer's options are noted before each step.
Undoing the hook and calling it again was the other way. It would have counted twice whatever no checkpoint holds, after any aborted step.

The job also calls `on_save_checkpoint` at its start, before each validation and for each save, so a hook that reads a metric raised. Now the checkpoint is made without such a hook, if nothing is lost by that:
at step 0, or if the script has no `on_load_checkpoint`. Otherwise the error names the hook.

An exception on all ranks in a hook that ends a step or an epoch [saved nothing](saving-on-every-way-out-saved-too-much.md), as later hooks had missed that step. Now the job copies its parts before `on_step_end`, `on_epoch_end`
and `on_train_epoch_end`. A signal or an exception there saves the copies, and the next launch calls the hook again.

`on_train_batch_end` cannot be called again: it needs each rank's batch and outputs, for which a rank's own part of a checkpoint has no room. 0.4.0 watched it in some steps, and so took a hook that seldom writes for one that never does.
Now [the step is not whole](../whole-steps.md) until the hook returns, or calls `trainer.job.step_done()`.

Cost: an exception there loses the steps since the checkpoint. Not measured: one more copy of the trained weights and optimizer state during an epoch's opening hooks.

Tests: `test_a_hook_that_raises_on_all_ranks_counts_once`, `tests/pytorch/test_trainers_whole_steps.py`, `tests/pytorch/test_holding.py`, `test_a_validation_that_a_crash_left_due_draws_as_in_an_unbroken_run`, and seeds 7 and 10 of `test_hooks_see_what_the_stock_trainer_shows`.
