# Pods can stash different steps

Ids: none. State: open.

A model found it with the explorer, at seed 4400283, and another in live training. A one-way cut leaves one streaming pod a step ahead of the other. All workers then get a signal before the cut heals, and each pod stashes the step that it holds.
A relaunch needs the same step from every pod, so it goes back to the checkpoint, and names the steps that it gives up. No acknowledged checkpoint is lost.

A fix needs the pod that is ahead to stash the step's pieces too, and the other its unlanded update. That was not built.

Expected to fail: `test_pods_that_are_cut_apart_and_signalled_leave_a_step_to_resume_from`.
