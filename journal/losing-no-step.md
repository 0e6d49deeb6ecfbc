# Losing no step on the way out

**Problem.** A signal saved the last step only if all went well. With the store slow or full, or no leader, up to 432 steps
were lost without a word. A signal in a trial lost 400, and a second launch 562. Streaming added two costs: a settling before
the save, and a whole state over the spine for a pod that was one landing behind.

## Choices

Weighed by reasoning; only the first of each row was built.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| where a late save waits | a whole state on each machine, whose workers share the writing | a part on each worker, as the copy in memory is: one killed rank, or one new machine, spoils it |
| when it is written | after a fifth of the grace, or when the store refuses | at once: every signal would pack the state twice |
| who chooses it | the ledger, by the rule for any state that workers hold | the workers alone could go behind a checkpoint |
| a signal in a trial | save the last step, unless an undo is already saved | the copy from before it loses the whole trial, for a harm that the tuner has not seen |
| a second launch | the first saves its next commit, as for a signal | three more steps to vouch for it would themselves be lost |
| settling on a slow link | skipped, by the last measured rate | fewer bits: a settling drops what it does not send, so below about 2 bits one pod's own weights should be nearer the mean. A deadline could leave one pod settled and one not |
| a pod one landing behind | lands it in the next generation, from pieces that come by the relay | saving without that pod fails if it has the lead or the store, and does not help a job that trains on |
| a worker that wakes | asks its lead, which asks the crew if it slept too | aborting the round costs a whole exchange whenever a script holds the interpreter's lock for 2.4 s |
| a replacement | the others still stand still | see [what a lost worker costs](ending-a-generation.md). The pause is in [the figures](../docs/figures.md#lost-and-slow-workers) |

The price of the fourth and fifth rows is that no later step vouches for such a checkpoint. The explorer counts the runs
in which one held weights that had just gone bad: 15 of 3,000.

## What each change gains (simulated)

| change | before | after |
| --- | --- | --- |
| rank 0's ports are tried at once | with rank 0 cut off for 15 s, no step until it was back | under 8 s |
| landing late: 250 streaming schedules with 485 lost workers | 8 workers in 4 schedules took another pod's whole state | none |
| too few to train wait 10 s before they save, unless the rest are too few as well | a lone worker took the generation from the rest | the rest train on |
| a checkpoint names the generation that took its step | a side that was one step ahead lost that step | it goes on from it |
| a side that cannot finish its round sends 4 kB/s | 3 of 2,000 schedules passed their grant | none of the same |

Importing `ml_dtypes` took 0.8 to 1.3 s of every start, live, and is now put off until a rung needs it.

## Wrong guesses

- The explorer refused a connection to a paused or cut-off machine at once, so it could not see what eight ports cost.
- A stash that was looked for only at the start was missed by a launch that began while the last was still ending.
- A worker that had no step yet when its save fell due never looked again.
- Followers learned that the crew was short only from answers to their pings. In a one-way partition they get none, but hear
  the lead's own pings, and so thought all was well.
- A lead that gave way reported its checkpoint once more, after the trial in it had been undone.
- A second launch that began while the first was saving deleted its stash. It [now waits](counting-once.md).
- `minutely` ran the calm job first. On a shared machine it gave 1.73 for a run that stood still for 19% of its time.
