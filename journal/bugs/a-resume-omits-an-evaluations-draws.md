# A resume omits an evaluation's random draws

Id: session/13. State: open. The manual's examples no longer have it.

A model found it, testing from outside. The script called `step_done()` and evaluated on a stock loader, as the manual did. Opening a loader draws a seed from
the global generator. A signal came in that evaluation, which the relaunch did not repeat. So it had other batches and dropout, and ended 0.034 from an unbroken run.
No row is lost or repeated.

Each fix that was thought through breaks another promise. None was built.

| fix | what it breaks |
| --- | --- |
| Take back all draws after `step_done()`, in unbroken runs too | such a job no longer equals the stock script, with no fault at all |
| Save the generators as they are at the signal | the rest of the evaluation may draw more, or put them back. Two scripts can be alike up to the signal and differ after it, so no saved state serves both. A script that isolates its draws would become wrong |
| Save nothing if the generators have moved | every such signal costs the steps since the last checkpoint |

The manual now evaluates inside `torch.random.fork_rng()`, with which the relaunch is exact.

Tests: in `tests/pytorch/test_aborted_writes.py`, `evaluating` passes, and `drawing_in_the_evaluation` is expected to fail.
