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

The recipes that it was fitted on, at 10 seeds for the first four and 3 for the rest:

| | two pods | four pods | % streamed | bits bought on two |
| --- | --- | --- | --- | --- |
| `wide-head-adam` | 0.9 ± 1.2 | 0.3 ± 1.5 | 66 | 0.16 |
| `headed-ratings` | 0.6 | 1.2 | 58 | 0.15 |
| `penalised-ratings` | 0.3 | 0.4 | 58 | 0.27 |
| `lm-hot` | 0.8 | 1.0 | 84 | 0.69 |
| `high-rate` | 0.7 | 1.3 | 91 | 0.56 |
| narrow `student` | 0.3 | 0.5 | 88 | 1.04 |
| the other nine small ones, at worst | 0.7 | 1.0 | 61 to 96 | 0.44 |

## Other findings

- **Corrections that a fault or a settling drops do little harm.** With all of them dropped in two steps of every twenty, `long-tail` ended 0.5 higher, `wide-probe` 3.1 lower and `sparse-ratings` 0.7 lower, on four pods at three seeds.
- **Optimizers with no cure.** Pinned on four pods, a long tail ended 32 high under Adadelta, 38 under Adafactor and 12 under Lion, at one seed. Centred RMSprop had 50, as no pod can lower its moment without risking a negative variance. All but Lion now sum.
- **Adamax** took steps 14% too long on pure noise. A threshold that grows with the steps gave 3%, but left a wide probe 7 high, for 1.4. Halving the threshold, and keeping 1.375 times as much of the other values, gave 8% and -0.4. On four pods it is 12%. Those constants were fitted on these two cases, and the first is also the test.
- **The checks for idle tensors and swinging statistics stay.** No reading here sees those harms.
