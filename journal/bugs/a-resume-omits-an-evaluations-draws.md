# A resume omits an evaluation's random draws

Id: session/13. State: fixed for a script that passes `evaluate`, by [saving only at a step's boundary](../saving-at-boundaries.md). The fixes and tests below are those of 0.5.1, which it replaced. Draws after `step_done()` are omitted if the script outlasts the save's wait.

A model found it, testing from outside. The script called `step_done()` and evaluated on a stock loader, as the manual did. Opening a loader draws a seed from
the global generator. A signal came in that evaluation, which the relaunch did not repeat. So it had other batches and dropout, and ended 0.034 from an unbroken run.
No row is lost or repeated.

Each whole fix that was thought through breaks another promise.

| fix | what it breaks |
| --- | --- |
| Take back all draws after `step_done()`, in unbroken runs too | such a job no longer equals the stock script, with no fault at all |
| Save the generators as they are at the signal | the rest of the evaluation may draw more, or put them back. Two scripts can be alike up to the signal and differ after it, so no saved state serves both. A script that isolates its draws would become wrong |
| Save nothing if the generators have moved | every such signal costs the steps since the last checkpoint |

The second was built, with a test for isolation (`torch/lasting_draws.py`). A script can put a generator back only from a copy of its state, so the save searches the process for such copies. It also draws four million numbers on from the state at `step_done()`, or else at the commit.
Of the copies and the present state, it saves the one that comes first among those. With none there, as after a seed, it saves what it did before. So a relaunch is exact if the evaluation has made its draws, as one that opens a single loader has, or if it isolates them.
The first version knew only a copy of the very state at `step_done()`. A model found that one draw before a seeded `fork_rng` then had that seed saved on all ranks.
A copy that is held only as pickled bytes is not recognised.

What is left: draws that were still to come, as from a second loader. Only running the evaluation can show those. A relaunch could repeat it by handing the script a mock of its last step, but would then repeat a `break` there too. A trainer's own evaluation is not affected, as its relaunch repeats that.

Cost, measured once on one core: reading the generators takes 11 µs at each commit. The search takes 0.8 s with Transformers and Lightning imported, and only if a generator has moved. After 3 s it gives up.

Tests: `tests/pytorch/test_lasting_draws.py`. In `test_aborted_writes.py`, `evaluating` and `drawing_in_the_evaluation` pass, and `drawing_after_the_signal` is expected to fail.
