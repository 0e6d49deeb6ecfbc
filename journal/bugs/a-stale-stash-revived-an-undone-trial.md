# A stale stash revived an undone trial

Ids: none. State: fixed.

A model suspected it from the code, and another showed it in the explorer; not on real processes. A rank that was cut off stashed a step of a trial, which the others then undid. If all were killed
before the next checkpoint, the relaunch went on from that stash, as it was later than the checkpoint and descended from it.

The job's record now notes the last generation that went back on purpose. No stash, and no worker's last step, from before it is taken up.

Cost: such a state is passed over even if it is from before the trial, and the job then starts from its checkpoint.

Test: `test_a_stash_does_not_bring_back_a_trial_that_was_undone_since`.
