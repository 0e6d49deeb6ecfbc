# Constants in the loss, and steep losses

## The problem

[The drift](drift.md) was a share of the training loss, so a constant there hid it. That was known to cost 5%. With a higher rate or a longer run, soft labels ended **36%** above exact training under `tolerance=0.02`.
A regression with no noise also ended over 2% high on four pods.

Figures are percent above exact training's held-out loss, without its constant, in the mean of paired seeds. They are of the product's step on emulated pods, with the recipes of `benchmarks/drift_recipes.py`.

## What can stand for the loss

These were read from runs of sixteen recipes, and dropped on those readings or on their arithmetic:

| candidate | why not |
| --- | --- |
| the whole fall since the first step | soft labels had fallen by ten times what was left, and their drift was as small a share of that as `ssm-audio`'s |
| the recent fall alone | a loss at its floor of noise has none, so harmless models would stop streaming |
| the variance of the pods' gradient times distance | it includes the pods' true differences, which swamp it at a large batch |

One item's loss has a deviation of 0.4 of the mean or more in the ordinary recipes, and of 0.02 with soft labels. The pods' losses show that for free.
So the loss counts in full if it is within three deviations. Beyond that it counts by the cube of their share, as an entropy that differs by item also widens them. Its recent fall is added.

| four pods; 3 seeds | `soft-labels-hot` | `soft-labels-long` | `soft-labels-wide` |
| --- | --- | --- | --- |
| before | 12.6 | 36 | 5.5 |
| the whole fall plus three deviations, by the square | 8.5 | | |
| by the cube | 2.4 | 5.1 | 3.1 |
| three times the recent fall, in place of the whole; other seeds for the first | 2.2 | 6.4 | 3.1 |
| **once that fall, and a smaller budget for a steep loss** | 0.9 | 2.4 | 2.5 |
| the same recipes with no constant, before that last change | | 2.5 | 4.2 |

Each was meant as a judge, failed, and then shaped the rule. The last row shows that what is left is not the constant's.

## Steep losses

Such a loss falls to a third with each doubling of the run, so 1% of lost pace costs it nearly 2%. The drift's budget now shrinks once the recent fall is over a third of the loss.
More bits help only so far. With 5 bits, `soft-labels-wide` without its constant still ended 1.8 high, as each pod has its own optimizer. With the final rule it ends at 4.0 ± 1.6. With its constant it had 4.1 on two pods, before the last change.
`offset-siren`, whose own loss is also steep, ended at 3.3 on four pods before that last change, and at 2 to 3 without its constant. **So this kind is not cured.**

Small counts now take outliers from 2.5 times their usual size, in place of 3:

| four pods | `surrogate`; 8 seeds | at a batch of 32 and a second beta of 0.98 | `long-tail`; 7 seeds |
| --- | --- | --- | --- |
| 3 | 1.7 ± 0.3 | 2.2 ± 0.4 | 1.8 |
| **2.5** | 1.4 ± 0.3 | 0.4 ± 0.3 | 1.9 |

A budget of 1 in place of 1.5 gained only 0.1 on those two.

## The judges

The rule was frozen, and five new recipes then ran at seeds 3000 to 3003.

| | two pods | four pods | worst run | % streamed | against the plain loss, on four |
| --- | --- | --- | --- | --- | --- |
| `soft-labels-deep` | -0.1 | 0.3 | 1.3 | 90 | 8.1 |
| `soft-labels-flat` | 0.7 | 1.4 | 2.1 | 92 | 24 |
| `offset-dictionary` | -0.8 | -0.2 | 0.1 | 60 | |
| `hot-demand` | 0.5 | 0.7 | 0.8 | 79 | |
| `long-surrogate` | -0.6 | -0.1 | 0.7 | 34 | |

At those seeds on four pods, `surrogate` ended at 0.9, `high-rate` at 1.0, `student` at 0.7, **`long-tail` at 2.2 ± 0.1** and **`lm-hot` at 2.2 ± 0.7.** The last two had 1.6 and 1.2 at seeds 1 to 3.
With `min_bits=0.0625`, `lm-hot` has 1.5 over 16 seeds, whose worst is 4.7. Three fifths of the spread's budget gained it 0.5 for a fifth more bits, which was within its noise, and was not taken.
`catalogue` has 1.1 over 28 seeds on two pods, whose worst is 6.4. Its earlier 2.3 was probably the seeds'. Those means span the last versions of the rule.

## A hotter recipe

`soft-labels-hotter` was the worst of about ten that were tried later for a short test. It has a rate of 0.05 and 500 steps. On four pods it ended **11% high** at seeds 0 to 5, from 2.4 to 30, and 5.4 ± 1.5 at seeds 3000 to 3005. Exact runs on two and four pods agree to 1e-5.
The three worst of the latter streamed for only 37 steps, at 7 bits, and then summed. In one, the loss fell from 26.5 to 22.5 thousandths over the 50 steps that held those, where exact training reached 17.9. Why is not traced.
One run says little, as disturbing the weights once by 1% moved an exact run's end by 5%. But all twelve ended high.

## Traced, and a smaller budget

Those runs were harmed as they [left streaming](leaving-streaming.md). With that mended, a study still found `soft-labels-wide` at 2.4 and `soft-labels-long` at 2.7, at seeds 7000 to 7003. It tried two cures:

| cure | result in that study | |
| --- | --- | --- |
| a quarter of the drift's and the spread's budgets | 1.5 and 0.6 | the unseen models sent half as many bits again, or twice as many |
| exact steps while the loss's fall is over a third of its level | 0.0 and 0.0 | the unseen models were unchanged, but several harmless recipes never streamed, and exact steps must report each pod's loss |

The rule now takes the first cure under the second's condition, with both constants as the study had frozen them. It then ran once, on emulated pods, at seeds from 8100 that nothing had used.

| | seeds | two pods | four pods | switched every 60 steps; two, four | worst run |
| --- | --- | --- | --- | --- | --- |
| `soft-labels-hotter` | 4 | -0.1 | -0.1 | 0.2, 0.3 | 0.6 |
| `soft-labels-wide` | 4 | 1.4 ± 0.3 | **1.8 ± 0.3** | 0.4, 0.8 | 2.4 |
| `soft-labels-long` | 4 | | 0.7 ± 0.2 | | 1.2 |
| `soft-labels-flat` | 3 | | 1.1 ± 0.6 | | 2.2 |
| `offset-siren` | 3 | | -0.6 ± 0.8 | | 1.0 |
| `long-tail` | 3 | | **1.9 ± 0.1** | | 2.0 |

Two of those means are within their error of 2. At one seed, `point-clouds`, `vae-strokes` and `next-item` sent 0.40, 0.40 and 0.76 bits, for 0.40, 0.40 and 0.74 before. The other recipes, and uneven pods, were not run again.

## The cost

A script that gives no count of its items, and whose samples' losses are each a mean over many, looks like one with a constant. It buys more bits, or steps exactly. No such script was timed.
Soft labels now take 2 to 3 bits, where they took about 0.5 on two pods. A constant of up to about three deviations still widens the budget.

## Two guards are back

A loss that has clearly risen since the exact steps ends streaming, and no job begins to stream in its last 64 steps. Both had gone with rehearsals, and their tests have the old cases.
