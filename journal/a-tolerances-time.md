# Where a job with a tolerance spends its time

All figures are live training of the headline fleet's unseen models with `tolerance=0.02` and `mirror=True`, on 32 quiet cores, unless they say otherwise. `benchmarks/fleet.py --out` prints such tables.

## The table

At seed 67 the fleet took **32.4 s, against a limit of 23.1 s,** which is the same jobs exchanging nothing. That limit is one run, and other machines of this kind gave 17 to 21 s, so compare seconds.

| kind of step | % of steps | % of time | ms of compute | the slower pod | the spine | update, coding and messages |
| --- | --- | --- | --- | --- | --- | --- |
| mirrored | 28 | 36 | 72 | 0 | 4 | 10 |
| streamed, buying over 0.1 bits | 9 | 10 | 39 | 4 | 11 | 21 |
| other streamed | 64 | 54 | 34 | 4 | 3 | 14 |

| seconds until so many jobs had | half | 90% | the last |
| --- | --- | --- | --- |
| begun to stream | 12.0 | 20.4 | 24.3 |
| ended | 34.7 | 38.0 | 38.2 |

Workers spent 52% on their own micro-batches, 15% on other pods', 19% on the update and coding, 3% sending, 8% waiting for the other pod, and 4% starting and saving.
The last were the two `flow-policy` jobs. They are the largest, and the tuner let them stream last, after 216 and 245 mirrored steps.

## What was tried

| seed 61; compute 20.9 s | over compute | % streamed |
| --- | --- | --- |
| as before | 1.65, 1.67 | 68, 70 |
| **streaming's coder priced by passes over memory** | 1.62 | 72 |
| that, and any number of jobs may move at once | 1.60 | 84 |
| that, and bought bits are not counted | 1.61 | 85 |
| every job streams once it is cleared, and opens at 0.5 bits | 1.57 | 85 |

- **The opening's bits were a wrong guess.** The tuner had priced streaming by the bounded coder, at 30 ms a step for `flow-policy`, so that job often never tried it, even alone on a link.
- **Only a tenth of a link's jobs move at once,** so twelve take twelve seconds to begin. That guards against herding, and lifting it gained 0.02, so it stayed until [jobs twinned](#leaving-twins).

| seed 67, in turns | seconds |
| --- | --- |
| before | 35.5, 35.1, 35.2 |
| the price, no copy of the gradient, and factors only when bytes outlast a step | 32.4, 33.4, 33.5 |
| that, with the copy | 33.2 |
| that, **with factors chosen as before,** which is what we kept | 32.6 |
| that, with no factors at all | 33.2, 32.6 |

The worst loss was 1.006 of DDP's. No one change shows above the noise of about 0.6 s.

- **The copy.** Mirrored steps left the gradient in memory that cannot be lent to a script, so each streamed step copied it. A profile gave that 2.3 ms for `flow-policy`.
- **Factors** take 4 to 10 ms, and any wait for an on-time piece turned them on. Going by the bytes' own time (commit c92110c4) spared 5 ms, but jobs then bought more bits. Two jobs on 500 Mb/s took 39.2, 41.7 and 39.7 s with it, and 40.1, 38.3 and 44.6 without. It was taken out.

With the tolerance alone, jobs twin in place of mirroring. They took 35.5 and 36.4 s, and streamed only 31% of their steps, as a twinned step took 73 ms there and a streamed one 64.

## Leaving twins

These runs have the tolerance alone. Each is a geometric mean of the twelve jobs. A step's parts are mean milliseconds, as ranges over the jobs, in the last run at seed 61.

| kind of step | % of steps | compute, with any wait for a twin | the slower worker | hashes and votes | the other pod | update and coding | in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| twinned | 19 | 52 to 80 | 1 to 2 | 4 to 7 | 5 to 9 | 9 to 14 | 88 |
| streamed | 80 | 29 to 43 | 2 to 3 | 0 | 2 to 4 | 14 to 24 | 62 |
| exchanging nothing | | | | | | | 39 |

A job's first three steps take 0.3 to 0.7 s. Its travel clears it at step 16 to 128, after 1 to 12 s. Before, 19 to 49% of the steps then streamed, and most jobs twinned for over half of their run. The last to end are still the two `flow-policy` jobs.

**The cause.** With 48 processes on 32 cores, a worker's own passes took 60 ms, and 38 once the twins were gone. The tuner took the 60 for what any kind of step would compute in, so streaming seemed to save nothing.

1. The lead now reports how long it waited for a core in a twinned step, and the tuner leaves that out of the other kinds' compute. It has no constant, and does nothing where cores are free.
2. The margin of a tenth for a return to the link is now only for sums, whose time follows the load.
3. A fifth of a link's jobs may begin to stream at once, if they kept off the link. That is 2 of 12, **which misses the goal of a tenth,** and is within the floor of a quarter. It was measured only in the simulator.

| one run each | seconds | % streamed | worst loss over DDP's |
| --- | --- | --- | --- |
| seed 67, compute 23.0 s: before | 41.5 | 31 | 1.002 |
| twins always priced as if they shared their worker's core | 36.4 | 68 | 1.003 |
| that, and change 3 | 34.6 | 79 | 1.003 |
| before, with twins at a niceness of 10 | 36.1 | 51 | 1.002 |
| before, with `mirror=True` | 35.7 | 71 | 1.003 |
| seed 62, compute 23.3 s: before | 39.4 | 32 | 1.013 |
| change 1 | 36.3 | 61 | 1.015 |
| all three | 31.8 | 78 | 1.016 |
| seed 62 with `--four-pods`, compute 24.7 s: before | 59.2 | 45 | 1.018 |
| all three | 51.2 | 75 | 1.004 |

The host was busy in the first two runs at seed 62, and quiet in the third, so 31.8 flatters. Change 2 was never timed alone. Those four worst losses over 1.01 are all of `ctc-speech`, whose twinned and so exact runs ended up to 2.2% from DDP's.
The fixed price was not kept: where cores are free, it would send a job to a sum of nearly twice the time.

| seed 61, compute 19.5 s, in turns | seconds | over compute | worst loss |
| --- | --- | --- | --- |
| before | 39.3, 39.4, 38.8 | 2.02, 2.02, 1.99 | 1.005 |
| **all three, and twins at a niceness of 5** | 34.0, 35.6, 33.5 | 1.74, **1.83**, 1.72 | 1.010 |
| all three, and twins at their worker's priority | 33.4, 34.2 | 1.71, 1.76 | 1.005 |

So the floor of 1.8 is met narrowly, and not in every run. Had every step streamed, the fleet would take about 31 s. The rest is the streamed step itself, below.

**With no option, nothing changed.** At seed 62, pods of 1+1+1+1 took 53.0 s before and 51.8 after, with every step twinned but four. Two jobs now each tried a sum for two steps, which took 0.5 to 1 s a step, against 0.1 twinned. So a sum is no quicker on that spine.
Three jobs with `--four-pods` and the tolerance tried sums too, for 4 to 63 steps. On pods of 3+1 the fleet took 36.9 s. One of its six jobs opened at a sum and stayed, at 95 ms a step where the others' twinned steps took 58 to 83.
Until a job has twinned, its twins are taken to share their worker's cores, which there means four times its compute. That is not fixed.

## What stands in the way

This is a step of `flow-policy`, with 1.9M values, by a sampling profile on a busy Xeon. The roofline takes 19 GB/s.

| pass | bytes a value | roofline, ms | measured |
| --- | --- | --- | --- |
| gathering the gradient | 8 | 0.8 | 2.8 |
| its norm and sketch | 4 | 0.4 | 1.5 |
| the optimizer, which alone takes 28, with its match and the copies to undo it | 40 | 4.0 | 7.5 |
| the drift, while it buys bits | 12 | 1.2 | 2.0 |
| two hashes | 8 | 0.8 | 2.7 |
| blocks | about 8 | 0.8 | 1.7 |
| factors, while the link is short | | | 9.2 |

So its added passes alone need 5.2 ms, and **the floor of 7 ms and the goal of 3 are both missed.** None was fused. Folding the sketch into the gathering would save 4 of those 52 bytes.
Each step also waits 7 ms for the other pod, as landing later harms. With every cleared step streamed, the fleet still took 1.57 times its compute, so **the goal of 1.10 is out of reach while every step codes and crosses.**

## The bold form stays

It was to go if streaming or mirroring beat it everywhere. These are percent above exact training for three small recipes, on two emulated pods at two seeds, with the bits really sent:

| | a transformer | a perceptron | a regression at a high rate |
| --- | --- | --- | --- |
| bold, at 0.9 bits | -1.3 (1.9) | 0.0 (1.6) | -5.5 (2.0) |
| bold, at 0.25 | 0.9 (0.6) | 0.0 (0.6) | 9.8 (0.9) |
| streamed, at 0.25 | 0.2 | -0.1 | 4.0 |

Streaming wins at 0.25 bits. But a job under FSDP2, or with unlike data in its pods, cannot stream, and mirroring costs it as many times its compute as it has pods. The bold form is its only way under a bit, and a pin to it would [end higher without the lookahead](bounded-ladder.md).
