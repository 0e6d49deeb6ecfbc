# Which parts of the tuner pay

**Problem.** Most stalls that the tuner found were false, long jobs did worse than short ones, and fast waves of load drove
jobs to useless settings. Nobody knew which parts earned their lines.

All figures are simulated. The design set was 72 fleets of at most 12 jobs, of open and made-up models: usual, scarce,
long, with traps, and under waves. Made-up models are therefore no longer unseen.

## Each part by itself

One fleet's time moves by several percent with any change. So 18 switches were drawn at random for each of 195 runs, and
each run was paired with the opposite draw. The effects on time are from one regression, with a standard error of 0.8%.
Few are significant, and long fleets were too few to judge.

| change | time, % | decision |
| --- | --- | --- |
| open on trial at a low rung | -1.8; scarce -4.9 | not taken: a job starts from its recipe, and a blow-up cannot be seen without a first fall |
| one forecast that learns waves, for links with and without a monitor | -1.6 | taken |
| no stall before step 200, or while the rate has lately risen | -0.9 | the first half: the rate is not always reported |
| the critical batch's prior stops growing at 500 batches | -0.7 | taken, unless the noise scale bears more out |
| no bar on settings that only seem flat | -0.7 | deleted. It may cut repeated bad trials: 6 for 11 on seven scarce fleets set aside |
| a rest of 30% at every rung | +0.4, fewer false stalls | taken, as 40% of what went before |
| no limit on a round's time; none on local steps' growth | -0.5; -0.7 | the first is deleted. Without the second, jobs leap to 32 local steps |
| no Student's weights in the fit | -0.3 | deleted |
| price a setting's bytes for as long as it would send them | +0.2; scarce -3.0 | taken: -2.4 ± 1.4 on 24 scarce and waving fleets afterwards |
| no charge for doubt | -0.7 | kept: without it there are 0.17 more reversals a job-minute |
| no checks | -0.5 | kept: nothing else finds a rung twelve times slower than its prior |
| no pause after a move; no waiting on a hump | +0.2; +0.1 | kept: without the first, jobs changed every two rounds |
| no bar on settings left unproven after a stall | -0.1 | kept: more repeated bad trials without it |
| a fixed roughness | +1.5 | kept |
| no readings from workers | 0.0; made up +2.4 | deleted with streaming |
| suspect only the settings that are bolder than a failure | +0.4 | not taken |

Trials made only out of doubt were deleted together with the charge for lack of evidence, so that the setting alone
decides what is a trial. That took 1.016 ± 0.009 times as long: level on usual fleets, but 1.07 on long ones and 1.05 on
scarce made-up ones. The later changes won that back only on open models. The cause "the batch is too small" was deleted
too, as it sent a family to large batches after one false stall.

## All together

Time over that of 0.2.0, with 7 to 14 fleets in a cell, and errors of 2 to 5%:

| models | usual | scarce | long | waves |
| --- | --- | --- | --- | --- |
| open | 1.00 | 1.03 | 0.99 | 0.94, with made-up ones |
| made up | 0.98 | 1.07 | 1.05 | |
| set aside | 0.99 | 0.95 | 0.99 | |

On the models set aside, false stalls fell from 109 of 127 to 12 of 19, and repeated bad trials rose from 1 to 11. The limit
of 200 steps came from an earlier study of those models.

## With streaming

Time without a part over `joint`'s, on seven congested fleets of at most 12 jobs, from the open corpus with its streamed runs:

| without | usual | scarce |
| --- | --- | --- |
| priorities | 1.009 ± 0.006 | 1.030 ± 0.010 |
| prices | 1.013 ± 0.004 | 0.993 ± 0.010 |
| the fit and stall finding | 1.015 ± 0.010 | 1.02 ± 0.05, and 4 repeated bad trials for none |
| families | 1.021 ± 0.011 | 0.946 ± 0.022 |
| checks | 1.000 ± 0.004; made up, 0.96 ± 0.03 | 0.989 ± 0.007 |

Checks gain nothing in the mean. They stay only for the rung twelve times slower than its prior, which nothing else finds.

## What failed

- *Curing false stalls will save time.* Hardly: patience with true stalls costs about as much.
- Measuring a rest in estimated progress. The fit marks down a stalled setting's progress, so the verdict never came.
- A prior of 0.5 for a plateau, in place of 0.01: 1.02 ± 0.03 on fleets with stalls.
- Checks three times as often. With the pause after a move they took 0.975 ± 0.014. But the fit then leaves a stalled
  setting with no verdict, and the job's claimed saving was 11% too high.

**Not tried.** Answering a flat loss with a check, and convicting only if the loss falls there.
