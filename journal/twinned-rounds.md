# The round of a twinned step

**Problem.** A [twin](twins.md) predicts another rank's gradient, and may be wrong, late or dead. No pod may apply a prediction that has not been checked, and all pods must get the same bits.
A step takes 50 to 100 ms, so it has no time for a round trip. And a fault must do no more than it does to a summed step, as nobody has asked for this kind.

## What is compared

| option | outcome |
| --- | --- |
| the hashes of the pods' sums, as in a mirrored step | Wrong. If each twin errs alike, all pods get one wrong sum. A test now makes that error. |
| all ranks' hashes, combined in the ballots | Not built. Only a pod's head would know of a miss, and only after the pod's sum. |
| **each rank's hash goes to those who predict it** | Chosen. A rank's hints about its generators need that path anyway. It is one small parcel for each rank and other pod. |

The first version hashed a prediction in the twin's memory, and added it from there a moment later. A twin runs the script's code, and could have written in between. Each piece is now copied once, and that copy is hashed and added.

## What a pod waits for

| option | a step takes, with passes of *c* and a trip of *t* | outcome |
| --- | --- | --- |
| the lead hears all checks, and sends a verdict | the twin, and then 2*t* | Not built. |
| each ballot says whether the pod's check held, and all derive one verdict | the twin, and then *t* | Not built. A miss would be simple, as all would exchange. |
| **the ballot and hashes leave after the worker's own passes, and a pod commits on its own check** | the longer of the twin and *c* + *t* | Chosen. On a shared core the trip hides behind the twin. |

The ballot is that of [a summed step](one-trip.md), with every rank's own tally, so a stop or an outlier is heard in its step. A pod can be one step ahead of another, as in any step of one trip, and no more.

The price is that a pod can miss after another has committed. So each pod keeps its sum for one step, and a pod that missed takes it, one way. Only if all pods missed do they exchange their gradients.
Either way the step has one version and no abort, and no pass is made again. Both cross at 32 bits, with zeros left out. A packed 16 bits would take a third of the time, but another pod may have applied the exact sum, and the saved version says 32.

A miss thus costs about three packed sums, and twinning pays until about one step in three misses. So four misses in twelve steps end it. That is reasoned, and not fitted.

The tuner counts the bytes of rarer ones, which at first was not enough. A tester's script missed in every fifth step, and took 59 s for a plain sum's 23. Its sums packed into 4 bits, but a job that has never summed expects 11, so the tuner never left.
A job whose misses take over 2 bits a value now hopes for 4, a figure taken from that script, and so tries a sum. The script then took 17 s for 15 (live training at 10 Mb/s, one run each, the second on a quieter machine).

Each worker learns which way its pod goes from a parcel, before its attempt begins. A mirrored pod learns that from an abort, but a worker can miss an abort. Here it would then have given its lane's sum in place of its own gradient.

On uneven pods the workers beyond the smallest pod's number add nothing. A twin in their own pod predicts them, so that all pods add in one order. That wastes cores but no time, as the smallest pod has those passes to make too.

## Running ahead

A lead with `mirror=True` ran [up to 16 steps ahead](mirrored-rounds.md). This is `benchmarks/fleet.py --models flow-policy --jobs 1 --part 0.3`, pinned, on its congested spine and four cores of a busy machine (live training).
Each cell has the mean milliseconds of three runs, which took turns but for the row of two. Steps varied by a third with the machine's load, so the waits say more than they do.

| steps ahead | the lead's wait, with no added delay | at a round trip of 70 ms | its step there |
| --- | --- | --- | --- |
| 16 | 1.0, 0.8, 1.2 | 1.0, 1.0, 0.9 | 88, 89, 90 |
| 2 | not run | 2.6, 1.1, 1.6 | 86, 94, 86 |
| 1 | 0.8, 1.1, 1.2 | 2.0, 4.5, 3.1 | 90, 82, 105 |
| 0 | 3.9, 3.8, 5.3 | 73, 73, 71 | 153, 168, 161 |
| twinned: the wait for the other rank's hash | 5.9, 5.5, 7.2 | 39, 40, 40 | 98, 118, 108 |

So running ahead buys the round trip, and two steps buy nearly all of it. The limit is now two. With none, about 300 lines could go, but such a job would take 1.8 times as long at 70 ms.
It cannot take the twins' ballot either, since [a pod that trains on alone](alone.md) needs the lead to commit first.

Twins had cores of their own in those runs, so they ended with their workers, and the whole trip showed. No design that checks before it applies can hide it then.

## Where a step's time goes

These are medians in milliseconds, of one pinned run each on pods of 1+1. A core here read `lion-lm`'s 7.6 MB in 0.55 ms, hashed it in 0.76, copied it in 1.2, and added two into a third in 1.8.

| | `lion-lm` | `flow-policy` | the limit, for `lion-lm` |
| --- | --- | --- | --- |
| loading and the worker's own pass, with gathering the gradient | 19 | 33 | |
| the update, with its norm and clipping | 10 | 7 | |
| what a summed step also has: a copy of a small model's weights, and two hashes of them | 3.4 | 4.8 | 2.7 |
| publishing the weights to the twin | 1.5 | 2.1 | 1.2 |
| hashing its own gradient | 0.9 | 1.1 | 0.76 |
| hashing the prediction, and adding | 2.7 | 3.6 | 2.1 |
| the round, which copies the kept sum into the result | 2.1 | 2.4 | 1.2 |
| waiting for the other rank, and for the twin's answer | 2.0 | 2 to 3 | 0 |
| the whole step | 50 | 65 | |

The round's own three passes take 5.7 ms for a limit of 4.1. The rest of a step is a dozen small things, each under a millisecond.

| tried | gain |
| --- | --- |
| leaving the sum in the array that is lent to the optimizer, and not changing places | Kept. Handing it over took 1.1 ms in the mean, as every other step copied it. It takes 0.5 on `flow-policy`, whose sum is larger. |
| writing the result while each piece is in the cache | 0.4 to 0.8 ms of 4.2, in a trial of the loop alone. It serves only pods of one worker, so it was left out. |
| pieces of 64 kB in place of 256 kB | None. |

**What stands in the way** is the second pass itself. A job on two pods does four passes a step, and the headline fleet has 2.7 cores for each job. `lion-lm` also pays 10.6 ms for the passes over memory above, against 19 for its own pass.

## Evidence

The explorer judges these steps as it does summed ones, with no allowance. Its twins have cores of their own or not, err in one pod or in all, and die.

| check | result |
| --- | --- |
| `benchmarks/explore.py --twins`, 1,500 schedules from seed 0 | **Three failed,** in jobs of one pod or before any twinned step. |
| with `--rank-state`, `--machines`, `--grows` and `--patient`, 300 each | **Three failed.** All were of those kinds. |
| 1,350 more from seeds 10000, 11000 and 12000, on the final code | **Three failed.** Two had one pod. In 10465 a twinned step that both pods had applied was only stashed, after a hang, a pause, two floods, a cut and a kill. |
| `benchmarks/switches.py --twins --switches 100 --failovers 2`, at 256 workers | 445 steps, 114 of them twinned and 8 missed, with no mixed round or wrong sum. |
| the audit, seed 6602 for 180 s, with five jobs that twin in place of its usual ones | No breach in 1,609 twinned rounds through 117 faults. Their twins erred on purpose. It gave no verdict, as most spoilers need the usual jobs. |
| the usual audit, seed 6603 for 200 s | No breach in its 662 twinned rounds, and every spoiler was caught. It **failed** on the averages of two streaming jobs, at their second steps. |
| builds that skip the check, forget a sum at the commit, or do not hear a late miss | The explorer catches each. At 256 live workers, `cotune check` caught the first at its first twinned step. |
| live jobs with no option, one run each | On an idle link, none of 300 steps was twinned. At 10 Mb/s, 298 were. Under nodes of 0.5.1 a job summed, even one that was pinned to twin. |

Equal weights do not show a skipped check. So each worker's history has the hashes that it added, and `cotune check` compares them with their ranks' own.

**A wrong guess.** A halting job gives a step that all have voted for one second to end, which is ample once payloads have left. But a twinned pod votes before its twins end. With twins of 4 s in one pod, a signal left that pod a step behind,
to fetch the state over the slow link within its grace. No judge minded, as nothing was lost. Such a job now waits for up to two of its usual steps.
