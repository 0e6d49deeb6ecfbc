# Open-ended jobs

**Problem.** At 0.5.1 the forty-job fleet did not finish, where 0.5.0 took 0.85 times its compute. The demo took up to ten minutes. Three fixes, each sound
for a job with a budget, had together taken streaming from jobs that only a held-out target ends:

1. Every `LambdaLR` counted as a decay, and the benchmark warms up with one.
2. The doubt about rare classes sent language models to sums for good.
3. No job sent under 0.35 bits without `min_bits`.

Nothing noticed. The simulator built a job's terms by other code, and no test ran a live job with a warm-up.

## Telling a warm-up from a decay

| option | |
| --- | --- |
| call the function ahead, in a forked copy | a prototype finished the fleet in 1.02 times its compute. But it forks the script, and is blind to a rate that is set by hand or depends on the run |
| ask the owner | right, but the usual script would sum until it was edited. It is kept as `steady_rate` |
| **watch the rate** | taken. It cannot see a late decay coming, so the job must recover from one |

## Recovering from a late decay

| option | |
| --- | --- |
| sum floats from the first fall, and no more | the long tail below stood at 0.75 when its rate reached 0, for a target of 0.65 |
| go back to the first weights | the only proof. But it goes behind acknowledged checkpoints, and a target out of reach would cost a user the whole model. Not built |
| at the first fall, hold the schedule for as many steps as were lossy | a script that stops at its own count would get a model that was never annealed. The job also cannot hold a script's own scheduler. Not built |
| **let the schedule run out, and then go through its rates again** | taken. It serves any way of setting the rate, and touches only a run that has already missed |

These are live training on two pods under a cap of 8 Mb/s, one run each. The schedules have 1,000 steps. A target is the lowest held-out loss that
plain DDP showed in its first 960, read every 20 steps. A run was stopped at 4,000. They ran before streaming pods shared their moments and their clip.

| recipe | rate | steps: DDP | cotune | |
| --- | --- | --- | --- | --- |
| a long tail of 1,000 classes | flat | 960 | 1,000 | |
| | to 0 over the last fifth, two seeds | 960 | 1,560, 1,560 | second pass |
| | the same, by hand in a `Session` | 960 | 1,520 | second pass |
| | linear to 0 | 960 | 1,280 | second pass, after only 22 streamed steps |
| | two tenfold drops | 960 | **missed** | 0.81 for 0.73 |
| 1,000 even classes | late decay | 960 | 1,080 | second pass |
| two tables | late decay | 960 | 960 | |
| noisy labels, 12,000 rows | flat; with `max_accumulation=32` | 960 | 1,000; 1,224 | |
| rare heavy samples, clipped | flat, to DDP's fifth lowest reading | 360 | 360 | |
| | flat | 400 | **missed** | 0.266 for 0.261 |
| | late decay | 600 | **missed** | 0.255 for 0.253 |

**Wrong guess:** that any rate above a hundredth of its peak would catch up in good time. The drops ended just there. The limit is now a twentieth, where the
lossy steps are too many to make up at that rate. A tenth would cut into the usual schedule of three equal stages.

The clipped recipe's loss swings between 0.26 and 0.72 under DDP, and those two targets are its luckiest dips. No run but the exact one is sure to meet them.

With shared moments, the long tail took 1,060 steps with its late decay. It needed no second pass after two drops (1,300), or at a new seed with a floor of 3% (1,120) or one drop (1,020). So only a unit test has exercised the limit of a twentieth.

## Why `lstm-words` missed

Barred from streaming, it summed on a slow link, so the tuner raised its batch. Its SGD clips every step, so the square-root rule made each step 5.7 times as
long at accumulation 32. The tuner read the flat loss as a stall, and blamed the smaller batch. The script reported no held-out loss. In one process:

| accumulation | batches to a held-out 3.5 | later: epochs, training loss, held-out loss |
| --- | --- | --- |
| 1 | about 750 | 2.2, 2.82, 3.04 |
| 8 | 1,824 | 6.8, 2.52, 3.03 |
| 32 | 8,704 | 4.3, 3.27, 3.42; then 5.4, 3.21, **3.61** |

**Wrong guess:** plain overfitting. Repeated epochs do lower the training loss alone, but the held-out loss also swings with such long steps. A live run at 16 and 32 read 3.63,
4.25 and 3.30 in turn. After a bad reading the judge waits half as long again, so one of those can outlast the deadline. That live run finished, in 442 s; a miss was not reproduced.

So the lead now watches the held-out loss itself, and the lab's scripts report it. The watch is in the worker, as a doubt, so that it works under a leader
of 0.5.1. Its limits, a tenth nearer for each doubling and 1,000 steps of grace, were set before any run. For the same reason, an open end is no new field of `JobSpec`.

## The simulator

`decide_terms` now serves both. On the seen models at seed 131, `larkspur.py --simulate` gives 0.92, and 18.6 with the open end switched off. A replay raises no doubts, so it would still
not show the second cause. `tests/pytorch/test_small_fleet.py` runs live jobs for that.

## The forty-job fleet

Live training of the unseen models on 32 cores. Seeds 131 and 137 were each fixed beforehand, and these are all the runs. Compute alone was timed once for each, at 124.6 and 125.4 s.
At seed 137 the two commits took turns twice; a third turn was dropped for lack of time.

| over compute | seed | usual spine | its worst job | scarce spine |
| --- | --- | --- | --- | --- |
| 0.4.0 | 100 | 1.14, 1.25 | 1.61, 1.62 | |
| 0.5.0, on other machines | 100 | 0.84, 0.80, 0.85 | 1.25, 1.22 | 1.01 |
| 0.5.1 | 100 | did not finish in 720 s a job | | |
| bf788ae1 | 131 | 0.94, on a busy host | 1.55 | 1.47 |
| 82c7af6e | 131 | 0.89 | 1.39 | 1.45 |
| 82c7af6e | 137 | 0.93, 0.92 | 1.37, 1.56 | |
| 95fbde5a, with shared moments and one clip | 137 | 0.84, 0.84 | 1.22, 1.22 | not run |
| c7ecdbd0, on a machine with other work | 137 | not run | | about 1.12: 140.3 s, over the compute above |

Before 95fbde5a, in every run the four `mixer-cloth` jobs left streaming and summed at a larger batch; in emulation, that model raised the doubt about uneven clips near step 150.
On the scarce spine they took three times their compute, and most other jobs waited for about a fifth of theirs. My guess is that their sums crowd the link, and so cause much of the gap to 0.5.0.
Without that doubt every job streamed throughout, and `mixer-cloth` fell from 1.3 times its compute to 0.8. Jobs needed 0.76 of DDP's batches, for 0.81 before.
Their updates took 10% of their compute, for 8% before, and their waits for the spine 1%, for 5 or 6%.

The demo finished all four jobs in three runs of three at those commits, in 92, 109 and 77 s on six busy cores. With shared moments it took 79, 76 and 81 s.
