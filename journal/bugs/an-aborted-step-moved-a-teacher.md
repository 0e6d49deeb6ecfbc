# An aborted step moved a teacher

Ids: proof/5. State: fixed.

A model found it from outside. Lightning's `on_train_batch_end` moved a frozen teacher, as in BYOL. A signal aborted the next step, which only one rank had begun, and that rank still called the hook.
The ranks' weights then differed, so nothing was saved, and the relaunch began at step 1. Any average of the script's own was also moved once too often.

The batch that finds its step aborted now ends without that hook.

Under accumulation the step's earlier batches have called it already. So once frozen parameters have been seen to move, the job copies them before each step, under either trainer and whatever moves them. It also copies `state`, `shared` and the state of the script's own callbacks.
0.4.0 did so only if a hook ran inside steps, and so missed `training_step`. A save gives the copies, and an abort puts them back.

A teacher's very first move was still not taken back: after a kill, the relaunch ended 0.005 from stock. Copying all frozen parameters in each step was built, and undone: with a backbone of 200 MB, a step went from 58 to 284 ms.
Now they are copied once, and that copy serves for the step or the epoch's opening in which they first move. That relaunch then equalled stock.

That copy is made if they exceed the trained ones by at most 256 MiB. With none, a first move in an aborted step fails the launch, and is not saved.
Writes to trained parameters and moments inside a summed step also counted twice. They are now found, and copied from then on; an abort of the first fails the launch too. [The costs](../whole-steps.md) are measured.
A streamed step's are left to the pod, which keeps them and stops streaming.

Cost: that one copy, for any trainer's model with frozen parameters; its time did not show in 200 steps. Not measured: a script whose teacher moves holds and makes one more copy in each step.

Tests: `test_an_aborted_step_does_not_move_a_teacher` and `test_what_a_steps_earlier_batches_have_moved_counts_once`. For the first move, `test_a_save_leaves_out_a_teachers_very_first_move` and `test_a_teachers_very_first_move_is_taken_back_too`; with no room, `test_a_first_move_with_no_copy_fails_the_launch_if_its_step_is_aborted` and the two after it.
