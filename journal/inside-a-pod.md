# The sum inside a pod

## The problem

Once the spine carried an eighth of a bit a value, each worker still sent and received 1.5 gradients in fp32 inside
its pod, on one thread that also did the coding. A 110M-parameter step took 9.5 s where compute alone took 6.0.

All times here are live, on virtual machines with 8 AMD EPYC cores. Their network is tunnelled through those cores, and
their speed varies: repeats of one run differ by up to 8%.

## Sum first, or factor first

**Sum first:** partial sums go up in 4 unbiased bits, the owner factors their sum, and its payloads come down.
**Factor first:** each worker multiplies its own gradient and residual by the shared factor, and the pod sums three
thin fp32 products in turn. The loser is `benchmarks/factor_first.py` in f89c4f9, with the real codec and no sockets.

Bits a value, up and down, against 64 before; and one core's nanoseconds a value in pods of 4 and 16, for 768 x 3,072:

| rung | sum first: bits | ns | factor first: bits | ns |
| --- | --- | --- | --- | --- |
| 0.5 | 5.1 | 9.9, 6.8 | 21.9 | 15.5, 15.7 |
| 0.125 | 4.3 | 5.5, 3.7 | 7.3 | 7.4, 7.9 |
| 0.03125 | 4.1 | 4.6, 3.7 | 2.8 | 5.1, 5.2 |

Factoring first saves bytes only at the lowest rungs. It also needs three round trips and a whole residual on every
worker, and does nothing for 4 bits, which is as low as a job goes without evidence.

## Is it harmless?

At 4 bits partial sums have 8, so the error stays that of one 4-bit payload: 0.108 of the norm with pods of four,
against 0.107 with pods of one. Held-out loss at the end of the recipe with four workers, in real training through every
stage in one process (`benchmarks/pod_lab.py` in the same commit), as the mean of two seeds:

| | `lstm-lm` | `lstm-words` | `resnet` | `ratings` | `clicks` | `student` | `muon-lm` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32 bits | 1.423 | 3.359 | 0.926 | 0.2079 | 0.4913 | 0.0336 | 1.689 |
| 4 bits, two pods | 1.429 | 3.360 | 0.941 | 0.2101 | 0.4906 | 0.0339 | 1.706 |
| 4 bits, one pod | 1.435 | 3.352 | 0.919 | 0.2103 | 0.4906 (one seed) | 0.0338 | 1.709 |
| 0.25 bits, one seed: exact partial sums | 1.460 | 3.339 | 1.021 | 0.259 | | 0.068 | |
| the same with 4-bit ones | 1.448 | 3.348 | 1.017 | 0.268 | | 0.065 | |

At 4 bits every mean is within 2% of exact; one seed of `resnet` is 2.4% above, and its two seeds differ by 4%.

## Coded or plain

Every worker now codes the whole gradient, where a pod used to share that. With one core each, on loopback, 8 workers in
two pods took for 200 MB (three machines, `benchmarks/allreduce.py`), over the earlier design's time:

| rung | 4 | 0.5 | 0.125 |
| --- | --- | --- | --- |
| coded pod over plain | 0.77 to 1.07 | 1.35 to 1.48 | 1.13 to 1.36 |

So both stay. A rule from link and codec speeds would need a probe of the link, and would miss what zeros cost. The lead
instead tries the plain pod where coding holds up a step, and keeps the faster.

## On a processor, coding cannot hide

- **Threads beside the backward pass** slowed it by more than their own time. PyTorch's threads meet after every
  operation, so whoever takes one core stalls them all. Coding now runs in bursts on all cores, between operations, and
  only the network overlaps. On a 38M model a step took 2.87 s without bursts, 2.76 with one job a core and 2.46 with three, in
  one run each. Two are used, as larger bursts start the spine later.
- **Eight threads decoded no faster than one**: 70 ms against 81 for 38M values. I suspected BLAS and page faults. It was the
  interpreter's lock, handed over at each of a hundred short numpy calls a matrix. With those compiled it takes 22 ms. The norm's
  `einsum` did not scale either; compiled and fused with the sketch, it went from 50 ms to 11.
- **The lookahead** took 0.4 s of a step. A decoded matrix nearly always has a zero by chance, which made it copy the
  whole tensor twice. It now copies that row, and takes 0.13 s.
- bf16 matrix units were not tried: decoding must give the same bits on every processor, and encoding is a small part.

## Memory

Peak of a worker at 0.125 bits with 110M parameters, where DDP takes 4.47 GB:

| | GB | over DDP's |
| --- | --- | --- |
| before | 6.10 | 1.37 |
| the opening state on disk; the lookahead by rows | 5.59 | 1.25 |
| **the sum's pages given back during the forward pass** | 5.16 | 1.15 |
| the worker's own gradient's too | 4.83 | 1.08 |

The last made copying the gradient 0.3 s slower, 4% of a step, as pages that a virtual machine gives back are slow to
return. A snapshot's shard took three copies of itself to make, and takes one.

## fp32 beside gloo

On loopback two pods still take 1.5 to 1.7 times gloo's time at 128 MB, and one pod 1.1 to 1.2. Neither removing the
pacing nor adding on the sockets' thread changed that. With two pods of two, each worker checksums three gradients, which
gloo does not, and adds a third more. Between machines the order is reversed: a 442 MB step at 32 bits took 9.5 s
on two pods of four, and DDP's 16.6 s, in one run each.

## What it came to

`benchmarks/step.py` at 0.125 bits on two pods of four machines, with 80 of the spine's 100 Mb/s taken by UDP. Contenders
took turns, on fresh seeds, before the spine was encrypted. Seconds a step, as the mean of 4 steps (2 at 1.5 GB):

| | 442 MB | peak, GB | 1.5 GB | peak, GB |
| --- | --- | --- | --- | --- |
| compute alone | 6.43, 6.31, 6.52 | 4.2 | 20.7 | 10.8 |
| **this design** | 7.65, 8.21, 7.58 | 5.1 | 24.3, 24.2 | 14.0 |
| a134c3f | 9.98, 9.97, 9.66 | 6.2 | 33.5, 32.8 | 17.6 |
| 55aeccb | 10.44, 10.53 | 5.7 | 32.5 | 16.0 |

That is 1.19, 1.30 and 1.16 times compute alone, and 1.17 at 1.5 GB, for which there was no time for three rounds. Of the
1.4 s that are left at 442 MB, bursts take 0.2 to 0.4, coding after the backward pass 0.25, and the lookahead, norms and digest
0.2. The rest shows as a slower slowest worker, and is not explained. The tied table is a quarter of this gradient and the
last to be ready, so its whole exchange is exposed.
