# The default's bound, and why the cautious form is not yet the default

A job may get the cautious form unasked only if its final loss stays within 2% of exact training's on 2, 4 and 8 pods, and a reader of its code fails to break it in an hour.
**That does not hold yet, so `CAUTIOUS_BY_DEFAULT` is off.** Three readers have each broken it. No version has lasted an hour, and three recipes still pass the limit.
The default [packs 16 bits without loss](lossless.md) instead.

All figures are real training with the pods emulated, in percent above exact training at paired seeds.

## Fewer bits at the same harm

The first statement of the coder sized its grid by what the factors leave, so factors bought accuracy. Adam and SGD care only about noise beside a value's whole size.
With a grid that follows the whole size, and a rank chosen by the bits that it saves, factors buy bits instead. These are bits by entropy, on five seen dense models, at one seed.

| | bits | `student` |
| --- | --- | --- |
| the first statement, bound 0.25 | 3.3 to 3.5 | 0.1 |
| the whole size, bound 0.5, and decoded values shrunk by half of least squares | 1.3 to 2.1 | 0.6 |
| bound 1, shrunk in full | 0.9 to 1.4 | 2.4 |

## What failed, on the real coder

| tried | result |
| --- | --- |
| bound 0.5 with shrinking | a bag of words 4.9, and a probe under momentum 3.1 |
| a limit on measured noise that is four times tighter | the bag of words 2.0, for 0.15 bits. Kept, at five times |
| no shrinking, so that nothing comes late | the probe -0.2, at equal bits. Kept |
| a tighter cap on single values' scales | nothing, for 0.15 bits |
| no residual | 0.2 to 0.6 fewer bits on four models, but the probe 11 |
| bound 0.5 with the two cures | the corpus looked sound at one seed, but [a reader of the code](breaking-the-coder.md) reached 10 with stock Adam |

## The first frozen constants: bound 0.25, and 0.125 under SGD

The coder is that of c9ac7bd6, at seeds from 100, which no constant had seen.

| what | pods | seeds | result |
| --- | --- | --- | --- |
| 77 tiny recipes that were written to break the bold form, without SOAP's | 2, 4, 8 | 4 | all within their limits; on average 0.02 of it or less |
| `benchmarks/hard_recipes.py`, eight wide and four small | 2, 4, 8 | 3 | all within their limits |
| the corpus's 29 models with stock optimizers, six of them pretrained | 2 | 1 | 27 at 1.1 or less; `resnet18-tune` 4.1; **`denoiser` 713** |
| the same | 4 | 1 | all at 1.2 or less |
| six of them | 8 | 1 | five at 0.3 or less; **`denoiser` 5.3,** of 3.7 allowed |
| `benchmarks/large_model.py`: 101M values, for a schedule of 300 steps | 2 | 1 | 0.03, at 1.5 bits |
| the reader's run that ends where its loss is steepest | 4, 8 | 4 to 16 | **2.2 to 2.4,** of 2.0 to 2.1 |

`resnet18-tune` is too noisy to judge: at bound 0.5, four seeds gave 1.8 ± 4.9. `denoiser` also collapses under bf16 at that seed, and under exact sums at another.

## The second round of cures

Each row is on top of the rows above that were kept. Most figures are from two pods and two to five seeds, on the recipe that the change was meant for, so they flatter it.
[The readers' report](breaking-the-coder.md) describes those recipes.

| change | harm before; after; limit | bits | kept |
| --- | --- | --- | --- |
| feed back half of the residual | a run that ends where it is steepest, on 4 pods: 5.8; 3.0; 2.8 | none | yes |
| hold back a share of each step, so that the variance stays as it was | the same on 2 pods: 4.1; 0.1; 2.7. At a bound of 0.5, 9.7; -0.5 | none | yes, at 0.8 of the full share |
| size the noise by the batch's own, measured between pods | Adam at a high constant rate: 10.9; 2.8. Full-batch Adamax: 4.4; 0.1 | about 0.4 | yes |
| a bound of 0.35, to win those bits back | the corpus was sound at one seed, but the reader broke it in four ways | -0.4 | no |
| 0.0625 for SGD, and for a large `eps` | SGD at 96% of the rate that diverges, on 4 pods: 7.2; 1.7; 2. Adam with an `eps` of 1: 3.5; 0.1; 2 | 0.8 to 1.8 on those | yes |
| judge cancelling value by value, and count a gradient that lasts as signal | large columns that hide it: 4.3; 0.0; 2 | under 0.1 | yes |
| 0.0625 for Adamax | fixed shards: 13.2; -0.3; 2.7 | 0.8 on `vae-strokes` | yes |
| no coder for Muon | it ended 62% above, at its best rate | | yes |
| let the residual wait when the gradient shrinks, and never drop it | steps of swinging size: 6.4; 0.9; 2. But a spike that the script clipped gave 6,000 | none | no |
| a finer grid where a pod's norm swings | that recipe: 0.3. With clipping: 20.7; 1.3; 3.4 | 0 to 0.6 | yes |
| count each step's error by its clipping and its count, exactly | a clip that always binds: 18; 0.5; 2.8 | none | no |
| measure a script's own clipping on a sample of `.grad` | a sample of zeros gave a wrong weight, and +152,000 | | no |
| refine the grid by the square of the swing, and follow the sum's norm too | the worst swinging recipe: 25; 2.7; 4.9. Only one pod swings: 17; 0.3; 3.4. The clip that always binds: 1.8 at four seeds, but 9.9 at the reader's ten | about the same | yes |

- **The variance matters more than the noise.** Noise adds to Adam's second moment, which acts as a lower rate, and an unfinished run loses seven times the share by which its rate falls.
  Adam ignores a constant factor, so only holding back some of the step's own values cancels that. The delay hurts heavy momentum, so fine bounds do without it.
- **Exact bookkeeping looked like the right cure, and was the most dangerous.** Keeping a debt in applied units means multiplying it when weights fall. With a short batch every tenth step that
  loop's gain was near 1: the first version ended 12.7 above on two pods, and the mended one 19.6 on eight. A rule that can only make the grid finer cannot do that. The code is in e97e2252.
- **Feedback hides a weakness.** Coding noise is even across directions, where sampling noise is small in the weak ones. It is harmless there only while the next steps cancel it. Harm from what
  they leave grows about as the square of the rate, so at a high enough rate any constant fails. A grid that follows what the factors leave cures that, but took 7.5 bits in place of 3.6 on the reader's recipe.

## After the second reader

These are the constants of bd3e7f14, at seeds that none of them had seen. One seed gives no standard error.

| what | pods | seeds | result |
| --- | --- | --- | --- |
| the 22 corpus models with adaptive optimizers, four of them pretrained | 2 | 1 | all at 1.3 or less, and 0.0 on average; 0.2 to 5.3 bits |
| 18 of them | 8 | 1 | all at 0.9 or less |
| 13 of `benchmarks/hard_recipes.py` | 2, 4, 8 | 1 | all at 1.4 or less |
| 91 tiny recipes, among them those that broke the bold form, and seven that broke streaming | 2, 4, 8 | 1 | six passed their limits at some count of pods |
| four of those six, which are chaotic, again | 2 and 4, or 8 | 12 | 1.0 or less |
| the fifth: SGD at 96% of the rate that diverges, which ends no lower than it began | 2, 4 | 12 | 1.6 and 2.0, of 2 |
| the sixth: momentum at a rate that does diverge | 2, 4, 8 | 1 | 2.7 to 3.2 |
| **`ALWAYS_CLIPPED`:** an ill-conditioned regression at its best rate, under a clip that always binds | 2 | 4 | **8.2 ± 1.1,** of 2 |

The corpus's seven models under SGD were not run on these constants, nor any of its models on 4 pods.
The model of 101M values ended 0.02 above at 1.3 bits, on two pods at one seed, but before the last change to the rule on swings.
No run had the bfloat16 in which a machine's workers share a large gradient.
The cures cost bits: the headline fleet's models now take 2.4 to 3.2, where the bound of 0.35 took 1.5 to 2.6.

## The third round of cures

`ALWAYS_CLIPPED` turned out to train at 100 to 1,000 times its first loss. Coding noise grows with the loss, and what it leaves in weak directions outlasts the run's cooling.
No corpus model that was traced had a gradient of over about six times its first energy. [The third reader's report](breaking-the-coder-again.md) has the later finds and cures.

| change | harm before; after; limit | kept |
| --- | --- | --- |
| believe a measured noise share down to 1/256, not 1/32, and let the finest grid follow what the factors leave | a form of `ALWAYS_CLIPPED`: 7.0; 0.9; 2. At twice its rate, 9.1 | yes |
| a finer grid where the norm's swing is over 0.4 of the noise share | at twice that rate: 9.1; 1.0 ± 0.5; 2. Three corpus models' bits rose by 0.3 at most | yes |
| count Adam's denominator as a further swing | no change on 14 recipes, for up to 0.4 bits | no |
| less noise while the loss is far above its first | for pods that each label their own outputs, which hide their swinging from the measure above | yes |
| exact values for a script that edits its gradients | orthogonalised gradients ended 75 above, of 7, and no grid cured that | yes |

**Muon stays exact.** On the finest grid, which takes 8 to 12 bits, several of 31 ill-conditioned recipes still passed
their limits at two or three seeds, and a matrix of two rows on columns of 300 ± 1 ended 650 above. Sums in bfloat16 ended up to 1,100 above on such columns.

## The corpus, on the coder of 40f94a97

Seeds are 200 and 201. Later cures change every such run.

| what | pods | seeds | result |
| --- | --- | --- | --- |
| the 29 models with a safe bound, five of them pretrained | 2 | 2 | all at 1.2 or less, and 0.0 on average; 0.2 to 6.4 bits |
| 21 of them | 4 | 1 or 2 | all at 1.3 or less |
| 13 of them | 8 | 1 | all at 0.4 or less |
| the model of 101M values | 2 | 1 | 0.02, at 1.3 bits |

## Before it is turned on

1. Cure `PADDED_SHORT_BATCH`, for which the encoder needs the step's count, and `NOISY_ROWS_AND_OUTLIER`. `REPEATED_INPUTS` is judged on data unlike its training data, and no bound cures
   all of its forms. We put it outside the promise only after it was found. Then have a new reader try for an hour. The last one's rules are in its report.
2. Then run the seeds. `default-bound.jsonl` has the exact runs so far, which no constant changes, and `final_loss.py train --first-seed 200` goes on from it.
   One seed of the 29 models takes about five core-hours for all three counts of pods.
3. `resnet` and `resnet18-tune` differ by about 4 and 15% between paired runs, at a bound of 0.0625. The second would need hundreds of seeds for the standard error that is asked.
   Both use SGD. Either spend that, or turn the default on without SGD first.
4. Run the model of 100M values again. That takes 75 to 85 minutes on one busy core. At seed 200 the exact run ended at 2.2138, from 5.6565.
