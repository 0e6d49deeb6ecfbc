# Earlier runs

What [docs/figures.md](../docs/figures.md) no longer shows, as it is of older builds. The methods are there. [The page of 0.2.0](figures-0.2.0.md) has more, and
[an earlier version](large-model.md) ran a gradient of 1.5 GB beside PowerSGD and DiLoCo.

## The tuner

Larkspur, simulated at 0.2.0 with open models (`cotune compare scenarios/larkspur.toml`), where compute alone takes 287 s:

| hardware | `joint` | `best-fixed` | `best-per-job` | `oracle` | `untuned` |
| --- | --- | --- | --- | --- | --- |
| assumed: 100 Gb/s, a codec of 5 GB/s, a free update | 478 s | 512 s | 458 s | 406 s | 15,940 s |
| measured: 4 cores (`larkspur-measured.toml`) | 1,299 s | 1,334 s | 1,207 s | 1,162 s | 16,487 s |

## Releases side by side

In the headline fleet, 0.2.0 took 133 to 138 s in three runs, which is 7.6 times its compute, with worst losses of 1.005 to 1.014 of DDP's. 0.3.0 was 4.5 times as
fast. Two more runs of 0.3.0, on another machine, took 1.59 and 1.63 of compute, with worst losses of 1.032 and 1.022.

The own-share race, in turns with 0.3.0 (`--contenders joint joint@FOLDER`):

| | time over compute | final loss over DDP's |
| --- | --- | --- |
| 0.2.0 | 11.8 (6.9 to 15.3) | 0.98 to 1.01 |
| the first whole version | 2.3 (1.3 to 4.1) | 1.02 to 1.38 |

A first run of `losses.py minutely --torchrun`, on a busy machine's 4 cores, gave 1.16.

## The promises

| kind | command | result |
| --- | --- | --- |
| simulated | `python benchmarks/explore.py --first 200000 --schedules 12000` | no wrong result or passed grant in 425,000 rounds, with half of the jobs free to stream. Once, a second launch came just as pods united, and three steps were done again. Once, a replaced process waited out its patience after the job's end |
| live training | `python -m benchmarks.audit host`, on ten machines, three seeds | no mixed round, wrong sum, unsaved version, restart behind a checkpoint or passed grant in 24,000 rounds and 560 faults. **One run passed and two failed;** see below |
| live replay | `cotune run scenarios/live/full-size.toml --workers-per-process 1 --scale 300 --machines ...`, on nine machines | 10,240 workers, 73% of steps streamed, no breach; a configuration saved 0.55 s after the leader was killed |
| live replay | `python benchmarks/control_plane.py --jobs 400 --pods 20 --minutes 60`, first 49 minutes | the leading replica and its etcd grew from 453 to 494 MB, and were still growing by 0.6 MB a minute |
| live replay | `python benchmarks/live_soak.py`, first 54 minutes | the largest controller grew from 98 to 113 MB, and by 5 MB in the second half |

The live runs are of `e5d86d8`; [another page](independent-check.md#the-fourth-check-on-e5d86d8) has each. In one failed audit two of the three stores lost
their disks, and a checkpoint with them. In the other, a relaunched job opened at a setting that had diverged, a store could not start on a full disk,
and one job never got its ticket.

## The headline fleet of 0.3.0

With the [unseen models](../docs/corpus.md#unseen-models) at seed 21, on a quiet machine of 32 AMD EPYC cores. The spine is 753 Mb/s, and
the contenders took turns. Figures in bold miss their floor.

| | runs | seconds | over compute | each run's worst loss over DDP's |
| --- | --- | --- | --- | --- |
| exchanging nothing | 3 | 17.4 to 18.5 | 1 | |
| cotune; the floor is 1.4 | 3 | 29.5 to 30.3 | **1.67** | 1.016, 1.024, 1.027 |
| with `extra_training=0.25`; the floor is 1.25 | 2 | 32.0, 36.0 | **1.79, 2.01** | 1.005, 1.026 |
| pinned at 0.35 bits, split | 3 | 29.1 to 30.9 | 1.67 | 1.028 |
| at 0.5 bits, split | 1 | 32.7 | 1.83 | 1.041 |
| at 0.7 bits, split | 1 | 34.2 | 1.91 | 1.032 |
| at 1 bit, on time | 1 | 45.0 | 2.52 | 1.008 |
| Streaming DiLoCo, swept for each model | 2 | 20.9, 21.0 | 1.17 | 1.023 |

- With default options these jobs sum at 16 bits. In single runs, the fleet took 26 s streamed, 195 s at 8 bits, and 392 s
  or more at 16.
- **DiLoCo is faster:** its time over cotune's is **0.70**, and the floor is 1.0. It
  crosses only every several steps, while cotune codes and lands at every step, which is dear beside a step of 35 ms.
- Every loss of cotune's over 1.011 is `ctc-speech`'s, whose [limit](../docs/figures.md#no-harm) is 4.2%. One job's loss at one seed is noisy.
- The tuner held every job at 0.35 bits, split, from its first step. So it ties with the best of the pins, at 1.00 of its time, where
  1.05 is allowed. `largest_move` and the reversals were 0, `tenants_kept` was 1.000, and no promise was broken. Counting
  changes of priority as moves gives 0.33 to 0.50, and 0.5 to 0.7 reversals a job-minute. `swing` is unmeasured, as this load is never steady.

## Lost workers, before 0.5.0

Live training of `deep-lm`, 4 streaming workers in two pods: `python benchmarks/losses.py`, with the arguments shown and `--way streaming`.
It had 4 cores of a busy machine. No committed step was done again. Times are to the end of the next step, as the median and worst.

| | aim | one rank restarted | `--torchrun` |
| --- | --- | --- | --- |
| `faults`, 4 times each: from SIGKILL | 15 s | 1.3 s, 2.2 s | 11.3 s, 11.6 s |
| from SIGTERM | | 3.0 s, 3.6 s | 13.0 s, 13.6 s |
| from SIGSTOP | 15 s | 10.3 s, 10.8 s | |
| standing still for a replacement, 12 times | | 0.4 s, 0.5 s | |
| `rejoin`: the same with 100M parameters on three cores, three times; a step takes 1.3 s | | 2.1 s, 2.2 s | |
| `relaunch` on a capped link, 3 times each: after a power cut | 20 s | 11.5 s, 12.4 s | 11.8 s, 12.3 s |
| beside old workers that are silent | 20 s | 14.4 s, 14.5 s | 14.4 s, 15.1 s |
| `minutely --minutes 2`, once, on another machine's 8 cores: time to a loss with a kill a minute, over that with none | 1.25 | 1.19 | **1.42** |

Both `relaunch` rows leave out [the wait for silent machines](bugs/a-generation-began-behind-live-steps.md), of up to 120 s, which 0.3.0 did not have.
torchrun starts every process again, which is about three quarters of its time. In `minutely` it stood still for 31% of the run, and so
missed. Under the other launcher a rank is back after 30 s.

Live replay of 40 jobs on a spine 70 to 95% full: `python benchmarks/losses.py replay DIR --workers 8`, once, on 8 cores. A worker of
each job is killed every minute, and is away for 20 s. Two thirds of the steps stream, and none was done again.

| | aim | median | worst |
| --- | --- | --- | --- |
| from a kill to the start of the next step, 173 times | 15 s | 1.4 s | 8.5 s |
| standing still for a replacement, with a 1.5 GB gradient, 153 times | | 5.6 s | 7.5 s |
| time to the target over that with `--no-kills`, geometric mean | 1.25 | **1.29** | |

Replay has no torchrun and no signals. With `--jobs 8`, once, on four busy cores, an early build of 0.5.0 gave **1.33**.

## The ledger of 0.3.0

Live, with real etcd on one machine: `python -m benchmarks.ledger` and the arguments shown.

| | median | worst |
| --- | --- | --- |
| `failover`, 2 cores, 10 times: from killing the leader to the next one's first write | 0.59 s | 0.61 s |
| the same, from pausing it | 0.77 s | 0.80 s |
| `load --seconds 360`: a write of 512 bytes, with 400 writers each once a second | 5 ms | 10 ms (p99) |

## A step's cost, before 0.5.0

The method is `benchmarks/step.py`. With a long delay DDP is the slower: this is
`resnet` between two machines with a round trip of 100 ms, in mean ms of three runs.

| | DDP | one trip | two trips, as for a large payload |
| --- | --- | --- | --- |
| 32 bits | 445–491 | 246–279 | 274–294 |
| 4 bits | | 152–170 | 176–204 |

These are of six other models, on a quiet machine of 32 cores and with two trips. They have `alone ddp 32 0.5:split` as contenders:

| | DDP | 32 bits over DDP | streaming over DDP | streaming over `alone` |
| --- | --- | --- | --- | --- |
| two pods of one | 35–52 ms | 1.00–1.10 | 0.98–1.01 | 1.12–1.26 |
| `translator` on 24 workers | 119 ms | 0.76 | 0.75 | 1.45 |
| 1,000 tensors | 86 ms | | 0.95 | 1.12 |

A transformer of 110M parameters with 2,048 tokens a worker, on two pods of four machines with 4 cores each. UDP tenants fill 12.8 of the spine's
16 Mb/s, which leaves 0.45 bits a value for each step's compute. Each ran once, for 4 to 9 steps, so ratios are good to about 0.05.
[The journal](large-step.md) has the command and the parts.

| | s a step | over `alone` |
| --- | --- | --- |
| `tolerance=0.02` | 19.0 | **1.25**, which misses the limit of 1.12 |
| pinned at 0.35 bits | 17.2 | 1.06 |
| the same under Lightning | 15.7 | 1.03 |

With one worker at half speed, that job gets 0.61 of its workers' summed speed, and 0.69 with `resize_batches=True`; the floor is 0.85. A pod of three on one
machine got, with that option, [0.60 to 0.98](slow-workers.md), by that machine's load.

## A small step without huge pages

A small step of live training at 32 bits, on loopback and with no controller, over stock DDP's. There are two pods of one worker with one thread, which take turns with DDP.
Each cell has two runs. The first had three cores of an AMD EPYC with twice as much work as cores. The second had four cores of a quieter one, and
[a slower optimizer's step](native-steps.md#the-kernel). A dash was not run. Equal code differs by up to 0.1.
`python benchmarks/step.py ddp 32 --model ssm-audio --workers 2 --threads 1 --steps 80 --warm-up 10 --turn 5 --loop plain`:

| | `ctc-speech` | `ssm-audio` | `point-clouds` | `next-item` | `vae-strokes` | `flow-policy` |
| --- | --- | --- | --- | --- | --- | --- |
| DDP's plain loop, ms | 51, 46 | 51, 46 | 49, 33 | 51, 50 | 49, 40 | 57, 47 |
| `Job` | 1.02, 0.89 | **1.09**, 0.94 | 0.86, 0.78 | 0.97, 0.95 | **1.07, 1.07** | 1.04, **1.08** |
| `Session` | **1.10, 1.10** | **1.10**, 1.03 | 0.88, 0.83 | 0.97, 0.88 | **1.13, 1.09** | **1.15, 1.19** |
| Lightning | –, 0.93 | –, 1.02 | – | –, **1.12** | – | **1.15, 1.11** |
| Hugging Face, with a callback on each step's end | **1.11, 1.15** | **1.21, 1.11** | 0.88, 0.88 | 1.00, 0.90 | **1.11, 1.10** | **1.09, 1.18** |
| processor ms that streaming at 0.35 bits adds, on the first machine | **13.7** | **10.8** | **11.9** | **18.0** | **10.5** | **17.4** |

**About half miss the limit of 1.05**, and all miss streaming's limit of 7 ms. A job has glibc keep its heap between steps, which DDP does not, and
that is why some ratios are far below 1. `MALLOC_TRIM_THRESHOLD_=67108864 MALLOC_MMAP_THRESHOLD_=33554432` gives DDP the same. Streaming's cost is a worker's processor time
outside loading and both passes, less the same for one process alone, over 120 steps. It has not been timed on a quiet machine since matrices began to cross as factors. The [journal](small-step.md) has the parts.

## Predicted times

These are of 0.2.0, before streaming.
`python benchmarks/predictions.py` runs one job alone on a slow, steady link, asks `explain`, and pins the first or third
setting shown. **The time left is seldom right to 15%.** Errors are shares of the measured time.

| | predicted | within 15% | median error | worst |
| --- | --- | --- | --- | --- |
| simulated: 13 open recordings, asked at 25, 50 and 75% of the run | a round | 78 of 78 | 1% | 9% |
| | the time left | 11 of 78 | 50% | 16 times too long |
| live training (`--live`): `lstm-lm`, `student` and one run of `resnet`, asked at 25% of the budget | a round | 5 of 9 | 10% | 55% |
| | the time left | 1 of 9 | 45% | 73% |

## Savings

Each range that `explain` gives, against a second run with that job in `observe` mode. No
constant came from these cases. The width is the median range over the truth.

| | | truth in range | below; above it | width |
| --- | --- | --- | --- | --- |
| simulated: 18 jobs with targets, in six generated fleets of models set aside | time saved | 18 of 18 | | 3.3 |
| | the least time forecast in `observe` mode | 18 of 18 | | |
| live training: four jobs of 200 steps with no target, each alone on a capped link | time saved | 4 of 4 | | 0.4 |
| | the least time forecast in `observe` mode | 4 of 4 | | |

**Advice comes with no figure.** Eight of ten advised options saved 44 to 77% of the time. The other two made `clicks`, a model of
embedding tables, 40% slower. The live runs are one each, on a busy machine of 32 cores.

```sh
cotune generate scenarios/recordings/set-aside/*.csv --seed 1 --out fleet    # seeds 1 to 6
python benchmarks/savings.py fleet/*.toml
python benchmarks/savings.py --live conv-lm clicks muon-lm vit
```

## The simulator

| what | figure | method |
| --- | --- | --- |
| a live round's time over the modelled one | 0.85–1.45 | `python benchmarks/costs.py --megabytes 40 250`: 4 workers on loopback, six settings, one run on three busy cores. [The counts](cost-model.md#with-native-steps-and-factors) were corrected on these sizes, and larger ones are not measured with them |
| a simulated step over one of live training | 0.65–1.10; 0.92–0.95 where the link sets the pace | `cotune run`, then `python benchmarks/agreement.py SCENARIO DIR`: [two models at fixed settings](cost-model.md#against-live-runs), one run each |
| simulated time to target over live training of forty jobs | 0.93–1.03 | `benchmarks/larkspur.py`, with and without `--simulate`: [three runs of the seen models](forty-jobs.md#the-simulator-beside-it), before the last changes to streaming and to the simulator |
| a simulated step over one of live replay, with a round trip of 70 ms | 0.81–1.14 | [four jobs at fixed settings](round-trips.md) |
| simulated time to target over live replay | 0.95 | the same, for `scenarios/live/spikes.toml` under `joint` |
| one core's time for 30 minutes of 40 jobs | 24–31 s under `joint`; 2.5–3.3 s at a fixed setting | `python benchmarks/simulator_speed.py` |

## Single jobs beside the peers, in 0.3.0

[The method](../docs/figures.md#outside-peers) is unchanged. The floors are that release's.

With `--models unseen --seeds 21`, one run each, and each job on a spine of its own. A machine of 8 cores ran two jobs at once, or one
of four pods. Most of `point-clouds`' runs, and `vae-strokes`' scarce race, shared a machine of 32. Each figure is the other's time over
cotune's, as a geometric mean and a range over the models. The best peer is always `diloco`. Figures in bold miss their floor.

| | `tolerance=0.02` | `tolerance=1` | floor |
| --- | --- | --- | --- |
| `ddp`, mid-curve | 2.4 (1.3 to 5.9) | 2.7 (1.6 to 6.2) | 2.2 |
| the best peer, mid-curve | **0.50** (0.32 to 0.78) | 0.56 (0.35 to 0.81) | 0.9 |
| annealed | 0.66 (0.53 to 0.97) | **0.64** (0.48 to 0.94) | 0.95 |
| on an eighth of the spine | 0.19 (0.10 to 0.37) | **0.44** (0.12 to 1.19) | 1.05 |
| on four pods | 0.30 (0.25 to 0.47) | **0.59** (0.37 to 1.10) | 1.05 |

The annealed races are judged with the tolerance. On an eighth of the spine the worst are the two models with BatchNorm, at 0.12 and 0.20.
In those runs their buffers crossed whole at every step, which added 0.34 and 0.20 bits for each weight. They now [take a byte a value](../docs/streaming.md#limits).

The owner's schedule as it is, at three seeds:
`--races own-share --seeds 21 22 23 --contenders joint --at-once 2`. Ranges are over the 18 runs.

| | time over compute | final loss over DDP's |
| --- | --- | --- |
| cotune; the floor is 1.6 | **2.1** (1.6 to 2.9) | 0.995 to 1.020 |
| DDP, on an idle link | 1.4 (1.1 to 1.9) | 1 |

### Bytes at an equal slowdown

`python benchmarks/equal_slowdown.py train unseen`, then `score`, is real training with two pods emulated, at three seeds. It counts
what streaming sends at a pinned rate, and turns its final loss into the batches needed for the annealed goal, by the sweep's slope.
Of DiLoCo's trials that need no more batches, it takes the one that sends least. The figure is that trial's bytes over cotune's.

| bits | `ssm-audio` | `flow-policy` | `ctc-speech` | `point-clouds` | `vae-strokes` | `next-item` | mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.35, the usual | 0.35 | 1.2 | 0.67 | † | 0.80 | † | **0.69** of four |
| 0.15 | 0.79 | 1.4 | 1.5 | † | 1.8 | † | **1.3** of four |
| 0.06 | 1.8 | 3.1 | 1.8 | 3.1 | 4.1 | 2.5 | **2.6** |
| 0.025 | 3.6 | 3.0 | 3.2 | 2.7 | 8.1 | 4.8 | **3.9** |

† No trial of DiLoCo needs so few batches.

**The floor of 4 is missed,** and these are rough. DiLoCo's rate and optimizer are swept, and most of its trials have one seed. It was swept
for time, so a longer period may have gone untried. Batches are credited down to 417 of 500 at most, which binds `ssm-audio` and
`vae-strokes`. Votes and buffers are not counted.

## Streaming's coder, in 0.3.0

Milliseconds for one core of a quiet AMD EPYC without AVX-512 to code all of a model, and to land two pods' pieces. A pod's workers share
the coding. `python benchmarks/codec_speed.py --streaming 0.3 1.5 110 375`, once:

| million values | 0.5 bits on time | 0.06 on time and 0.2 late | plain passes over the same memory |
| --- | --- | --- | --- |
| 0.3 | 0.26 + 0.23 | 0.26 + 0.14 | 0.08 + 0.05 |
| 1.5 | 1.1 + 0.9 | 0.9 + 0.3 | 0.6 + 0.3 |
| 110 | 143 + 74 | 65 + 16 | 53 + 50 |
| 375 | 499 + 257 | 237 + 69 | 190 + 160 |

## No harm on a slow link, in 0.3.0

`python benchmarks/no_harm.py MODELS --set-aside --seed 21 --tolerance 0.02` is live training of the six unseen models, on two pods of one worker,
beside stock `DistributedDataParallel`. The slow link is a `fleet_cap` at which a gradient in fp32 takes eight of DDP's steps to cross,
and DDP is given the least time in which its bytes could. Each figure is one run, beside other jobs, on a virtual machine whose
speed drifts by a fifth between runs.

On the slow link the final loss was 0.998 to 1.016 of DDP's, and the time to target 0.12 to 0.20. On an idle one the loss was 0.997 to 1.002.

## The headline fleet on early builds of 0.5.0

These had the [unseen models](../docs/corpus.md#unseen-models) at seed 43, on a machine of 32 AMD EPYC cores. Semicolons part two sittings, whose spines had 735 and 664 Mb/s.
The first came before the last changes to streaming. Figures in bold miss their floor.

| | seconds | over compute | floor | worst loss over DDP's |
| --- | --- | --- | --- | --- |
| exchanging nothing | 19.7; 21.3 | 1 | | |
| DDP with its bf16 hook, extrapolated from 6% of its steps, in an earlier sitting | 524, 528, 515 | 25 | | |
| the [cautious coder](../docs/tuning.md#rungs) within its safe bound, in an earlier sitting | 108.5 | 5.1 | 5.5, once it is the default | 1.003 |
| `tolerance=0.02`, which streams | 28.5, 28.4; 29.2, 28.3 | **1.44**; 1.35 | 1.4 | **1.024, 1.030**; 1.015, **1.027** |
| swept DiLoCo | 21.7; not run | 1.10 | | 1.021 |

- **The host was not steady, so these ratios are rough.** Over the quickest run of its sitting that exchanged nothing, the coder took **5.9** times as long.
  Streaming's lower ratio comes from the slower run that exchanged nothing, and not from a shorter time.
- **With no option these jobs send 16 bits,** as DDP's hook does, so the default misses its floor. In 0.3.0 that took 22 times the compute or more.
- The coder's row was measured with `CAUTIOUS_BY_DEFAULT` set in `core/harm.py`.
- Streaming in 0.4.0 took 1.93 to 2.07 times the compute, at seed 31.
- **DiLoCo is faster.** Its time over streaming's was **0.76**, for a floor of 0.8.
- The six models guided the design of [factors](rules-in-0.6.md#factors).
- **With `--four-pods`,** half of the jobs split their batch over four pods, and 36 workers share the cores. In one run streaming took 36.1 s, with a worst loss of 1.015. That is **1.93** times the 18.7 s of
  exchanging nothing. DiLoCo took 1.34 times its compute, with 1.027, in one run at seed 41.
- The streamed jobs' mean loss on two pods was 1.005 of DDP's. Every loss over 1.015 there was [`ctc-speech`'s](../docs/figures.md#no-harm).

## The forty-job fleet on an early build of 0.5.0

Single runs of the unseen models at seed 100, before [the changes for a scarce spine](scarce-fleet.md).

| | seconds | over compute | floor | the worst job over compute | worker-hours | largest move |
| --- | --- | --- | --- | --- | --- | --- |
| compute alone, timed for 30 s and extended to DDP's batches | 123.3 | 1 | | 1 | 3.54 | |
| usual, with the leader killed twice: `joint` | 101.2 | 0.82 | 1.3 | 1.26 | 3.04 | 0.10 |
| the same: `fixed:0.125:1:split` | 103.7 | 0.84 | | 1.28 | 3.12 | 0 |
| scarce: `joint` | 138.7 | 1.12 | 1.8 | 1.77 | 4.22 | 0.08 |
| scarce: `precision-only` | 133.2 | 1.08 | | 1.70 | 4.00 | 0.05 |
| scarce: `fixed:0.125:1:split` | 132.1 | 1.07 | | 1.65 | 3.91 | 0 |
