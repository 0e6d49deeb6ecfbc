# An aborted step moved a teacher

Ids: proof/5. State: partly fixed.

A model found it from outside. Lightning's `on_train_batch_end` moved a frozen teacher, as in BYOL. A signal aborted the next step, which only one rank had begun, and that rank still called the hook.
The ranks' weights then differed, so nothing was saved, and the relaunch began at step 1. Any average of the script's own was also moved once too often.

The batch that finds its step aborted now ends without that hook.

Under accumulation the step's earlier batches have called it already. So once frozen parameters have been seen to move, the job copies them before each step, under either trainer and whatever moves them. Where the script has a hook that runs
inside a step, it also copies its `state` and `shared`, and the state of the callbacks with such a hook. A save gives the copies, and an abort puts them back.

A teacher's very first move was still not taken back: after a kill, the relaunch ended 0.005 from stock. Copying all frozen parameters in each step was built, and undone: with a backbone of 200 MB, a step went from 58 to 284 ms.
Now they are copied once, and that copy serves for the step or the epoch's opening in which they first move. That relaunch then equalled stock.

Open: the copy has room for as much as is trained, and 256 MiB more, so that a large backbone is not held twice. Tensors with a trained one's shape come first, as a teacher's have. A first move in the rest counts twice if its step is aborted.

Cost: that one copy, for any trainer's model with frozen parameters; its time did not show in 200 steps. Not measured: a script whose teacher moves holds and makes one more copy in each step.

Tests: `test_an_aborted_step_does_not_move_a_teacher` and `test_what_a_steps_earlier_batches_have_moved_counts_once`. For the first move, `test_a_save_leaves_out_a_teachers_very_first_move` and `test_a_teachers_very_first_move_is_taken_back_too`, whose cases with no room are expected to fail.
