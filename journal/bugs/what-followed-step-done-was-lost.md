# What a script noted after `step_done()` was lost at a resume

State: fixed for a script that passes `evaluate`, by [saving only at a step's boundary](../saving-at-boundaries.md). The fixes and tests below are those of 0.5.1, which it replaced. What follows `step_done()` is still lost if it outlasts the save's wait. A model found it, testing from outside.

A job with `state` called `step_done()`, evaluated, and then updated a best loss in `shared`. Of 18 placings of a signal, with real processes, three lost an update that 0.5.0 kept.
In each, one rank got the signal, and the other evaluated for 17 s. After half of the grace, the save [borrowed](one-ranks-signal-left-only-a-stash.md) that rank's copy. 0.5.0 waited for the whole grace, and then left only a stash.

A summed job with `state` and up to 100 MB to save now waits for such a script for three quarters of the grace, but leaves the save 6 s (`worker/recovery/haste.py`). Cost: that save has 6 s, not 12.

Any save of the copy still lacks what follows it, as docs/steps.md warns. Ranks that had finished the evaluation save their later `state`, so the ranks' may then differ. 0.5.0 did both to a rank with a signal of its own, after 3 s.

| option | why not |
| --- | --- |
| wait for the whole grace | nobody knows whether the evaluation will end in it, and if not, the step is only stashed |
| take all ranks back to their copies | that loses the update of every rank that has finished, which 0.5.0 kept |
| save the step again once the evaluation ends | the signalled rank has gone by then, and its `state` with it |

Test: `test_what_follows_step_done_is_saved` in tests/pytorch/test_borrowed_scripts.py. Its first case failed before, and its second is expected to.
