# A large metric covered part of a resumed epoch

Ids: U5. State: fixed.

A model found it by reading. A `torchmetrics` metric over 128 KiB is [left out of a checkpoint](a-relaunch-lost-the-epochs-metrics.md). The relaunch warned, and then logged the rest of the epoch as if it were the whole.

Such a metric now computes NaN until it is reset, on all ranks and through further relaunches. Logging nothing would not reach a script that calls `compute` itself, and a strict monitor would fail every launch.
NaN alone would stop the run, so early stops and plateau schedulers pass over that epoch's end.

A rank that was still validating when another had ended the epoch also carried its sums into the next. They are now dropped.

Cost: that epoch has no figure, and counts for no patience.

Tests: `tests/pytorch/test_incomplete_metrics.py`.
