# A stash was deleted while it was the only copy

Ids: record2/1, record2/3, judge2/1. State: partly fixed.

A model found these as a tester.

- A rank whose link was down for 7 s during a signal's save stashed its own `state`. The others saved that step without it. It came back, heard "saved", and deleted the stash, so the relaunch gave it `state` that was 22 to 37 steps old.
  A rank now drops its stash only after a save by the whole crew, and one that finds its step saved without it stashes its part.
- A job that had resumed from a stash diverged, and went back to its copy in memory. That deleted the stash, and the controller would have refused it as older than the return. After a kill of all workers the job began at step 1, not 42.
  The stash now stays, and is taken up if the job's present path descends from it.

Going back to a checkpoint, rather than a copy, still deletes a later stash, as the job has given up those steps.

Open: a relaunch from that same step's checkpoint drops the stash as it opens. If it then ends before its own first checkpoint, without a save, that rank's `state` goes back: from step 92 to 46, in three runs of three (judge2/1), with a warning.
Dropping only earlier steps' stashes passes the test below, but keeps those of paths that the job has left, and came too late to be tested further. Once, a rank that heard "saved" before its own signal also stashed nothing.

Expected to fail: `test_so_it_does_after_a_relaunch_that_took_no_step`.

Cost: after a save by part of the crew, stashes stay on disk until the next launch.

Tests: `test_so_it_does_if_it_came_back_in_time_to_hear_of_that_save`, `test_a_stash_outlasts_going_back_to_a_copy_of_a_later_step`.
