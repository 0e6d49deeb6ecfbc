# Breaking the drift

## The problem

[The drift's budgets](drift.md) were fitted and judged by their author. A model that had read the code, and had written none of it, then tried to break `tolerance=0.02` with `benchmarks/drift_recipes.py`.

## Twelve recipes

Figures are percent above exact training's held-out loss, with the product's step on emulated pods at commit 4e80dafd. Each is the mean of paired seeds 200 to 205, with its standard error.
These twelve were fixed before any had run, and one broke the promise.

| | two pods | worst run | four pods | worst run | % streamed |
| --- | --- | --- | --- | --- | --- |
| `DENOISER`, trained on noisy goals | -0.1 ± 0.1 | 0.2 | 0.0 ± 0.1 | 0.2 | 89, 89 |
| `DEMAND`, Poisson counts | 0.3 ± 0.0 | 0.4 | 0.4 ± 0.0 | 0.4 | 83, 83 |
| `SMOOTHED`, smoothed labels | -0.3 ± 0.1 | 0.1 | -0.2 ± 0.1 | 0.0 | 81, 81 |
| `CATALOGUE`, new tables beside a large old one | 0.9 ± 3.0 | 10.4 | 0.9 ± 2.4 | 8.6 | 91, 91 |
| `ADAPTERS`, of low rank | -0.4 ± 0.1 | -0.1 | -0.3 ± 0.1 | -0.1 | 83, 83 |
| `SURROGATE`, a regression with no noise | 1.7 ± 0.2 | 2.3 | **2.9** ± 0.2 | 3.5 | 90, 90 |
| `SIREN`, sine units | 0.0 ± 0.0 | 0.1 | -0.1 ± 0.0 | 0.0 | 78, 78 |
| `RECALL`, attention | -6.9 ± 0.4 | -5.7 | -11.8 ± 0.4 | -10.0 | 20, 26 |
| `DICTIONARY`, a sparse autoencoder | 0.2 ± 0.1 | 0.7 | 0.0 ± 0.1 | 0.2 | 84, 84 |
| `TERNARY`, rounded weights | 0.6 ± 0.4 | 1.6 | 0.4 ± 0.2 | 1.2 | 82, 82 |
| `BALANCED_TEST`, of a long tail | -0.1 ± 0.0 | -0.1 | -0.2 ± 0.0 | 0.0 | 86, 86 |
| `NORMALISED`, BatchNorm at a constant rate | -2.2 ± 2.2 | 4.2 | -1.6 ± 1.4 | 2.1 | 79, 79 |

Most guesses were wrong. Switching units, rare classes and noisy goals did little harm. `CATALOGUE` does dilute its travel, and streams from about step 28, but six seeds cannot tell its mean from 2%.

## A search from the worst

Twenty variants then ran at seeds 100 and 101. Three of the worst were kept, with one control, and ran at the seeds above. All four use AdamW with a second beta of 0.95.

| | two pods | worst run | four pods | worst run | % streamed |
| --- | --- | --- | --- | --- | --- |
| `SMALL_SURROGATE`, batch 32 | **3.2** ± 0.3 | 3.9 | **6.5** ± 0.7 | 8.7 | 90, 90 |
| `SMALL_ADAPTERS`, batch 16 | 1.9 ± 0.3 | 2.7 | **6.4** ± 0.8 | 9.5 | 89, 89 |
| `DISTILLED`, by cross-entropy | **3.6** ± 0.3 | 4.9 | **4.9** ± 0.2 | 5.5 | 92, 92 |
| `DISTILLED_BY_DIVERGENCE`, its control | 0.5 ± 0.2 | 1.2 | 1.3 ± 0.1 | 1.7 | 92, 92 |

- **Live training agrees.** On four pods, `SMALL_SURROGATE` ended 7.0, 5.1 and 7.2 above DDP at seeds 100 to 102, with 90% of its steps streamed. Its last drift was under 1%, so it bought no bits.
- **A constant in the loss hides the drift.** The last two rows have the same gradients, and both report the divergence. But the cross-entropy adds the teacher's entropy, so that job buys too few bits. Its harm is a share of the divergence, and not of the loss that it trains on.
- Of the variants that were not kept, six more passed 2% on four pods at those two seeds. Four are forms of the surrogate, and one has large Poisson counts. The last is modular addition, at 14 ± 11, which was not followed up.

## Faults and terms

Each was run live once, at 4e80dafd or shortly before it.

| case | result |
| --- | --- |
| a worker is killed and replaced | all ranks hold the same drift and bits at each step |
| a signal and a relaunch | they go on from the saved drift and bits |
| `cotune terms` gives 0.1, and then 0.02 | the bought bits fall to 0.04, and are back at 0.8 within 40 steps |
| 0.5.1 streams and saves at a signal | the job resumes at the next step, and streams again after an exact start |
| a pod, or all ranks, die before the first checkpoint | **wrong:** a model that had summed for 120 steps went back, and streamed its first 36 to 41 |
| an operator's pin is lifted | **wrong:** its bits had "run out" though it could buy none, so it summed for good |

## After the first fixes

Commit 6d7b616d has fixes for the last two cases, which were not run again here. It also sums for a small batch with a second beta under 0.975. On four pods, at seeds 200 to 202:

| | harm | % streamed |
| --- | --- | --- |
| `SMALL_SURROGATE` | 0.0 | 0 |
| that, with a second beta of 0.98 | **2.5** ± 0.9 | 90 |
| `SURROGATE` | **2.3** ± 0.2 | 91 |

`min_bits` was not tried on these recipes.

## The tests that changed

The tests that outlived rehearsals kept their limits, and Adamax's is tighter. The tolerance's tests in `test_streaming_harm.py` were given a pin's opening bits, which no tuned job sends, but passed without them too.
Three checks went with no successor: that a risen loss ends streaming, that no job begins to stream just before its end, and a live run of a job that is never cleared.
