# A signal in a trainer's evaluation saved nothing

Ids: trainers/4, trainers/5, K6. State: fixed.

Models found these, testing from outside. A relaunch began at the last periodic checkpoint in three cases.

Under Lightning's weight averaging, the model holds the average all through a validation, so the job rightly would not save it. Now the job copies the weights and the script's objects before each
evaluation, saves those, and still tests the hash. That serves for a script's own average too. Lightning's checkpoint is made just before each validation, so the one that the next launch repeats counts once.

A signal to one machine stopped only that rank, while the others waited for it in an evaluation's gather, or in a hook's collective call. No Python handler runs in gloo, and a save needs every rank's thread.
Now a signal is passed on to all ranks over a line that each keeps to rank 0. While a trainer's job runs, a wait for a collective polls outside gloo, so the handler interrupts it. All ranks then exit.

An interruption also cut short the hooks that end a step, such as an average's update. These now get half of the grace, as a script's own objects do. One that takes longer is still cut short.

Hugging Face has no hook before an evaluation, so some callbacks swap in `on_step_end`, before that copy. So a copy is also made before the script's `on_step_end` and `on_epoch_end`. If the weights then differ and an evaluation is due,
a save gives that copy and notes that the hook is still to come, and the next launch calls it. That costs a copy of the trained weights in each step of a script with such a hook.

Cost: a wait in the process group is up to 5% longer, and at most 20 ms. Each evaluation holds one more copy of the trained weights, the buffers and the script's objects, and of the state of an optimizer that is not PyTorch's. That was not measured.

Tests: `tests/pytorch/test_trainer_exits.py`; `test_a_rank_that_waits_in_the_process_group_gets_anothers_signal`; and seeds 6 to 11 of `test_hooks_see_what_the_stock_trainer_shows`.
