# A relaunch lost or repeated a validation

Ids: scripts/1, scripts/6. State: fixed.

A model found both from outside.

With `ckpt_path="last"` or `resume_from_checkpoint`, a file of the same step outranked the cluster's checkpoint, though it was from before that step's validation or its epoch's end. A plateau's cut was lost, and so was an evaluation.
The file now counts only at the step where the script stopped the job. At any other, the cluster's is at least as new.

Under Lightning, a save in a validation between two micro-batches noted that validation as due, and the relaunch also did the whole step again. Early stopping counted it twice. The checkpoint from before it now holds until the step is committed.

Cost: none.

Tests: `test_the_scripts_own_checkpoint_of_that_step_does_not_undo_an_epochs_end` and `test_a_validation_between_micro_batches_counts_once`.
