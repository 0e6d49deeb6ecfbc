# A signal after a skipped step or an export saved nothing

**Ids:** cluster/5, session/8. **State:** fixed. A model found them.

**After a skipped step,** the lead wanted one more step, while the signal held the script where it was. A script is now not interrupted while the job needs its step.
A skipped step whose losses and weights are finite is no longer in doubt, unless all gradients were bad twice in a row. As after a spike, the job first tries further steps, for a fifth of the grace.
After a loss that was not finite, a further step must still end within the grace, as promise 4 forbids saving that one.

**After an export,** the copy of `step_done()` was gone. `Session.export` now only sets it aside. A new copy would be wrong, as the script may have swapped other weights in.

**Cost.** The copy stays in memory through an export. Nothing was measured.

**Tests.** tests/pytorch/test_kept_steps.py.
