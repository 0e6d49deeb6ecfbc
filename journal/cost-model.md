# The cost model

**Problem.** The first formula gave every rung one coding time, up to 19 times too little, summed a pod in fp32 when the
collective no longer did, and left the update and checkpoints free. Live replay slept for the same formula, so its
agreement with the simulator tested only the spine.

## Options

- **A table of measured round times** would be exact for one machine, size and pod, and say nothing of Larkspur's.
- **The tuner's own timing** would show only that the tuner agrees with itself.
- **Counts over speeds** were built. `lab/costs.py` counts the busiest worker's bytes, frames, passes and arithmetic;
  `benchmarks/costs_probes.py` measures each speed on sizes and shapes of its own. No constant is fitted to a round.

## What the real exchange corrected

The form changed four times on seeing real rounds, so only the last table, from later runs, judges it.

| guess | real over modelled | what was wrong |
| --- | --- | --- |
| a call costs what a no-op job and a tiny frame do, beside the coding | up to 2.2 at 40 MB and 3.1 at 16 MB, with two cores a worker; within 1.35 with one | a chunk's Python holds the interpreter, so coding waits for it. It takes 0.18 ms a call, not 0.05 |
| one probe serves a whole run | 0.9, and then 2.3 a few seconds later | the machines' speed drifts twofold, so each rung is now judged by the probes beside it |
| low rank costs its arithmetic and its factors' size | 2.3 at 40 MB | a matrix has a fixed cost of 0.4 to 1 ms |
| sockets take one core, or then two; the search for zeros is a pass over memory | 0.68 at 1.5 GB | their share is now measured, and the encoder finds the chunk in the cache |

Counting alone showed that with coded partial sums every worker makes four passes, which at the default 5 GB/s is five
times slower than fp32 over 100 Gb/s. The collective has since gained the plain pod, and the model takes the faster way at
once, where a real job first spends eight steps on trying both.

## Against the real exchange

`python benchmarks/costs.py`: live, four workers in two pods on loopback, eleven rungs. Real over modelled, one run each on
AMD EPYC virtual machines. It needs 20 GB, and 9 minutes on 2 cores.

| machine | 40 MB | 250 MB | 1.5 GB | `worst_ratio` |
| --- | --- | --- | --- | --- |
| 8 cores | 1.01 to 1.46 | 0.91 to 1.29 | 0.87 to 1.06 | 1.46 |
| 2 cores | 1.11 to 1.35 | 1.08 to 1.49 | 0.99 to 1.51 | 1.51 |

The goal of 1.15 is missed, and on 2 cores so is the floor of 1.5, narrowly. The form before the last change gave 1.47 and 1.53. The model
is low for small gradients and for workers that share a core. Larger pods were tried only with the first form (8 workers in 2
or 4 pods, 100 MB: within 1.34), and none had more than one group, so Larkspur's are counted but not measured.

### A streamed step

Weighing, coding and landing a block each count as decoding as many values, beside the passes over memory. That form came from
timing the kernels once, and no constant was fitted. `python benchmarks/costs.py --megabytes 120 --bits 16`: live, from the update
until the step has landed, split, with four workers on four cores of a busy machine.

| bits | 2 | 1 | 0.35 | 0.0625 |
| --- | --- | --- | --- | --- |
| real over modelled, the middle of three | 0.75 | 1.07 | 1.10 | 1.20 |

Other sizes and larger pods are not measured. Pooling the moments of three or more pods is not counted.

### With shared memory

The model now counts a machine's sum in bfloat16 with no gather, a reference for each chunk, and the copies of the state. A coded chunk also costs 12 calls: a coder's round
on 4,160 values took 0.6 to 0.9 ms, where a call takes 0.05 to 0.08. The benchmark runs that path too. Real over modelled, one run each:

| | 32 bits | 16 | 2.7 | 0.9 | streamed: 1; 0.0625 |
| --- | --- | --- | --- | --- | --- |
| the old counts and path, 250 MB, three busy cores | 1.36 | 1.19 | 1.01 | 0.92 | 1.35; 1.32 |
| the same, 40 MB | 1.63 | 1.51 | 1.48 | 1.19 | 1.41; 1.50 |
| the new, 40 MB, eight cores of a machine whose other 24 were streaming memory | 1.87 | 2.56 | 1.19 | 0.89 | 1.19; 1.71 |

So the worst ratio has not been shown to improve, and a quiet run is owed. The model is low for small sums of floats.
It leaves out that a sender need not decode its own payload. That 1% changed which rung the tuner keeps in one of its tests, which 18 or 22 GB in place of 20 also does.

### With native steps and factors

A quieter machine, with two cores a worker, gave 0.81 to 1.97 under those counts. Sums of floats at 40 MB were the worst. Their chunks are too small to hand to another thread, so the sockets' one
thread adds and casts them, and makes every call. The model had those run beside the sockets on all cores. It now also counts AdamW as [7 passes](native-steps.md) with no copy, and streaming's factors
as 4 more. A pass that only reads counts 1.5, as the probe's third pass is a write that a core hides. Then, on three busy cores, once:

| | 32 bits | 16 | 2.7 | streamed: 2; 0.35; 0.0625 |
| --- | --- | --- | --- | --- |
| 40 MB | 1.29 | 1.29 | 1.18 | 1.14; 1.45; 1.26 |
| 250 MB | 1.08 | 1.24 | 1.06 | 1.44; 1.27; 0.85 |

These sizes chose the changes, so they are no fair test, and the quieter machine has not run them. Before the changes, gradients of 4 and 12 MB took up to 3 times the model's time.
The measured scenario's coder was ten times too quick, being 0.4.0's, so the table for Larkspur below is out of date.

## Against live runs

`cotune run`, then `python benchmarks/agreement.py SCENARIO DIR`. Simulated over live, one run each.

**Live training**: the mean step of four workers in two pods, at a fixed setting, beside 70% UDP. The run has as many cores as
workers, and its controllers, stores and tenants take from those unmodelled; in brackets, with a fifth core.

| `wide-lm`, 1 Gb/s | | `deep-lm`, 200 Mb/s | |
| --- | --- | --- | --- |
| 32 bits | 0.92 | 8 bits | 0.95 |
| 4 bits | 0.75 (0.96) | 1 bit x2 | 0.81 (0.65) |
| 0.25 bits x2 | 0.90 (0.94) | 0.125 bits | 0.76 |
| 4 bits, 4 local steps | 1.10 | | |

Where the link sets the pace it is within 8%. Where compute does, four of eight runs miss the floor of 15%. The gap is mostly
in the compute part, which the simulator is given from a separate timing on a machine whose speed drifts. The steps are the
live run's in number, so this does not test the replay of learning; start-up and evaluations are left out.

**Live replay** of `live/spikes.toml`, 40 jobs: 0.95 in time to loss under `joint`, whose parts are each within 10%, and 0.99
without priorities or turns.

## Larkspur

Simulated, seed 1: `cotune compare`. Compute alone takes 287 s.

| hardware | `joint` | `best-fixed` | `best-per-job` | `oracle` |
| --- | --- | --- | --- | --- |
| assumed: 100 Gb/s, a codec of 5 GB/s, a free update | 489 s | 512 s | 458 s | 406 s |
| measured: 4 cores (`larkspur-measured.toml`) | 1,320 s | 1,334 s | 1,207 s | 1,162 s |

An earlier probe of another machine, with 2.5 times the memory speed, gave `joint` 972 s.

## The simulator's speed

`python benchmarks/simulator_speed.py` takes 22.7 to 25.0 s of one core under `joint`, and 2.2 to 2.6 s under `fixed:2:4`.

With `--crowd 4096` a simulated second takes 2.5 s on a busy machine, so the run would take over 20 minutes, and was not
finished. It took 6 s before a crowd's beats were lengthened to a 30th of a micro-batch. The beats, with the steps that they end, are 40% of that,
planning 22%, and the tuner's reading of each step 16%. With sharing free, the tuner alone would still be far past 200 s.
