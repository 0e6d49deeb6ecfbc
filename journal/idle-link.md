# The idle link, once more

## The problem

At 32 bits on loopback, a step of about 50 ms took 0.78 to 1.21 of stock DDP's, and a whole run up to 1.35. The promise is 1.05.
[Two](small-step.md) [rounds](native-steps.md) of work had left nothing large in the profile.

All figures are live training on two pods of one worker, which had three cores of a busy virtual EPYC with AVX-512. Contenders took turns of five steps.
The one run on a machine with four cores for each job is worthless: its host kept the virtual cores waiting for almost as long as they ran.

## The roofline

`flow-policy` has 7.7 MB of gradient. These are processor ms a step under Hugging Face's trainer. The profiler inflates them by about a third.

| part | in a bare loop with cold caches, for 8 MB | profiled | DDP has it too |
| --- | --- | --- | --- |
| sealing and opening | 2.6 | 5.8 | no |
| the kernel's sending and receiving | 3.7 | 6.9 | yes |
| adding | 1.6 | 2.7 | half |
| three hashes of the weights; a `Job` takes two | 1.8 | 3.7 | no |
| the copy for `on_step_end` | | 3.9 | no |
| the interpreter, beyond the stock trainer's | | 15.0 | no |

**The cipher and two hashes alone are 3.8 ms at best, where the promise leaves 2.4 in a step of 47.** A `Job` wins some back in clipping and the optimizer. A `Session`'s script clips for itself.
So on equal terms, a model with so large a gradient for its step cannot meet the limit unless spare cores hide those passes.

## Huge pages

Collapsing the heap had been rejected as a tenth of the interpreter's time. That looked at the wrong total: in the profile it also took 0.8 ms from the hashes, and 2.4 from the model's own passes.
Mean ms of 300 steps, with no profiler:

| | DDP | with huge pages | `Job` | with huge pages |
| --- | --- | --- | --- | --- |
| `ssm-audio` | 48.7 | 43.9 | 48.3 | 46.8 |
| `vae-strokes` | 47.4 | 44.2 | 49.8 | 46.0 |

**It shortens an owner's step by 3 to 8%, but DDP would gain as much.** So it pays for our overhead and does not remove it. The races give their rivals the same pages, and [the figures](../docs/figures.md#a-steps-cost) show both ratios.
A kernel that is set to `always` gives both of them huge pages anyway. In those figures, most of the `Job`'s cells, its 1.15 among them, ran beside another benchmark of the lowest priority.

It is done once, after 32 steps, to ranges of which seven eighths are resident and unshared. Peak memory rose by 2 MB at most. Copying 240 MB took 1.2 s here, probably as the host must supply each new page.
On another thread that held training up for 0.2 to 0.35 s, which about a hundred steps repay. No value or address changes, so no result can.

## What did not pay

| change | time over that without it |
| --- | --- |
| the vote's hash before the tally, so that the other thread gets the interpreter sooner | 1.01 for `flow-policy`, 0.99 for `vae-strokes` |
| and a last chunk of half the size | 1.03, 0.99 |
| and one more chunk, with the last left to the script's thread | 1.07, 0.98 |
| records of 256 kB, each sealed and sent from one buffer inside a single write | 0.96 for `flow-policy` under the profiler; without it, 1.01 for `vae-strokes` and 1.04 for `ssm-audio` |
| the copy for `on_step_end` stored past the cache | 0.1 ms less, of 3.0 |

The first three need spare cores, so this machine could not show their gain.

Three were not built, as each could go wrong in silence:

- **Reusing the memory of the copy for `on_step_end`.** A save that follows takes another copy while the first is still held.
- **Leaving the gradient's scale to the optimizer's pass when no hook seems to listen,** for 1.2 ms. A hook that was overlooked would read a sum for a mean.
- **Dropping a trainer's hash at the start of a step,** for 1.2 ms. It tells a write between steps from one inside a step.

## The controller

A real grant and a lead's reports cost little: 71.6 ms against 71.1 for a pinned job with no controller, in turns and profiled. But **a cluster with no job takes 0.6 of a core**: 0.26 for the controllers, 0.22 for etcd and 0.14 for the store nodes.
About half of the nodes' part is TLS handshakes, mostly to trade revoked names every 3 s. `no_harm.py` runs that cluster on the job's own cores, and runs DDP without it.
Keeping those connections open would save about 0.2 of a core, and was not built.

## 30,000 tensors

A view made by `torch.frombuffer` takes 475 bytes, where one through an array took 623. With 10M values on four workers, that took the peak from 1.14 to 1.12 of DDP's at 16 bits, and from 1.20 to 1.18 streamed.
At 2 bits it was 1.32, of which the coder's state and payloads are about 0.17. Importing the S3 client only when it is used would save 8 MB. That was dropped, as the import would then run on the second thread while a loader may fork.
