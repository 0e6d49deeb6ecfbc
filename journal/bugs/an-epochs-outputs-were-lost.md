# A relaunch ended an epoch with none of its outputs

State: fixed, for outputs that fit.

A model found it from outside. Lightning's manual has a module gather its steps' outputs in a list, for `on_train_epoch_end`. After a signal in the validation, each relaunch called that hook with an empty list, and crashed.

Leaving the hook out was rejected, as it may change a rate or the weights. So was catching its error, which leaves it half run. Doing the last step again would lose a step, and give a mean of one.

Each rank now saves the lists of its module and callbacks that were empty as the epoch began, up to 256 KiB. A relaunch in mid-epoch gets them too, so the epoch's figure is that of an unbroken run, which stock's is not.
What the epoch's end leaves in a list is taken out again, so that a history starts afresh, as any other attribute does.

Of larger outputs only the latest come back, and after a resize or a death a rank may get another's. The log says so. If not even one fits, or the checkpoint is of 0.5.1, the hook gets an empty list, and its error says how to allow for that.

Cost: a shallow copy of those lists in each step. It was not measured.

Tests: `tests/pytorch/test_step_outputs.py`.
