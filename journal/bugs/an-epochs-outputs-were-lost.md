# A relaunch ended an epoch with none of its outputs

State: fixed, for outputs that fit.

A model found it from outside. Lightning's manual has a module gather its steps' outputs in a list, for `on_train_epoch_end`. After a signal in the validation, each relaunch called that hook with an empty list, and crashed.

Leaving the hook out was rejected, as it may change a rate or the weights. So was catching its error, which leaves it half run. Doing the last step again would lose a step, and give a mean of one.

Each rank now saves the lists of its module and callbacks that were empty as the epoch began, up to 256 KiB. A relaunch in mid-epoch gets them too, so the epoch's figure is that of an unbroken run, which stock's is not.
What the epoch's end leaves in a list is taken out again, so that a history starts afresh, as any other attribute does.

At first, of larger outputs only the latest came back, and after a resize or a death a rank got another's: an epoch's mean was 0.019 off. Now every rank gets all of its own, or all begin empty, as under stock, and the log says so.
A hook that fails on an empty list is told how to allow for that. Refusing the relaunch was rejected, as every kill would then stop a job for a figure that stock does not keep. So was deleting the saved lists, which would bring back the crash after every signal in a validation.

Stock leaves the hook out if no step of the epoch is left. To do that unasked would turn a loud stop into a silent difference, so it takes `keep=["step"]`, which the error names.

A running job that went back to a checkpoint kept its later outputs, and so counted those steps twice. Its lists now go back with it.

Cost: a shallow copy of those lists in each step. It was not measured.

Tests: `tests/pytorch/test_step_outputs.py`.
