# A signal in a trainer's evaluation saved nothing

Ids: trainers/4, trainers/5, K6. State: fixed.

Models found these, testing from outside. A relaunch began at the last periodic checkpoint in three cases.

Under Lightning's weight averaging, the model holds the average all through a validation, so the job rightly would not save it. Now the job has the callback swap back for the save, and
still tests the hash. Lightning's checkpoint is made just before each validation, so the one that the next launch repeats counts once.

A signal to one machine stopped only that rank, while the others waited for it in an evaluation's gather, or in a hook's collective call. No Python handler runs in gloo, and a save needs every rank's thread.
Now a signal is passed on to all ranks through the process group's store. While a trainer's job runs, a wait for a collective polls outside gloo, so the handler interrupts it. All ranks then exit.

An interruption also cut short the hooks that end a step, such as an average's update. These now get half of the grace, as a script's own objects do. One that takes longer is still cut short.

Cost: a wait in the process group is up to 5% longer, and at most 20 ms. Lightning makes one more checkpoint in memory for each validation. An average that a script's own code swaps in still holds the save up.

Tests: `test_a_rank_that_waits_in_the_process_group_gets_anothers_signal`, and seeds 6 to 11 of `test_hooks_see_what_the_stock_trainer_shows`.
