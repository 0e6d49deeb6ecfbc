# A live rank was left a step behind, after a fixed few seconds

Ids: mirror/2, mirror/7, twins/3. State: fixed, but for a wait of over half the grace.

A model found three faces of it from outside:

- A signal saved nothing if a mirroring pod was busy for 6 s, while the lead's pod waited for it in a collective.
- After a `break`, such a pod never got the last step, and never ended.
- With no option, a signal that killed one pod's twins left that pod waiting for the other's sum. It was left out of the save, and the relaunch drew other random numbers.

**Cause.** When a generation ended, a rank had 1 s to apply the last step, 2.5 s if it mirrored, or two usual steps if it had twins. It then gave the step up.
A summed step of one trip had the same gap on a slow link, as one pod may have the other's gradient well before it has sent its own.

**Fix.** After that first second each worker *pauses*: it begins no update until the vote tree has told it the furthest step that any has begun to apply. All then go exactly that far.
If none is ahead, they leave at once, so a slow step that nobody has applied holds up no save. If one is, only these end the wait:

| what | when |
| --- | --- |
| a link goes down | at once |
| a signalled rank's deadline | after half of the grace. In a job that needs all its ranks, one that lags, or whose script is not done, waits for all the time that the save can spare |
| a rank's own micro-batch hangs | after 20 s, or ten usual steps |

A script that has left its loop with no signal has no deadline, and its grace stands still meanwhile. The workers keep their grant for the wait, since their lead's claim to the last step keeps any other launch from starting.

**What was considered.** To wait for the last step that all have voted for needs no new word, but that step may never commit, and on a slow link every signal would have waited for a whole exchange.
To leave if nobody has applied it yet has a race with the pod that applies it a moment later. The pause closes that.

**Cost.** A signal's save, and its stash, can begin up to half of the grace later. A steady step gains one comparison. `Halted` has one more field, which only workers of one release exchange.

**What is left.** A pod that needs over half of the grace is still left out, and then draws other numbers. If it is busy for the whole grace while the lead's pod waits for it in a collective, no script holds a whole step.

Tests: `tests/lab/explorer/test_live_ranks.py`.
