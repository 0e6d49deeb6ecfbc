# A relaunch forgot what the trainer had due

Ids: trainers/6, trainers/15. State: fixed.

A model found both, testing from outside. After a signal in a slow `on_train_batch_end`, Lightning's relaunch left out the validation that was due, and a plateau scheduler acted on the old metric. A validation now counts as pending from the commit on.

A run that early stopping had ended trained on at the next launch: under Lightning if a threshold ended it in epoch 0, and under Hugging Face if the deciding evaluation was interrupted. Lightning's thresholds are now held against the saved metric,
and Hugging Face's repeated evaluation is heeded.

Tests: `test_a_validation_that_was_due_after_an_interrupted_hook_is_made`, `test_a_run_that_a_threshold_ended_in_its_first_epoch_stays_ended`, `test_an_interrupted_evaluation_that_uses_up_the_patience_ends_the_run`.
