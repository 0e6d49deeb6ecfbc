# Sharding the update over a machine

## The problem

With 100M values on two pods of three workers, a step took 1.35 of DDP's processor time at 16 bits and 1.5 streamed, and streaming needed 1.85 times its
memory. Every worker stepped, copied and hashed the whole model: about 140 bytes moved for each value. Summing through shared memory
cannot mend that, as most of it comes after the sum.

Sharding a step is easy. The hard part is that a worker can be killed or paused in the middle of its shard, after the step has committed, and may wake later and write on.

## Surviving a worker

| option | cost | why not |
| --- | --- | --- |
| step in place, and fetch a torn state from another machine | none | a job on one machine would lose committed steps |
| step in place, with a journal of one tile and a progress counter | one read of the state | survivors must read under a sequence lock, and every phase needs its own redo |
| **no phase overwrites its inputs** | the state twice on each machine, and a copy of the shard | chosen |

A worker whose wait for the others fails throws the phase away, and does it alone by the code that any lone worker runs. Nothing is agreed, locked or
redone by parts, and the recovery of a generation needed no change. That rests on a step by stretches giving the bits of a whole one. We tried 13 optimizers and options, with one
thread and three: no value differed, as long as cuts fall on multiples of 64 values.

A streamed outer update reuses the buffer that holds the undo copy. So it begins with a wait of its own, after which no worker can take that step back.

We first expected the copy to be free if it was fused with the step, tile by tile. For 33M values and fused AdamW, in ms:

| values in a tile | 32K | 64K | 128K | 256K | 2M |
| --- | --- | --- | --- | --- | --- |
| fused | 213 | 192 | 161 | 159 | 147 |
| PyTorch's default | 295 | 270 | 212 | 241 | 430 |

An ordinary store reads its line first, and nothing overlaps with the step's arithmetic. Copying 133 MB took 29 ms in PyTorch, and 17 with stores that pass the cache. So the
shard is copied in bulk by a small native loop, a fused step takes all of it at once, and only an unfused one goes by tiles of 128K.

## Letting the script see everything

If `optimizer.state` were plain shared memory, `exp_avg.mul_(0.5)` on three ranks would halve it three times. So the script gets a private mapping of the
committed half, at a fixed address. Its writes stay its own, and the next step starts from what its owner's script sees. `/proc/self/pagemap` shows in about
2 ms for 400 MB whether any page was written.

The same window then replaced the gathering of the weights, and the hash that looked for a script's writes. Showing another half costs about 35 ms for
400 MB, to map its pages again. A summed step maps them at once. A streamed one leaves that to the forward pass, so the large-step benchmark, which reads no weights, misses about 0.03 of DDP's time there. Keeping both halves' page tables,
by `mremap`, would save it; that was not built.

A private mapping is no snapshot for a forked child, so windows are copied before a fork. Plain PyTorch pays the same, in its next step.

A worker that is alone swaps its own and agreed weights with three calls of `mremap`. Swapping the storages' pointers would also be free, but would leave a numpy view behind.

## Each change's gain

Live training, 25M values, two pods of three on four cores of a busy machine, under a profiler. Processor ms for a worker's step; DDP took 305. One run each.

| | 16 bits | streamed |
| --- | --- | --- |
| before, with no profiler | 447 | 579 |
| sums in shared memory, and the sharded update, with the weights copied in | 295 | 365 |
| and all below | 184 | 210 |
| weights in a window: no gather, and no hash for writes | 34 less | 55 less |
| the gradient rounded and measured in one pass, and scaled in one | 33 less | 37 less |
| a fused step in one call, from a bulk copy | about 30 less | about 30 less |
| the match applied through the rate, in place of a pass over the weights | | 11 less |
| the norm read from bfloat16 | | 12 less |

The last five are read from the two profiles, function by function, and were not run apart.

## The roofline

A core of that machine copies about 8 GB/s while the others are busy. The synthetic backward pass takes 37 ms of the 184, which no exchange can remove, and DDP's goal of a quarter is 76.
At 16 bits a worker now moves 6 bytes a value for its gradient, and about 90 for each value of its shard: 24 of those are the copy, and 28 AdamW itself. The journal
in place of the copy would save about 10 ms, and leaving `.grad` unmade until it is read about 6. Neither would reach the goal.

## Small steps

For a model of 2M values, a streamed step was bound by memory, not by Python: of 33 ms added on the busy machine, 24 were passes over the weights. Undoing without `state_dict`, the swap of pages,
the match through the rate, the fused norm and one hash fewer took it from 30 to 19.5 ms. The least that we could write by hand, with no undo, match or faults, took 9.5 there.

The hash between two steps is taken only if a tensor's version or a few kilobytes have changed, or the script is known to write. The step's own hash finds any write that this misses.

What is left is spread thin. In a summed step of 40 ms, sealing and sockets take about 4 ms, the two hashes 1.2, and no other function more than 1.
