# One plan for a fleet whose jobs may keep off the link

**Problem.** A mirrored step takes twice the compute and no bytes. So every job now has a way off the link, and the question is which
few should stay on it. A job of 500 short steps also cannot afford to find out slowly, as one sum can cost ten mirrored steps.

**Choice.** The planner [was already central](prices.md): one job moves, the prices are solved again, and the next moves. It needed no
second planner, only a cost for each new kind and these rules:

- A job opens mirrored where the link is known to be slow. Its compute is not yet timed, so the further passes are weighed as a delay.
- A return to the link must save a tenth. Leaving it again needs no margin, as a mirrored step's time is known and a sum's was a guess.
- Where jobs may leave the link, the forecast averages only spikes of under 5 s.
- With no monitor, an unused link's forecast doubles every 30 s, or nothing would ever show that it had cleared.

## What each part gives

Simulated, on the mixed fleet of `benchmarks/larkspur.py --mixed` with the seen models, at seeds 1 and 2. Figures are times over compute.
The rows were measured before the quicker forecast, and differences of under 0.01 are noise.

| planner | time |
| --- | --- |
| `joint` | 1.678 |
| told the load ahead and each setting's cost (`informed`) | 1.630 |
| prices halved | 1.675 |
| no margin on a return or a reversal | 1.671 |
| a forecast that averages spikes of under 6 s; a plain mean over 3 s | 1.665; 1.652 |
| `mirror-knob` | 1.675 |
| no priorities | 1.691 |
| senders do not take turns | 1.679 |

The link is what limits this fleet. Two fifths of its steps mirror, and knowing everything gains 3%. The batch gains nothing here, as these
models' critical batches are small. On `scenarios/mixed.toml`, whose batches grow cheaply, `mirror-knob` and `selfish` each take 1.05 of `joint`'s time,
`best-per-job` 1.06, `best-fixed` 1.27, `one-pod` 1.31 and `precision-only` 3.2. `bandit` takes 0.90 there, but it ignores owners' terms, and a
budget's stand-in recording shows no harm.

At seeds 4 to 6, which were run only afterwards, the finished planner took 1.63 times compute. `mirror-knob` took 1.67, one strong list of fixed settings 1.79,
`one-pod` 2.25 and `precision-only` 4.04. The largest move was 0.10 to 0.14. At seed 4, where the usual spine gave 1.58, two failovers gave 1.58, an eighth of the spine 2.03 and
four times it 1.35. Reversals were 0.04 a job-minute under steady load, and up to 0.63 under the swinging one. The worst job took 1.58 of its time in one pod:
at rest on 3+1, three workers take two turns at four micro-batches.

Twelve jobs of the mixed fleet, cut to 200 steps and replayed over real sockets, took 109 s where the simulator gives 107. The headline's shape with no option took 55 s so,
for 51, before the faults below were mended. Neither run trained a model.

## The order of senders

Twelve exact jobs that may not mirror, on the headline's spine, simulated at one seed. The last column is the most by which any job ends later than under equal shares.

| priority | seconds | latest |
| --- | --- | --- |
| equal | 360 | |
| **by Smith's rule, as before** | 228 | 1.00 |
| that, but senders do not take turns | 221 | 1.03 |
| by remaining bytes, to the power 1; 2; 4 | 255; 232; 224 | 1.00 |
| Smith's rule over a range of a million, which real senders [cannot hold](priorities.md) | 205 | 1.00 |

So the existing rule already gives nearly all that an order by remaining bytes does, and stays. On the mixed forty without mirroring it took 508 s for 620, and
the latest job took 1.12 of its time. Taking turns gains nothing that these runs can see.

## Wrong guesses

- *A job should walk to a far batch through worse ones,* since only that makes the link worth using. It gave 1.670 for 1.669, and was dropped.
- *The forecast hardly matters.* That held while every move had a cost. Live, under waves of 25 s, jobs summed for 10 to 20 s into a full link, as the waves were averaged.
- *The simulator would show the tuner's faults.* Three appeared only live. A sum's bytes are counted a step late, and passed for a mismatch. As they then decayed to
  1e-12, rounding made the price of a byte -1e17, and the largest jobs went back to 32 bits. And a step that sends no frame reported a round trip of 0, so jobs tried sums at 70 ms.

## Where the mixed fleet's time goes

Live training of e738cab4 at seed 167 on 32 cores. Parts are percentages of the padded micro-batches that ran, so 100 is the limit with no link at all.

| jobs | time over padded compute | computing, repeats included | slowest worker | coding and pod | spine | update |
| --- | --- | --- | --- | --- | --- | --- |
| exact | 2.63 | 262 | 0 | 2 | 9 | 3 |
| coded | 2.03 | 152 | 14 | 8 | 25 | 5 |
| batch may grow | 1.99 | 151 | 12 | 2 | 14 | 3 |
| tolerance | 1.36 | 110 | 6 | 1 | 8 | 10 |
| only a target | 0.84 | 104 | 2 | 0 | 5 | 9 |
| four pods | 2.66 | 258 | 1 | 5 | 24 | 4 |
| all | 1.83 | 177 | 6 | 3 | 11 | 5 |

The fleet is busy, and not waiting: most of its excess is repeated passes. The last jobs to end are exact ones on four pods, whose mirrored step takes 1,065 ms for a micro-batch of 250.
Their sums took 709 ms, and each carries 1.5 gradients over every link. The fleet used 42% of what tenants left while all jobs ran, and the simulator uses 67%.
A sum pays only if it crosses in less than the passes that it saves, so the link must stay partly idle.

The worst job against `one-pod` rests on pods of 3+1. Four micro-batches take three workers two turns, and DDP cuts them into thirds, so 1.5 is that job's limit unless a micro-batch may be cut.

## What is left to gain

Simulated, with the seen models at seeds 1 to 3, each change alone. Differences of under 0.01 are noise.

| change | over padded compute | reversals a job-minute |
| --- | --- | --- |
| none | 1.804 | 0.60 |
| told the load ahead and each setting's cost | 1.758 | 0.40 |
| a sum overlaps two thirds of a micro-batch | 1.741 | 0.56 |
| it overlaps 20 ms, which is about these padded jobs' backward pass | 1.784 | 0.60 |
| priorities range over a million, which is nearly an order | 1.798 | 0.60 |
| any number of jobs may move at once | 1.804 | 0.67 |
| no margin on a return, a reversal or a recent move | 1.794 | 1.01 |
| the forecast follows every change within a second | 1.788 | 1.12 |

So overlap was not built: it could gain 3.5%, and 1% in this benchmark. No rule of the planner costs more than 1%.

## Jobs that never came back

The simulator's coders cost the same in every step, so it showed none of this. Replaying live histories through the tuner did.
What a job measures just before it leaves the link is its worst, and it then measures nothing more.

- A job that had only mirrored counted on 16 bits, where packing sends 11 or fewer.
- A coder begins anew at each return, and first sends two or three times its usual bits. In two of six small live runs, a coded job left after two such steps and mirrored for the rest of its run.
- The long waits that drove a job off were charged to every later sum.
- Streamed pieces of 20 kB took 30 to 60 ms on busy machines, which passed for a link a third as fast as its monitor said. The tuner then expected 0.95 MB/s for a sum that got 3.4.

Now only a settled coder's bytes count, waits are forgotten over 50 steps, and small crossings do not overrule a monitor.
Our first version of the first fix also learned its own guess as an overhead, which cancelled it. One live run of that took 1.89 where the old code took 1.83, with every pass 2.5% slower too. Its worst job took 1.70 of its time under `one-pod`.

## Quick waves

Twenty jobs followed waves of 7 s, a tenth at a time, and so were always late. They took 2.42 times their compute, where mirroring throughout takes 2.05, and reversed 4.2 times a job-minute (simulated).
After four turns of under 12 s each, the forecast now averages them, which gives 2.15 and 0.56. The first two waves are still chased.

## After those fixes

Live training of f8eaa85f on 32 cores, one run at each seed. Both seeds were new, so there is no old run to set beside them, and **no gain is shown**.

| seed | seconds | over padded compute | over `alone` | `one-pod` over it | free spine used | reversals |
| --- | --- | --- | --- | --- | --- | --- |
| 167, before the fixes | 227 | 1.83 | 1.75 | 1.24 | 0.42 | 0.16 |
| 173 | 234 | 1.92 | 1.93 | 1.15 | 0.46 | 0.32 |
| 179, with two failovers | 235 | 1.92 | | | 0.55 | 0.29 |

Seeds differ by more than any change here. The simulator, which must use the seen models, gives 1.79, 1.81 and 1.71 at those seeds, or 2, 6 and 11% less. It gives 1.80 before and after the fixes.
The later runs' machine was also more contended. Each failover took 1.0 to 1.5 s to the next saved configuration, and no job returned to a failed setting.

Five jobs on three cores, in turns and with the first three fixes only, took 120, 113 and 116 s before, and 116, 111 and 107 after. A job whose setting never changed varied as much, so that shows nothing either.

At seed 179 a `distance-field` with a tolerance ended 2.8% above DDP. Two exact jobs of that model ended 2.0% above and 2.5% below, and DDP's own loss at that job's seed moves 1.4% with the number of workers.
So one run cannot tell harm from that recipe's scatter. It needs paired seeds.

What stands in the way is the repeated passes of exact jobs, and the planner cannot remove those: knowing the future gains 2.5%.
Fewer bytes for a sum on four pods would help, as would cutting a micro-batch among a resting job's workers, which we estimate at 4% of the fleet's time.
