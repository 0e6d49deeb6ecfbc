# Recording the corpus

**Problem.** The tuner was judged on three recordings of other codecs, from which its priors also came. Recordings
of our own came from a second copy of the training step, which lacked signals and could drift from the first.

**One step.** The emulation is now two real `Job`s in one process, with only the network left out. It gives the
weights of a real job on two pods bit for bit, with dropout, buffers, clipping and a schedule. One shared model
would halve the optimizer's work, but could not emulate local steps.

**A constant rate.** Replay enters a run where that run first reached the job's loss. Under a decay, equal losses lie
at different places in the schedule, so a job could switch its way into an early decay. Runs therefore hold the mean
of the schedule's rates. The peak was not tried. Harm that shows only after a decay is in `annealed.tsv`, and no
simulated figure includes it.

**What the runs show.** Batches to the target over the exact run's, at accumulation 1; real training, pods emulated.

| model | 4 bits | 1 bit | 0.5 | 0.03 | 4 bits, 8 local steps | 0.25 bits, 8 local steps |
| --- | --- | --- | --- | --- | --- | --- |
| `muon-lm` | 1.03 | 1.29 | 1.17 | over 4 | 1.38 | 3.41 |
| `lion-lm` | 1.00 | 1.03 | 1.00 | 1.51 | 1.13 | 1.76 |
| `lstm-words` | 1.01 | 0.95 | 0.98 | 1.01 | 1.39 | 2.56 |
| `resnet` | 1.10 | 0.95 | 1.02 | 1.67 | 2.22 | 3.64 |
| `clicks` | 0.98 | 1.02 | 0.96 | 1.06 | 1.22 | 2.84 |
| `student` | 1.02 | 1.37 | over 4 | over 4 | 1.63 | 3.46 |

**Their noise.** 32, 16 and 8 bits should be alike. They differ by up to 3% on the transformers, and by up to 10% or so on
the LSTMs, `resnet`, `conv-lm` and `clicks`. Hindsight picks the lucky runs and no tuner can, which favours
`best-per-job` and `oracle`. More seeds would cost 70 core-hours each.

**What is coarse.** The slowdown is kept as a mean for each row, with independent noise from step to step, so its
real wandering within a row is lost. It was measured from the start of a run, so the first readings after a switch are
better in replay than in a real job.

**What is missing.** 20 of the 1,344 runs were not finished, so those settings are not offered. They were the slow ones.
Eight are of `ratings` at 0.25 bits and below, where it mostly fails, so that recording is a little kinder than its model.
