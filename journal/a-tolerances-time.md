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
- **Only a tenth of a link's jobs move at once,** so twelve take twelve seconds to begin. That guards against herding, and lifting it gained 0.02, so it stays.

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
