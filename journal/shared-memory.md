# Summing through shared memory

## The problem

Workers of one machine summed through TCP, and each decoded the whole result. With 100M values on two pods of three, a step took 1.62,
1.39 and 2.99 times DDP's processor time at 32, 16 and 2 bits. All figures here are live, on four cores of a busy Xeon virtual machine,
and each is one run unless it says otherwise.

## The design

A frame between two workers of a machine carries only a reference to its payload. So the stamps, the inbox and aborts work as before.

- **Each segment of the exchange has one writer.** A paused writer that wakes can spoil only its own memory. So the gradient's segment
  lasts as long as its process; stamps, payload blocks and mappings are renewed in each generation.
- **The reader is the danger.** It may be paused while the writer leaves and computes again. In a step of one trip the first payload
  that is sent stands, so an abort would come too late. A reader therefore checks the writer's stamp before anything leaves.
- **Only a chunk's owner codes.** Inside a pod, values move in fp32 or bfloat16. This replaces [coded pods](inside-a-pod.md), and costs
  a pod with slow links and one worker a machine two to seven times the bytes at low rungs.

| way to share | why, or why not |
| --- | --- |
| files in /dev/shm | they leak after SIGKILL, and containers give 64 MB. Not built |
| memfd, passed over a Unix socket | it needs a server that answers, which a paused worker does not. Not built |
| **memfd, opened through /proc/PID/fd** | the kernel checks the user, and frees it with its last mapping. It needs one PID namespace |

Boot ids and host names are equal on cloned machines, so workers prove that they share memory by reading each other's.

## The exchange alone

`python benchmarks/allreduce.py --megabytes 400 --bits 32 16 --pods P --machine-size N`, four workers, processor seconds for each:

| | 32 bits | 16 bits |
| --- | --- | --- |
| gloo | 0.48 | |
| one pod, sockets only | 0.79 | 0.48 |
| one pod, two machines | 0.49 | 0.30 |
| two pods, a machine each | 0.50 | 0.34 |
| one machine | 0.18 | 0.16 |
| one machine, with the result written past the cache | 0.17 | 0.12 |
| its roofline: 1.5 and 1.05 GB, at 12 GB/s | 0.13 | 0.09 |

With two machines at 16 bits, 47% is the sum's kernel, 13% the sockets' two copies and 11% checksums. A worker makes about 155 writes and
100 reads for its 100 MB each way.

The kernel reads 7.5 to 8.3 GB/s without software prefetching, and 9.6 to 10.2 with it. Prefetching further ahead, or into the second
cache, gained nothing. Writing past the cache took the gather from 9.2 to 13.8 GB/s, where `memcpy` made 13.4.

## The whole step

Processor seconds for each worker, in live training, where DDP took 1.17 to 1.24:

| | 16 bits | 2 bits |
| --- | --- | --- |
| before | 1.62 | 3.49 |
| this exchange | 1.34 | not run |
| with the [sharded update](sharded-update.md) and the bounded coder | 0.67 | 2.07 |

With 30,000 tensors, PyTorch's own cost for each hides the rest: 4.86 s against DDP's 5.01, on two pods of two, before the update was sharded.

## Faults

`python benchmarks/explore.py --machines --schedules 600` made 74,800 shared reads, with kills and pauses aimed at them. Four found
changed memory, and the stamp caught each. One schedule found a bug in membership, where a worker that had been set aside returned early.

## Small steps

Two pods of one at 32 bits took 1.04, 1.04 and 1.15 of DDP's time on `point-clouds`, `ssm-audio` and `lion-lm`. The profile is flat.

| tried | result |
| --- | --- |
| leaving a small sum's last chunk to the script's thread | 1 ms less processor time and 5 to 7 fewer sleeps on the first two, but no less wall time. Kept |
| chunks of 1 MB | from 0.6 ms less to 1.2 ms more |
| records of 512 kB in a bare loop of sealing, sending and opening | 7.3 ms for 8 MB, against 8.3. Too little for a second path |
