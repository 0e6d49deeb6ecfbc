# Under Accelerate, a relaunch lost the batch's number and the model's mode

Id: C3. State: fixed, but for what the end says.

A model found these, testing from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| With a budget, a rate from `epoch + j / len(loader)` went back to its epoch's start: 0.00625 for 0.00458 | no past batch was given, so `enumerate` began at 0 | the checkpoint's epoch is given again if the loop's text leads such a count to a group's `"lr"`, to `backward`, or to a function that is named for a rate or a schedule |
| A model that began in eval mode trained with no dropout | its `train()` followed an evaluation, which catching up skips | a checkpoint holds each module's mode, unless the script now begins in other modes |

Cost: such a resume repeats one epoch's forward passes. The modes are read at each backward pass. Neither was measured.

Still open, with a test that is expected to fail: a count that bears on the training in another way, as inside the model, through `lr_scheduler.update` (2.5e-3 from stock) or by a `break` at a remainder (7e-2). [Giving every job its batches again](the-connectors-fixes-had-gaps.md) would break a promise.

The first rules also fired on a `break` that was no limit, a list named `lr_history` and a mean loss, and missed a bar that is made before the loop. Those are fixed. They still fire on a warm-up that is over, so that a script's own save in mid-epoch is refused until it is skipped while catching up. No fix for that was tried; its test is expected to fail.

Tests: `tests/pytorch/test_accelerate_breaks.py`.

In 0.6.0 [no relaunch replays its past](../accelerate-resumes.md), which replaces those of the fixes above that rest on a replay.
