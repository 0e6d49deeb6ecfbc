# A relaunch lost Lightning's running metrics

Ids: recipes/4. State: fixed.

A model found it from outside. After a signal in mid-epoch, a loss logged with `on_epoch=True` covered only the rest of that epoch, so `ReduceLROnPlateau` took the rate another way than in an unbroken run.

Lightning's own checkpoint holds neither those sums nor the state of a `torchmetrics` metric. Each rank now saves both, as they were before the step or validation under way. An aborted step is taken out of them too.

Cost: they are copied before each step, which was not measured. Metrics that keep every prediction are saved up to 128 KiB a rank, and the relaunch names those left out. So it does for one that keeps what no checkpoint can hold.

Tests: `test_an_epochs_metrics_cover_the_launch_before` and those after it.
