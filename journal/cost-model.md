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

The form changed three times on seeing real rounds, so only the last table, from later runs, judges it.

| guess | real over modelled | what was wrong |
| --- | --- | --- |
| a call costs what a no-op job and a tiny frame do, beside the coding | up to 2.2 at 40 MB and 3.1 at 16 MB, with two cores a worker; within 1.35 with one | a chunk's Python holds the interpreter, so coding waits for it. It takes 0.18 ms a call, not 0.05 |
| one probe serves a whole run | 0.9, and then 2.3 a few seconds later | the machines' speed drifts twofold, so each rung is now judged by the probes beside it |
| low rank costs its arithmetic and its factors' size | 2.3 at 40 MB | a matrix has a fixed cost of 0.4 to 1 ms |
| sockets take one core, or then two; the search for zeros is a pass over memory | 0.68 at 1.5 GB | their share is now measured, and the encoder finds the chunk in the cache |

Counting alone showed that with coded partial sums every worker makes four passes, which at the default 5 GB/s is five
times slower than fp32 over 100 Gb/s. The collective has since gained the plain pod, and the model takes the faster way at
once, where a real job first spends eight steps on trying both.

