# Recording the corpus

**Problem.** The tuner was judged on three recordings of other codecs, from which its priors also came. Recordings
of our own came from a second copy of the training step, which lacked signals and could drift from the first.

**One step.** The emulation is now two real `Job`s in one process, with only the network left out. It gives the
weights of a real job on two pods bit for bit, with dropout, buffers, clipping and a schedule. One shared model
would halve the optimizer's work, but could not emulate local steps.

**Streaming** is recorded with a split landing at fixed bits, so the runs do not show what a bit rate that follows the link costs.
Their loss is the agreed weights'. The runs of local steps below are of `148e62d`.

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

## The recipes

Those marked † are set aside.

| name | model | trained | optimizer | schedule | steps x batch | noise scale | target | final loss | seconds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `muon-lm` | byte transformer, 2 x 256 | 1.7 M | Muon, AdamW | stable, decay | 400 x 8 | 5 | 2.05 | 1.701 | 61 |
| `lion-lm` | the same, on 32 bytes | 1.7 M | Lion | linear | 2,000 x 4 | 36 | 2 | 1.796 | 84 |
| `vit` † | vision transformer, 2 x 256 | 1.6 M | AdamW | cosine | 500 x 32 | 11 | 2.9 | 2.427 | 52 |
| `lstm-lm` | byte LSTM, 384 | 0.8 M | RMSprop | constant | 700 x 16 | 12 | 1.6 | 1.425 | 25 |
| `lstm-words` | word LSTM, 256 | 2.6 M | plain SGD | linear | 800 x 16 | 24 | 3.6 | 3.343 | 45 |
| `gru-waves` † | GRU, 256; forecasts noisy tones | 0.2 M | Adam | one-cycle | 300 x 256 | < 0.1 | 0.045 | 0.0366 | 35 |
| `resnet` | BatchNorm ResNet; a tenth of labels random | 1.1 M | Nesterov SGD | one-cycle | 600 x 64 | 7 | 1.8 | 0.968 | 33 |
| `denoiser` † | convolutional autoencoder | 0.2 M | Adam | cosine | 250 x 256 | < 0.1 | 0.006 | 0.005055 | 31 |
| `conv-lm` | gated causal convolutions, 3 x 256 | 1.3 M | momentum SGD | stable, decay | 3,000 x 2 | 16 | 1.8 | 1.525 | 79 |
| `ratings` | matrix factorisation, 40,000 rows | 2.6 M | AdamW | linear | 1,200 x 4,096 | > 100 | 0.33 | 0.2063 | 20 |
| `clicks` | 32,000 rows under a perceptron | 1.3 M | Adagrad | constant | 3,000 x 128 | > 100 | 0.55 | 0.5008 | 48 |
| `skip-gram` † | word vectors, 16,384 rows | 4.2 M | Adam | constant | 1,200 x 512 | > 100 | 0.635 | 0.6155 | 31 |
| `minilm-lines` | all-MiniLM-L6-v2, 3 layers; a line's module | 17 M | AdamW | cosine | 200 x 32 | > 100 | 2.1 | 1.814 | 118 |
| `t5-names` | t5-small, 2 + 2 layers; docstring to name | 15 M | Adafactor | constant | 200 x 16 | 11 | 4.1 | 3.608 | 143 |
| `resnet18-tune` † | resnet-18; characters | 11 M | momentum SGD | cosine | 250 x 64 | 9 | 2 | 1.373 | 76 |
| `gpt2-lora` | distilgpt2, 3 layers; LoRA 8; docstrings | 0.07 M | AdamW | linear | 150 x 4 | 2 | 5.4 | 5.242 | 91 |
| `smol-lora` | SmolLM2-135M, 6 layers; LoRA 32; source | 2.0 M | AdamW | cosine | 200 x 4 | 0.6 | 5.8 | 5.327 | 133 |
| `dino-lora` † | dinov2-small, 4 layers; LoRA 16; characters | 0.5 M | AdamW | stable, decay | 400 x 16 | 5 | 3.4 | 2.522 | 79 |
| `student` | perceptron, 384; imitates a random one | 0.2 M | AdamW | cosine | 400 x 4,096 | 0.3 | 0.045 | 0.03348 | 37 |

Losses are held out. The last four columns come from `python benchmarks/recipes.py NAME`: real training at seed 0 and
32 bits, with two pods emulated on one core. The noise scale is a rough estimate of the critical batch, in units of
the recipe's own; below 1, the batch is past it. Pretrained models that lost layers spend their first steps recovering.

Each learning rate was compared with about three times it and a third of it, and ends within 10% of the best of
those. `gru-waves` and `denoiser` use the highest rate that was tried, and `t5-names`, `resnet18-tune` and `dino-lora` the lowest.
