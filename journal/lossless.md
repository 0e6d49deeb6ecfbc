# A default that cannot harm: packing 16 bits without loss

A job with a budget and no option sent bfloat16, as DDP's own hook does. The cautious coder sends a sixth of that, but it may be the default only once a reader of its code has failed for an hour to break it.

## Why we stopped trying to make the cautious form the default

[Three readers](breaking-the-coder-again.md) broke every version, each time within 23 minutes. We then looked for a cure by kind, and by reasoning alone found none.

- Its error follows a row's and a column's size, where a float's follows the value's own. Adam treats each value alone, so a script can hide the values that matter among louder ones.
- Each guard is a mean over a tensor or over the loss, and the greater part of either can hide the rest.
- A finer bound only narrows the range of recipes that it harms and bfloat16 does not. That range closes at about bfloat16's own noise, and so at about its entropy.

The last point suggests coding bfloat16 at its entropy. That adds no harm, so there is nothing to prove by seeds. The cautious form stays one option away, and `explain` names it.

## What there is to gain

Gaussian values of a known size take 10.5 bits in bfloat16: a sign, 2.5 for the exponent, and nearly all 7 of the mantissa. We first expected no more than that.
But a guess that leaves a share *s* of a value's size saves log2(1/*s*) bits, with or without loss, and real gradients have a low rank.

These are bits for each value of real gradients, for half of the owner's batch, at steps 147 to 150. The design's constants came from these ten seen models.
An earlier estimate by exact SVD, which showed that the idea was worth building, also covered the headline fleet's six.

| | compressed exponents | with factors |
| --- | --- | --- |
| `vit` | 11.05 | 5.5 |
| `two-towers` | 10.10 | 5.9 |
| `lstm-lm` | 11.10 | 6.0 |
| `resnet` | 11.14 | 7.8 |
| `graph-charges` | 11.13 | 8.5 |
| `translator` | 11.16 | 9.4 |
| `unet-shapes` | 11.05 | 9.6 |
| `student` | 11.09 | 9.8 |
| `experts-lm` | 11.00 | 9.8 |
| `deliveries`, whose tables are mostly zeros | 4.35 | 3.8 |
| ns of one busy core for a dense value: to pack; to unpack | 2.5 to 5; 1.4 to 3 | 35 to 70; 11 to 23 |

Narrow models with many tokens gain least. So do large batches: three layers of the pretrained SmolLM2-135M, on 16,384 tokens, took 11.0 and 10.1 bits. Larkspur's jobs are probably more like that.
The floor for the default needs about 3.5 bits, which no lossless code of these gradients is likely to reach.

## The design

- **The guess must be the same on all processors.** Factors are 16-bit integers, and their product in float64 is exact in any order, so any BLAS will do. A checksum of the values guards it.
- **The entropy coder is Zstandard's Huffman code.** A symbol counts the grid's cells from the guess to the value. The bits inside a cell are uniform, and go raw. A grid from 1 to 1/4 of the guesses' mean
  error changes the size by 0.2 bits at most.
- **It is no rung.** A rung would need a saved version, a step on the tuner's ladder and a belief about harm, for a choice that changes no value. The lead orders it with the next step, by the
  time that a byte has lately taken. The tuner sees only that 16 bits sent fewer.
- **The thresholds are about where each effort pays.** Exponents save 0.6 bytes for 4 to 8 ns, and are used from 30 ns a byte, since a busy loopback must not count as slow.
  Factors save 0.15 to 0.7 more bytes for 45 to 90 ns, and are used from 250.

The profile is flat: the products take 12%, Zstandard 12%, the native kernels 11%, and finding the factors 26%.

With this change alone, the [headline fleet](../docs/figures.md#the-headline-fleet) with no option takes under half of the time that plain 16 bits do. An outside tester found no bit changed, but
[one way](bugs/packing-can-leave-a-job-at-32-bits.md) in which the varying size misleads the tuner.

## Not tried

Both pods hold the earlier steps' gradients, so they could predict each value from the covariances of rows and columns, and send no factors. That needs state that survives
aborts and lost workers, and a Cholesky factor that is the same on every processor. Sums at 32 bits could save the same 5 to 10 bits.
