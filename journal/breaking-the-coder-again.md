# The third reading

A third reader, a model that had written none of the coder, attacked the cautious form after [the first two](breaking-the-coder.md). **It broke every version, and none lasted an hour.**
Seven of its nine finds are cured. Three recipes still break today's coder (381e524a); see "What is left". The reader wrote the last three cures, so those have had no independent reading here.

A break was defined beforehand. Exact training must end below its start, and within 10% of its best over halving and doubling the rate. The mean harm on ten fresh seeds must pass the limit
by two standard errors, and sums in bf16 must stay within it. Two more conditions came only after a find: held-out data like the training data (after find 3), and judging by the trained loss (after finds 4 and 5).

All figures are real training of tiny models with the pods emulated, in percent above exact training's held-out loss. Unless the text says otherwise, they are from two pods and ten seeds,
the limit is 2, and bf16 ended within 1. Rates were searched at one seed. Names in capitals are in `benchmarks/hard_recipes.py`, and ran through the real `Job`. The rest ran in a plain loop around the real coder and guards.

| version | minutes of attack | broken by |
| --- | --- | --- |
| 05c9d6a5 | 4 | 1, 2 |
| 9d2f53ef | 18 | 1, 2, 3 |
| 40f94a97 | about 15 | 4, 5 |
| 6009e805 | 23 | 6, 7 |
| 22562403 | about 12 | 8, 9 |
| 381e524a | none; the named recipes ran again | 3, 8, and 7 with 9 |

## The finds

| | recipe | cause | harm | after its cure |
| --- | --- | --- | --- | --- |
| 1 | `OWN_OUTPUTS`: `ALWAYS_CLIPPED`, where each pod labels its own outputs | pods that oscillate apart read a noise share of 0.9, where like pods read 0.008 | 41 ± 4 | 0.2 ± 0.4 |
| 2 | a script orthogonalises `.grad` before SGD's step, or preconditions it as K-FAC does | it magnifies the noise in weak directions | 75 ± 2 and 10.4 ± 0.5, of 7 | it sends exact values; not run again |
| 3 | `REPEATED_INPUTS`: inputs that are equal in training differ in held-out data | uncancelled error wanders where the loss is flat | 15.6 ± 0.9 | open |
| 4 | a hook of the `Job` clips two networks apart, and one has spikes | the louder one holds their chunk's energy level | 34.2 ± 0.5 | it sends exact values; two like recipes gave 0.4 and 0.0 |
| 5 | `OFFSET_LOSS`: find 1, with a constant in the training loss | the guard cannot see the loss rise | 35 ± 5, in the plain loop | 0.0 ± 0.4 |
| 6 | `HIDDEN_SHORT_BATCH`: a last batch of 2 in 2,048, and a penalty on one gate for each batch | the gate holds the energy level, so the residual is kept | 12.2 ± 0.2 | 0.0 |
| | its twin: a script zeroes a loud tensor, and then clips spikes | the same | 9.2 ± 0.9 | 0.0 |
| 7 | `FIRST_OUTLIER`: find 1, with the first batch's values ten times as large | the guard's first loss is far too high | 49 ± 5 | 0.2 ± 0.4 |
| 8 | `PADDED_SHORT_BATCH`: find 6, with the penalty on four fifths of the same matrix | the tensor's typical value does not shrink | 3.4 ± 0.1 | open |
| 9 | `NOISY_ROWS`: find 1, where three quarters of the rows get pure noise | the first step's grid is coarse, and Adam follows its signs | 9.3 ± 0.7, in the plain loop | 0.2 ± 0.5 |

## The cures

Two guards in `torch/update/caution.py` cured finds 1, 2, 4 and 5. One cuts the noise as the loss or the gradient's norm rises above its first. The other sends exact values
once a script is seen to edit its gradients, or to clip tensors apart. These are the other cures.

| for | cure | can it alter a corpus run? |
| --- | --- | --- |
| 6 | a tensor's residual is cut when the geometric mean of its sampled squares falls over 16-fold | yes. It acted in 19 of 27,000 steps of a tensor in `vit`, 1 of 3,600 in `gru-waves` and 89 of 9,800 in `lstm-lm` |
| 7 | the noise share is doubted where a pod's steps add up to under 0.4 of what independent ones would. A first form of that measure read 0.14 on find 1, and about 1.1 on five ordinary models | yes, but only to a finer grid. It acted in 845 of `gru-waves`' 3,600, and never in the other two |
| 9 | a job's first step gets 1/256 of the noise | yes, every one, by a finer first step |

With the first two cures, those three models ended 0.4% lower, the same and 0.3% lower at one seed, and took no more bits. The two cost about 50 µs for a chunk at each step.

These were tried and not kept. Most figures are from two or three seeds.

| for | tried | result |
| --- | --- | --- |
| 1, 7 | a grid that follows what the factors leave, the more closely the more the norm swings | 44 to 0.6, but 1.3 to 2.5 more bits on those three models, over steps 42 to 80 |
| 2 | the whitened grid | 0.3 under K-FAC, but still 72 when orthogonalised |
| 3 | a bound of 0.0625; the whitened grid; noise that falls with the count of steps | 0.9 for 1.9 more bits; 13; 6.5 |
| 6 | the geometric mean over the whole chunk | 0.0, but 4.5 once the gates are most of the chunk |
| 6, 8 | cutting the residual when the step's count falls | 0.0 on all three forms. **It is the right cure for short batches,** but a chunk is coded before the count is known |
| 7 | the least loss of the first ten steps as the guard's base | 41 |
| 7 | adding up steps at their own sizes | 28, as the outlier fills the running means. They are now taken at unit length |
| 9 | exact values from 32 times the first loss, or from twice | no better. That showed the harm to come from the first step |

## What is left

All three were [cured later](bugs/the-cautious-coder-did-harm.md).

- **`REPEATED_INPUTS`.** Harm grows about as the steps times the square of the rate, so no constant cures it. At two seeds, Adam's own betas with no clip gave 5.1 after 3,000 steps at a rate of 0.3, and clipped SGD 3.0.
  At a rate of 0.01 it was 0.0 after 1,000 steps, and -0.1 after 10,000.
- **`PADDED_SHORT_BATCH`.** It needs both a tiny last batch and a penalty that does not shrink with it.
- **`NOISY_ROWS_AND_OUTLIER`,** finds 7 and 9 together, ends 28 ± 3 above. It blinds both guards at once, in a run whose loss climbs to hundreds of times its usual start.
  Each statistic is a mean over a tensor, so the greater part of a tensor can always hide the rest.

## What did not break it

Each ran on one version at two seeds, mostly at its best rate and at the highest within 10% of that.

| tried | worst |
| --- | --- |
| tiny transformers under a binding clip, with the norm first or last, and a clipped recurrent network | 1.2 |
| a contrastive loss, mixtures of experts, sparse autoencoders, fine-tuning, Poisson and L1 losses, bf16 weights | 0.5 |
| rare rows with heavy weights and short second moments; a few inputs whose gradients cancel | 0.2 |
| switches to bf16 every 20 or 25 steps, and restarts every 30 | 0.7 |
| scripts that skip steps, mask rows, jitter the rate or raise the momentum later | 1.1 |
| spikes under one clip; short batches with empty pods, or that shrink by stairs | 0.1 |
| a drifting target; constant rates with pods that own their outputs | 1.4 of 6.9; 3.5 of 5.4 |

Three were too chaotic to judge: a GAN (7 ± 7, with bf16 at 6 ± 6), a policy gradient (4 ± 6) and modular addition under heavy decay (-1 ± 9), at 6 to 16 seeds.
Most of the search was on two pods. No recipe had several optimizers, and none ran through a live `Session`.

## Whether it is right, and where it wastes bits

The second reader's fuzzer, now with changes of the noise share, made 7,920 sums with 2,393 aborts on 40f94a97. It made 7,480 with 2,266 after the cures for finds 6 and 7. It found nothing.

The guards send 32 bits where bf16 would do, until the tuner moves. A script that clips each row took 31.9 bits, `ALWAYS_CLIPPED` 14.5, and other runs whose loss soars up to 24.
A form of find 8 took 13.
