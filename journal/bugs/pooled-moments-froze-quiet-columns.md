# Pooling a row's second moment stopped its quiet columns from training

Ids: numerics/3, numerics/10. State: fixed.

A model found both, testing from outside. A tabular MLP ended 48 to 71% above DDP, with second moments of its flags 17 to 24 times too large.

A dense layer with idle ReLUs counts as a table. The rise of a row's mean was added evenly to the row, though its loudest column had set that mean.
The rise is now spread by the columns' own sizes, over the rows whose turn it is. A true table's columns are alike, so it is pooled much as before. Scaling the row by itself could not serve a row that this pod has never used.

Real training on two emulated pods at 0.35 bits ends 2.4% below exact training, at three seeds.

The second bug: a pod whose workers share the update told its moments before the step's commit had shown them, so they were a step old, and its weights differed from those of a pod that did not share. It now reads the half that the step has filled.

Cost: one more pass over the pooled rows, which was not measured.

Tests: `test_pooling_rows_leaves_each_column_its_own_scale`, `test_a_shared_update_pools_the_moments_that_a_whole_one_does`.
