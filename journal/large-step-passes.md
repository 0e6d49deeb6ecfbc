# The large step, pass by pass

## The problem

With [sums in shared memory](shared-memory.md) and a [sharded update](sharded-update.md), a step of 100M values on two pods of three still took
0.64, 1.15 and 0.66 of DDP's processor time at 16 bits, at 2 bits and streamed. A `Session` shared nothing, and by count eight workers of 375M values did
not fit in 32 GiB.

All figures are live training with a synthetic backward pass, on AMD EPYC virtual machines. "Busy" is 50M values on three cores of a machine
that others filled. Its speed varied twofold, so those figures are one run each, and good to about a fifth.

[The figures](../docs/figures.md#a-sharded-update) have the result. The run that was to time old and new in turns on a quiet machine ran out of time, and gave nothing.

## The parts

`python benchmarks/large_step.py 16 2 0.35:split --parts`: processor ms for a worker's step of 100M values, and in brackets the time of its bytes at the
measured 9.6 GB/s a core. Four other benchmarks shared that machine. The last column is [the largest run](#375m-values-on-32-workers), at 7 GB/s.

| part | 16 bits | 2 bits | streamed | 375M values, 2.7 bits |
| --- | --- | --- | --- | --- |
| the synthetic backward pass | 215 (42) | 127 (42) | 142 (42) | 796 (211) |
| taking the gradient | 105 (63) | 62 (63) | 72 (63) | 422 (317) |
| sums | 105 (49) | 66 (49) | 44 (49) | 296 (145) |
| coding and decoding, or landing | | 958 (56) | 215 (97) | 889 (53) |
| norms | 18 (7) | 38 (7) | 13 (7) | 20 (13) |
| scaling | 31 (21) | 15 (21) | 23 (21) | 55 (40) |
| copies of weights and moments | 282 (84) | 187 (84) | 381 (140) | 400 (158) |
| AdamW | 98 (97) | 62 (97) | 67 (97) | 137 (185) |
| hashes | 29 (14) | 17 (14) | 41 (28) | 39 (26) |
| sockets and sealing | 271 (28) | 51 (28) | 41 (28) | 503 (53) |
| the rest, mostly Python | 191 | 183 | 249 | 639 |

A streamed step copies 16 bytes a value more than the benchmark counts, and hashes twice; its brackets include that.

On that machine the copies took three times as long as AdamW, which moves more. On the busy one they took less. The copy reads four pages at once, which may suit
only some processors. Reading one gained nothing on the busy machine, and was not tried on the other.

## Each change by itself

| change | gain |
| --- | --- |
| huge pages for shared memory | Showing 400 MB in a window, and looking twice for writes, took 105 to 135 ms, and takes 5. Timed alone |
| the machine's sum stays in bfloat16, and coded steps halve each worker's gradient | One pass fewer, and 2 bytes a value less on each worker. With huge pages, busy: from 0.52, 1.14 and 0.60 of DDP's time to 0.42, 0.82 and 0.47. Not run apart |
| [the sender keeps what it sent](bounded-coder.md#the-senders-own-payload) | A third of the decoding, and a tenth of the coder |
| a `Session` shares the sum | Busy, it took 0.76 of DDP's time at 16 bits before. It took 0.45 after, but on another machine |
| a trainer's hooks hold the shared weights, and no copy or hash of them | 14% of a step under Hugging Face's trainer with an `on_step_end` callback, by the profile before |
| the opening state is written from the tensors, and mapped to be read | One to two copies of the weights less on each worker, as a job starts. Counted |
| the weights are shared before the first step | One copy less on each worker in that step. Counted |
| micro-batches add up where they are then halved | 4 bytes a value on each worker, where it was 6. Counted |
| the moments are sampled where they are mapped already | A copy less in the resident peak, from 1.11 to 0.96 of DDP's at 2 bits. That is only accounting: the pages were counted twice |
| an update outlasts its generation, and its memory serves the next | A fault on another machine no longer gives each worker a whole state of its own, nor the machine three more copies. Counted, and tested |

**Huge pages.** Most kernels give a memfd small pages, and I had taken that for fixed. `MADV_COLLAPSE` asks for huge ones for a range that has at least one page,
and a private mapping of it is then mapped 2 MB at a time. It takes the memory at once, so each buffer is readied only just before its first use.
Readying all at the start would have added three copies to the first step's peak.

**Halving coded steps** rounds each worker's gradient to bfloat16 before the pod's sum, as 16 bits always did. That error is 2^-9 of a value, where the finest rung's
bound is 2^-4 of its scale. Its harm was not measured by itself.

## What was not built

| idea | why not |
| --- | --- |
| one kernel for scaling, copying and AdamW | It would save about 23 ms of DDP's 970, and must match PyTorch's bits in every release. It was [built later](native-steps.md), as was the third |
| stepping by tiles that stay in the cache | Fused AdamW takes 12.5 ms for 26M values in the cache, and 18 from memory. The copies in and out cost more than that saves |
| sharding a `Session`'s own `optimizer.step()` | `clip_grad_norm_` writes all of `.grad`, so each worker needs its own. With three workers, the copy of the state would take half of what it saves |
| the norm inside the sum | It is 4 ms of 290, and all workers must get the same bits whatever their shards |

The goals of 0.25, 0.4 and 0.35 are out of this design's reach. The synthetic backward pass, taking the gradient and AdamW alone are about 0.2 of DDP's time.

**Coding during the backward pass** was already there. A chunk is summed, coded and sent once its last tensor is final, in the last micro-batch. Clipping comes after the
sum, and a script sees `.grad` only then, so neither interferes. Under a loss scaler it waits for the unscaling.

## 30,000 tensors

PyTorch's own forward and backward passes are over half of this step, in the profile, and DDP pays little for each tensor. So no exchange can reach 0.6 here.
What cotune adds is spread thin: no function takes over 3%, apart from the coder. With 10M values it took 1.08 of DDP's time in one short run, where an earlier one on
another machine gave 0.81. Its memory was 1.44 of DDP's, probably in the views that it keeps of each tensor.

## bfloat16 inside a pod

Below 16 bits, 0.4.0 coded each worker's gradient for the pod's own links too. `python benchmarks/allreduce.py --workers 8 --megabytes 32 --machine-size N`
in two pods, with the bytes read from the loopback's counter. MB a round, for all workers:

| | 4 bits | 0.5 bits |
| --- | --- | --- |
| 0.4.0 | 106 | 32 |
| now, one worker a machine | 203 | 129 |
| now, two workers a machine | 74 | 43 |

It stays. For a worker that is alone on its machine, the extra is about 1.5 bytes a value each way: 0.12 ns at 100 Gb/s, and 1.2 at 10. Coding them would cost every
worker the coder's 9 to 12 ns, where now a pod shares that, and would add noise at each hop. So coding would win only where such a worker's link is under about 1 Gb/s. That is computed,
and was not run. With two workers a machine the bytes are already about the old ones.

The cheap step, if such pods matter, is to hand the payloads down in place of the result. It changes no bit, saves about a third of the bytes, and costs each machine a decoding.

## 375M values on 32 workers

One machine with 32 cores and 128 GiB holds it, in 96 GiB:

```sh
SPINE=2gbit unshare -n benchmarks/large_step_hosts.sh 2.7 --parts --millions 375 --workers 8 --steps 11 --kill 3 10 --tenant 1400
```

In one run, a step took 5.1 to 5.3 s by host, of which 4.0 to 4.2 were a worker's processor time. The roofline is 1.2 to 1.3 s, by memory and by the spine alike, so the ratio is
3.8 to 4.3 and **the floor of 3 is missed**. The spine's roofline counts the rung's nominal bits, and this noise takes more. The step in which a host was killed took 11.6 s,
and later ones 6.5, as a third of the workers then have two micro-batches. All 24 ended with equal weights.

**What only several machines can answer:** how much of a step is the hop inside a pod, 750 MB each way for each host, when it crosses real network stacks and each host has
its own memory; and how long a step stalls when a host vanishes. On each of four hosts with 8 cores and 32 GiB, in two pods joined by a spine of 2 Gb/s:

```sh
python benchmarks/large_step.py 2.7 --parts --millions 375 --workers 8 --steps 16 --kill 3 12 --tenant 1400 --hosts A B C D --place I
```

A smaller rehearsal showed three things that no count had. Each worker read its opening state back whole. After the kill, the first host's workers took all
the extra micro-batches, and so a second buffer each. And the new generation allocated the optimizer's state again, beside the old.

One case is left. If the other pod commits a step that the killed machine's pod did not, each of that pod's workers restores a whole state into its own memory.

## The tenant was part of the problem

With the native step, the same run took 5.49 s against a roofline of 1.18. A third, which ran out of time after its kill, sampled the machine three times a second. Each step had about 1.7 s with all cores busy, then 2.7 s in which
they fell to half while the spine carried 1.0 to 1.8 of its 2 Gb/s, and then the update. So most workers waited for a few, and not for the link.

The spine carried only about 1 Gb/s in the mean, though the tenants alone should have sent 1.4. They slept after each datagram. On busy cores one that was asked for 700 Mb/s sent 380 to 610, and took 0.27 to 0.35 of a core, which some worker then lacks.
It now sleeps for a millisecond at least, sends 702 and takes 0.14. **The large run has not been repeated since,** so whether that made the stragglers is open. The other suspect is that all four of a pod's gateways are on its first machine.

This benchmark's noise takes 4.0 bits a value at the rung of 2.7, by the loopback's counter. With those bytes the spine's roofline would be about 1.75 s, and the ratio 3.1.
