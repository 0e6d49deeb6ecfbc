# One fault soon after a write to the weights lost all unsaved steps

**Ids:** workers/5. **State:** fixed. A model found it.

**How it showed.** Two workers pruned alike. One was killed in the second step after that, and the other went back to step 1. A signal there left no stash.

**Cause.** A vote carries the hash from before the script's write, so nothing showed that a lone survivor's weights were the job's.
The test then found a second cause: streaming pods that had been written to were never let settle in a new generation, whose opening would have compared them.

**Fix.** Each tally carries some digits of the hash after the write (`torch/engines/matching.py`). If they agree, the step needs no second holder.
Voting with that hash was considered. It would fail a script whose ranks perturb their weights and restore them inside the update.
Pods that wait to unite are no longer compared at an opening, just as they are not in a step, so they settle as usual.

**Cost.** 32 bytes in each vote, and one more hash in a streamed step that follows a write. The time was not measured.

**Tests.** `test_a_kill_just_after_all_have_written_alike_costs_no_step`.
