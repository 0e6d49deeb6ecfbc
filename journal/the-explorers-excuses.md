# The explorer's excuses

A model that read the judges found that they excused any streaming job which went back within a second of any fault (K16). With checkpoints at most 12 s apart, no schedule met a long wait either.

## What is gone

| excuse | now |
| --- | --- |
| a streaming job goes back near any fault, or begins behind a live worker | workers must have been out of touch for the promised time |
| pods are split between memory and disk; a holder is replaced, hung or giving way | each counts as a holder |
| a stash for a signal, if it was later taken up, lagged, or the job has `state` | only as P15 says |
| a pause of any worker lets a signal's save run out of time | only that of a pod, or of a rank that no other can stand in for |
| any divergence in the run excuses any unsaved step | only weights that have gone bad |
| a replaced worker ends unsaved | judged |
| after a relaunch: stale steps, and an end that is never recorded | judged |
| an eviction beside any other fault | judged beside those that cannot hinder a save |

Probes of a process straggle again. `both_sides_go_on` still has six workers: with three, none of 1,000 schedules showed two sides, nor did nine cuts made for that.
`--patient` schedules take a checkpoint only every 600 s. They add evaluations of up to 150 s, and firewalls that reject.

## What stays

The judges name these promises.

| | the promise |
| --- | --- |
| B4, P11 | A job never goes behind an acknowledged checkpoint, even one that then diverges or holds an undone trial. |
| P9 | A launch that hears no leader trains on, and the relaunch's steps count. |
| P13 | No step is saved whose loss was not finite. |
| P15 | A step is only stashed if the store refuses it or is out of reach, or a pod or irreplaceable rank is hung, paused or cut off. A hang takes 20 s to find. |
| C25 | A rank that raises saves its last step only if that is whole. |
| W6, W10 | A signal saves, unless the weights have gone bad or nothing can be written in time. |
| W11 | A lost worker costs one step. |
| W13, W21, W22, W23, W26 | Which workers may end with an error. |
| W15 | A job goes back if a rank with `state` is killed. |
| W24 | Silent holders are waited for, for 8 s at least. |
| W27 | No step vouches for a save on a signal. |
| X28, X29 | A pod's last worker costs the steps since the checkpoint. One that is away is waited for up to 60 s, or half of `checkpoint_every`. |

One excuse has no promise: [a stash while a rank that got no signal evaluates](bugs/one-ranks-signal-left-only-a-stash.md), which is an open bug.

They are still coarser than those words. In a wait, any worker's absence counts as the pod's, and a network that holds up many messages counts as cut. A fault counts until 3 s after its end, where that used to be 1 s.
No story bounds the wait of a replacement for a silent rank 0 any more. One sound schedule of `stashes_of_pods_mixed` has 170 s, not 150.
A rank with `state` that stays paused for a minute after its launcher has replaced it counts as killed.

## What they found

Besides [steps given up without proof](bugs/steps-were-given-up-without-proof.md) and [a busy source](bugs/a-states-transfer-began-anew.md), the first 550 patient schedules showed two bugs. Both are fixed, and their seeds are tests.

- A leader that had heard of no step of a generation did not wait for a holder whose address was not on file. It now waits 8 s.
- One early step that met an evaluation passed for the usual step, so `status` gave no reason for a later standstill.

## The campaign

The seeds were fixed beforehand, and each ran once. Ranks that got no signal were then still interrupted for a save.

| seeds | options | failed |
| --- | --- | --- |
| 5300000 to 5300799 | none | 5300254 |
| 5300800 to 5301299 | `--patient` | 5300824, 5301245 |
| 5301300 to 5301499 | `--patient --rank-state` | |
| 5301500 to 5301699 | `--rank-state` | |
| 5301700 to 5301849 | `--grows` | |
| 5301850 to 5301999 | `--machines` | 5301893 |

In all four, a relaunch resumed from a signalled worker's stash while that worker still waited to save, and so ended it. No step was lost.
In the first and last the store was cut off, which P15 allows, but the judge accepts that only once the grace is over. The other two broke P15. All four [are fixed](bugs/a-relaunch-ended-a-signals-save.md).

Seeds 4900392 and 4400283 pass. The first was not traced, and changes to the workers may have shifted its schedule.
