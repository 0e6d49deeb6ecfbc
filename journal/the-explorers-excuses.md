# The explorer's excuses

A model that read the judges found that they excused any streaming job which went back within a second of any fault (K16). With checkpoints at most 12 s apart, no schedule met a long wait either.
`--patient` schedules therefore take one only every 600 s. They add evaluations of up to 150 s, and firewalls that reject.

The first attempt to narrow the judges also gave them new excuses. Those are gone again.

## What is gone

| excuse | now |
| --- | --- |
| a fault counts for 3 s after its end, and a wait may be 3 s short | 1 s, and 0.5 s, which is the judge's own sampling |
| a streaming job goes back after any worker's absence | all holders of some pod's part must have been away |
| a generation begins behind a live worker after anybody's silence of 8 s | that worker's own silence, and 120 s within one launch |
| a network that holds up many messages counts as cut | it does not |
| any cut lets a signal's save run out of time | only one from the store or the controller, or as P15 says |
| a stash while a rank that got no signal evaluates | a breach, and [an open bug](bugs/one-ranks-signal-left-only-a-stash.md) with four expected failures |
| a pod that has stashed is started again after the wait; a paused rank with `state` is replaced | breaches |
| pods are split between memory and disk; a stash was later taken up, or lagged | judged |
| any divergence excuses any unsaved step | only weights that have gone bad |
| replaced workers, relaunches, and evictions beside harmless faults | judged |
| a moment's hindrance excuses a stash for the whole grace | before the grace ends, the pod or rank must be away even then. At its end, P15's faults must have taken half of it |
| a kill beside a moment's fault of the store excuses a stash | it does not |
| any pause in the grace excuses anything | only one in its last second. Any other counts for its length |
| a new launch waits 8 s | as long as the steps took, 8 to 120 s |
| a holder is silent while it is cut off from any worker | only while it is paused, or it or its lead is cut off from the controller |
| different pods' absences add up, as do those under 1 s apart | one pod's unbroken absence |

## What stays

The judges name these promises.

| | the promise |
| --- | --- |
| B4, P11 | A job never goes behind an acknowledged checkpoint, even one that then diverges or holds an undone trial. |
| P8 | Checkpoints wait for the controller. |
| P9 | A launch that hears no leader trains on, and the relaunch's steps count. |
| P13 | No step is saved whose loss was not finite. |
| P15 | A step is only stashed if the store refuses it or is out of reach, or a pod or irreplaceable rank is hung, paused or cut off. A hang takes 20 s to find. |
| C25 | A rank that raises saves its last step only if that is whole. |
| W6, W10 | A signal saves, unless the weights have gone bad or nothing can be written in time. |
| W11 | A lost worker costs one step. |
| W13, W21, W22, W23, W26 | Which workers may end with an error. |
| W15 | A job goes back if a rank with `state` is killed. |
| W24 | Silent holders are waited for: 120 s within a launch, and 8 s at least by a new one. |
| W27 | No step vouches for a save on a signal. |
| X28, X29 | A pod's last worker costs the steps since the checkpoint. One that is away is waited for up to 60 s, or half of `checkpoint_every`. |

These are **still wider than those words:**

- X29's wait counts for a hung pod too, which W18 sets aside.
- "In time" is taken to be half of the grace, though most saves need far less.
- A script's own error excuses its rank's unsaved step. The toy raises only inside a step.

A step with a bad batch may also stay unsaved beside any other fault that can end a generation.

## What they found

- [Steps given up without proof](bugs/steps-were-given-up-without-proof.md), [a busy source](bugs/a-states-transfer-began-anew.md), and [a relaunch that ended a signal's save](bugs/a-relaunch-ended-a-signals-save.md).
- A leader that had heard of no step did not wait for a holder whose address was not on file. And one early step that met an evaluation passed for the usual step, so `status` gave no reason for a standstill.
- [Eight waits that were too short](bugs/waits-were-shorter-than-promised.md), and [two relaunches that waited for ranks that were there](bugs/a-relaunch-waited-for-ranks-that-were-there.md).
- In the explorer itself, a rejecting firewall reset no channel if its two directions were cut in one order. It was then only a silent cut.

## The campaigns

The seeds were fixed beforehand, and each ran once. **Five of the 2,000 failed.** The judges were narrowed after this run.

| seeds | options | failed |
| --- | --- | --- |
| 6100000 to 6100799 | none | 6100043, 6100082, 6100222, 6100264 |
| 6100800 to 6101299 | `--patient` | |
| 6101300 to 6101499 | `--patient --rank-state` | |
| 6101500 to 6101699 | `--rank-state` | 6101652 |
| 6101700 to 6101849 | `--grows` | |
| 6101850 to 6101999 | `--machines` | |

[Two lost steps to a new launch](bugs/a-new-launch-began-behind-holders.md), and [two left a stash too soon](bugs/a-lead-gives-up-on-absent-holders-early.md). Those are fixed. These are expected failures:

| seed | what happens |
| --- | --- |
| 6100222 | Fixed. A hang took 20 s to find, and a slow store the rest of the grace. Such a rank is now left out after half of the grace, in whichever call of the opening it hangs. |
| 8812, `--grows` | Flapping links take 10 s of the grace, and a slow store the rest. P15 may allow that stash. |
| 6104014 | A cut-off worker has missed a generation whose lead died, and its grace ends while it waits for that one's steps. A shorter wait would let two sides end each other's saves. |

Seeds 4900392 and 4400283 pass, and so do the four that failed an earlier campaign from 5300000: 5300254, 5300824, 5301245 and 5301893.
While the fixes were made, 1,000 of that campaign's seeds ran again, of which five failed. Seeds 7000 to 8999 ran twice, with four and three failures.
