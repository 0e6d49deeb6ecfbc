# An aborted step moved a teacher

Ids: proof/5. State: partly fixed.

A model found it from outside. Lightning's `on_train_batch_end` moved a frozen teacher, as in BYOL. A signal aborted the next step, which only one rank had begun, and that rank still called the hook.
The ranks' weights then differed, so nothing was saved, and the relaunch began at step 1. Any average of the script's own was also moved once too often.

The batch that finds its step aborted now ends without that hook.

Open: under accumulation, the step's earlier batches have called it already. To take that back, the job would have to copy all frozen weights before each step; that was not built.
A hook that acts only when `global_step` has moved is safe.

Test: `test_an_aborted_step_does_not_move_a_teacher`, which is expected to fail with accumulation.
