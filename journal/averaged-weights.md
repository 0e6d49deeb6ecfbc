# Averaged weights

## The problem

In [the forty-job fleet](forty-jobs.md) swept DiLoCo took 0.89 of the time that exact training computes for. We took it that its swept rate and outer momentum
need fewer batches than streaming does, and looked for a rule that needs no sweep. [Strides and an outer step](outer-updates.md) had already failed.

## Method

Real training at a constant rate, with two pods emulated, at 0.125 bits with a `split` landing. Figures are batches to the mid-curve target. On the six seen models they are of one seed,
by a script that was not kept, and DiLoCo's are its sweep's. "Span 16" is a running average with a gain of 16 / (step + 15).

## Where the gain comes from

| seen models | `graph-charges` | `deliveries` | `unet-shapes` | `gru-waves` | `resnet` | `translator` | mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the step at which exact training set the target | 525 | 450 | 600 | 225 | 450 | 600 | 453 |
| swept DiLoCo | 312 | 257 | 757 | 217 | 458 | 672 | 400 |
| the agreed weights | 315 | 314 | 565 | 226 | 430 | 747 | 399 |
| their average, of span 4 | 269 | 329 | 514 | 278 | 442 | over 780 | |
| span 8 | 244 | 296 | 449 | 244 | 398 | 763 | 366 |
| **span 16** | 244 | 287 | 432 | 230 | 388 | 744 | **355** |
| span 32 | 252 | 288 | 449 | 225 | 390 | 740 | 358 |
| span 4, with its lag taken out by a second average | 239 | 289 | 474 | 252 | 366 | over 780 | |
| span 16, with BatchNorm's statistics as they were | | | 450 | | 400 | | |
| span 16, and an outer momentum that adds 0.4 of the average's move | 227 | 251 | 454 | 201 | 358 | collapsed | |
| span 16, at 1.7 times the rate | 220 | 309 | 458 | 194 | 352 | collapsed | |

**Our guess was wrong: streaming already needed no more batches than DiLoCo.** So 0.4.0 lost that race by its steps' time or its tuner's choices, and not by its method.
Both probably beat exact training by smoothing: our agreed weights trail the pods', and the sweep chose to judge DiLoCo by its shared weights on five of these six.

An average smooths more, and changes no step of the training, so it cannot make a job diverge. Its worst case is its lag, a sixteenth of the run.

Outer momentum acts as a higher rate does. They gained 7 and 5% on five models, and each left `translator` at 4.4 times its target. A guard
could take a collapse back, but one lost run in six costs more than that gain. It was not built.

## Bits and lateness

| span 16 | `graph-charges` | `deliveries` | `unet-shapes` | `gru-waves` | `resnet` | `translator` |
| --- | --- | --- | --- | --- | --- | --- |
| 0.0625 bits | 283 | 318 | 423 | 235 | 453 | over 780 |
| 0.125 | 244 | 287 | 432 | 230 | 388 | 744 |
| 0.35 | 256 | 277 | 424 | 230 | 349 | 680 |
| 0.25, all late | 240 | 361 | 466 | 230 | 358 | |

A late landing at twice the bits needed 4% more batches than a split one. It would save only the wait for the part on time, and stiff models have [run away](streaming-stride.md#never-waiting) under it.
So the tuner is still not offered it.

## On unseen models

The span was fixed before these were run. [The manual](../docs/figures.md#batches-to-a-target) has the figures: 1.19 times fewer batches than swept DiLoCo.
The average is no secret, and DiLoCo with the same one is only 1.05 behind.

## The design

| question | choice | why |
| --- | --- | --- |
| who sees it | the script, in its own model | a script that evaluates `model` gains with no change, and what it saves is what it judged |
| which jobs | those that end only at a target that the script judges, while they stream and until the rate falls | a training loss is taken at the pods' own weights, and a falling rate calms the weights by itself. A summed step has no second set of weights, and an idle link promises exact training |
| the longest span | 128 steps | BatchNorm's statistics might not fit a longer one. At a gain of 1/128 and the owners' peak rates, `resnet`, `ctc-speech` and `unet-shapes` were 20, 10 and 4% below the latest weights' loss at step 1,000. Nothing longer was tried |
| the statistics | each pod slows their change to the average's gain before it sends them | they play no part in training, so they need no second copy |
| a save | the average as the model, and the latest weights beside it | going on from the average would drop a sixteenth of the run |
| when the sets change places | in the load | all ranks load alike. A change at the first summed step would have to be undone at an abort, as only some ranks may have begun it |
| the last step | leaves the average alone | a job ends one step after its script's word. A tester found that a cut in the rate at that moment, and BatchNorm's statistics, still moved it; both are fixed. A script that judged the latest weights just after a load ended with the saved average. Its word now says which set it judged, as a word from before the load is about the other |

Not tried: an average under a sum, a span that follows the gradient's noise, and runs of over 1,000 steps.
