# A fair race against stock DDP

## The problem

A ratio over DDP can be made anything by the choice of link, and by how well the peer is tuned. The
link's rule (12 micro-batches for a gradient on the empty spine, loads of 70 to 95%) was taken from
Larkspur's figures and written down before any timed run.

## The peer's sweep

A guess that failed: since our own codec wanted a higher learning rate before it had the lookahead,
we expected PowerSGD to want one too, and swept 1.5 and 2.25 times first. Both were worse for the
transformers (`deep-lm`, rank 8, accumulation 2: 556, 500, 491, 593 and 754 steps at 0.5, 0.7, 1,
1.5 and 2.25 times). The stored grid was therefore filled in around the best points rather than as
a full product; `--sweep` trains the full product.

Races on the congested spine, live training, two workers a job, seconds to the target. Each pair of
columns is one machine with one size of spine, so compare within a pair.

| model | 138 Mb/s | | 174 Mb/s | | 151 Mb/s | |
| --- | --- | --- | --- | --- | --- | --- |
| `deep-lm` | **rank 8 x2: 535** | 16 x2: 585 | **8 x2: 451** | 8 x4: 477 | 4 x2: 582 | 4 x1: 511 |
| `wide-lm` | **8 x2: 582** | 16 x4: 627 | **8 x2: 510** | 4 x1: 539 | **8 x2: 510** | 16 x2: 552 |
| `glyphs` | 8 x2: 438 | 16 x4: 453 | **8 x4: 328** | 8 x2: 378 | **8 x4: 326** | 4 x2: 405 |

The optimum is flat, so a finer sweep would gain the peer little. fp16 was not raced: one crossing
takes longer than a dozen of PowerSGD's steps. PowerSGD inside the fp16 wrapper would halve its
bytes, but on a CPU 100 steps had not ended after 60 s, against 36 s without it.

Our own fixed settings, as geometric means over the three jobs on machines of the same kind:

| setting | 0.0625 x1 | 0.125 x1 | 0.125 x2 | 0.25 x1 | **0.25 x2** |
| --- | --- | --- | --- | --- | --- |
| seconds | 205 | 201, 207 | 213 | 196, 204 | **192** |

## What the first live runs showed

`joint` first took 283 s. Its priors came from older codecs, so it began too low in bits, where the
early steps lose most, and ended too high in accumulation; and each change of rung dropped the
residual ([low-rank](low-rank.md)). Priors fitted to our recordings brought it to 203 to 218 s.

A profile of `deep-lm` at 0.125 bits then put 84% of the training thread in the model, 7% in waiting
for the exchange and 2% in the lookahead. The codec's own time has no hot spot left: matrix products
are a third of it, and no other line is over 7%.

## How much is the lookahead

Batches to the target, trained without a network:

| | `deep-lm` | `wide-lm` | `glyphs` |
| --- | --- | --- | --- |
| fp32, accumulation 1 | 608 | 387 | 1,144 |
| 0.125 bits, accumulation 1 | 594 | 342 | 1,057 |
| the same without the lookahead | 827 | 503 | 1,797 |
| PowerSGD at its winning settings | 982 | 722 | 1,908 |
| the same given our lookahead, which is no longer stock | 684 | 526 | 1,576 |

## Four workers a job

DDP's ring crosses the spine 1.5 times with four workers, so we expected a larger lead there. One
run on a 32-vCPU machine that other work was loading gave 258 s for the better of two DDP heats and
129 s for `joint`: a ratio of 2.0, no larger. With half the compute a step, the update and the
exchange's fixed costs weigh twice as much, and DDP spreads its own over four micro-batches.
