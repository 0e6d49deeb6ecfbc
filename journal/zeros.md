# Keeping a zero gradient zero

## The problem

Rotation spreads a block's rounding error over all of its 256 values, and a low-rank product is
dense. Adam divides by a gradient's own size, so noise on a value that should be zero becomes a step
of full length. Padding rows, rows never looked up and pruned weights all moved, at 8 bits too. A
table of 100,000 rows with about 450 touched in a pod's step ended at a loss of 0.36 at 0.25 bits,
where fp32 reached 0.0007.

## The design

Each payload says where its pod's gradient is zero in this step, and decodes as zero there. So the
sum is zero wherever all pods' gradients are, in one phase, and a merged payload obeys the same rule.
The pattern is that of the fresh gradient and not of the residual, which waits for its next turn.

A pattern is live rows, live columns and holes, each a deflated bitmap of itself or of its change.
What is live is then coded in one of three ways (`codecs/sparse.py`):

| when | how |
| --- | --- |
| over 75% live, or nothing else fits the rung's bytes | the usual codec, and the zeros wiped after decoding |
| otherwise | the live values alone: at the rung's bits, or with feedback at the most of 8, 4 and 2 that fit |
| a rectangle of at most 25%, too large for 2 bits | factors of the rectangle, at a higher rank |

The two shares were reasoned, not tuned. Not built: a mask agreed in a first phase, which costs a
round trip for every chunk; and rows alone, which leaves pruned weights moving.

## Figures

Real training with two pods emulated, one seed: that table, 64 wide, for 100 steps of Adam.

| bits | loss | bytes a step from a pod | the same if dense |
| --- | --- | --- | --- |
| 32 | 0.0004 | 117 kB | 25.6 MB |
| 4 | 0.0003 | 16 kB | 3.3 MB |
| 0.25 | 0.0001 | 30 kB | 200 kB |
| 0.03125 | 0.0001 | 30 kB | 50 kB |

`deep-lm` and `glyphs` sent the same bytes as before, to 1%.

Milliseconds of one core for a pod's round on a 1,024 x 1,024 matrix, on a busy machine where
repeats differed by up to half:

| | 32 | 16 | 4 | 1 | 0.125 |
| --- | --- | --- | --- | --- | --- |
| dense, before | 0.2 | 0.4 | 2.7 | 4.5 | 9.5 |
| dense | 0.2 | 0.4 | 1.7 | 3.1 | 7.4 |
| one row of zeros | 0.2 | 0.4 | 3.3 | 4.8 | 9.3 |
| half pruned | 0.4 | 1.0 | 6.7 | 8.8 | 15.7 |

At first 32 and 16 bits also left out zeros from 25% on. The half-pruned matrix then took 22 ms at
32 bits, which is a loss on any link over 100 MB/s. They now do so only under an eighth live.

## What assumed equal sizes

The pool of receive buffers kept one list for each exact size, and would have grown without bound.
The pacer's guess at a round's bytes is now the last round's. Keeping the two directions level in bytes
did hurt a pod that sends more than it gets: in the queue of `tests/transport/test_pacing.py` it lost nothing alone, 20%
among 4 senders, 31% among 40, and half its floor. They are now kept level in shares of the last round. The tuner's `wire_bits` and the probe still take a gradient to be dense.

## A zero by chance

A matrix of millions of values often has one exact zero, and masking then tripled its coding time at 4 bits. Up to 5% of
zeros are now visited one by one, and a nearly empty bitmap is listed and not deflated. One zero costs 1.5 times the dense
time, and 0.5% of them that move every step 1.9 times, down from 4.2.
