# How to code a gradient in less than a bit a value

## The problem

On Larkspur's spine a gradient in fp32 takes about 75 micro-batches to cross, so one bit a value
still takes more than two. Stock PowerSGD is best at about 0.7 to 1.4 bits. To be twice as fast as
that, a codec must cost no extra steps at about an eighth of a bit.

## Method

All figures are real training with two pods emulated in one process, one seed. They are the held-out
loss of `deep-lm` at accumulation 2, averaged over the last 15% of 320 steps. fp32 gives **1.639**
(1.673 with a second seed, so compare runs of one seed and ignore gaps under 0.01). Near there 0.08
of loss is about 50 steps. The lab, with every option below, is `benchmarks/codec_lab.py` in commit
82bf05c.

## What was tried

First at 0.066 bits. The base has each pod factor its own matrix into 2-bit factors, with one round
of subspace iteration and error feedback.

| change | loss | verdict |
| --- | --- | --- |
| base | 2.202 | |
| factors of 1, 4, 8 bits, at the same bytes | 3.136, 2.132, 2.264 | 1 bit fails outright |
| two phases with a shared left factor, as in PowerSGD (2 and 4 bits) | 2.186, 2.169 | no better: one phase kept |
| a random start in place of the last factor | 2.603 | the warm start matters most |
| a second round of iteration | 2.096 | kept, in part |
| rows and columns divided by their size | 2.084 | kept |
| more rank for small matrices | 2.189 | nothing |
| the residual decayed by 0.97, 0.9, 0.7 a step | 2.194, 2.192, 2.202 | nothing |
| sending 1.5 times the approximation | 2.123 | helps alone, hurts with a lead (1.784 to 1.851 at 1.3) |
| coding the difference from a running mean of past results | 2.538 | adds delay |
| adding the change since the last result | 1.986 | the largest gain: see [lookahead](lookahead.md) |

Our first guess was that the coarsest factors would win, since feedback repays their error. With one
round of iteration they lose: a few directions hold nearly all the energy, and their rounding noise
drowns the rest. With scales and a better search, 2 bits came level with 3 and ahead of 4.

Then at 0.13 bits, where plain 4-bit factors give 1.932.

| design | loss |
| --- | --- |
| scales, two rounds, a lead of 1 | 1.784 |
| the same with 3-bit factors, flat or graded from 6 bits to 2 (both sent at 1.3 times) | 1.827, 1.857 |
| **transform coding**: a dense unbiased core in the eigenvectors of past results, and a low-rank rest | 1.779 to 1.880 |
| the same with the true gradients' eigenvectors, given free | 1.783 |

Transform coding was the design that we expected to win, as it sends a hundred directions a side in
the bytes of six. It only tied, with ten times the arithmetic and a basis that all pods must compute
alike, and a lead made it worse. It is the `Transform` class of the lab.

With a lead of 1 and 3-bit factors (1.759):

| change | loss | verdict |
| --- | --- | --- |
| no scales | 1.819 | |
| scales from the pod's own gradient, which would have to be sent | 1.747 | |
| scales from past results, which cost nothing | 1.752 | kept |
| embeddings in fp32 | 1.756 | they need no special case |
| one other kind of matrix in fp32 | 1.716 to 1.744 | no kind is the bottleneck |
| vectors at 8 bits, at 1 bit | 1.756, 1.765 | 2 bits kept |

## Time

Coding costs about `(passes + 3) * 2 * rank` operations a value. With the lookahead in place:

| bits | factor bits | passes | loss |
| --- | --- | --- | --- |
| 0.13 | 2 | 4 | 1.629 |
| 0.13 | 2 | 3 | 1.635 |
| 0.13 | 3 | 4 | 1.634 |
| 0.13 | **3** | **3** | 1.643 |
| 0.26 | 2 | 4 | 1.585 |
| 0.26 | **4** | **3** | 1.604 |
| 0.26 | 4 | 2 | 1.608 |

The bold rows need about half the arithmetic of the best for 1 to 3% more steps, and coding is a
tenth of a step. So factors have 4 bits from a quarter of a bit up, 3 at an eighth, and 2 below.
Orthonormalising through the Gram matrix replaced QR, which is slow for thin factors.

## The same bits on every processor

`P @ Q.T` rounds differently in different BLAS kernels, and replicas would drift apart. A product
written in C with a fixed order would give up BLAS's speed. Instead the factors are rounded so that
every partial sum is exact in fp32 (`codecs/product.py`); that costs about 0.1% of error, which goes
into the residual. One phase also means that no pod depends on another's orthogonalisation.

## Changing rung

The design began with residuals dropped at every change. In the first live run the tuner changed
rung often and needed up to a third more batches than a fixed setting, so we measured it: `deep-lm`
at accumulation 1, going through 0.125, 0.0625, 0.125 and 0.25 bits every 40 steps, for 400 steps.

| at a change | loss |
| --- | --- |
| no changes: 0.125 bits throughout | 1.761 |
| the residual dropped | 1.830 |
| the residual kept | 1.783 |
| the scales and the start kept too | 1.780 |

Dropping costs about 4 steps a change, so neighbouring low-rank rungs keep the residual alone.

## The 1-bit rung

It needed more batches than 0.5 bits. Its unbiased scale leaves an error of 0.57 of the energy, which
feedback builds up to a residual of 1.33; the scale of least error, 2/pi of that one, leaves 0.36 and
0.57. Batches to the target at accumulation 1, one seed, with clipping still by the decoded norm:

| | `deep-lm` | `wide-lm` | `glyphs` |
| --- | --- | --- | --- |
| 0.5 bits, as recorded | 505 | 314 | 974 |
| 1 bit, unbiased, as recorded | 593 | 385 | 992 |
| **1 bit, least error** | 509 | 332 | 906 |
| low rank at 1 bit | 496 | 312 | |

Low rank saves 3 to 6% more, which is near the noise, but its whole runs took 21 to 29% longer.

## Not tried

Sending only one factor a step, and a thin unbiased remainder beside the factors. The first gives up
the extra iteration, which was worth more than the bytes; the second would have a variance some
fifty times the gradient's at the 0.03 bits that it could be given.

## Feedback that grew without bound

The loss hid it, as clipping and Adam absorb a scale. But on whole runs the decoded sums had 2 to 1,200 times the energy
of the true ones. The fit is least squares under row and column scales, so it need not shrink the residual without
them; and the scales followed the results, so a loud row grew on its own errors.

Held-out loss at the end of the recipe, and in brackets that ratio of energies. Real training, two pods emulated, one
seed (`benchmarks/pod_lab.py` in f89c4f9). Bits are 0.25, but 0.125 for `deep-lm` and 0.0625 for `lion-lm`.

| | `ratings` | `lstm-words` | `lstm-lm` | `conv-lm` | `deep-lm` | `lion-lm` |
| --- | --- | --- | --- | --- | --- | --- |
| 32 bits | 0.207 | 3.354 | 1.423 | 1.514 | 1.511 | 1.752 |
| before | 0.393 (1,232) | 3.524 (7.1) | 1.447 (6.7) | 1.516 (2.2) | 1.507 (9.3) | 1.818 (91) |
| no scales | 0.267 (1.4) | 3.339 | 1.462 | 1.500 | 1.529 | 1.842 |
| the last pass fitted without scales | 0.283 (1.1) | 3.346 | 1.470 | 1.506 | 1.512 | 1.841 |
| every product shrunk to its best multiple | 0.304 (1.1) | 3.378 | 1.449 | 1.512 | 1.508 | 1.836 |
| shrunk only if under 0.6 of it is true | 0.304 (1.1) | 3.373 | 1.443 | 1.509 | 1.494 | 1.818 |
| the scales' square roots | 0.259 (1.4) | 3.347 | 1.457 | 1.500 | 1.503 | 1.834 |
| **both of the last two** | 0.260 (1.4) | 3.342 (0.8) | 1.450 (0.8) | 1.504 (1.0) | 1.491 (0.8) | 1.836 (0.7) |

The roots do most of the good. The guard makes it certain that no payload lengthens a residual, for a third more
arithmetic in the encoder. Low rank still harms `ratings` (0.52 at 0.0625 bits), `student` (0.058 against 0.034) and
`muon-lm` (1.91 against 1.69 at 0.125), and `lion-lm` did slightly better while it was unstable.
