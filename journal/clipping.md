# Clipping by the true norm

## The problem

With error feedback a step's decoded sum is not that step's gradient. On `deep-lm` at 0.125 bits its
norm is 3.0 times the true one, in the median, and on `glyphs` 0.96 times. `grad_norm` reported it
and clipping acted on it.

## The design

Every worker adds all its values into 1,024 buckets with random signs, and those travel uncoded in
the tally. The noise scale's sketch would not do, as it samples 8,192 values and misses heavy tails.
Each worker also sketches the result, whose norm it knows, and takes out the error that the two
sketches share. A sketch runs at about 10 GB/s on one core.

Clipping by the true norm opens a hole: what a payload leaves out of a spike arrives in later steps,
whose own norms are small. In a test with a spike of 1,000 times and a bound of 200, the optimizer
was then given a gradient of norm 44,000. So the residual is scaled by as much as clipping tightens
beyond 0.8 a step. Scaling it by the whole factor would end feedback in a job that always clips.

## Figures

Real training with two pods emulated, at accumulation 1. The estimate is over the true norm, through
a whole run.

| | estimate | its range | batches to the target | before |
| --- | --- | --- | --- | --- |
| `deep-lm`, 0.125 bits | 1.001 ± 0.022 | 0.94 to 1.08 | 604 | 594, as recorded |
| `glyphs`, 0.125 bits | 0.999 ± 0.022 | 0.93 to 1.07 | 1,195 | 1,057, as recorded |
| `glyphs`, 1 bit, two seeds | 0.999 ± 0.023 | 0.92 to 1.10 | 1,030 and 1,089 | 906 and 972 |

So `glyphs` lost about 12%; fp32 takes 1,144. It uses SGD and clips most steps, and its decoded norm
is below the true one (0.89 at 1 bit). The old clipping thus raised its learning rate, which would
explain the loss at 1 bit, but only part of that at 0.125.

## Short fine-tunes

A pretrained MiniLM encoder, 200 steps of AdamW with cosine decay and a bound of 1. Final held-out
loss, and the mean root of Adam's second moment in the layers' matrices:

| | loss | second seed | root of the moment |
| --- | --- | --- | --- |
| fp32 | 1.985 | 1.993 | 6.5e-5 |
| 0.25 bits, before | 2.073 | | 1.6e-5 |
| 0.25 bits, with zeros kept and the true norm | 1.986 | 1.988 | 6.5e-5 |
| 0.25 bits, with zeros kept and the decoded norm | 1.988 | | 6.4e-5 |
| 1 bit, with zeros kept and the true norm | 1.997 | | 7.2e-5 |

So the harm came from noise on zeros, not from low rank or from clipping as such. Half of this model is
a table of words. The moments suggest that its noise swelled the norm, and so clipped all else fourfold.

We had expected to need factors chosen in Adam's own scaling, or an unbiased part. Neither was
tried, as no harm was left to cure on this model. It is one model, and its loss is sensitive to the
size of a step: twice the rate gives 1.815 at 0.25 bits.
