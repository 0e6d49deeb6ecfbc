# The default's bound, and why the cautious form is not yet the default

A job may get the cautious form unasked only if its final loss stays within 2% of exact training's on 2, 4 and 8 pods, and a reader of its code fails to break it.
**That does not hold yet, so `CAUTIOUS_BY_DEFAULT` is off.** With it on, the headline fleet meets both floors: 4.8 times its compute, and 5.2 times as fast as DDP's bf16 hook.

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

## Bound 0.25, and 0.125 under SGD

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

## Before it is turned on

1. Find out whether `denoiser` collapses more often under the coder.
2. Make the grid finer on more than two pods. The reader got 1.0 to 1.3 at a bound of 0.177, and 1.5 to 1.9 with a finer second coding. Neither costs two pods anything.
3. Give Adam with a large `eps` the bound of SGD.
4. Run the corpus on 8 pods, and at enough seeds for a standard error of 0.7. One seed of all three pod counts takes about six core-hours.
5. Have a reader try the final constants for an hour. `FEEDBACK=0.5` halved the worst find at equal bits, and is worth trying first.

Until then any tolerance above 0 opens the form. That fleet took 4.2 times its compute with `tolerance=0.001`, in one run.
