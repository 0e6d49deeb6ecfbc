# A death in a mirrored job made small metrics NaN

Ids: clients/8. State: fixed.

A model found it from outside. Under Lightning with `mirror=True`, one death made the epoch's accuracy and loss NaN, and a `MaxMetric` of the best validation for the rest of the run.

The lead's pod runs ahead, so it saved steps that the dead rank never ended, and there was no backup of the saved step. Every metric was then given up. But that pod has made the dead rank's passes. It now keeps what its replicas would have added in the last four steps, and a relaunch adds that to the older backup.

The first attempt kept one step, and failed the test, as the lead was two ahead. A sum that a hook other than `training_step` adds to in those steps still gives NaN, as no replica runs such a hook. It costs a copy of each metric's small sums for each replica.

Test: the mirrored case of `test_each_ranks_sums_count_once` in `tests/pytorch/test_incomplete_metrics.py`.
