# Lightning's hooks met the job's saves

Ids: hosts/1, hosts/2, hosts/4. State: partly fixed.

A model found these from outside, against the stock trainer.

Fixed, before any release: the job now makes Lightning's checkpoint before each validation, which crashed an `on_save_checkpoint` that reads that validation's result. If the hook raises there, the job does without that copy.

Open: a signal from `on_train_epoch_start` until the epoch's first commit saves what that hook did to the optimizer, and the relaunch calls it again. A hook that halves the rate left the weights 0.088 from stock's. The optimizer would have to be saved as it was before the hook.
And the job notes its start before the first step, which calls `on_save_checkpoint`, so a hook that reads a metric there raises. Neither was attempted, for lack of time.

Tests: the three that follow `test_it_ends_as_the_stock_trainer` in `tests/pytorch/test_lightning_like_stock.py`, of which two are expected to fail.
