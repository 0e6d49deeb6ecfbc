# Why `joint` lost on the scarce spine

**Problem.** In live training of [forty jobs](forty-jobs.md#the-unseen-models), `joint` took 4% longer than `precision-only` and 5% longer than `fixed:0.125:1:split`. Its jobs waited for 30% of their compute, where
the simulator had 7 to 9%. We suspected the priorities.

## The comparison

Live training of 20 jobs of six seen models on the scarce spine, with the bursts a little closer and the runs a little shorter. Two fleets ran side by side on a quiet machine, with 16 cores each, once. Jobs were
stopped at 150 s, which cut off five to nine of them, so each time is a lower bound. Waits are percentages of the padded compute.

| | seed 1: seconds; waits | seed 3 | median bits at a load of 95% |
| --- | --- | --- | --- |
| `joint` | 120.0; 27 | 132.7; 39 † | 1/32 |
| with equal priorities, beside it | 120.1; 26 | 122.2; 32 | 1/32 |
| with those, and the last settling giving way | 118.7; 33 | 124.0; 34 † | 1/32 |
| `fixed:0.125:1:split`, beside that | 112.7; 23 | 116.1; 23 | 1/64 |

† Jobs of `deliveries` diverged and went back. The factors' coder then sent the last block of some of that model's matrices twice, which is the likely cause, and has been fixed.

**The priorities were not to blame.** The bits were: [no real worker went under an eighth of its setting's](bugs/real-workers-never-sent-their-fewest-bits.md), so `joint`'s 0.25 bits overfilled the link
twice as much as the fixed 0.125. Live replay showed a second fault that only tuned jobs have: [one slow step could end a trial](bugs/one-slow-step-ended-a-trial.md). That was fixed before these runs, and by their
histories it would have struck in none of them.

After the fix, four real jobs on a spine of 4 Mb/s came down to about 1/128 bit under a load of 95%, and waited for about 13% of their own time. That was one run on three busy cores, and the comparison above was not repeated.
They began under that load, and their first steps lost about 10 s each. So to begin at fewer bits may gain more than the simulator shows below.

Priorities gained nothing either. At seed 1 they raised the heavy jobs' waits from 33 to 43%, and lowered no other model's by more than a point. So jobs that send what fits now keep equal ones.

## Each change by itself

Simulated: the forty-job fleet of seen models, in seconds. The recordings' bits are scaled by 0.4 for today's coder, which makes 0.125 bits cost no more batches than 0.25. Really they cost about 1% more.

| | scarce, seeds 1 and 3 | usual, seed 3 | |
| --- | --- | --- | --- |
| `fixed:0.25:1:split` | 133.2, 134.6 | | |
| `fixed:0.125:1:split` | 131.3, 132.2 | | |
| `fixed:0.0625:1:split` | 131.1, 131.5 | | |
| `joint`, with equal priorities | 132.6, 135.4 | | |
| that, planning for a quarter of the bits | 133.1, 134.8 | | not taken: three changes a job |
| that, with workers that begin at a quarter of their bits | 131.2, 135.0 | | not taken: it gains only where a run begins under a heavy load |
| the last, and no credit for bits that have not fitted of late | 130.8, 134.9 | | not taken |
| **open at 0.125 bits, and charge 10% for each e-fold more** | 131.3, 132.5 | 119.4 | taken; `joint` had taken about 121.2 on the usual spine |

Opening lower did little by itself, as the tuner went up again: the fit blames a congested spell on the setting, and a later burst opened at 0.35 or 0.5 bits if the link was quiet at that moment. From those, workers
can come down only to an eighth. On more than two pods the opening stays at 0.25 bits, as nothing was measured there.

So on this fleet `joint` is now nearly one fixed setting, whose workers follow the load. It can match the best one, but [not beat it by the floor's 5%](late-bits.md#the-ceiling).

## What else fills the link

The simulator has neither of these.

- **A finished job's settling.** In live replay of 20 jobs, the others' steps had about half as many bytes in the minute after the first job had ended. Giving settlings the least priority took the mean time to the target from 103.9 to 101.6 s,
  in one run each. But settlings then took about as much longer, which the benchmark's clock leaves out and an owner does not. It was not taken.
- **BatchNorm's statistics.** At 1/128 bit, a real step of most seen models sent 1 to 1.5 kB beyond its bits. Those of `resnet` and `unet-shapes` sent over 3 kB more, which we put down to their buffers. A job's share of the scarce spine at a load of 95% is about 2.5 kB a step.
