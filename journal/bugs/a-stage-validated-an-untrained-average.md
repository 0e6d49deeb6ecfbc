# In a stage, Lightning's average validated untrained weights

Ids: clients2/8. State: fixed.

A model found it from outside: with `update_starting_at_step`, `val_loss` was 4.155 for 0.012 until the average began.

The callback copies the model in `setup`, and overwrites that only at its first update. The copy is now made again once the stage's weights have arrived. `ModelPruning` had the same fault, in the weights that a lottery ticket goes back to.

Test: `test_lightnings_own_callbacks_copy_a_stages_weights` in `tests/pytorch/test_own_checkpoints.py`.
