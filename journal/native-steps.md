# Taking the optimizer's step ourselves

## The problem

[A small step's profile](small-step.md) showed that its passes over memory alone were near the floor of 7 ms. Half of their bytes went to scaling the gradient, and to copying the
moments and the weights so that a streamed step can be undone. The optimizer then read all four again. A [sharded step](sharded-update.md) made the same copies, and a `Session`,
whose script calls `optimizer.step()`, could not be sharded at all. Streaming, it took 1.56 of DDP's memory.

All figures are live training or bare loops, on a busy virtual EPYC with AVX-512 unless they say otherwise.

## Can a kernel give PyTorch's bits?

It had been ruled out, as it would have to match every release. But it need not: a trial beside PyTorch's own step, on 48 small tensors, decides at run time whether the kernel serves.
A worker that falls back then has the same bits as one that does not. We found PyTorch 2.13's roundings by trying the candidates.

- Most products are fused with the addition after them. A fused step fuses the other product in a tensor's last values, after its vectors of eight.
- **`torch.sqrt` did not give the nearest number for a fifth of all values.** So an unfused step makes the moments of 16,384 values, has PyTorch take their roots in the cache, and goes on.

A tester's 28,000 random steps found two more differences, with an integer rate of 0 and a decay that vanishes in fp32. Those are left to PyTorch. So are several threads, other processors than x86, and the rarer optimizers and options.

## The kernel

AdamW on 1.9M values with cold caches, in ms. The roofline counts bytes at the 19 GB/s that one core reads with prefetching. Writes hide behind reads, so it can be beaten.

| | bytes a value | roofline | PyTorch's passes | blocks of 64, AVX-512 | the same, AVX2 | **registers, AVX2** |
| --- | --- | --- | --- | --- | --- | --- |
| the fused step, in the cache | | | 1.0 to 1.3 | 1.7 | 2.8 | 1.0 |
| scaling and the step | 32 | 3.2 | 3.5 to 4 | 2.7 | 3.8 | 2.2 |
| and the three spare copies | 44 | 4.4 | 5.0 to 5.8 | 3.8 | 5.5 | 3.0 |
| the step into other memory, as for a shard | 28 | 2.8 | | 3.3 | 4.2 | 2.4 |

PyTorch's unfused step, its default on a processor, took 11.5 to 22 ms, and the first kernel's 4.3 to 5.4.

**The first kernel gained nothing on the machine that then timed it.** It left the vectors to the compiler, and was only tried with AVX-512. For AVX2, GCC moved each block through the stack with `rep movsq`.
The second is written in vectors. It still took 2.0 ms in the cache until each way of storing had a loop of its own. Prefetching gains 0.6 to 0.8 ms, and storing the spares past the cache 1.6.

## In a whole step

With and without the kernel, in turns, once: the update's ms over 120 steps. Each pair ended with the same loss to the last bit.

| | optimizer | 32 bits | streamed |
| --- | --- | --- | --- |
| `flow-policy` | fused AdamW | 12.6, 9.9 | 20.8, 17.4 |
| `vae-strokes` | Adamax | 14.5, 10.0 | 21.8, 16.3 |
| `next-item` | Adagrad | 9.0, 8.7 | 22.0, 18.7 |
| `ssm-audio` | fused AdamW | 6.4, 5.3 | 12.5, 10.0 |
| `point-clouds` | fused SGD | 4.9, 4.5 | 11.5, 10.9 |

The whole step's processor time fell by 0.6 to 7 ms when streamed. At 32 bits it fell by 3.5 and 4.9 for the first two, and rose by 1 to 2 for the rest, which is within that machine's noise.
[Factors](streamed-factors.md) came at the same time, and took more than this back: in `flow-policy`'s profile, coding and landing went from 5 ms of 32 to 12.5 of 36.

## A script's own `optimizer.step()`

Inside a `Session`'s update, the optimizer's `step` is replaced for one plain call, which is then sharded or native. Code that goes on after it must see the new weights and moments, so a streamed step commits
its half of the state at once. The other half is its undo, and nothing is copied unless the script has written to the moments. Peak memory over DDP's, for 100M values on two pods of three:

| | 2 bits | streamed |
| --- | --- | --- |
| before | 1.21 | 1.56 |
| sharded, with `.grad` where the worker's own gradient was | 0.92 | 1.18 |
| and a stock optimizer's moments not searched for a copy of the weights, which had mapped them all | 0.91 | 0.86 |

Sharding only the undo copy was counted at 1.22, and not built.

The tester then replaced a `.grad` by its transpose, which has the same address, and the sharded step took it for unchanged. The check now sees strides, for the moments too.

## 30,000 tensors

A tensor object takes about 500 bytes, and a job kept over a dozen for each parameter. The kernels need only addresses. With 10M values on four workers, where DDP's peak is 668 MB:

| MB | 16 bits | 2 bits | streamed |
| --- | --- | --- | --- |
| before | 968 | 1,068 | 1,009 |
| the native step, and the gradient's views made only if needed | 778 | 881 | 819 |

Cheaper views for the hash and the state, and one hook for all, save about 30 MB more by count. At that size the rest is mostly fixed: importing cotune takes 45 MB. At 100M values [the floor is met](../docs/figures.md#a-sharded-update).

**The floors on time cannot be met with so many tensors.** With no exchange at all, that step took 0.93 of DDP's processor time.

## Not built

- **A hash of our own, with prefetching.** It would take 0.45 ms for 7.6 MB in small pages, where XXH3 takes 0.87. In huge pages, as streamed weights are, they are level.
- **Replaying gradients in place of the undo copy.** The copy now costs 0.8 ms.
- **AES-128.** From cold memory it was no quicker than AES-256, at 2.4 GB/s. In the cache the latter does 11.
