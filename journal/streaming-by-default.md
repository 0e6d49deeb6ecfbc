# When a job streams by default

**Problem.** No reading in a run foretells its final loss, so the default must rest on what streaming did to other models.

## The harm

Emulated pods, real training, paired seeds; a cell's standard error is about 0.5. Each figure is the final held-out loss of
the model that was hurt most, in percent above exact training, with a split landing.

| pods | bits | measured | `streaming_harm` |
| --- | --- | --- | --- |
| 2 | 0.46 | 1.3 | 1.3 |
| 2 | 0.15 | 3.7 | 4.0 |
| 4 | 0.46 | 2.3 | 2.6 |
| 4 | 0.72 | 2.0 | 2.0 |
| 4 | 1.02 | 1.6 | 1.6 |
| 8 | 2 | 3.4 | 3.0 |

The function was fitted to these six figures, so they do not test it. A setting is vouched for up to 1.75%: 0.35 bits on
two pods, 0.7 on three, which is interpolated, and 1 on four. Nothing is on more, nor with no part on time, under which a
stiff model collapsed in 9 to 11 runs of 36, against 4 for exact training.

Later runs on fresh seeds gave 1.3 on two pods, 1.9 on three and 2.8 on four at 0.46 bits, where the function says 1.3, 2.0 and
2.6. Lion, which the product matches like any other optimizer, ended at 1.9 on two pods, and 3.0 on four at 1.02 bits. So an
optimizer that is not PyTorch's own is taken to suffer 1.45 times as much, which also keeps it from streaming on four pods.

`resnet` is at the limit. In the product's own emulation, five paired seeds ended 2.9, 2.7, 2.2, -0.5 and 1.5 above at 0.35 bits, a
mean of 1.8, and the corpus's one seed 4.5. At 0.5 bits the five gave a mean of 0.8, and at 0.7 three gave 0.1.

Summing at 4 bits was harmless by default in 0.2.0. A model with tables ended 6% above DDP there, so the limit is now 8.

## The opening

A change lands a control interval and two steps after the first measurement, and on a crowded link one exact step can cost
70 streamed ones. But a step's compute is not known before the first step. So a job opens streaming if a monitor shows that
others fill half of a link and an exact crossing would take 20 ms, or if on any known link it would take a control interval.
The price is that a job of very long steps may stream on a crowded link when it need not have.

## Streaming is not always the fastest

The first rule opened every job on a slow link streaming, and barred the way back. In the simulator a pod of 32 to 256 workers
pays about 0.7 s a gigabyte for its sum at 16 bits and its landing, so streaming was often three times slower than a rung.
These are simulated fleets of at most 12 jobs.

| change | fleets | before | after |
| --- | --- | --- | --- |
| time streaming by its bits, open on it only if it beats the harmless rungs, make no check across kinds, and allow a return | 4 made up | `best-fixed` took 0.54 of `joint`'s time | 1.08 |
| a return at a price, against none, by itself | 7 made up; 7 scarce | | 0.92 ± 0.10; 1.005 ± 0.006 of the time |
| open on it only if it beats rungs on trial too; return to those by way of a harmless one | 7 scarce, open models | 1.59 times `informed`'s time | 1.34 |

The return took a third off two fleets and added a fifth to two, at a time when the simulator counted the state's bytes in the
first step after it, which drove jobs back. It is kept because nothing else undoes a wrong guess at streaming's cost.

**What is left on a scarce spine.** A job's first two steps, and its checks, are at 8 bits where they were at 4: up to a third of
a short job's time. And low rungs that harm a model are found late.

## Extra training

A larger batch at the same steps leaves the script's schedule alone. With 1.25 times the batch, the mean final loss of 24
models fell by 4.5 points, so a point is taken to cost 5% more data. At 0.35 bits on two pods that is 8.6%, which comes as one
more micro-batch in every twelfth step, at the rate that the job gives such a batch. Live training with emulated pods, two
paired seeds, percent above exact:

| | `lion-lm` | `lstm-lm` | `lstm-words` | `resnet` | `student` | `vit` | mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.35 bits | 1.8 | 0.2 | 0.0 | 2.8 | 1.2 | -0.4 | 0.9 |
| with 8.6% more data | 1.2 | -0.1 | -0.4 | 0.1 | 0.3 | -2.4 | -0.2 |

So it makes up for the harm on average, and not for every model. `lion-lm` now gets 1.45 times as much, which was not run.
