# Drift

## The problem

[Rehearsals](rehearsals.md) could not see the coder's harm. Under `tolerance=0.02` a small language model at a high rate ended 5.1% above exact training, tables 3.8% and a narrow student 3.5%.
They also kept half of the headline's jobs from streaming at all.

## Method

Figures are percent above exact training's held-out loss at paired seeds, with the product's step on emulated pods. Two pods stream at 0.35 bits and four at 1.

The constants are fitted on these, at seeds 1 to 20:

- from the study of [one moment](one-moment.md): `high-rate`, `flat-rate`, `sgd-stiff`, `nadam`, its narrow `student`, `lm-hot`, `transformer`, `tables`, `mlp-adam` and `unfinished`;
- from `benchmarks/streaming_recipes.py`: `wide-head-adam`, `headed-ratings`, `penalised-ratings`, `short-memory-tables` and `tied-groups`;
- from the corpus: `translator`, `deliveries`, `two-towers`, `conv-lm`, `vit`, `lstm-lm`, `gru-waves`, `ratings` and `clicks`.

The **judges** are fixed here, before any has run with a drift: the study's other eight recipes, the other twenty of `streaming_recipes.py`, the six unseen models, and distilgpt2. Their seeds begin at 1000.

## A reading with no second pass

The study took the loss again at the agreed weights, which needs the script's forward pass, and so cannot serve a trainer. But a pod's gradient times its distance holds twice that curvature, less the progress that has yet to land.
These are in percent of the loss, in the mean of pinned runs on two pods at 0.35 bits; 2 or 3 seeds.

| | harm | the study's probe | **gradient times distance** | its variance between pods, over the loss's |
| --- | --- | --- | --- | --- |
| `high-rate` | 4.5 | 8.2 | 12.3 | 14.6 |
| narrow `student` | 2.7 | 13.1 | 16.9 | 56 |
| `sgd-stiff` | 2.7 | 5.9 | 9.7 | 12.7 |
| `nadam` | 1.1 | 3.5 | 5.3 | 28 |
| `flat-rate` | 0.6 | 3.7 | 5.5 | 5.2 |
| `transformer` | 0.6 | 0.5 | 0.5 | 0.8 |
| `mlp-adam` | 0.0 | 0.3 | 0.2 | 0.5 |
| `lm-hot` | 4.2 | 1.4 | 2.2 | 4.1 |
| `short-memory-tables` | 7.8 | 2.7 | 0.4 | 1.6 |
| `wide-head-adam` | 17 | 1.2 | -0.7 | 1.3 |

The product follows the probe at about 1.5 times its size, so we kept it. The variance is never negative, but overreads stiff models several times. A sketch of the distances was not tried, as its error should swamp the product.
**No reading of the curvature sees the last three rows,** the probe included. Two more readings were needed.

## Spread

The distance's square over the weights' was 3 to 9% in those three, and 2% or less in the harmless small recipes. With a budget of 1% for it, `lm-hot` went from 3.3 to 0.9. At 0.5% it was no better.
Some harmless models have a large spread too, such as `lstm-lm`, and now buy bits that they do not need.

## Why tables are harmed

| four pods; 4 to 8 seeds, ± 1 to 2 for the first | `headed-ratings` | `penalised-ratings` |
| --- | --- | --- |
| 32 exact steps, then bits by drift and spread | 6.8 | 2.4 |
| that, with outliers given a share of the bought bits | 6.9 | 2.2 |
| 32 exact steps, then 8 bits on time | 4.1 | 0.6 |
| 16 bits on time, and outliers from a quarter of their threshold | 2.2 | 0.7 |
| 64, 96 and 128 exact steps | 3.8, 2.1, 1.1 | 1.0 at 64 |

For its first hundred steps such a model is being remade: each step is a tenth of a weight's size, and small differences decide where it ends. Both the coder and the pods' separate steps then do lasting harm, and no bits remove the second.
The loss is flat there, so the drift is small. One step's length over the weights' told that phase only roughly, as it depends on the momentum. The **travel** of 16 steps falls under 10% just where each recipe's harm ends:

| travel in percent, at step | 32 | 48 | 64 | 96 | 128 |
| --- | --- | --- | --- | --- | --- |
| `headed-ratings` | 70 | 47 | 33 | 17 | 8.8 |
| `wide-head-adam` | 43 | 24 | 20 | 9.5 | 6.5 |
| `lm-hot` | 33 | 14 | 7.3 | 7.2 | 7.9 |
| `transformer` | 14 | 6.9 | 4.3 | 3.2 | 2.4 |
| `two-towers` | 1.1 | 1.1 | 1.2 | 1.1 | 0.9 |

It replaces a fixed exact start. It also holds back `lstm-lm` and `ratings` for about 130 steps, though those ended at -0.8 and 1.0 after only 32.

## The bits

- **Bought bits cross on time.** More late bits made `nadam` worse: 1.1 at 0.35 bits, and 6.5 at 4. With 8 on time it had 0.1. A pin's opening now does the same, which took the corpus's `student` from 1.4 to 1.1 at step 100.
- **The drift's budget** is 1.5 times the tolerance. On four pods, `high-rate` ended at 0.9, 1.3 and 1.4 with 1, 1.5 and 2 times.
- **A budget for each step,** with no credit, needs no known length. The study's budget for the whole run was not built.
- **More bits take the place of a return to one model,** which costs 36 bits a value. No fitting recipe ran out of bits.

## Results

The constants were then frozen. These are the recipes that they were fitted on, at 10 seeds for the first four and 3 for the rest:

| | two pods | four pods | % streamed | bits bought on two |
| --- | --- | --- | --- | --- |
| `wide-head-adam` | 0.9 ± 1.2 | 0.3 ± 1.5 | 66 | 0.16 |
| `headed-ratings` | 0.6 | 1.2 | 58 | 0.15 |
| `penalised-ratings` | 0.3 | 0.4 | 58 | 0.27 |
| `lm-hot` | 0.8 | 1.0 | 84 | 0.69 |
| `high-rate` | 0.7 | 1.3 | 91 | 0.56 |
| narrow `student` | 0.3 | 0.5 | 88 | 1.04 |
| the other nine small ones, at worst | 0.7 | 1.0 | 61 to 96 | 0.44 |

The 28 small judges then ran at four seeds, and the six unseen models at two. The unseen ended at 0.6 or less and streamed 84 to 96% of their steps. Of the 28, 25 ended at 1.0 or less.
distilgpt2 was tuned whole and live for 160 steps, on two pods of one worker under a cap of 200 Mb/s. It streamed 89% of them and ended 0.25 above DDP, in one run.

## What the judges and a tester broke

[A tester](breaking-the-drift.md) wrote more recipes. Each row shaped its own fix, and so is no longer a judge of it.

| on four pods | harm | cause | fix | then |
| --- | --- | --- | --- | --- |
| `dropped-values`, 16 seeds | 5.7 | nine early steps streamed before its mask was doubted | a moving mask is seen in exact steps too | sums |
| `wide-head`, 16 seeds | 2.7 | a short momentum takes longer steps for the same travel | half the travel's budget | 0.1 ± 0.8 |
| `rmsprop-tail` | 2.1 | two short memories. Its momentum buffer was a wrong guess | a budget sums | sums |
| `SURROGATE` | 2.9 | a small batch has heavy tails, which a pod books too high | outliers from three times the usual size | 1.5 and 2.4 at other seeds |
| `SMALL_SURROGATE`, `SMALL_ADAPTERS` | 6.5, 6.4 | the same, under a second beta of 0.95 | a small count sums under such a beta | sums |
| `CATALOGUE` | 3.2 | idle rows diluted its travel | tensors count by the values that move | 1.9 ± 0.8, and 2.3 ± 0.9 on two pods |

- **The small batches' harm is the optimizer's.** At 8 bits on time `SMALL_SURROGATE` still ended at 5.7. Batches of 32, 128, 256 and 1,024 gave 7.2, 2.8, 0.5 and -1.6. Thresholds of 6, 4, 3 and 2.5 gave 11, 7.2, 1.8 and -0.8, but 3 costs `long-tail` 0.8 more.
- **A limit on the loss's steepness failed.** It ended streaming at step 150, and the harm was still 5.5.
- **A constant in the loss** widened the drift's budget, which was [mended later](steep-losses.md).

All then ran again at seeds 1100 to 1102, before the last fix. Of 43 small recipes, 42 ended at 1.6 or less in the mean, on two and four pods. Ten of them hardly streamed.
The other is `wide-head-adam`, which at 12 seeds has 0.1 ± 0.3 and 1.4 ± 1.0. The worst single run was its 6.2, and models of tables vary by nearly that from the order of their sums alone.
With `min_bits=0.0625`, ten recipes ended at 1.9 or less at two seeds, but for `lm-hot` on four pods at 2.8. That was before these fixes.

## Pins

A pin heeds no reading. Its opening went on time at first with no more room for outliers, which left `sparse-ratings` 6.8 high, so those now share the larger part of a step's bits.
The opening also lasts 128 steps, as long as tables are remade. On two pods at three seeds, that took `headed-ratings` from 22 to 3.7, `penalised-ratings` from 13 to 3.3, and `short-memory-tables` from 9 to -1.4.
The corpus's `student` is 0.5 high at step 100 at its test's seed, for a limit of 1. Other seeds gave 0.6 to 1.5, so that test has little margin.

## A step's time

On a busy machine, a live step at 0.35 bits added 9.7 ms of processor time to `ssm-audio` and 14.8 to `flow-policy`, in one run each. **The limit of 7 is missed.**
Reading the drift took 3 ms for 1.9M values, so a job that buys no bits reads at every fifth step. Factors add 8 ms to `flow-policy` on a short link. The rest of the profile is flat: no part but the optimizer's pass is over 1 ms on `ssm-audio`.
Packing outliers with Zstandard saved 0.9 ms on `next-item` and lost 0.2 on `vae-strokes`, with 4% more bytes, and was dropped.

## Other findings

- **Corrections that a fault or a settling drops do little harm.** With all of them dropped in two steps of every twenty, `long-tail` ended 0.5 higher, `wide-probe` 3.1 lower and `sparse-ratings` 0.7 lower, on four pods at three seeds.
- **Optimizers with no cure.** Pinned on four pods, a long tail ended 32 high under Adadelta, 38 under Adafactor and 12 under Lion, at one seed. Centred RMSprop had 50, as no pod can lower its moment without risking a negative variance. All but Lion now sum.
- **Adamax** took steps 14% too long on pure noise. A threshold that grows with the steps gave 3%, but left a wide probe 7 high, for 1.4. Halving the threshold, and keeping 1.375 times as much of the other values, gave 8% and -0.4. On four pods it is 12%. Those constants were fitted on these two cases, and the first is also the test.
- **The checks for idle tensors and swinging statistics stay.** No reading here sees those harms.
