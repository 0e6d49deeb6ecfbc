# One optimizer's moments for all streaming pods

## The problem

Each streaming pod squared and clipped its own gradient. Pinned, recipes with rare classes, rare rows or rare heavy samples ended up to 84% above exact training, and no number of bits helped.
[Earlier remedies](separate-adams.md) each served one cause. A study on flat vectors had shown that three things together cure it, after 64 exact steps. This is how they came into the real step.

## Method

Figures are percent above exact training's held-out loss at paired seeds, with the product's step on emulated pods, unless they say otherwise. Two pods stream at 0.35 bits and four at 1.

The **judges** were fixed first: the last five recipes of `benchmarks/hard_recipes.py`, and the corpus. Every choice was made on a **design set** of seven cousins with other sizes, rates and data, some also under other optimizers.
Those are 200 labels, a tail of 700 classes (also clipped, with a second beta of 0.95), two pairs of tables, a probe of 600 classes, and clipped rare positives. A **prototype** on flat vectors ran them before the product could.
The five ran twice, at different seeds. Between those came two fixes and a cheaper packing, which they did not shape.

## What it gains

| | `many-labels` | `long-tail` | `sparse-ratings` | `wide-probe` | `rare-positives` |
| --- | --- | --- | --- | --- | --- |
| before, on two and four pods; 2 seeds | 11, 24 | 46, 79 | 1.5, 6.0 | 11, 36 | 14, 55 |
| now, at seeds 900 to 907 | -1.0, -0.7 | 1.2, 1.4 | -0.1, 1.3 | 0.0, 1.1 | -0.2, -0.9 |
| now, at seeds 910 to 917 | -0.7, -0.5 | 1.4, 0.9 | 0.9, **2.8** | -0.1, 1.0 | -0.6, -1.1 |
| four pods, at seeds 910 and 911 | -0.4 | 1.9 | 3.5 | 1.0 | -2.3 |
| that, with no outliers | 0.8 | 67 | 9.1 | 31 | 3.1 |
| with no match of the other values | 34 | 12 | 17 | 18 | 19 |
| with a foretold norm throughout | -0.4 | 1.7 | 3.5 | 1.0 | 184 |
| two pods, at those seeds; and with no opening | -0.7; -0.5 | 1.3; 1.8 | 1.2; 11 | -0.1; -6.2 | -1.4; -1.7 |

Standard errors at eight seeds are 0.5 or less. **`sparse-ratings` on four pods is at the limit,** at 2.1 over all 16 seeds.
With four real workers at seeds 900 and 901, `long-tail` ended at 1.6 on two pods and 2.6 on four, where emulation had 1.0 and 2.4. `rare-positives`, clipped by a `Session`'s own call, ended at -1.1 and -1.9.

| the corpus from the first step, as on a short link; seed 800 | two pods, before and now | four pods |
| --- | --- | --- |
| `ctc-speech` | 4.5, 4.5 | 3.4, 1.4 |
| `next-item` | 0.5, 0.3 | 1.3, 0.8 |
| `ssm-audio` | -0.1, -0.1 | 0.4, 0.2 |
| `point-clouds` | 1.0, 0.4 | 0.5, -0.2 |
| `flow-policy` | 0.6, -1.0 | 1.5, -0.1 |
| `vae-strokes` | -0.3, -0.4 | -0.1, 0.5 |
| `ratings` | -0.3, 0.9 | -1.4, 0.4 |
| `two-towers` | -1.5, -0.1 | -1.5, -0.1 |
| `lstm-words` | 0.0, 0.7 | 0.5, 0.9 |
| `clicks`, `skip-gram`, `translator` and `deliveries`, at worst | 0.9, 0.7 | 1.0, 0.6 |
| `student` | 2.4, 2.7 | 4.1, 3.5 |
| `resnet` | -1.4, -4.2 | 1.8, 4.7 |

`resnet` trains by plain SGD with no clip, so its step has changed only in its samples, and those figures show one seed's noise. Models that ended below exact training had been taking steps that were too long.

## The choices

| on four pods, in the prototype, after 64 exact steps; 2 seeds | labels | tail | tables | probe | positives | clipped tail |
| --- | --- | --- | --- | --- | --- | --- |
| as before, from the first step | 16 | 48 | 11 | 45 | 71 | 39 |
| outliers land one step later, which the step must wait for | 0.1 | 0.2 | 0.2 | 0.5 | 0.9 | 0.2 |
| **two steps later, with the late pieces** | 0.1 | 0.2 | -0.1 | 0.3 | 1.0 | 0.2 |
| that, with no steady part | 0.0 | 0.4 | -0.2 | 0.3 | 1.0 | 1.0 |
| that, with an outlier booked as any other value until it lands | 0.1 | 1.3 | 4.4 | 2.5 | 2.6 | 0.8 |

- **The steady part gains little,** so RMSprop and Adagrad go without it and need no further buffer. Adam keeps it, as it is loaded anyway, and only it serves quiet values in a noisy tensor.
- **What is heard waits for the next update,** alike in all pods. Applying it as it landed would have written to a machine's shared state, outside what an abort takes back.
  The corrections sum to zero over the pods, so all may drop them together, as they do at a settling. A pod that skips a step, or whose tensor is idle, drops its own alone.
- **PyTorch's own step still runs** wherever no native one serves. A pass first lowers the second moment by what that step will add too much. A test holds both ways, and numpy's, to the same bits.
- **Outliers are deflated,** at 8 to 10 bits each with their places.

### No exact start

| the prototype's two pairs of tables; 6 seeds, ± 1 to 2 | two pods | four pods |
| --- | --- | --- |
| from the first step | 23, 4.6 | 3.6, 1.8 |
| after 16 exact steps; after 32 | 5.4, -1.6; -1.2, -2.7 | 1.7, 0.4; 1.0, 0.1 |
| **bits that fall as one over the step, until step 64** | -0.9, -2.4 | 2.5, 1.2 |

Only tables needed a start, and what they lacked was bits. At 0.35 the opening costs about 55 bits a value in all, where 64 exact steps take 1,024 or more.
In the product the first pair still ends 4.3 ± 1.3 high on four pods, for 9.4 before. Longer openings, an opening that lands on time, a lower threshold and no steady part all left that as it was. 64 exact steps gave 0.8.

### The clip's crossing

No exact way hides it, as a pod cannot know that another has a spike. So a pod foretells the job's norm from its own, and all learn from the ballots how wrong that was. They wait while that misweighs over a tenth of the gradient.
The rare positives wait in every step, the clipped tail in under a fifth, and the corpus's `ssm-audio` and `vae-strokes` in 3% or fewer of their later steps. A hot language model ended at 4.1 whether it waited always or seldom.

A script's limit is unknown, so it is shown the pod's gradient at the job's norm, and the optimizer's step undoes that scaling.

## What failed

- **Taking every outlier for one pod's alone.** With equal gradients in all pods, steps were then too long, which the tests of the sharded update caught. The share that is common is now read from the outliers heard. A pod whose whole norm doubles waits to hear whether the others' did.
- **Taking a dense first gradient as it is.** A softmax's first hits then stayed 16 times too large in one pod's moment, and the probe ended at 1.5. Judging them by their own tensor gave 0.8.
- **Correcting a momentum whose second moment had been reset.** A model that tested from outside cleared the optimizer's state, and the loss went to 1e7. A correction now leaves a second moment that bounds its own step.
- **A decay that is added in bfloat16.** Where it cancels the gradient, the rest cannot be foretold, and the lowered moment went negative. Such optimizers are not matched.
- **Adamax** has no mean square to go by. An outlier's square at 1, 1.4 and 2 times the pods' number over the maximum's left the probe at 2.5, 3.2 and 7.4, and made steps on pure noise 16, 15 and 4% too long. We took 1.45.
- **Blaming the moments for Adagrad's long tail,** which ends 15 to 26 high from the first step, for 62 before. With the true second moment the prototype had 19, and after 32 exact steps 5. So that harm is the pods' distance.
- **Muon and Lion** were not tried. They keep one match for the whole model, and a budget no longer streams them unpinned.

## Rehearsals

Their gap modelled the separate optimizers, so only the swing is left of it. distilgpt2 then passes at step 32. But the old gap had also kept some jobs from the coder's harm by chance:

| with `tolerance=0.02`; 2 seeds | before, on two and four pods | with no gap | now |
| --- | --- | --- | --- |
| the second pair of tables | never streams | -3.1, 2.1 | never streams, by a gap of 0.3 for tables |
| a small language model at a rate of 0.04 | 4.7, never streams | 5.1, 5.1 | the same |
| a narrow `student` | 3.1, 3.1 | 3.5, 3.5 | the same |
| a regression at a rate of 0.02 | 3.1, 3.2, in the study | 3.2, 2.9 | the same |

With no gap, the first pair of tables ended at 2.3 on four pods, and sixteen other recipes at 1.8 or less, most of them streaming. The tester's tables ended up to 13 high before tables had their gap, and 23 while those were known by their zeros, which a penalty hides. It is now by each tensor's unevenness, as a small dense head hid them from a mean over all. The tester's clip by the maximum ended 9 high, which a job now watches for.
Letting no job stream before its loss has levelled off would have turned mild fine-tunes away, and did not stop the language model. Nor did the share of a gradient that 16 steps take back tell the harmed recipes from the headline's.

## A step's time

Processor milliseconds of one pod outside its passes, at 0.125 bits on two emulated pods, in steps 71 to 118. Each is one run on a busy machine.

| | `ssm-audio` | `next-item` | `vae-strokes` | `flow-policy` |
| --- | --- | --- | --- | --- |
| before | 4.8 | 7.7 | 9.5 | 13.1 |
| now | 6.3 | 9.9 | 12.2 | 14.6 |

**So the step is slower,** though the match is part of the native step's one pass. That pass takes 0.3 to 1.0 more, the sketch 0.1 to 0.6, and packing and merging outliers in numpy 0.4 to 1.6.
