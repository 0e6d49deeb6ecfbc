# The headline fleet, and the assorted models

## The problem

Each race gave a job a spine to itself, and nothing compared a whole fleet with compute alone. The models that were set
aside had been studied, so no model was left to judge a new exchange.

## The models

They were written without sight of that exchange, and tuned by exact training alone. Final held-out loss, one seed a rate,
with two pods emulated:

| model | rates tried | losses | chosen | three seeds of stock DDP |
| --- | --- | --- | --- | --- |
| `graph-charges` | 0.1, 0.25, 0.6 | 0.174, 0.166, 0.161 | 0.25 | 0.1649, 0.1648, 0.1637 |
| `two-towers` | 0.0012, 0.003, 0.0075 | 0.517, 0.437, 0.754 | 0.002 | 0.438, 0.441, 0.442 |
| `experts-lm` | 0.0024, 0.006, 0.015 | 2.174, 2.122, 2.131 | 0.008 | 2.122, 2.119, 2.121 |
| `translator` | 0.0016, 0.004, 0.01 | 1.472, 1.237, 1.222 | 0.006 | 1.214, 1.227, 1.222 |
| `unet-shapes`, before its data changed | 0.08, 0.2, 0.5 | 0.092, 0.081, 0.078 | 0.3 | 0.211, 0.214, 0.211 |
| `deliveries` | 0.0012, 0.003, 0.0075 | 0.332, 0.253, 0.227 | 0.006 | 0.228, 0.228, 0.226 |

What failed:

- `two-towers` at its best rate for one seed, unclipped, ended at 0.431, 0.434 and 0.484. It got a lower rate and clipping.
- `unet-shapes` ended at 0.119, 0.132 and 0.125, too unsteady to judge 2%. It got 100 more steps, clipping, and 2% of
  wrong labels. Those put a floor of about 0.1 under the loss, so part of the steadiness is only a larger denominator.
- `translator` in 600 steps ended at 1.266, 1.297 and 1.293, so it has 800. Label smoothing's floor is about 1.1.
- `graph-charges` with 12 elements ended within 5% of its noise, where harm would hardly show. It has 32.

## The fleet

| choice | options | why |
| --- | --- | --- |
| the start | as each job is ready; all together | Data takes 0.1 to 3 s to make, and an early job would have the spine to itself. Two jobs' first steps began within 0.04 s |
| the clock's end | the last step; the end of the loop | The end includes a checkpoint, which no peer saves: 0.5 to 1.9 s. The loss is that of the weights when the clock stops, so untimed work earns nothing. `ended` has the other pair |
| DDP's loss | the stored mean of three seeds; the job's own seed | Seeds differ by up to 2%. The peers now get the very micro-batches that a `Job` deals, as BatchNorm and a contrastive loss depend on them. At 8 bits `tiny-lm` then ends within 0.01% of DDP |
| a peer's length | repeat the live fleet; search with no link | A peer's loss does not depend on the link. The length is interpolated, so noise may leave a job over 2% above DDP: `resnet` ended at 3.5%. That favours the peer, and its row shows it |
| the sixth seen model | `skip-gram`; `lstm-lm` | By the ratio, one `skip-gram` needs more than the testbed's fastest spine |
| DiLoCo on four pods | gather every pod's change; scatter, average and gather | 3 payloads a pod against 1.5. The second rounding has its own error feedback |

Live training of only two jobs, `lstm-words` and `resnet`, one run each, on a machine that other work overloaded twofold,
before streaming:

| contender | seconds | over compute | worst loss over DDP's |
| --- | --- | --- | --- |
| exchanging nothing | 28.7 | 1 | 1.71 |
| DiLoCo | 38.5 | 1.34 | 1.035 |
| cotune with default options, at 4 bits | 222 | 7.7 | 1.003 |
| 0.2.0 pinned to 2 bits and 16 local steps | 67 | 2.3 | 1.29 |

## The figures on the assorted models

These six were unseen until two of them gave constants to streaming. [The manual](../docs/figures.md) has the figures of their successors.

With the assorted models, on a machine of 32 AMD EPYC cores, in two sittings. Compute alone was timed once
in each, at 29.2 and 26.8 s, so the ratios are good only to about a tenth.

| | runs | seconds | over compute | worst loss over DDP's |
| --- | --- | --- | --- | --- |
| cotune, second sitting | 3 | 44 to 47 | 1.65 to 1.76 | 1.011 to 1.016 |
| before [the longer memory](streaming.md#a-longer-memory), first sitting | 3 | 42 to 46 | 1.44 to 1.57 | 1.017 to 1.030 |
| the same with `extra_training=0.25` | 1 | 48 | 1.64 | 1.018 |
| 0.2.0, in turns with that | 2 | 177, 181 | 6.1, 6.2 | 1.012 |
| Streaming DiLoCo, swept for each model, first sitting | 1 | 31 | 1.06 | 1.019 |

**DiLoCo is faster:** its time over cotune's is 0.72. It crosses only every several steps, while cotune codes and lands at every
step, which is dear beside a step of 20 to 50 ms. One job's loss at one seed is good only to about 1%.

With `--models assorted`, one seed, and each job on a spine of its own. Each is the other's time over cotune's, as a geometric mean
and a range over the models. The best peer is always `diloco`.

| | default options | `tolerance=1` |
| --- | --- | --- |
| `ddp`, mid-curve | 3.6 (1.6 to 22; 2.5 without `graph-charges`) | |
| the best peer, mid-curve | 0.54 (0.40 to 0.74) | 0.58 |
| annealed | 0.66 (0.55 to 0.92) | 0.76 |
| on an eighth of the spine | | 0.57 |
| on four pods, five of the models | | 0.51 |

The owner's schedule as it is, beside earlier versions, in turns, at three seeds:
`--races own-share --seeds 11 12 13 --contenders joint@FOLDER joint --at-once 2`.

| | time over compute | final loss over DDP's |
| --- | --- | --- |
| cotune | 2.1 (1.85 to 2.7) | 0.98 to 1.01; `deliveries` 1.03, before [its cure](streaming.md#a-longer-memory) |
| 0.2.0 | 10.3 (6.4 to 17.5) | 0.995 to 1.01 |
| the first whole version | 2.2 (1.8 to 2.9) | 1.04 to 3.8 |

On these machines DDP itself takes 1.4 to 1.6 times its compute on an idle link.

Final held-out loss, in percent above exact training, at the fewest bits that a job gets by default. It is real training with the
pods emulated, at 8 paired seeds, and standard errors are 0.6 or less.
`python benchmarks/streaming_harm.py train MODELS --pods 2 --pods 3 --pods 4 --first-seed 300`, then `score`:

| pods, bits | `graph-charges` | `two-towers` | `experts-lm` | `unet-shapes` | `translator` † | `deliveries` † |
| --- | --- | --- | --- | --- | --- | --- |
| 2, 0.35 | -0.1 | -1.9 | 0.0 | -0.1 | 1.1 | -0.1 |
| 3, 0.7 | 0.0 | -2.2 | 0.1 | -0.7 | 0.1 | 0.8 |
| 4, 1 | -0.1 | -2.0 | 0.1 | -0.1 | -0.1 | 0.9 |

† `deliveries` first ended 2.7 to 7% above, and the cure's constants came from these two. Of the
[models that streaming was designed on](streaming.md#harm-on-the-models-that-it-was-designed-on), `resnet` is at 1.9 on
two pods, which leaves no margin.

## What the next six showed

The manual's figures are of 68b738c, but for one run of the fleet at 59c9463, which took 1.63 of compute beside 1.59.

- The tuner adds nothing to this fleet: it opens at the least bits allowed and stays there.
- The link matters less than the step. Twice the bits cost 14% more time, and 0.35 bits are already 67% over compute.
- `extra_training` made the fleet slower, as about half of its batches then ran at 0.7 bits or more. It did not make up
  `ctc-speech`'s loss in both runs.
- A tolerance gains nothing on a whole share of the spine, and a factor of 2 on an eighth or on four pods.
- BatchNorm's buffers set a floor under the bytes. With `tolerance=1` on an eighth of the spine, a step of `ctc-speech` took 300 ms,
  for 35 ms of compute.

## A void comparison of 0.5.1 and 352df6e7

With `tolerance=0.02`, on the unseen models at seed 141, three runs of each were given 200 s. All six passed that limit and printed nothing, so they show nothing of either.
The limit came from the jobs' mean time of about 100 s, which leaves out the start and the slowest job. Allow 450 s.
