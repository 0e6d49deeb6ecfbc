# An aborted step moved a teacher

Ids: proof/5. State: partly fixed.

A model found it from outside. Lightning's `on_train_batch_end` moved a frozen teacher, as in BYOL. A signal aborted the next step, which only one rank had begun, and that rank still called the hook.
The ranks' weights then differed, so nothing was saved, and the relaunch began at step 1. Any average of the script's own was also moved once too often.

The batch that finds its step aborted now ends without that hook.

Under accumulation the step's earlier batches have called it already. So once frozen parameters have been seen to move, the job copies them before each step, under either trainer and whatever moves them. Where the script has a hook that runs
inside a step, it also copies its `state` and `shared`, and the state of the callbacks with such a hook. A save gives the copies, and an abort puts them back.

Open: a teacher's very first move is not taken back. Copying all frozen parameters whenever there is such a hook was built, and undone: with a frozen backbone of 200 MB, a step went from 58 to 284 ms, and comparing them with a kept copy was no quicker.

Cost, not measured: such a script holds and makes one more copy of those in each step.

Tests: `test_an_aborted_step_does_not_move_a_teacher` and `test_what_a_steps_earlier_batches_have_moved_counts_once`. `test_a_teachers_very_first_move_is_taken_back_too` is expected to fail.
