# A stash was deleted while it was the only copy

Ids: record2/1, record2/3, judge2/1. State: fixed.

A model found these as a tester.

- A rank whose link was down for 7 s during a signal's save stashed its own `state`. The others saved that step without it. It came back, heard "saved", and deleted the stash, so the relaunch gave it `state` that was 22 to 37 steps old.
  A rank now drops its stash only after a save by the whole crew, and one that finds its step saved without it stashes its part.
- A job that had resumed from a stash diverged, and went back to its copy in memory. That deleted the stash, and the controller would have refused it as older than the return. After a kill of all workers the job began at step 1, not 42.
  The stash now stays, and is taken up if the job's present path descends from it.

Going back to a checkpoint, rather than a copy, still deletes a later stash, as the job has given up those steps.

A relaunch from that same step's checkpoint still dropped the stash as it opened. If it then ended unsaved, that rank's `state` went back from step 92 to 46, in three runs of three (judge2/1).
Now [no checkpoint is acknowledged without every rank's part](../rank-state.md), so no checkpoint depends on a stash.

Cost: if one rank is cut off from a save, all stash the step, and the store does not get it.

Tests: `test_nor_if_a_rank_is_cut_off_from_the_save`, `test_nor_if_the_relaunch_then_dies_before_its_first_step`, `test_a_stash_outlasts_going_back_to_a_copy_of_a_later_step`.
