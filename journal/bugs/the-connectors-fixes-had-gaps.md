# The connectors' fixes had gaps

State: fixed, but for what the end says.

A model found these, testing from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| With a `break` at the top of Accelerate's loop, a signal in an evaluation lost even a registered best loss | the checkpoint was from after the evaluation, and its variables from before | they are noted as the epoch is closed |
| With a budget, an epoch that `islice` limits trained all of its batches again after a resume | its past batches were not given, so the count began at the checkpoint | once a script has cut an epoch short, the checkpoint's epoch is given again |
| A scheduler that was only registered was refused at another batch, though it had no length to fit | the job could not pace it | each of the script's steps then makes as many as the update stands for |
| If one rank ended alone, the others hung in a group of the script's own | only the default group's collectives were counted | those of every group of all ranks are |
| DPO as a new stage had a reference model from before the first stage | the check for stale copies did not see it | it does, and refuses |
| Under Lightning, a validation failed at every launch if the first epoch's figure was NaN | that figure was deleted, as there was no earlier one | it stays, and early stopping passes over it there |

Cost: such a resume repeats one epoch's forward passes. A job that wants the old weights as its reference cannot be a stage. The time was not measured.

In the first epoch that is cut short, nothing has shown the limit yet, and a relaunch trained 14 steps for 12. It now looks for one: an `islice` or a `zip` with a range that is reading the loader, or a `break` by `enumerate`'s index or by a counter that each epoch sets anew. A loop that runs once under a budget of steps is left alone, as that budget ends it.

Still open, with a test that is expected to fail: any other limit in that first epoch, such as `takewhile`. Giving every job its batches again would break the promise that one with a budget gets none.

Tests: `tests/pytorch/test_accelerate_breaks.py`, `test_one_that_is_only_registered_keeps_its_course`, `test_a_rank_that_exits_alone_does_not_wait_for_one_in_a_collective`, `test_a_stage_refuses_a_reference_model_of_the_weights_before` and `test_nor_does_it_at_a_validation_that_goes_by_the_first_epochs_figure`.
