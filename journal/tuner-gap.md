# Why the tuner is behind `informed`

**Problem.** `joint` took 1.14 times `informed`'s time on a congested spine, and 1.46 on a scarce one, where it also lost to a
fixed setting.

All figures are simulated unless they say otherwise. The design set was 126 fleets of at most 12 jobs, on seeds 100 to 297: 40
usual, 32 scarce and 14 long ones of 21 recorded models, 28 of made-up models, and 12 with traps. It has the six models that were
unseen until then. One fleet's time moves by several percent with any change, so a mean is good to about 0.01.

## The simulator was wrong three times

| | fault | cure |
| --- | --- | --- |
| a streaming pod's sum | With no memory speed stated, 16 bits cost as much as 8: 0.9 s for 1.5 GB, against 0.25 at a rung. On measured hardware the model has them level, at 1.2 s in pods of four, where [1.9 s was left exposed live](large-model.md) | `benchmarks/codec_speed.py` casts 2.8 to 3.6 times as fast as it codes 8 bits, so a pass costs a third. Pods of more than four are still unmeasured |
| the learning rate | A switch in warm-up could enter a run at a lower rate. The tuner took that for a decay, and drove the job to 8 bits and back every two steps | A replayed warm-up does not go back |
| monitors | Jobs that start at 0 s opened before the first sample, which a running cluster already has | Monitors have seen the first load |

Everything below has the first cure. By itself it took the scarce gap from about 1.46 to 1.30, though on other fleets.

## Where the time went

Shares of a job's time before the changes, with `informed`'s in brackets:

| | first two steps | checks | other waits for the spine | between steps, mostly going back to one model | over `informed` |
| --- | --- | --- | --- | --- | --- |
| usual | 1.6% (0.8) | 2.4% | 1.7% (0.7) | 0.8% (0.5) | 1.14 |
| scarce | 5.5% (0.8) | 1.5% | 4.9% (3.1) | 3.6% (0.7) | 1.30 |
| long | 0.2% (0.1) | 1.3% | 1.7% (0.5) | 0.5% (0.4) | 1.15 |

The rest is the wrong setting, and part of that cannot be known. Each setting was recorded once, and `informed` picks the
lucky runs. Told only a smooth surface through the true costs, it takes 1.047 times as long on usual fleets and 1.042 on
scarce ones. `best-fixed` then takes 1.08 and 1.09 times its time. **So a tuner that knew every trend would still miss the scarce
floor of 1.10**, and would have 3% to spare for that of 1.08.

## Simpler designs

| time over `informed`'s | usual | scarce | worst job over `best-fixed` |
| --- | --- | --- | --- |
| stream by the prior, with no rung under 4 bits, no fit and no checks | 1.30 | 1.25 | 3.3 |
| any setting by the prior, with no fit, no checks and no way back from streaming | 1.18 | 1.18 | 6.9 |
| the fit kept, with the changes below | 1.10 | 1.12 | 2.3 |

Streaming loses in the simulator's pods of 16 to 128, since every worker casts the whole gradient, while at a rung the pod moves
fp32 and shares the coding. That is a property of the assumed hardware; on measured hardware the two are level.

## Each change by itself

The first row compares two runs of each fleet. The others come from regressions over 220 to 920 runs with switches drawn at
random, whose standard errors are about 0.5 on usual fleets and 1 on scarce or long ones.

| time, % | usual | scarce | |
| --- | --- | --- | --- |
| open on trial, and count what a check's bytes cost others | -2.5 | -11 | taken; not measured apart |
| monitors have seen the first load | +1.2 | -0.8 | taken, as a fault |
| a replayed warm-up does not go back | +0.8 | +1.3 | taken; long, -1.5 |
| open streaming only if it beats rungs on trial, with no handicap | -1.3 | -0.2 | taken |
| going back to one model counts its bytes four times | -0.1 | -1.6 | taken |
| a job that has only streamed expects a rung's sum to take as long | -0.1 | -2.9 | taken |
| the wait for stragglers grows as the batch's root | -0.8 | -0.9 | taken |
| four fifths of what is measured lasts, not half | -0.7 | -0.9 | taken |
| a critical batch of two powers, fitted to the corpus | -0.1 | -1.2 | taken, as it is simpler |
| it grows unaided for 300 batches, not 1,000 | | | taken; long, -4.6 |
| the rungs' prior ignores the codec's reported error | -0.5 | -0.8 | deleted |
| no checks while streaming | -0.2 | -0.7 | deleted |
| no charge for doubt | -0.8 | -0.9 | deleted; 0.03 more reversals a job-minute |
| no charge for each knob that leaves the recipe | -0.3 | -0.4 | deleted |
| no free reversal after a change in load | +0.2 | -1.3 | deleted; 0.07 fewer reversals |
| near-strict priority by a second's worth for each byte | -0.6 | -0.5 | not taken: within its error |
| prices times 0.6; times 1.6 | +0.3; +0.8 | +0.5; +0.7 | not taken |
| hold still from 20 to 60 s after a change in load | +0.6 | +0.8 | not taken. A tenth of fleets then settle late, not a quarter |
| no return to a bold setting until the loss has fallen since | -0.2 | +1.6 | not taken. It would prevent some returns to an unnoticed stall |

A check now goes to 4 bits, not 8. A rung's prior is 0.017 over its bits, with a heavier tail: with the old tail, a check no
longer found a rung that was twelve times slower. A move to streaming at the same bits escaped the limit on moves, and once a
third of a link's jobs moved together.

Time over `joint`'s without a part, before the last three deletions:

| without | the fit and stalls | families | priorities | prices | both of those | checks |
| --- | --- | --- | --- | --- | --- | --- |
| usual | 1.06 | 1.03 | 1.00 | 1.01 | 1.01 | 0.99 |
| scarce | 1.01, and 5 of the 72 fleets unfinished | 1.03 | 1.01 | 1.01 | 1.04 | 1.00 |

Checks gain nothing on recorded models. Without them, fleets with traps took 4.5% longer.

## All together

| before, after | usual | scarce | long | made up | traps |
| --- | --- | --- | --- | --- | --- |
| over `informed` | 1.14, 1.10 | 1.30, 1.12 | 1.15, 1.15 | 1.23, 1.17 | 1.12, 1.10 |
| `best-fixed` over it | 0.99, 1.03 | 0.87, 1.02 | 0.95, 0.95 | 0.94, 0.99 | 0.98, 1.00 |
| the worst job over `best-fixed` | 2.0, 1.6 | 7.1, 2.3 | 1.8, 1.8 | 3.0, 2.1 | 1.8, 3.2 |

Long fleets gained nothing; the last three deletions move them by no more than their error. One fleet with traps returned twice
to a setting that had failed, where none had before. So did 2 of 12 variants of the tests' stalling toy model, before those
deletions. One steady fleet reversed 0.53 times a job-minute, and in one made-up fleet three jobs in ten moved together.

On the fleets of seeds 4000 to 4009, which no choice came from, but with six of the design set's models:

| before, after | usual | scarce | long |
| --- | --- | --- | --- |
| over `informed` | 1.14, 1.08 | 1.46, 1.09 | 1.13, 1.12 |
| `best-fixed` over it | 0.97, 1.01 | 0.78, 1.01 | 0.99, 0.98 |

There, "before" also has the old cost of 16 bits. Six new models were then run once: 1.08, 1.09 and 1.09 over `informed`, but
`best-fixed` took only 0.96, 1.00 and 0.96 of `joint`'s time ([figures](../docs/figures.md#the-tuner)). The earlier tuner was not
run on them.

## Returns to a stall

On 70 further fleets of seeds 300 and up, 40 with traps and 30 of made-up models, jobs in three returned to a setting in which they had
stalled, 11 times in all. In each case that we traced, the job had left for another reason before the stall could be seen, some after nine
seconds of it. In one of those fleets a job never finished: just short of its target, it went from one stalling setting to the next. A rule
that it must see its loss fall before it returns would not have stopped those that returned after a fall.

## A busy machine is no slow link

Live, beside three busy loops on an idle link, `lstm-words` waited 30 ms of a typical 300 ms step, and streamed from step 50.
But about a quarter of its rounds waited for under 5%, which a slow link does not allow. So one free round now renews a job's
patience. Beside two busy loops it then kept 32 bits for all 800 steps, in one run.

## Wrong guesses

- *The capacity is badly divided.* `informed` waits for 3% of its time on a scarce spine, so no order of sending can gain much.
- *Batches are too large.* A prior of 0.6 times the critical batch cost 2.4%.
- *Long jobs lose to false stalls.* Twice the patience, or no verdict before step 500, gained under 1%.
- *Optimism would find the lucky settings.* It cost 1%, and added 0.14 reversals a job-minute to long fleets.

## Since then

`informed` is now [told more at a job's opening](bugs/the-oracle-loses-to-the-tuner.md), and streaming jobs [send what fits](sending-what-fits.md). Before both, the unseen models gave
1.076, 1.087 and 1.093 over `informed`; `best-fixed` took 0.96, 1.00 and 0.96 of `joint`'s time, the better single knob 1.11, and `bandit` 2.2.

The unseen fleets ran twice after that. The first gave 1.14, 1.07 and 1.15, and settled in up to 55 s. We then went back to the seen models, on which a prior for streamed batches
turned out to cost 1 to 2%, and deleted it.

## Nine more guesses

Time, in percent, over 297 fleets of seen models. Each ran with random switches, and again with the opposite ones. Standard errors are 0.4, and 1.2 on long fleets. None was taken.

| | usual | scarce | long |
| --- | --- | --- | --- |
| no checks | -1.5 | -0.8 | +1.7 |
| streaming is expected to save a tenth of the batches, even with no average | -0.4 | -0.2 | -2.0 |
| a steeper prior for the lowest rungs | -0.2 | +1.1 | -0.5 |
| the critical batch grows more slowly | -0.1 | -0.3 | +0.6 |
| a further charge for a large batch | -0.1 | -0.2 | -1.2 |
| an easier way back from streaming | -0.1 | +0.2 | -2.3 |
| the fit is drawn toward the prior | +0.4 | -0.6 | -1.6 |
| a bolder opening | -0.3 | -0.2 | -0.1 |
| a move must gain 4%, not 1.5% | +0.1 | -0.1 | +1.7 |

Only checks clearly cost time. They stay, as nothing else finds a rung that is many times slower than its prior.

## Three rows that seemed to get worse

The unseen `usual` suite, at three commits. Between the last two, the tuner changed for these jobs only in [some priorities](scarce-fleet.md) and in [when a trial is overdue](bugs/one-slow-step-ended-a-trial.md).

| | 72b5225c | b338edd3 | f7296e6c |
| --- | --- | --- | --- |
| `joint` over `informed`; `best-fixed` over `joint` | 1.13; 0.94 | 1.14; 0.93 | 1.14; 0.93 |
| the worst fleet; the worst job, over `best-fixed` | 1.16; 2.3 | 1.24; 2.5 | 1.15; 2.2 |
| settling in the worst fleet, seconds | 0 | 55 | 9 |

The means stood still, and between the last two columns one fleet gained 7% while two others lost as much. So we take both the rise and the fall for chance. Settling counts any move in the minute after a change, a check or a lesson too, and two
of twelve jobs decide it. In about 190 fleets of seen models, a fifth of the runs took over 30 s.

Nine more switches were tried on 185 fleets of seen models, as above. Time in percent; standard errors are 0.4 and 0.9. None was taken.

| | usual | scarce | |
| --- | --- | --- | --- |
| open on trial at a rung that crosses in a quarter of an interval | -0.8 | -2.9 | It also put jobs on trial on an idle link, which the tests of no harm caught. Kept to slow links, it gave -0.3 on 84 other fleets |
| streaming is expected to save 8% of the batches with no average | -0.9 | -1.5 | The recordings hold a held-out loss. Real jobs with no average mostly go by the training loss, which [shows no such gain](sending-what-fits.md) |
| a fifth of a link's jobs may move together | -0.6 | -1.5 | On 87 other fleets, +0.4 |
| a check keeps its job's batch | -0.2 | -2.0 | On those, -0.5. It would make checks dearer, and so rarer |
| a link counts as slow from a quarter of an interval | +0.4 | -1.1 | |
| no check in the first 400 batches | +0.4 | +1.2 | |
| checks draw only on the time that is left | -0.1 | +0.8 | |
| less inertia just after a move | +0.4 | -0.4 | |
| a further charge for a batch | -0.1 | +0.2 | |

## How much is the recordings' age

After the figures above, the six unseen models were recorded again at five streamed settings, with factors and averaged weights: 1/4 to 1/32 bit, and 1/16 at twice the batch. That took about 25 core-minutes. Most runs predate a fix to the factors' last block, which moved the 13 that were repeated by about 3% at most. The new runs replaced all the old
streamed ones, the coded rungs stayed, and the jobs were marked as averaging. The runs were not added to the corpus, as they are so small a part of its grid.

| old, then new | usual | scarce |
| --- | --- | --- |
| `joint`'s seconds, over all ten fleets | 141, 122 | 154, 131 |
| `joint` over `informed` | 1.14, 1.07 | 1.04, 1.03 |
| `best-fixed` over `joint` | 0.93, 0.94 | 1.03, 0.99 |
| the worst fleet | 1.15, 1.19 | 1.13, 1.09 |
| the worst job | 2.2, 2.2 | 1.4, 1.8 |

So the old streamed runs explain half of the gap to `informed`, and none of that to `best-fixed`.

With the old recordings, the worst job is `ssm-audio` with `min_bits=1`. Its run at 1 bit, of 0.4.0's coder, never reaches the target, and the job spends about 500 steps there before that counts as a stall. Recorded again with today's coder, that setting
reaches the target in 328 steps, against 378 for exact sums. The other coded rungs were not recorded again, which would take several core-hours.
