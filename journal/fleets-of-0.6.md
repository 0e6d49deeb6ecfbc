# The live fleets of 0.6.0

## Fixed beforehand

The final headline runs use the unseen models at seeds 151, 157 and 163. The mixed fleet's use seeds 167, 173 and 179, in that order, as far as time allows.
Diagnosis uses seeds under 100.

The mixed fleet was committed before any run of it. Where its description left a choice, we chose so:

- A job whose batch may grow has a held-out target and `min_bits=16`. With a budget, a larger batch would cost loss and not time, so the largest would always win.
- The four heavy jobs keep their pods of 4+4. Ten light jobs have four pods of one worker, and eight have pods of 3+1. Terms are dealt independently of pods.
- Every job uses pods 0 and 1, whose links therefore keep Larkspur's ratio of bytes to compute. Spreading jobs over four pods would have nearly doubled the spine.

`one-pod` splits each batch evenly over the largest pod's workers, in passes that are no larger than the owner's. On pods of 3+1 that is two passes of two thirds of the size,
or 1.33 times the compute. Dealing whole micro-batches would take twice the compute, and would be a weaker rival.

## The headline fleet, as it was built

These are single runs of the unseen models at seed 61, on 32 cores. Compute was 21 to 23 s.

| build | options | over compute | what it showed |
| --- | --- | --- | --- |
| 471dbcb0 | `tolerance=0.02` | 2.58 | 13% of the steps were exact sums of 310 to 715 ms, and took half of the time |
| the first with mirrored passes | mirroring | 2.04 | a mirrored step took 93 ms, where `one-pod` took 84 on an equally loaded machine |
| the same | both | 1.60 | the two largest models never streamed, as the tuner took their opening bits for lasting |

We expected `one-pod` to take twice the compute. It took 1.24 times: the 32 cores seem to be hyperthreads, and 12 workers run much faster than 24. With copies of the jobs on the freed cores it took 1.84 times.
On a cluster each worker has its own cores, so `one-pod-crowded` is the closer model. The plain rival is the stated one, so both are reported.

A sampling profile of `flow-policy` found no one cost in a mirrored step. Of 57 ms, hashes took 3.4, adding the gradients 1.7, and six other parts 0.5 to 1.2 each.
At a round trip of 70 ms, four jobs tried sums of 200 to 800 ms, as mirrored steps then reported no round trip.

## The mixed fleet

At seed 167, over padded compute: exact jobs took 2.59, coded ones 2.06, those whose batch may grow 2.02, those with a tolerance 1.37, and those with only a target 0.86.
Pods of 1+1 took 1.56, 3+1 took 1.69, 4+4 took 1.81, and four pods 2.66. The worst jobs against `one-pod` rest on pods of 3+1, where four micro-batches take two whole passes.

To save time, `alone` and `one-pod` ran beside `precision-only`, and the cores were full for a fifth of that run. `alone` then took 136 s, which would make `joint` 1.67 times compute. We report it over the padded 124 s instead.
`precision-only` was stopped after 390 s, when its unfinished exact jobs had made two fifths of their steps. Its 356 s counts the rest of each budget at the pace of compute, and so is a weak lower bound.
Two jobs on pods of 3+1 ended 4% *below* DDP's loss.

We traced that later. No job on those pods is exact at that seed. In two more runs, the lowest was a coded `nbeats-sales`, at 0.960 and 0.974 of DDP's loss. Its recipe magnifies rounding:
stock DDP ended at 0.0820 on that machine and at 0.0798 on another, with the same seed, and cotune's runs ended at 0.0787 to 0.0808. So the reference was high. The next was a `mixer-cloth` that streams, at 0.977 to 1.003.
That recipe does not magnify rounding, so it can test rest itself: pinned there on 3+1, it ended at 0.07478330, where DDP gives 0.07478333.

## The final headline runs

These ran before twins. Their times end this page. The fleet with both options took 35 to 36 s at every seed, so its ratio moves mostly with the run of `alone`, which took 17 to 19 s.
With both, `flow-policy` streamed in only 0 to 28% of its steps and `vae-strokes` in 55 to 60%, where the tolerance alone streams 85% or more. A streamed step of theirs took 65 ms and a mirrored one 88, so that choice probably loses time.

These are of d1f5f747, at seeds 151, 157 and 163, on a quiet machine of 32 cores. Compute took 19.3, 18.5 and 17.0 s, on spines of 768, 905 and 893 Mb/s.

| each job passes | seconds | over compute | aim | worst loss over DDP's | worker-hours |
| --- | --- | --- | --- | --- | --- |
| no option; one seed, extended from 12% of its steps | 198 | **10.3** | 2.2 | not compared | 1.40 |
| `mirror=True` | 42.5, 42.4, 45.6 | **2.21, 2.29, 2.69** | 2.2 | 1.010, 1.016, 1.006 | 0.29 |
| `tolerance=0.02` | 53.4, 51.6, 52.1 | **2.77, 2.79, 3.07** | 1.8 | 1.005, 1.012, 1.005 | 0.36 |
| both | 34.6, 34.8, 36.1 | 1.80, **1.88, 2.13** | 1.8 | 1.006, 1.016, 1.020 | 0.24 |
| `one-pod`, without cotune | 27.4, 25.1, 25.3 | 1.42, 1.35, 1.49 | | 1.009, 1.003, 1.006 | 0.09 |

**One pod is faster here than any of them.** With `mirror=True`, the fleet takes **1.55, 1.69 and 1.80** of its time, where the aim is 1.10. Much of that is the machine, on which 12 workers run faster than 24.
With the freed cores kept busy, `one-pod` took 35.5 s at seed 151, and mirroring **1.20** times that.

With `mirror=True`, 95 to 99% of the steps were mirrored. With the tolerance, 86% streamed, and the exact sums took about half of the time. With both, about two thirds streamed.

## With twins

Two runs at seed 67 gave 1.72 and 1.73 with no option, and we took the aim for met. Their compute had taken 23 s. Three new seeds gave 2.50, 1.94 and 2.39, at 98273f48.
In seconds the five runs took 40 to 50, so most of that spread is the run of `alone`.

These are of 98273f48, at seeds 181, 191 and 193, on a virtual machine of 32 cores. Compute took 19.9, 22.2 and 17.8 s, on spines of 712, 669 and 918 Mb/s. At the first seed, the machine's host was busy during cotune's runs.

| each job passes | seconds | over compute | aim | worst loss over DDP's |
| --- | --- | --- | --- | --- |
| no option | 49.8, 43.1, 42.6 | **2.50**, 1.94, **2.39** | 2.2 | 1.015, 1.003, 1.009 |
| `tolerance=0.02` | 45.7, 37.0, 38.4 | **2.29**, 1.67, **2.16** | 1.8 | 1.012, 1.003, 1.009 |
| `one-pod`, without cotune | 28.7, 27.0, 25.2 | 1.44, 1.22, 1.42 | | |

## The last runs

Their seeds were fixed before the last changes: 197, 199 and 211 for the headline fleet beside 32084992, 223 for its other shapes, 227 for the forty-job fleet, and 229 for the mixed one.

[The manual](../docs/figures.md#the-headline-fleet) has the headline's results. In the geometric mean, no option took 2.31 times compute, which misses 2.2, and the tolerance 1.78, which meets 1.8 only by its first seed.
That seed's `alone` ran while the host was busy, and so flatters both. In seconds, 0.5.1 took 4.7 times as long with no option, and 2.6 times with the tolerance, where its worst losses were 1.004, 1.024 and 1.036.

The mixed fleet took 235 s, against 126 for `alone` and 277 for `one-pod`. Its three worst losses were 1.020, 1.025 and **1.071** of DDP's. That run's output did not name the jobs, so the cause is not known.
The forty-job fleet took 116.6 s, against 119.1. Its processors waited for their host for 3,067 s in all, which is a sixth of the machine, against 120 s in the mixed run.

## The mixed fleet's earlier runs

Each live column is one run on 32 cores: of e738cab4 at seed 167, and of f8eaa85f at the others. Seed 179 had two failovers. The rest are simulated at seed 173, with other models.

| | aim | live, 167 | live, 173 | live, 179 | simulated | an eighth of the spine | four times it |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `joint` over padded compute | 1.8 | **1.83** | **1.92** | **1.92** | **1.81** | 2.29 | 1.51 |
| the better of `precision-only` and `accumulation-only`, over `joint` | 1.7 | | | | 2.29 | | 1.23 |
| `one-pod` over `joint` | 1.3 | **1.24** | **1.15** | | **1.21** | 0.96 | 1.45 |
| the best fixed setting for each kind of terms, over `joint` | 1.05 | | | | 1.05 | | |
| `mirror-knob` over `joint` | 0.99 | | | | 1.00 | 1.00 | 1.02 |
| the worst job over its time under `one-pod` | 1.15 | | **1.55** | | **1.88** | 1.73 | 1.57 |
| worker-hours over `one-pod`'s | | 2.0 | 2.0 | | 2.0 | 2.6 | 1.6 |
| the worst loss over DDP's | 1.02 | 1.004 | 1.008 | **1.028** | | | |

Empty cells were not measured. `one-pod` was timed for 30 s and extended. The 1.028 is of a job with a tolerance, on a model whose exact jobs ended at 0.975 to 1.020.
Live, nearly half of the steps were mirrored. No promise's check failed, tenants kept all their bytes, and at most 12% of the jobs moved together.

## Repeats, to trace the losses

The mixed fleet ran again at seed 229, and took 1.91 times its compute. Its worst job ended at 1.048: a `mixer-cloth` on two pods with a tolerance, which mirrored 171 steps and streamed 327 at 0.5 bits.
The headline fleet ran again at seed 199 with no option, in 42.7 s. Its worst job was a `ctc-speech` at 1.016, with 19 steps at 16 bits.
