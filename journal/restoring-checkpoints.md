# Getting a checkpoint to every worker

**Problem.** Every worker read the whole checkpoint from the store. For 256 workers and 4.5 GB that is
1.15 TB from three store nodes, half of it across the spine if the store is in one of two pods.

Seconds from a kill to the next step: 32 worker processes in two pods, a 128 MB checkpoint, live, on one
8-core machine (`python benchmarks/workers.py --workers 32 --checkpoint-mb 128`). Median and range. The
first and last rows are six restarts each, in alternating runs; the middle one is three.

| design | commit | one worker killed | the lead | all | the store sends |
| --- | --- | --- | --- | --- | --- |
| all read the store | `19d20c8` | 3.9 (3.5 to 6.5) | 3.5 (3.3 to 3.8) | 4.4 (4.3 to 4.5) | 32 copies |
| a binary tree in each pod, over signed channels | `3ca3424` | 4.8 (4.6 to 7.4) | 4.2 (4.2 to 4.5) | 5.5 (5.4 to 5.5) | 2 |
| the same tree, bare bytes checked by the manifest's hash | `dcafa96` | 2.6 (2.2 to 4.9) | 2.4 (2.2 to 2.5) | 3.4 (2.9 to 3.9) | 2 |

The first row was timed on later code with the tree switched off, so that nothing else differed.

We expected any tree to win, and the first one lost. Signing each piece at both ends took half its time:
it moved 176 MB per CPU second, where bare bytes move 418. The hash in the manifest already vouches for a
shard, as it does for one from the store. What remains is mostly the first touch of new memory.

On one machine both designs share the same cores, so this understates the gain: the tree's capacity grows
with the job, and the store's does not. That has not been measured on separate machines.

The price is one more copy of the checkpoint in memory until all have restored, and a second port.

## Within the grant

A restart's downloads ran at 1.24 times the grant for 18 s. The pacer saw bytes only as they were read, behind four
buffers for each of three downloads. Measured on loopback, as the most bytes that had crossed and were not yet paid for:

| change, each on top of the last | median | peak |
| --- | --- | --- |
| none | 174 kB | 229 kB |
| pay for what the kernel has received | 36 kB | 223 kB |
| one download at a time, under a grant of less than 16 MB/s | 2 kB | 63 kB |
| buffers in proportion to the grant | 3 kB | 40 kB |

Under a grant of 200 kB/s, the worst 4 s fell from 1.29 times the grant to 1.00, and the worst second from 2.1 to 1.1,
for the same total time. The first 40 to 60 kB still come at once: at 50 kB/s, one second has 1.4 to 2 times the grant.

## Once for each machine

Where a machine's workers shard the update, each still received the whole state over a socket. Now one of them receives each shard into a segment, and the others map it privately. A write by a script
stays its own, and the first step reads each worker's part from there. A worker that updates the whole model copies its moments out, or it would fault in every page and keep the segment for ever.

The test of that found two leaks, both for the life of the process.

- A restored moment was a reshaped view, and its base passed for a view that the script held. So it was never moved into the machine's memory, and was copied whole at every step.
- A worker that called the lead too early kept that error. Its traceback reached the frame that later served the load, and so all shards.

Eight workers on two machines' worth of shared memory, with 0.2 GB of weights and AdamW. Live training on two cores of a busy machine, one run each.

| GB that one machine's four workers hold | first launch | after a restore: peak | steady |
| --- | --- | --- | --- |
| 72b5225c | 4.03 | 5.77 | 5.77 |
| with all three changes | 4.02 | 4.02 | 4.02 |

A replacement readies memory for a whole state before it joins. It now readies at most 256 MB if it sees another worker on its machine. What that costs a lone replacement of a large job has not been timed.
