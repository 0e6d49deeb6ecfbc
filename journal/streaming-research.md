# What streaming sends, and when

## The problem

Pods that each run the owner's optimizer, and exchange 1-bit codes of the neediest blocks of their distance from the agreed
weights, were either harmless or fast. Half a bit a value, waited for, did no harm. On a job's own share, which carries 0.43
bits in a step's time, it takes 2.2 times compute. A payload that lands a step late is free, but it left some models 4% above
exact training, and on four pods some ended 4% above at any rate.

## Method

Real training of the corpus's whole recipes, with the pods emulated in one process: about 5,500 runs, by a script that was not
kept. A constant rate was given a final decay unless a row says otherwise. Figures are the **final held-out loss above exact
training's, in percent**, over paired seeds. "0.06 + 0.4" is 0.06 bits on time and 0.4 a step late, sent by each pod for each
value and step, with 12 bits of overhead for a block of 128. The sample, the second moments and the last settling are not counted.
No time was measured: on-time bits over 0.43 is the share of a step that they cost.

One pair of runs differs by about 0.3 on most models, by 2 on `resnet`, `vit` and `gru-waves`, and by 3 on `glyphs`. So compare
rows by their means, whose standard errors are 0.2 to 0.5. Every model here counts as seen. `denoiser` sometimes collapses, in
exact training too; its collapses are counted apart and left out of the means.

## What was chosen

1. **Split.** 0.06 bits land on time. Then the neediest of what is left, as much as the link carries, lands one step late and
   never later. Both parts score a block by its energy times the root of its mean squared gradient.
2. **A pod gives up nothing until a round lands.**
3. **The late part aims ahead.** It codes the distance plus `ahead` times a velocity, which moves 0.4 of the way to each step's
   own update. `ahead` is `f x min(2, 1 + 0.45 / bits)`.
4. **The match.** `f` is the share of the mean gradient that is noise. With `r` the mean, over sampled coordinates, of the mean's
   square over the pods' mean square, `f = (1 / r - 1) / (pods - 1)`, kept within 0 and 1. A pod with a share `w` of the batch has
   `match = sqrt(1 + f (1 / w - 1))`. It divides its gradient by that, clips as the owner would, and steps with the rate times
   `match` and the decay over it. If the optimizer is known to normalise, the gradient is multiplied back after clipping.
5. **On three pods or more, average the second moments of tables** every 64 steps.

On seeds that had no part in the design, 3 to 16 for each model:

| | 2 pods, 0.06 + 0.4 | the same, constant rate | sizes 1:3 | 3 pods | 4 pods | 4 pods, 0.12 + 0.9 |
| --- | --- | --- | --- | --- | --- | --- |
| `clicks` | 0.6 | 0.5 | | | 1.0 | 0.7 |
| `conv-lm` | -0.2 | -0.3 | | | | |
| `deep-lm` | 0.7 | | | | 1.6 | |
| `denoiser` | -1.1 | 1.4 | | | -1.3 | 1.7 |
| `glyphs` | -1.4 | | | | 2.6 | |
| `gru-waves` | 0.0 | -1.3 | -1.2 | 0.5 | 0.7 | 0.5 |
| `lion-lm` | 1.3 | 0.1 | 1.2 | 1.8 | 2.8 | 2.1 |
| `lstm-lm` | 0.2 | -0.6 | | | 1.3 | 1.1 |
| `lstm-words` | 0.1 | 0.0 | | | 0.3 | 0.2 |
| `muon-lm` | 0.3 | 0.2 | | | 1.0 | 0.8 |
| `ratings` | 1.1 | 1.0 | 1.0 | -1.1 | -0.8 | -1.1 |
| `resnet` | 0.4 | | -0.4 | 0.2 | 2.4 | 0.6 |
| `skip-gram` | 0.1 | | | | 0.2 | 0.2 |
| `student` | 0.2 | 1.4 | 0.1 | 0.4 | 0.5 | 0.0 |
| `tiny-lm` | 0.0 | 0.0 | 0.1 | 0.7 | 0.9 | 0.5 |
| `vit` | 1.1 | -0.2 | 1.0 | 1.9 | 2.0 | 1.2 |
| `wide-lm` | 0.8 | | | | | |
| **mean** | **0.24** | 0.18 | 0.26 | 0.62 | 1.02 | 0.67 |

- `denoiser` collapsed in 11 of 72 runs on two pods, and in 10 of 72 exact ones.
- Lion and Muon were taken as known to normalise. As unknown optimizers they end at 1.9 and 0.6 on two pods, and at 3.0
  and 0.9 on four at 0.12 + 0.9.
- On three pods or more, these runs averaged every tensor's second moments, uncoded.
- The six pretrained and adapter models ran only before the last two changes: a mean of 0.0 on two pods, and 1.0 at worst.
  Five of them ran on four pods at 0.06 + 0.4: -0.35, and 0.6 at worst.
- `resnet` at a constant rate is too noisy to judge: 2.6 with a standard error of 1.6 over 20 seeds, and 5.5 over 7 when the pods
  average exactly, which is the same algorithm as exact training.
- Eight pods at 0.25 + 1.75 ended at 0.0 on five models, and 2.0 at worst. An earlier form ended at 1.9 with one bit, and 4.3 at worst.

| two pods, seven sensitive models | time over compute | mean | worst |
| --- | --- | --- | --- |
| 0.5 on time | 2.16 | 0.5 | 1.3 |
| 0.25 on time | 1.58 | 1.3 | 3.2 |
| **0.06 + 0.4** | 1.14 | 0.6 | 1.3 |
| 0.03 + 0.2, with `ahead` up to 3 | 1.07 | 1.0 | 2.0; `resnet` 2.2 at the limit of 2 |
| 0.02 + 0.08, with `ahead` up to 4 | 1.05 | 4.0 | 9.0 |

Harm follows the total of bits, roughly as its inverse, and grows with the number of pods. Below about 0.23 bits on two pods, the
image classifiers pass 2%.

## Lateness

The first design gave up half of the others' share as soon as it was sent (`eager`). That was meant to soften lateness, and it
was most of the harm. It makes the mean of the pods' weights lag, and momentum cannot stand a lag in a steep direction. Without
it the mean moves exactly by the mean update, and only the pods' differences see the delay. Three or four seeds, with the first match:

| | `tiny-lm` | `gru-waves` | `student` | `resnet` | `vit` | `denoiser` collapses |
| --- | --- | --- | --- | --- | --- | --- |
| exact | | | | | | 4 of 36 |
| averaging exactly | -0.1 | 0.3 | -1.1 | -0.1 | 0.7 | 7 of 36 |
| 0.5 on time | 0.0 | 0.9 | -0.7 | 1.9 | 1.8 | |
| 0.25 on time | 0.5 | -1.9 | -0.4 | 2.4 | 2.8 | 1 of 36 |
| 0.12 on time | 1.7 | 0.1 | 0.4 | 6.2 | 5.1 | |
| 0.4 late, giving up all of the others' share at once | 2.7 | 19 | 16 | 6.5 | 3.6 | |
| half | 1.3 | 4.1 | 3.6 | 3.8 | 3.1 | 7 of 36 |
| a fifth | 0.6 | 2.0 | 0.9 | 4.0 | 2.7 | |
| none | 0.5 | 1.2 | -0.2 | 3.2 | 2.6 | 11 of 36 |
| none, and 0.7 of each payload | 1.0 | 0.2 | -0.4 | 5.5 | 3.3 | |
| 0.06 + 0.34, half | 1.0 | 0.5 | 1.5 | 1.3 | 1.4 | 2 of 36 |
| **0.06 + 0.34, none** | 0.5 | 0.5 | -0.4 | 1.7 | 1.7 | 2 of 36 |
| 0.03 + 0.37 | 0.5 | 0.7 | -0.6 | 2.9 | 2.0 | |
| 0.12 + 0.28 | 0.4 | 0.6 | -0.5 | 2.3 | 2.1 | |
| 0.06 of factors + 0.34 | 0.3 | 1.2 | 0.6 | 1.1 | 1.0 | |

So the on-time part buys stability, and the late part accuracy. With no on-time part `denoiser` collapsed in 6 to 11 of 36 runs in
every variant, and `gru-waves` diverged once. An on-time part in only the first quarter of the run gave 2 of 36.
Lateness beyond a step is dear: on five models, 0.06 + 0.4 ended at 0.6, 1.9 and 6.6 when one, two and four steps late.

These gained nothing, or failed:

| change | without it | with it |
| --- | --- | --- |
| 2 bits for the neediest blocks, at the same total | 0.46 | 0.73 |
| no weighting by the gradient in the late part; in the on-time part | 0.30 | 0.76; 0.66 |
| weighting by its square in both | 0.46 | 0.53 |
| payloads 1.3 times as large | 0.46 | 0.48 |
| larger payloads for blocks that have waited | 0.46 | 0.65; when all is late, 1.12 becomes 0.63 |
| 0.25 + 0.4 | 0.46 | 0.40 |
| a negative `eager`, of -0.4 | 0.30 | 0.14, but `resnet` 3.4 |
| taking the gradient at weights shifted by the last two updates, three ways | | `student` and `denoiser` diverge |
| a velocity for each pod that all predict from its payloads, four pods | | nearly every run diverges |
| trusting 0.75 of the unsent distance, four pods | 1.6 | 2.5; `student` 7.7 |

## Aiming ahead

With momentum a pod's distance grows steadily, so a payload is out of date when it lands. Aiming two steps ahead centres the
error. It costs the sender one buffer, and receivers nothing.

| | without | two steps ahead |
| --- | --- | --- |
| two pods, 0.06 + 0.4, five sensitive models | 0.64 | 0.36 |
| the same on `glyphs`, `deep-lm` and `wide-lm`, two seeds | 1.04 | 0.34 |
| two pods, 0.03 + 0.12, four models | 3.4 | 2.6 |
| four pods, 0.06 + 0.4, the same four | 3.1 | 1.6 |

It has four ways to fail, and the rule avoids each:

- On an on-time part it makes steep directions swing: `gru-waves` 16. Without an on-time part beside it, 9.7.
- Four steps ahead at 0.46 bits made `student` diverge on four pods.
- At a constant rate, stiff models' pods swung against each other. Their mean was fine, so only one pod's own weights showed it:
  `gru-waves` 5.8, and `denoiser` over 100. Such models have little noise, and multiplying by `f` gave 0.8 and -1.6. A slower
  velocity, or a factor from each block's autocorrelation, also cured it, but lost the gain on `resnet` (3.2 against 1.4 on four pods).
- A swing raises `f`, and so feeds itself. A limit of 4 suits noisy models at 0.1 bits (`vit` 4.1 against 6.3), but `gru-waves`
  ran away in 2 of 16 seeds, to 35 and 68. With a limit of 2 its worst seed was 3.9, as at 0.46 bits.

## Factors

| in place of 0.06 on-time blocks | blocks | blocks, aiming ahead | factors, not aiming |
| --- | --- | --- | --- |
| two pods, four small models | 0.46 | 0.14 | 0.67 |
| `glyphs`, `deep-lm`, `wide-lm` | 1.04 | 0.34 | 0.42 |
| four pods, four models | 3.1 | 1.6 | 2.05 |

Factors help wide matrices, but no more than aiming ahead does, and they were given their small tensors free. Half of the late
part as factors gained nothing (0.68 against 0.46). The two were not tried together, and nothing wider than 512 was run.

## Phases and spikes

From 0.2 late, one quarter of the run was raised to 1 bit on time. `resnet` and `vit` together fell from 3.75 to 1.75, 2.7, 3.25 and
3.7, by quarter. The four gains add up to 3.6, so harm adds up, and it comes early: the last quarter of an annealed run hardly matters.
Yet the first of those averages 0.4 bits, and a steady 0.4 does about as well (1.95). So a schedule of bits is not worth waiting
for. Dropping to 0.05 bits for 10 steps in every 50 took four models from 0.9 to 1.5.

## Four pods

Averaging exactly at every step leaves only what separate optimizers cost. There were two causes.

| four pods, averaging exactly | `ratings` | `vit` |
| --- | --- | --- |
| one match; each pod clips by its own norm times a measured share | 3.5 | 1.3 |
| a match for each tensor | 3.5 | 2.7 (two seeds, at which the first row has 2.8) |
| the true match for each block; for each coordinate | 2.8; 0.0 | |
| the match times 0.8; times 1.25 | 5.8; 6.3 | |
| second moments averaged every step; every 16; every 64 | -0.6; -2.0; -1.1 | |
| clipping by the true norm of the mean | | -0.1 |
| by the pods' pooled norm; by a running mean of the pod's own | | 1.0; 2.4 |
| **by its own norm over the match** | | 0.3 |

**Tables** suffer because a pod sees a rare row only a few times, so its second moment is noisy in each coordinate. While
streaming, `ratings` fell from 3.9 to -0.8 with averaging every 64 steps, and only to 3.0 at every 256. Sent as 4-bit logarithms
below each block's largest, which is 0.07 bits a step, it ended at 0.6, or 1.4 at every 128. Dense layers gained nothing. Pulling
each row's second moments toward their own mean needs no traffic and also cured `ratings`, but took `clicks` from 1.1 to 4.5.

What is left on four pods is the coding. A pod's deviation from the mean has three times the energy that it has on two.

**Lion is not cured.** `lion-lm` ends 2.1 above at one bit. `tiny-lm` with Lion, at an unswept rate, ends at 0.0 when four pods
average exactly, 3.7 at 0.46 bits, 3.2 at one bit, and 2.1 with no match. Clipping by a share measured on the whole gradients took
`lion-lm` from 2.4 to 0.0, for no reason that was found. A share from the sample gained a third of that, and nothing on other models.

## One match for any optimizer

Dividing the gradient and multiplying the rate cancels for SGD, and is the match for any optimizer that ignores the gradient's
scale. So it needs no list of classes. `tiny-lm` on four pods at 0.5 bits on time, at unswept rates, three seeds:

| | Adadelta | Adafactor | Adagrad | Adamax | ASGD | Adam with L2 | Lion | Muon | RAdam | RMSprop | SGD | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| no match | 2.6 | 5.1 | 2.8 | 5.4 | 1.0 | 2.6 | 1.1 | 2.9 | 4.1 | 5.3 | -0.8 | 2.9 |
| the rate alone, but for SGD | 1.3 | 2.5 | 2.6 | 1.7 | 1.2 | 0.7 | -0.3 | 0.6 | 1.1 | 2.2 | -0.8 | 1.2 |
| **divided, then clipped** | 1.9 | 2.0 | -0.5 | 2.0 | 0.3 | 0.4 | 1.8 | 0.7 | 1.2 | 1.9 | -0.4 | 1.0 |

Multiplying the gradient back took `student` from 1.7 to 0.2 on two pods, and from 2.9 to -0.2 on four. `lion-lm` gained up to 1, and
the rest were level. The likely reason is that `f` rises over a run, so Adam's long memory turns it into a slightly higher late rate.

**The sample** can be small. On three models, 2,048 values at every step gave 0.33. With 256 at every fourth step, two steps
stale and averaged at 0.1, it was 0.50; with 32, 0.52; with 256 at every 16th, eight steps stale, 0.80. Final figures use the 256.

## Shards, settling and restarts

With 16 shards that each pick their own blocks, equal quotas ended at 1.13 on six models, against 0.67 for one pick. Giving each
shard the count that it had among the last step's neediest ended at 0.58.

After a decay to zero, one pod's weights, the agreed weights and the exact mean are within 0.1 of each other. At a constant rate:

| the model shown | exact mean | a pod's own | agreed | after every block at 1 bit | twice | four times |
| --- | --- | --- | --- | --- | --- | --- |
| twelve models | 0.18 | 0.35 | 0.12 | 0.08 | 0.14 | 0.18 |
| `conv-lm` | -0.3 | -0.1 | 0.7 | 0.0 | -0.2 | -0.3 |
| `student` | 1.4 | 2.2 | -0.4 | 0.4 | 1.0 | 1.4 |
| `resnet`, above its exact mean, before `f` scaled `ahead` | 0 | 2.3 | 6.9 | 2.2 | 0.6 | 0.0 |

Two rounds are enough. Averaging the pods' BatchNorm buffers gained 0.3, which is within the noise.

A restart every 97 steps, four to six in a run, took four models from 1.2 to 2.4 when all pods took one pod's weights and
optimizer. With the weights settled first it was 2.0, and 1.4 if each pod also kept its optimizer.

## Not tried

Pods whose data differ, coding the mean again, models of over 7M parameters trained from scratch, and runs of over 3,000 steps.
