# The cautious coder harmed three recipes, Muon, and a run that nearly diverges

Ids: K7. State: fixed.

A model found these by [reading the coder](../breaking-the-coder-again.md). Figures are real training on two emulated pods, in percent above exact training: two seeds before, and four new ones after.

| at 2.7 bits | before | after | bits, before and after | cure |
| --- | --- | --- | --- | --- |
| `REPEATED_INPUTS` | 13.5 | 0.3 ± 0.1 | 5.1, 29 | churn |
| `NOISY_ROWS_AND_OUTLIER` | 33 | 0.4 ± 0.5 | 3.5, 29 | churn |
| `PADDED_SHORT_BATCH` | 3.5 | -0.1 | 5.7, 7.2 | an exact short step |
| `MUON_GAP` | 29 | -0.1 ± 0.2 | 4.3, 7.9 | the optimizer's bound |
| `NEARLY_UNSTABLE` | 1.8 | 0.0 | 3.9, 27 | that, and churn |

- **Churn.** Every earlier guard read the gradient or the loss, and neither shows a direction in which the loss is flat. The weights do show how far errors could add up there: the sum of the steps' squares over their own.
  Noise now falls as that grows.
- **A short batch.** The count is not known before a chunk is coded, but the loader has already shown the next batch's length. That step is exact, and the residual waits for a full one.
- **The optimizer's bound** only chose what `explain` advised. Beyond it, a rung had no guard at all. The safe rungs now keep to it.
- **A way round every guard.** `min_bits=2.7` also opened 4 bits, which the tuner takes once 2.7 sends more than that. There the first two recipes ended 109 and 62% high, and Muon 59%. That rung is now left out unless it is named,
  8 bits go exact when 2.7 would, and an edit of the gradient leads to 32. A new sender's first steps then drove the tuner to 8 bits for good, so it believes those only up to twice the rung.

**The churn's form was shaped on `REPEATED_INPUTS`, so that is no independent judge.** Going exact only at 256 left 2.9%, as the grid has a floor, and at 16 left 3.7%, from the first 18 steps. Looking 100 steps ahead cured that.
Seven variants that shaped nothing ended at 0.6% or less even without it, at five seeds: other rates, lengths, warm-ups and last batches, stock Adam, and SGD. No new reader has attacked it, so it stays off by default.

**Pins and the other rungs had no guard at first.** At the worst of a pin at 2.7, one at 0.5, and `min_bits=4`, three of these recipes ended at 2, 250 and 11,000 times exact training's loss, at one seed.
A sender whose run cannot bear noise now codes as the safe rung would, whatever its rung. Only the sender changes, so workers that disagree still run one round. All nine runs then end within 2%.

A pin does not heed the loss, as one spike made a pinned test send 7.1 bits. We first left its first step alone too. That one step cost 4 to 12%, so it is now finer unless it would double the job's bytes.
A pin or a coarse rung now sends about 8 bits under Muon or any `step` that is not PyTorch's, Lion's too, since nothing shows whether such a step whitens.

A second tester found that the churn passed over a matrix with a side under 8. It now samples any of 64 values or more.

Cost: the bits above, where the tuner would go on to 16, packed. At one seed `lstm-lm` took 4.8 bits for 3.3, and `tiny-lm`, `student` and `ratings` the same as before. An optimizer with no safe bound sends about 8. Sampling the weights twice a step was not timed.

Tests: `tests/pytorch/test_hard_recipes.py`.
