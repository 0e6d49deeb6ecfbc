# A small step, profiled by line

## The problem

Streaming added 9 to 17 ms of processor time to a step of about 30, against a floor of 7. On an idle link a step at 32 bits took up to 1.35 of
DDP's, against a promise of 1.05. [Earlier](step.md) [work](streaming-step.md) had left no function with more than 2% of a step, and the
guess was that the number of Python calls was the lever.

All figures are live training on two pods of one worker. "Busy" is a virtual EPYC on which other work kept the load at three times its cores, so
that everything took about twice as long. "Quiet" is 32 cores of an EPYC without AVX-512, with six such jobs side by side.

## The profile

No hardware counters were to be had, and a tracer distorts short calls. So a timer of the kernel's (`perf_event_open`, task clock) signalled each thread after every 0.3 ms
of its processor time, and a handler in C noted the instruction and the Python stack. That gives time by line and library, system calls included, and inflates it by a fifth to a third.
It reads CPython's private frames, so it is not kept.

A streamed step on the quiet machine, in ms, after most of the changes below. The roofline takes each pass's bytes at 19 GB/s.

| part | bytes a value | `flow-policy`, 1.9M values: roofline, measured | `ssm-audio`, 0.33M |
| --- | --- | --- | --- |
| gathering the gradient | 8 | 0.8, 1.3 | 0.1, 0.3 |
| scaling it | 8 | 0.8, 0.8 | 0.1, 0.2 |
| copying Adam's moments, to undo the step | 16 | 1.6, 1.9 | 0.3, 0.4 |
| copying the pod's own weights, likewise | 8 | 0.8, 1.1 | 0.1, 0.2 |
| surveying and coding | about 4 | 0.4, 2.2 | 0.1, 0.6 |
| landing | about 9 | 0.9, 1.9 | 0.2, 0.4 |
| two hashes | 8 | 0.8, 1.3 | 0.1, 0.3 |
| swapping the two sets of weights, twice | | 0, 0.5 | 0, 0.6 |
| sockets, cipher, event loop, votes and reports | | 0, 3.9 | 0, 3.7 |
| the data's bookmark, buffers, tallies, the schedule and all else | | 0, 5.5 | 0, 5.1 |

**For `flow-policy` the passes' roofline alone is 6.1 ms**, so no trimming of Python meets the floor there. It needs fewer passes.

## What paid

Each gain is by itself, in ms a step on the busy machine. Those under 1 ms are the profile's lines before and after, most of them of `flow-policy`, as a whole step's time drifts by more.

| change | gain |
| --- | --- |
| **glibc keeps its heap between steps** | 9.3 for `point-clouds`, whose page faults fell from 2,813 to 21; nothing for a model that had none |
| **a stock optimizer's own step is not watched**, in a streaming `Session` | 3.4 for `vae-strokes` |
| **a reader wakes once a record**, by `SO_RCVLOWAT`, and not once a packet | 1.5 on a link of 30 Mb/s, where sleeps fell from 47 to 16 |
| the second thread is woken only for a timer that is really earlier | 0.3, and sleeps fell from 11.4 to 5.3 |
| a summed step's first hash is taken while the last chunk crosses | not timed alone; it needs a spare core |
| a trainer's hooks get the job's `.grad`, and no copies | 0.7 for `next-item` |
| a trainer's hash before a commit also serves the commit | 0.6, by the one hash |
| Hugging Face's copy for `on_step_end` packs the bookmark only if it is saved | up to 0.8 |
| the coder fetches eight blocks ahead, not four; sixteen gained no more | 0.9, in a loop with cold caches |
| pieces are packed and read in C | 0.6 |
| Python's and NumPy's generators are read only if their objects' memory has changed | 0.3 |
| gradients are taken 4 MB at a time, unless the exchange goes by tiles, and checked in C | 0.7 |
| the copy of a pod's own weights goes past the cache | 0.6 |
| sparseness is judged in one step of sixteen | 0.4 |
| tensors are described in one call, through DLPack's C interface, and copies keep their plans | 0.6, with 26 tensors |
| a bare epoll, and an answer that runs in the turn in which it is posted | 0.3 |

**The heap was the largest, and no profile of our code showed it.** The time was in the model's own operators. A job frees each gradient during the backward pass, so nothing
pinned the top of the heap. glibc gave it back, and the next forward pass faulted it in again. Freeing one block of 31 MB raises glibc's own thresholds, so a worker keeps up to 62 MB more.
A limit that the user has set still holds, and a gradient of 32 MB or more is left as it was. **DDP pays for such faults too, in some runs, and could be given the same.** The figures say what that leaves.

**The wake-ups were a rounding error.** Both threads turned the loop's next timer into a time of their own clock. The two differed by microseconds, which rang the bell after nearly every visit.

## Together

On the quiet machine, old and new side by side. The first row is the median of three runs in turns with DDP. [The figures](../docs/figures.md#a-steps-cost) have the method.

| | `ctc-speech` | `ssm-audio` | `point-clouds` | `next-item` | `vae-strokes` | `flow-policy` |
| --- | --- | --- | --- | --- | --- | --- |
| `Job` at 32 bits over DDP: before, after | 1.06, 0.92 | 1.15, 1.06 | 1.14, 0.80 | 1.16, 0.86 | 1.23, 1.11 | 1.19, 1.10 |
| ms that streaming adds: before, after | 11.2, 7.2 | 9.4, 5.3 | 11.0, 8.1 | 13.5, 10.4 | 11.6, 8.5 | 15.9, 12.1 |

The second row leaves out what runs inside the backward pass, which is the gathering and the page faults. A streamed `flow-policy` has the same loss to the last bit after 260 steps, before and after.
These models chose the changes, so for a step's cost they are no longer unseen. **A whole run under a controller gained much less**, and [still misses the promise](bugs/slower-than-ddp-on-an-idle-link.md).

Given the same heap, DDP was the quicker: those six took 1.00, 1.04, 1.15, 1.06, 1.18 and 1.04 of its time, in one run. [Native steps](native-steps.md) came later.

## What did not pay

- **Four chunks for a small exact sum,** so that the backward pass hides more of it (b3e65762). Over 40 pairs of quiet runs the step was no shorter, and it took 1 to 2 ms more of the processor. It was taken out.
  `no_harm.py` and the runs with many tensors were timed while it was in.
- **Cutting calls, as such.** A step of `flow-policy` went from 3,325 Python calls to 2,586, and from 116 system calls to 87. The model makes about 750 of the former. On the busy machine all that is ours fell only from 32 ms to 27. A call costs 0.05 µs in a loop and 2 to 3 µs here, where most run once a step. So the cost is in the amount of
  different code, which the repeated calls were not. With a model of 2,000 values, which leaves the caches alone, a step still took 10 ms on the busy machine.
- **Prefetching the interpreter's working set.** One step was traced for its code objects, constants, globals and arguments: 57,000 to 65,000 cache lines, in 15 phases. Each phase then began by prefetching its own.
  That gained 1.5%, in steps that took turns. So the misses are of instructions and branches, or a sibling thread evicts the lines as fast.
- **Huge pages for Python's heap**, by `MADV_COLLAPSE`: 10% of the interpreter's time, in one run. That is too little to take over a script's memory for.
- **Sealing, sending and opening 512 kB at a time**, to stay in the cache: 9.4 to 10.5 ms for 8 MB each way in a bare loop, against 10.7 to 12.9. At 128 kB the gain was gone. A write's own Python would take most of it back.
- **Whole huge pages for the swapped weights:** 0.15 ms a swap either way.
- **The collector.** It takes 0.02 ms a step. With 3,000 tensors a full collection comes every few dozen steps.

## Not built

- **No copy for the undo.** A copy every few steps, with the gradients since then replayed, would save 1.5 ms of `flow-policy`'s. It holds only for optimizers whose state ignores the weights, and needs a gradient's memory for each such step.
- **One hash.** The first finds a script's writes between steps, and the second is what the pods compare. Only the kernel could replace the first, and write protection splits huge pages.
- **The ballot in one write with the piece behind it.** The choice of bits times the ballot's arrival, so that would change the method, for about 0.15 ms.
