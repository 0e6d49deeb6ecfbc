# How the corpus was made

These are the unseen models' recipes, and how far each peer was swept and each model recorded, as of 0.6.0. [The manual](../docs/corpus.md) has the commands and formats.

## Unseen models

Six more are set aside for final figures: base no constant or design choice on them. Their recipes were tuned by exact
training alone, to a rate within a factor of 2 of the best. Each trains for 500 steps, on seeded made-up data.

| workload | what it learns | parameters | optimizer | clipped at | schedule | final loss, at three seeds |
| --- | --- | --- | --- | --- | --- | --- |
| `ssm-audio` | a state-space model: a sound's next level | 0.3M | AdamW | 1 | cosine, to a tenth | 2.341 to 2.348 |
| `flow-policy` | flow matching: a robot arm's motions | 1.9M | AdamW | | cosine | 0.204 to 0.206 |
| `ctc-speech` | separable convolutions with BatchNorm: transcripts, by CTC | 0.3M | Adam | 5 | quadratic | 0.886 to 0.888 |
| `point-clouds` | a PointNet with BatchNorm and dropout: 40 objects | 0.5M | SGD, momentum | | linear | 1.458 to 1.462 |
| `vae-strokes` | a variational autoencoder: pen strokes | 1.3M | Adamax | 0.5 | flat, then exponential | 0.178 to 0.181 |
| `next-item` | a recommender: the next of 6,000 items | 0.8M | Adagrad | | flat, then linear | 5.732 to 5.752 |

The [forty-job fleet](../docs/figures.md#the-forty-job-fleet) adds four, which have no recordings. Each has the best of three or four rates that lie threefold apart, or one that ends within 10% of it.
For the first and the last, that is the highest that was tried.

| workload | what it learns | parameters | optimizer | clipped at | schedule | final loss, at three seeds |
| --- | --- | --- | --- | --- | --- | --- |
| `distance-field` | a coordinate network: the distance to a heap of balls | 0.8M | RAdam | | cosine | 0.087 to 0.091 |
| `mixer-cloth` | an MLP-Mixer: 50 weaves | 0.8M | AdamW | 1 | linear | 0.077 to 0.086 |
| `bilstm-tags` | a bidirectional LSTM: parts of speech | 1.1M | NAdam | 5 | flat, then linear | 0.972 to 0.994 |
| `nbeats-sales` | residual perceptrons: a shop's sales | 1.4M | SGD, Nesterov | 1 | cosine, to a tenth | 0.077 to 0.079 |

## Sweeping the peers

An [outside peer](../docs/figures.md#outside-peers) races with the best options that a sweep found for that model and race.
`benchmarks/races/found` holds the goals and every trial. A sweep goes on from there, and ends with a final on two more
seeds. `--minutes` is for each model, peer and race.

```sh
python -m benchmarks.races.sweep lstm-lm --race annealed --race mid-curve --minutes 3
python -m benchmarks.races.sweep seen --peer diloco --race scarce --race four-pods --minutes 3
```

The six seen models of `peers.py` and the assorted are swept for DDP, post-local SGD and DiLoCo, mid-curve and annealed, and the assorted for
DiLoCo's other two races. An unseen model has 56 trials of DiLoCo annealed, 38 mid-curve, 23 or 24 scarce and 18 on four pods;
and for a race, 18 to 41 of post-local SGD and 10 to 22 of DDP. The forty-job fleet's other four have 12 to 20 trials of DiLoCo mid-curve. For that fleet's scarce spine,
each of its ten models has only 4 to 11. Those sweeps have one seed and no final, so they may understate DiLoCo.

SparseLoCo is barely swept: 5 to 16 trials for each unseen model, mid-curve and annealed, at one seed and with no final. By the sweep's model of the link, its best trials take 1.5 and 1.3 times
DiLoCo's time in those two races. That is too few trials to rank them, and it is not swept for a scarce spine, where its few bytes would count most.

## Gaps in the recordings

[scenarios/recordings](../scenarios/recordings) has the corpus's, at one seed; `index.json` gives each one's
`target_loss` and `loss_noise`. Its folders `unseen` and `assorted` have those models, and `set-aside` six more
seen ones. `next-item` lacks most runs at accumulations above 1, which `benchmarks/corpus.py` adds with
`--model next-item`. The six models from the hub have no streamed runs, and most others' predate [the shared moments](../docs/streaming.md#one-optimizers-moments).
A run that needed over `2.5 + 1.5 x accumulation` times the exact run's batches replays
as stalled. Harm that shows only after a decay is in `annealed.tsv`, and in no simulated figure.

`benchmarks/corpus.py` [makes the runs](recordings.md) that the recordings lack, about 100 core-hours for all of
them. When a codec or the lookahead changes, `record --again` remakes the runs that sum at under 16 bits. Those with no `sent_bits` were
made with 0.4.0's rotated and low-rank rungs, and have no run at a rung that fixes the bound.

```sh
python benchmarks/corpus.py record WORK --part 0/4    # and 1/4 to 3/4, on other machines
python benchmarks/corpus.py gather WORK               # adds them, and sets streaming beside the rungs
```

## The first job's figures in 0.5

To see what DDP's exchange would have cost, add `mode="observe"` to the script's `Job(...)`, take a ticket under a new name, and launch
again. That tunes nothing, and takes seven minutes. To go faster still, pass `min_bits=2.7` instead, which adds a little noise to each value, or `tolerance=0.02`, which lets the pods
[stream](../docs/streaming.md). Those can raise the final loss, so only [the owner](../docs/options.md#your-own-terms) can allow them. One run of each, live on two or four cores whose other load varied:

| option | time | saved: measured | claimed | the script's last loss |
| --- | --- | --- | --- | --- |
| `mode="observe"` | 6.9 min | | | 2.178 |
| none | 2.5 min | 4.4 min | 3.8 to 5.9 min | 2.176 |
| `min_bits=2.7` | 78 s | 5.6 min | 4.9 to 7.1 min | 2.186 |
| `tolerance=0.02`, under 0.5.0, which did not mind its [drift](../docs/streaming.md#drift) | 20 s | 6.6 min | 5 to 7.5 min | 2.193 |
