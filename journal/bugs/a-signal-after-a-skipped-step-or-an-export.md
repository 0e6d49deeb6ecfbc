# A signal after a skipped step or an export saved nothing

**Ids:** cluster/5, session/8. **State:** open, with a part of each fix in place. A model found them.

**After a skipped step,** the lead wanted one more step, while the signal held the script where it was. A script is now not interrupted while the job needs its step. The cost was not measured.
A skipped step with a finite loss is still in doubt, so it is lost if no step follows within the grace. `Learner._ends_sound` should accept it.

**After an export,** the copy of `step_done()` is gone. `Session.export` should use `Holding.set_aside` in place of dropping it. A new copy would be wrong, as the script may have swapped other weights in.

**Tests.** None yet.
