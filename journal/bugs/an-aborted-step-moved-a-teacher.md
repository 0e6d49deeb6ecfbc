# An aborted step moved a teacher

Ids: proof/5. State: fixed.

A model found it from outside. Lightning's `on_train_batch_end` moved a frozen teacher, as in BYOL. A signal aborted the next step, which only one rank had begun, and that rank still called the hook.
The ranks' weights then differed, so nothing was saved, and the relaunch began at step 1. Any average of the script's own was also moved once too often.

The batch that finds its step aborted now ends without that hook.

Under accumulation the step's earlier batches have called it already. So where the script has a hook that runs inside a step, the job copies its frozen parameters, its `state` and `shared`,
and the state of the callbacks with such a hook, before each step. A save gives the copies, and an abort puts them back. Frozen parameters that have been seen to move are copied under either trainer, whatever moves them,
as MoCo's forward pass does; they are also held over an epoch's opening hook and an evaluation.

Copying only what has been seen to move would have spared a frozen backbone, but misses a teacher's first move. That remains so only for one that the forward pass moves.

Cost, not measured: such a script holds and makes one more copy of those in each step.

Tests: `test_an_aborted_step_does_not_move_a_teacher` and `test_what_a_steps_earlier_batches_have_moved_counts_once`.
