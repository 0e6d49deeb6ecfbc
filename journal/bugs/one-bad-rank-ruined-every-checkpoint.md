# One bad rank ruined every checkpoint

Ids: faults/4. State: fixed.

A model found it: one rank's finite garbage ruined the weights and all kept checkpoints, and the job read `finished`. Nothing compared the ranks' gradients.

Such a rank is now named and ends the job, and no step is saved while one is suspected. [The journal](../gradient-outliers.md) has the rule and its limits.

Cost: seven numbers in each vote. A save waits three steps after an outlier.

Tests: `tests/worker/test_outliers.py` and `tests/pytorch/test_outlying_rank.py`.
