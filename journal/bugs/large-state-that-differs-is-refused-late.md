# Large `state` that differs by rank is refused late

Ids: K9. State: partly fixed.

A model found it, reading the journal. Ranks compared such state after steps 1 and 16, and then only at a save, which failed the job.

They now compare it after steps 1, 2, 4, 8 and so on. The remedy that the error names also works now: an object that was saved in `state` loads into `shared`.

A check's refusal lost the steps since the last checkpoint, as it was raised in the middle of an update. It is now raised before the next step, and the job saves first, with one rank's copy. A relaunch goes on from there
with either remedy, and is refused at once with none. A refusal by a save lost no step on two workers: the lead fails, and the other saves.

Open: the refusal still comes only at the next check or save. Comparing at every step was built and run: with 100 MB of `state`, such as an average, a small model's step went from 10 to 30 ms. It was not kept, as a late refusal costs no step.
Saving every rank's copy was not built: the lead would have to hold them all, and each must fit in a message.

Tests: `test_large_state_that_differs_by_rank_is_refused_by_the_first_save_but_can_be_exported`, `test_such_a_refusal_costs_no_step_and_stands_until_the_script_is_mended`; and the last of `tests/pytorch/test_own_state.py`, which is expected to fail.
