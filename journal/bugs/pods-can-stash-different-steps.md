# Pods can stash different steps

Ids: none. State: fixed; for a job with `state`, not if the cut begins within a round trip of a step's end and lasts for three fifths of the grace.

A model found it with the explorer, at seed 4400283, and another in live training. A one-way cut leaves one streaming pod a step ahead of the other. All workers then get a signal before the cut heals, and each pod stashes the step that it holds.
A relaunch needed the same step from every pod, so it went back to the checkpoint. So it did if only some pods had finished a settling. No acknowledged checkpoint was lost.

The pod that is behind has always taken the step, as no pod lands one without all votes. So after its stash it now writes one more file: its optimizer and distance with that update, and its own pieces that were to land.
A relaunch gives it the state of the pod that is ahead. It then loads its own optimizer, and adds its distance less those pieces to the agreed weights. After a missed settling it needs only its optimizer.
With Adam that file is three quarters of the stash's size. It goes last, so it delays no stash. Labels and the other files are as before, so earlier releases' stashes still open.

| other option | why not |
| --- | --- |
| the pod that is ahead goes back a step | its optimizer and its script's objects have moved on |
| the other pod lands the step from stashed pieces, as in a running job | a landing is part of the script's `commit`, and a new launch is in none |

In 400 simulated runs, each with a cut and a signal to all, 203 went back with the catching up switched off, and none with it.

The first version took a stash with `shares` for unsettled. A pod that has settled and then updated has those too, and one explored schedule in 200 went back for that.
It also refused a lagging stash of a summed step, which a pod leaves if the cut comes in the first streamed one.

A pod used to stash nothing if it had no unsaved step, so the one step by which another was ahead was done again. It now also stashes if it has only sent its part of the next.

A rank's `state` of the later step exists only where the script has seen that step end, so such a job cannot catch up. Its ranks now wait for each other before they apply a step (`worker/core/barrier.py`).
Before, any cut between the quickest pod's vote and the slowest's parted them, and so did every one-way cut. The barrier has two passes, so that a one-way cut too must fall within them.

| simulated, two pods of two | went back, of 120 cuts with a signal | a step, with up to 50 ms on every link |
| --- | --- | --- |
| summed in one trip | 88, now 0 | 0.39 s, now 0.54 |
| summed in two | 42, now 0 | 0.43 s, now 0.58 |
| streamed | 93, now 0 | 0.43 s, now 0.58 |

The last message of the barrier can still be lost. A rank then gave its step up 10 s after it halted, even if the cut healed in time for a save. It also waited those 10 s for ranks that had already left (`--patient --rank-state` seed 12, with only hangs and signals).
The lead now repeats its roll call with the latest step that any answer holds. A rank that lacks that step applies it, and any other leaves at once. One in the barrier's last pass waits for this word for a minute, or until three fifths of its grace are gone, which is when it stashed before.
Of 48 simulated cuts at a step's end that healed 6 to 14 s after a signal, 24 sent the job back, and now none does. This was not tried live.

A cut that lasts longer still does. These would close that gap, and were thought through but not built:

| option | why not |
| --- | --- |
| each rank keeps the step before whole | it copies and hashes all `state` in every step, and a streaming pod's weights and optimizer too |
| the lagging ranks take the step again alone, in the relaunch | a script with a collective in its step would hang at every launch |
| a rank in doubt stashes, applies the step, and stashes again | a stash aborts the script's `commit`, so the step can no longer be applied |

The manual of 0.4.0 promised that a step is only stashed if the store is at fault. That cannot hold now, as 0.4.0 kept the promise by saving without a silent pod's or rank's state. In simulation, with one of four workers
away and its pod's other worker there, a step was acknowledged within 4.4 s of the signal after a pause or cut, and within 22 s after a hang.

Tests: `tests/pytorch/test_lagging_stashes.py` and `test_a_signal_in_a_one_way_cut_costs_no_step`. For `state`, `tests/lab/explorer/test_lone_steps.py`, where one is expected to fail.

## A missed verdict on going back

A model found it with the explorer's `--rank-state` seed 9200079. A job with `state` went back to its copy, and a signal came before one rank had heard that opening commit.
The others had dropped their copies, and that rank offered only its own, so the job went back to its checkpoint. Streaming pods already counted such an opening, and now a rank with `state` does.
Test: `test_a_rank_with_state_that_missed_the_verdict_on_going_back_still_holds_the_copy`.
