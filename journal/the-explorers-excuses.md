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
| P3 | With `mirror=True`, the lead's pod may train on alone, and another side that is given a generation first wins. |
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

Four were wider than those words, and are narrowed.

| excuse | the docs say | now |
| --- | --- | --- |
| A hung pod counted as a paused one | A hung script is set aside "after 20 s and ten times the usual micro-batches' time" | It must also have hung for 20 s. That showed [a bug](bugs/a-micro-batch-was-taken-for-hung-early.md) |
| "In time" was half of the grace | A step is only stashed "if the store refuses it or cannot be reached in time, or if no whole checkpoint can be made in time" | Those faults must also leave no gap of 5 s, plus a slow store's time for three shards; or keep a put of the grace's first half from the store until its end |
| A script's own error excused its rank's step | A rank that leaves "first saves its last step, if that is whole" | Removed. The toy still raises only inside a step |
| Any step that was to have a bad batch | No step is saved whose loss was not finite | Only one that really had such a loss, and only beside another fault |

Two readings remain the judges' own. The docs give no figure for "in time". And they say what a pod's last worker costs if it is killed, paused or cut off, but not if it is set aside as hung.

Half of the `--patient` schedules have evaluations that only a rank's own signal can interrupt. No random schedule below failed for that, though [four stories do](bugs/one-ranks-signal-left-only-a-stash.md).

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

### From seed 7300000

The 2,000 seeds had the options above, in the same shares. **Seven failed** before those four excuses were narrowed, eight after, and seven at d77c5da5. Seeds 7300800 to 7301999 also ran once with no option, and four failed.
A model traced each. All that are not marked otherwise are expected failures.

| seed | what happens |
| --- | --- |
| 7301236, `--patient` | **Fixed.** [The job stood still for ever](bugs/a-sleepers-save-waited-for-itself.md). |
| 7301673 | **Fixed.** [It went back after a hang of 11 s](bugs/a-micro-batch-was-taken-for-hung-early.md). |
| 7300193; 7301801, `--grows` | Only a stash. A lead lacks a streaming pod, and lets its workers go 1 s or 11 s early. The store or the controller is away for longer than the grace, so waiting would have saved nothing. |
| 7300538 | Only a stash. A slow store meets two kills, one of them for an earlier signal's grace. |
| 7301291 | Only a stash. Two of three workers are killed, the next generation waits 7 s, and the controller is then cut off. |
| 7301135, `--patient` | Only a stash. A pod is cut off for 11 s, its worker is started again, and the generation waits 8 s. The puts begin 0.7 s before the end. |
| 7301814, `--grows` | Only a stash. One put takes 23.8 s. |
| 27, with three workers, splits and signals | Only a stash. One pod's grace ends as the last cut heals, and its stash is joined 0.2 s before the other's ends. |
| 7301006, `--patient` | A failed job's worker stays in its evaluation for 150 s, and the new rank 0 runs out of patience meanwhile. No step is lost. |
| 7301355 | After a dozen relaunches, an old process with an undone trial's steps and the new launch wait for each other, until the old one's patience ends. No step is lost. |
| 7301276, `--patient` | No test. Long evaluations take the job past the explorer's 600 s. |
| 7301741 | No test. The job goes back without a pod that was cut off for long enough. The judge misses that, as the pod's last worker had only fetched the step. It was left strict. |

The stashes have no one cause: each fault begins a save anew, or delays it. Nothing was changed for them. A shorter wait before a generation would help two, and would risk two groups that send at one grant.
