# A large step, and the sum inside a streaming pod

## The problem

A streamed step of 379M parameters took [1.29 times its compute](large-model.md), much of it in the pod's sum. With few tokens a worker's
memory was 1.27 of DDP's. And the benchmark of 110M parameters had timed out three times.

All figures are live training of that GPT, with AdamW, unless they say otherwise. The machines are two pods of four, with 4 AMD EPYC cores
each, through which their network is tunnelled. They differ by up to 1.5 in speed, and one's steps by 15%. So contenders take turns, and a
ratio is good to about 0.05. On each machine:

```sh
python benchmarks/step.py alone 0.35:split --steps 9 --turn 3 --warm-up 1 --tenant 12.8 --verbose --hosts ... --machine N
```

## The timeouts

No hang showed in over a dozen runs, on one machine or eight. The benchmark is just long, and printed nothing: a worker's step takes 20 to 45
core-seconds, every rank then computed a held-out loss, and the last step sends 55 MB over the spine. One real way to hang was closed: if a rank
failed, the others waited for it for an hour. The logs of those three runs were not seen, so this is the likely cause and no more.

## Passes over memory

Bytes for each value of the gradient, in a pod of four, counted from the code; and ms for 110M values on one core, each timed alone.

| part | before | now | floor | ms now |
| --- | --- | --- | --- | --- |
| taking the gradient | 8 | 6 | 5 | 23 |
| seeing that it and the sum are finite | 5 | 2.5 | 0 | 8 |
| coding for the link | 6 | 3 | 0 | 16 |
| checksums | 5 | 2.5 | 1.5 | 9 |
| the kernel's copies | 12 | 6 | 6 | not timed |
| adding | 9.5 | 1.8 | 1.3 | 17 |
| decoding, into fresh pages before | 10 | 9 | 5 | 67 |
| norm and scaling, which `alone` also pays | 12 | 12 | 1 | 33 |
| **in all** | 68 | 43 | 20 | 173 |

What is left above the floor is about 0.1 core-seconds, under 1% of a step, so it was not fused further.

## What each change gained

The spine was not capped, and pieces landed late, so that only the pod's sum shows. Seconds a step.

| change | `alone` | without it | with it | |
| --- | --- | --- | --- | --- |
| **bfloat16 in one buffer**, added on the sockets' thread | 15.2 | 18.7 | 18.1 | the rest of the lead's step, after the sum, fell from 0.97 to 0.59 |
| **a byte a value** on the link | 16.3 | not in that run | 16.7 | without it, two earlier runs took 1.19 and 1.29 of `alone` |
| **a reader that wakes for 512 kB** | 16.3 | 16.7 | 16.5 | within noise; a worker's sleeps fell from 3,500 to 1,950, and `alone` has 1,900 |

I expected the passes to be the cost, and they were not. The tunnel took 1.1 to 1.4 core-seconds a step. PyTorch's threads meet after every
operation, so all four waited for the one that it displaced: the slowest machine's backward pass went from 8.5 s to 10.5. On a processor,
overlap hides only the wire's time. Only fewer bytes helped, and a real network card should cost less than this tunnel.

Before, additions waited for a burst of two jobs a core. An owner has few, so its sums could wait for the end of the backward pass.

**Is a byte harmless?** Each value keeps three bits of mantissa, or its run of 64 is sent whole. So the error is relative, about 3% at each
stage, and Adam magnifies none of it. Rotated 8-bit blocks would cost more, and spread a large value's error over small neighbours. Final
held-out loss with two such roundings over that with none, in whole recipes on two emulated streaming pods, for each seed:

| `muon-lm` | `lion-lm` | `ratings` | `student` |
| --- | --- | --- | --- |
| 0.0, 0.0, +0.2, +0.7% | +0.6, +0.2, +0.1% | -0.3, +0.2, +0.2, -0.3% | +0.4, -0.3, +0.2, +0.3% |

The mean is +0.15% ± 0.08. That is not nothing beside a goal of 0.5%, so models under 8M values, which have little time to gain, keep 16 bits.
The size is a guess, and no model above it was trained to its end.

A test of the new format found an old fault. In a pod of over 16, a worker forgot its group's patterns of zeros when it passed their sum up,
and a sparse gradient's second step failed.

## Memory

The sum lands beside the worker's own gradient, and is widened over both. Peak MB on one machine, with 256 tokens a worker:

| | DDP | streaming | over DDP |
| --- | --- | --- | --- |
| pods of two, before | 2,987 | 3,725 | 1.25 |
| with one buffer | 2,987 | 3,395 | 1.14 |
| at the end, with a leaner coder too | 2,951 | 3,349 | 1.13 |
| pods of one | 2,969 | 3,103 | 1.05 |
| a pod of three, with 1,024 tokens | 3,292 | 3,501 | 1.06 |

With several micro-batches a step, they add up in a second buffer in fp32, as DDP's do.

## Pods of up to 128

Computed, not measured. A worker sends and receives 2(n - 1)/n bytes a value, whatever the tree. For 110M values:

| workers in a pod | MB each way | ms at 25 Gb/s; at 10 | of that, the tied table, which comes last | bytes a value through memory | roundings |
| --- | --- | --- | --- | --- | --- |
| 4 | 168 | 54; 134 | 12; 31 | 43 | 2 |
| 16 | 210 | 67; 168 | 15; 38 | 44 | 2 |
| 128 | 222 | 71; 177 | 16; 40 | 45 | 3 |

Beyond 16, a chunk takes four hops and not two, and an owner takes in 15 chunks of 2 MB at once: about 10 ms a hop at 25 Gb/s. So the sum
stays near 1% of a step of 6 s at any size. What grows with a pod is the wait for its slowest machine.

## Sharding the optimizer

Not built. It would save up to 0.3 s of 16, and two copies of the weights. But a killed worker would take its shard's state with it, where
today it costs nothing; a trainer's checkpoint reads the whole state on one rank; and the weights would have to cross the pod as well.

## Result

With 12.8 of the spine's 16 Mb/s taken by UDP, which leaves about 0.45 bits a value for a step's compute:

| | steps | `alone` | cotune | over `alone` |
| --- | --- | --- | --- | --- |
| pinned to 0.35 bits, split | 9 | 16.1 | 17.2 | 1.06; by turn 1.06, 1.11, 1.03 |
| default options | 5 | 15.3 | 19.0 | 1.25 |
| the pin under Lightning, just after and not in turns | 4 | 15.3 | 15.7 | 1.03 |

**The default misses the floor of 1.12.** It opened at the same setting, but sent 0.5 bits a step to earn credit, and still did at the seventh.
It waited about 3 s a step for the spine. It had no monitor, and its cluster file gave the link as 4 Mb/s where 3.2 were free.

The pin is flattered by unequal machines. Its bits on time take 12% of a step, which the quicker pod's lead hides in part.

Under the trainers, on one busy machine with a pod of three and only 256 tokens a worker, a step took 1.24 of DDP's for Hugging Face and 1.10 for
Lightning, in one run of four steps each. Memory was 1.09 of DDP's under both.

In the pinned run, a live worker lost its lead about 70 s into the last settling, which had filled the link. [That has been mended](full-links.md).
