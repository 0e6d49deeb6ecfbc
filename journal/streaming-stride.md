# How seldom streaming may score, cross and wait

## The problem

In the headline fleet a streaming job took 1.5 to 1.7 times its compute, at steps of 20 to 50 ms. It scored every block at every
step (5 to 8 ms with the landing), waited for an on-time piece (5 to 10 ms), and sent 0.35 bits over a link whose harmonic mean is
0.27. We looked for the cheapest exchange that does no more harm than [the first design](streaming-research.md), called "before" here.

## Method

Real training of whole recipes, with two pods emulated in one process: about 3,500 runs, by a script that was not kept. Figures
are the **final held-out loss above exact training's, in percent**, over paired seeds, with standard errors where they decide.
"0.06 + 0.29" is the bits on time and a step late, for each value and step; an entry is one pass over a block, and takes 139 bits.
A constant rate was given a final decay unless a table says otherwise. The last settling was taken as exact. No time was measured.

Every model here counts as seen. `denoiser` sometimes collapses, in exact training too, and collapses are left out of its means.
`f` is the share of the gradient that is noise.

## What it recommended

[The product](streaming-step.md) took the first two and most of the fourth, and has rules of its own for the others.

1. **Still 0.06 bits on time and 0.29 one step late.** Neither a longer stride nor a smaller on-time part was harmless.
2. **Score all blocks at every eighth step only.** In between, a block's energy is predicted: it grows by its measured growth
   a step (a running mean, with a gain of 0.5 for each scoring), and a coded block's becomes what the code left.
3. **Steepness comes from the scoring step's gradient, plus half of the mean over its run of 64 blocks.**
4. **No velocity.** The late part codes the distance times `min(1.6, 1 + 2 f² / age)`, where `age` is the steps since this pod sent the block.
5. **Bits follow the rate:** both parts are multiplied by the root of the rate over its peak so far, and by no less than 0.15.

On fresh seeds, 3 to 16 for each model. The middle column is the wide trial, in which bits followed the rate itself. The root, which
never sends fewer, was then run on the models with the least margin. The floor under steepness was chosen on two of `ratings`' seven seeds.

| two pods | before, 0.35 bits | bits as the rate | their mean | **as its root** | their mean | as the rate, at a stride of 2 |
| --- | --- | --- | --- | --- | --- | --- |
| `deliveries` | 0.5 ± 0.3 | 0.6 ± 0.2 | 0.23 | | | 1.2 ± 0.5 |
| `denoiser` | -1.5 ± 0.7 | -1.7 ± 0.6 | 0.19 | | | -1.9 ± 0.5 |
| `experts-lm` | 0.0 ± 0.1 | 0.1 ± 0.1 | 0.32 | | | |
| `glyphs` | 2.1 ± 2.0 | 0.2 ± 1.5 | 0.32 | | | 2.6 ± 1.1 |
| `graph-charges` | -0.2 ± 0.1 | 0.4 ± 0.2 | 0.18 | | | |
| `gru-waves` | -0.1 ± 0.6 | 0.1 ± 0.6 | 0.23 | | | -0.5 ± 0.6 |
| `lion-lm` | 2.2 ± 0.4 | 2.5 ± 0.5 | 0.19 | 2.3 ± 0.5 | 0.24 | 2.4 ± 0.3 |
| `ratings` | 1.3 ± 0.1 | 1.8 ± 0.1 | 0.18 | 1.7 ± 0.2 | 0.24 | 1.9 ± 0.2 |
| `resnet` | 0.4 ± 0.4 | 1.1 ± 0.4 | 0.23 | 1.1 ± 0.4 | 0.26 | 1.7 ± 0.3 |
| `student` | -0.1 ± 0.2 | 0.6 ± 0.1 | 0.19 | 0.4 ± 0.2 | 0.23 | 0.6 ± 0.1 |
| `tiny-lm` | 0.5 ± 0.2 | 0.7 ± 0.2 | 0.32 | | | 0.9 ± 0.2 |
| `translator` | 0.9 ± 0.1 | 1.1 ± 0.1 | 0.20 | | | 1.1 ± 0.1 |
| `two-towers` | -1.4 ± 0.2 | -0.7 ± 1.2 | 0.19 | | | |
| `unet-shapes` | 0.3 ± 0.4 | 0.2 ± 0.2 | 0.23 | | | |
| `vit` | 0.4 ± 0.6 | 1.5 ± 0.8 | 0.18 | 0.9 ± 0.6 | 0.23 | 2.1 ± 0.7 |

So it is not free: the models with the least margin end about 0.4 higher than before. `lion-lm` is over 2% in every column, and `resnet`
was at 1.9 before and 2.4 after on the 16 seeds of the design. `denoiser` collapsed in 2 of 16 runs, before and after.

| 2 to 12 seeds | constant rate, before | after | 3 pods, 0.12 + 0.58, after | 4 pods, 0.17 + 0.83, before | after |
| --- | --- | --- | --- | --- | --- |
| `deliveries` | 4.7 ± 7.6 | -1.3 ± 3.6 | 1.9 ± 0.6 | 1.7 ± 0.3 | 1.0 ± 0.6 |
| `denoiser` | -0.7 ± 1.0 | -1.4 ± 1.1 | -3.6 ± 1.3 | | -4.2 ± 1.5 |
| `gru-waves` | -0.7 ± 1.0 | 0.0 ± 1.2 | 1.2 ± 1.3 | 1.8 ± 1.2 | 2.0 ± 1.5 |
| `ratings` | 0.7 ± 0.4 | 0.7 ± 0.4 | -0.3, one seed | | -0.2, one seed |
| `resnet` | 0.8 ± 1.0 | 2.9 ± 1.8 | 1.7 ± 0.8 | -0.5 ± 0.7 | 1.1 ± 0.8 |
| `student` | 0.0 ± 0.7 | -0.5 ± 0.3 | 0.7 ± 0.2 | -0.1 ± 0.0 | 1.2 ± 0.2 |
| `translator` | 0.7 ± 0.1 | 1.0 ± 0.2 | 0.1 ± 0.3 | -0.3 ± 0.1 | -0.1 ± 0.0 |
| `two-towers` | | | 0.4 ± 1.1 | -1.2 ± 0.8 | -0.3 ± 2.0 |
| `vit` | 1.0 ± 0.8 | 1.5 ± 0.5 | 1.7 ± 0.8 | 1.2 ± 0.6 | 1.4 ± 0.8 |

Here "after" has bits as the rate. `resnet` and `deliveries` are too noisy to judge at a constant rate. On three pods or more, second moments
were averaged exactly every 64 steps, and those bytes were not counted.

## Stride

Crossing every `k` steps with `k` times the bits, 0.06 + 0.29 a step unless a row says otherwise. The velocity came from the distance's
change between crossings, and aimed `2 f` steps ahead up to a stride of 2 and `3 f` beyond. Two to four seeds, so `resnet` and `vit` are good to about 1.

| stride | the late part lands after | `resnet` | `vit` | `tiny-lm` | `gru-waves` | `student` | `denoiser` collapses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, as before | 1 | 2.7 | 1.5 | 0.1 | -2.0 | 0.0 | 4 of 24 |
| 2 | 1 | 2.2 | 2.3 | 0.1 | -1.7 | -0.3 | 1 of 24 |
| 2 | 2 | 1.8 | 1.3 | 0.8 | -1.3 | 2.7 | 6 of 24 |
| 3 | 3 | 4.7 | 3.5 | 1.1 | -0.6 | 9.6 | 3 of 4 |
| 4 | 1 | 3.6 | 2.9 | 0.7 | -0.5 | 0.2 | 3 of 4 |
| 4 | 2 | 3.0 | 4.6 | 1.0 | 0.8 | 3.0 | 2 of 4 |
| 4 | 4 | 6.6 | 4.5 | 2.0 | -0.4 | 6.9 | 3 of 4 |
| 4, all on time | | 2.9 | 4.5 | 1.0 | -0.4 | -0.1 | 4 of 4 |
| 8, all on time, aimed | | 9.2 | 4.9 | 2.3 | 0.3 | 0.5 | 3 of 4 |
| 2, all late | 2 | 6.3 | 3.8 | 1.2 | 65 | 82 | 4 of 4 |
| 4, all late, not aimed | 4 | 16 | 7.5 | 3.9 | 33 | 69 | 4 of 4 |
| 1, with the 0.06 a step late | 2 | 2.9 | 2.4 | 1.1 | -1.5 | 4.1 | 0 of 4 |
| 4, with 0.06 a step late at every step | 4 | 8.0 | 6.3 | 2.4 | 7.4 | 26 | 2 of 4 |

Lateness costs more than stride, and a fast lane does not make up for a later bulk. So a stride cannot give its bytes longer to
cross: at a stride of 2, twice the bytes must cross in one step. `denoiser`'s counts of 24 are from runs stopped at step 80, where exact training has 2.

## Scoring lazily, without a velocity

What a stride was to save, the passes over memory, can be saved without one.

| each change alone | `resnet` | `vit` | `tiny-lm` | `ratings` | `deliveries` |
| --- | --- | --- | --- | --- | --- |
| before, on the seeds of the next two rows | 2.7 | 1.5 | 0.1 | 1.5 | 0.7 |
| aiming by age, in proportion to `f` (`f²` on `ratings`) | 1.2 | 1.3 | 0.2 | 1.4 | |
| round robin, with no scores | 3.0 | 2.1 | 0.8 | | |
| before, on the seeds of the rest | 1.9 ± 0.5 | 1.2 | 0.1 | 1.5 | 0.7 |
| by age, scoring at every eighth step | 2.2 ± 0.4 | 1.4 | 0.2 | 3.9 | 1.2 |
| the same, not aimed | 3.7 ± 0.4 | | | 4.0 | |
| the same, with payloads that grow with age from 1 to 1.4 | 2.4 ± 0.6 | | | 4.2 | |

A gradient that is read at every eighth step misses a table's rare rows, which then seem flat and are not sent. `ratings` came
back from 3.9 to 2.0 by scoring at every fourth step, to 1.9 with a floor of a tenth of the model's mean, to 1.7 by reading
every step's gradient, and to 1.8 with the floor from the block's run. Slower means of steepness or of growth did nothing.

Aiming by the last update alone would need no buffer either, and suits momentum (`resnet` 0.3 against 1.7, eight seeds). Without momentum it
adds only noise: at 0.17 bits and `3 f` steps ahead, `deliveries` ended at 7.5, against 0.7 by age.

## Never waiting

Stiff models need the on-time part most in their first steps. With none, `denoiser` collapsed in 8 of 24 runs, and with one in the
first 60 steps, in 2. After step 80, and not aimed, all could be late on `denoiser`, `gru-waves` and `student`, at constant
rates too (0.0, -0.5 and -0.1). But `resnet`, whose `f` is 0.95, needs the on-time part throughout:

| 16 seeds, 0.35 bits, scored lazily | `resnet` |
| --- | --- |
| 0.06 on time | 2.2 ± 0.4 |
| 0.015 on time | 2.6 ± 0.5 |
| 0.12 on time at every second step; 0.24 at every fourth | 2.5 ± 0.5; 3.4 ± 0.5 |
| both parts at every second step | 2.1 ± 0.4 |
| on time in the first 80 steps, and while `f` is under 0.7 | 4.7 ± 0.6 |
| on time in the first 80 steps, not aimed | 4.6 ± 0.6 |
| the same, with payloads that grow with age from 0.8 to 1.4; from 0.5 | 3.7 ± 0.6; 4.7 ± 0.6 |
| the same, aimed by a velocity; by the last update | 3.7 ± 0.6; 11.3 ± 1.5 |
| the same, not aimed, at 0.6 bits | 2.6 ± 0.5 |

`f` cannot say when to stop waiting. It is high on `resnet`, and lateness itself raises it: `denoiser`'s ended at 0.6 to 0.8 when
all was late, against 0.3. Aimed in proportion to `f` with all late, `gru-waves` ran away, to means of 22 and 48.

We next took a tiny on-time part to be enough. At 0.02 bits 14 models were about level with 0.06, but `deliveries` ended
at 4.5 ± 0.1, against 0.8 ± 0.4 at 0.06. Not aimed, it ended at 1.4 ± 0.3, but `resnet` needs the aim. On three and four pods, with
6% of the bits on time, one of two runs of `two-towers` ended 8 to 9 above. With nothing on time after step 80, payloads that grow
with age and 0.5 bits at the peak rate, `deliveries` ended at 7.0 ± 0.2 and `resnet` at 2.2 ± 0.5.

## Where bits matter

A dip from 0.35 to 0.1 bits for a quarter of the run, which is 100 to 150 steps, added this:

| quarter | first | second | third | last |
| --- | --- | --- | --- | --- |
| `resnet`, eight seeds | 2.1 | 1.6 | 0.6 | 0.0 |
| `vit`, four | 3.4 | 1.0 | 0.3 | 0.0 |
| `tiny-lm`, four, whose rate falls only in the last fifth | 0.6 | 0.6 | 0.4 | 0.4 |

So a dip is dear while the rate is high, and most of all at the start. Bits in proportion to the rate took the mean from 0.35 to about 0.23 bits,
`resnet` from 2.2 to 2.4 (16 seeds), and `vit` from 1.4 to 1.9 (six). A run at a constant rate saves nothing. Bits that fall as the root
of the steps so far, at a mean of about 0.16, took `vit` from 3.7 to 2.7, but `resnet` from 5.7 to 7.1, as its rate peaks at step 180.

## Less harm for the same bytes

Nothing made 0.17 bits harmless. Each row is one change, and each amount was multiplied by `f`.

| 0.03 + 0.14, two to four seeds | `resnet` | `vit` | `tiny-lm` | `student` |
| --- | --- | --- | --- | --- |
| as before | 5.7 | 3.7 | 1.0 | 0.5 |
| the mean overshoots what lands by 0.2; by 0.4 | 4.5; 3.9 | 4.6; 4.3 | 1.8; 2.4 | -0.3; 0.0 |
| an outer momentum that adds 0.4, over 10 steps; over 33 | 7.0; 5.8 | 6.4; 5.7 | 1.8; 1.1 | -2.3; -2.1 |
| a rate higher by 0.2 | 3.7 | 5.0 | 1.1 | -1.3 |

Each helps one model and harms another, as a change of the rate would. That is why such knobs are swept.

| 0.03 + 0.14, scored lazily and aimed by age | `resnet`, eight seeds | `vit`, four | `tiny-lm`, four |
| --- | --- | --- | --- |
| no change | 4.3 ± 0.3 | 4.2 | 1.0 |
| aiming twice as far | 6.1 | 5.4 | 1.1 |
| weighting by steepness, in place of its root | 5.6 | 5.3 | 1.1 |
| the gradient taken a quarter of the distance further out; further in | 5.1; 3.8 | 4.3; 5.4 | 0.9; 1.4 |
| an echo of 0.5, spread over about seven steps | 2.3 ± 0.5 | 3.6 | 1.0 |
| an echo of 0.5, four steps later | 3.0 ± 0.6 | 3.1 | 0.9 |
| an echo of 0.9, four steps later | 450 | 4.2 | 1.1 |

An **echo** adds a share of each landing to the pod's own weights again, to cancel the difference in momentum that caused it. It was
the one real gain, and we recommended it too soon. It is delayed feedback, and at 0.5 with no on-time part `resnet` diverged in 16 of 16
runs, as did stiff models at a constant rate. With an on-time part and 0.25 bits it ended at 2.5, which is no better than following the rate.

## Buffers

BatchNorm's statistics play no part in training, but they must fit the weights that a script evaluates. Held-out loss of the agreed
weights above that with fresh statistics, in percent, at four points before the run's end, with three seeds:

| statistics older by | 2 steps | 8 | 16 | 32 |
| --- | --- | --- | --- | --- |
| `resnet` | 1 to 11 | 4 to 53 | 0 to 153 | 17 to 437 |
| `unet-shapes` | 0 to 21 | 1 to 181 | 1 to 514 | 3 to 3,481 |

At the end of an annealed run it was 1.5 at most. So buffers cannot cross seldom, unless a script never evaluates on the way.

## Not tried

Buffers in fewer bits or exactly one step late, larger blocks or cheaper overhead (8% of the bytes at most), a stride that follows
the rate, an echo only for blocks that wait long, pods of unequal size, the pretrained models, and runs of over 3,000 steps.
