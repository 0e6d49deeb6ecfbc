# The harm of the pods' separate Adams

## The problem

`ctc-speech` ended 1.8% above exact training on two pods and 3.2% on four, and [no number of bits cured that](streamed-factors.md#the-harm-to-ctc-speech-is-not-the-coders). One of its runs takes a minute and varies by 1%, so earlier trials could not tell causes apart.

## Method

All figures are real training, in percent above exact training's held-out loss at the same seeds. A **bare loop** averages the pods' weights exactly at every step. The **product** is its own step with the pods emulated.

None of seven seen models clearly showed the harm for that cause, so we wrote a toy of the same kind, which trains in 5 s. It has three separable convolutions of width 96 with BatchNorm, a CTC loss, 6% of wrong labels, a batch of 16, 400 steps, and that model's optimizer and schedule.
`ctc-speech` itself was not run until the design had been chosen, but it is the toy's close cousin.

## Two causes

| the toy in a bare loop on eight pods; 16 seeds, ± 0.3 | |
| --- | --- |
| each pod's own second moment, with one match | 3.0 |
| pooled every 64 steps | 2.7 |
| pooled, this step's gradients included, which no pod can have | 1.3 |
| the true match for each tensor | 2.0 |
| both of those | 0.8 |
| a memory of 200 steps, for 50 | 1.9 |
| the root of the match, throughout | 3.6 |
| the match comes in over 100 steps; over 200 | 1.7; 2.0 |
| over 100, with that memory; with rows and columns pooled every fourth step | 0.8; 1.2 |

- **Early on, the last layers see little noise.** Over the first 30 steps the last BatchNorm needed a match of 1.2, and got the model's 2.4. We found this by a mistake: a trial that made all of the first 60 steps too long ended at 5.0.
- **A pod's own second moment damps its rare large gradients** more than the job's would, so skewed noise drives the weights further. This stays.

## What was built

A quarter of the match's 256 values now come from the model's last four tensors. A job starts from their match, and reaches the rest's at step 100.

| the product | before | a ramp from 1 | that, with the longer memory | a ramp from the last layers' match |
| --- | --- | --- | --- | --- |
| the toy on four pods; 12 seeds, ± 0.3 | 1.5 | 0.7 | 0.7 | 0.7 |
| `ctc-speech` on two pods; on four; 6 seeds, ± 0.4 | 1.8; 3.2, with blocks | | | 0.3; 0.6, with factors |

With today's code but no ramp, the same six seeds of `ctc-speech` ended at 3.2 ± 0.4 on four pods. So the gain is the ramp's alone.

A ramp from 1 moved a job of 100 steps, all of whose gradients were noisy, a fifth less than a sum did. So the ramp goes by what is measured. Live, on two pods, four jobs of `ctc-speech` ended at 0.5 to 2.7, where six had ended at 0.1 to 3.0. So single jobs still pass 2%.

**The ramp harmed two kinds, which now go without it.** `deliveries` has tables, and ended at 2.2 ± 0.5 on four pods with it and 0.6 without. A model counts as such if an eighth of a pod's sampled values are zero.
`muon-lm` lost 0.4 to 0.8 by it at one seed, so Muon and unknown optimizers get none. On `translator`, `lstm-words`, `two-towers` and `student`, the ramp from 1 changed the loss by -0.3 to 0.6, at one seed.

## Which moments are worth pooling

In the bare loop on four pods `translator` ended at 5.8. With the job's true second moment for its tied table alone that was -0.6; for all its other matrices, 5.6. A shorter step made it worse. That table is also a softmax, so no row of its gradient is idle.
`next-item` has such a table too, which is probably why [pooling only the tables with idle rows](streamed-factors.md#what-failed) failed.

So a tensor is now judged by how even its gradient is, over the root of its second moment. On twelve models the tables had 0.01 to 0.26, and nearly all other matrices 0.32 to 0.67. Those above a third are no longer pooled, and their bits go to the coder.
That changed `translator` by 0.4 and `two-towers` and `student` by 0.0, at one seed, and the toy by 0.0 at ten.

## Not built

A match for each tensor would also serve a tensor that never has noise. It needs samples of every tensor, and a rate for each, which no stock optimizer takes.

## Still at its limit

A model of two tables alone ended 2.3% above DDP in live training at four seeds (4.8, -1.2, 5.5 and 0.3), where 2.2 is allowed. It had 1.6 before this work, and 3.5 with the ramp.
Emulated at six seeds, it ends at -0.2 with this work and at 0.4 without. A seed varies by about 3, so we cannot say that anything changed for it.
But a second live run of those four seeds gave 3.0 on the final code, and 1.6 again on `965b4a78`. That suggests a regression between them, which is not traced.

## Later attempts

A model that tested from outside found that one match can cost much more. A tagger of 300 labels has no noise in its large last layer at first, so its first layer's steps were 0.83 of DDP's on two pods. Its run ends while its loss falls steeply.
Figures are percent above exact training, with the pods emulated, at one or two seeds. None of these was kept.

| | the tagger, on 2 and 4 pods | with its last bias at the labels' prior |
| --- | --- | --- |
| as it is | 10, 23 | 1.1, 3.2 |
| a match that follows sooner | 11, 24 | 0.7, 3.1 |
| a match for each tensor, by rescaling its second moment from 64 sampled values | 3.5, 8.8 | 1.6, 6.6 |

- **That share alone does not show it.** Four models of the corpus have a matrix at 0.82 to 0.84 too, and are hardly harmed. [Rehearsals](rehearsals.md) weigh it by how steeply the loss falls.
- **A match for each value** cured it in a bare loop on four pods, at -0.4. It adds a share of the momentum's square to the second moment, so it needs no sample. But it serves only Adam's kind, and would take a swinging gradient for noise. It [left 2 to 4%](bugs/streaming-harmed-rare-classes.md) on rare classes, and was not built.
- **A longer memory** lessens the drift from skewed noise. It was 1.68 times DDP's with a memory of 50 steps, 1.41 with 100 and 1.21 with 200. That changes the owner's optimizer fourfold, and still leaves a bias.
