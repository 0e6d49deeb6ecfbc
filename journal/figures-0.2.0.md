# The figures of 0.2.0

The page as it was released, with its single runs, older builds and what was learned from them.
[docs/figures.md](../docs/figures.md) has today's tables.

Each figure is **simulated**, **live replay** (real processes and sockets, with recorded losses) or **live training**.
Unless a section says otherwise, machines are virtual, with 8 AMD EPYC cores, and the same step's time can differ
twofold between them. Links are emulated. Nothing has run on a GPU or a real spine.

## The tuner

`python benchmarks/suite.py --models set-aside --seeds 1000:1030` simulates
[generated fleets](../docs/scenarios.md#generated-scenarios) of [models set aside](../docs/corpus.md#the-corpus) under each
[policy](../docs/runs.md#policies); `--models made-up` does so for models written apart from the tuner. Nothing was tuned on
either. Ratios are geometric means of `geomean_s`, and above 1 `joint` is faster. The `best-` rivals are chosen in
hindsight.

| 30 fleets each, 21 of them congested | set aside | made up |
| --- | --- | --- |
| `best-fixed` over `joint`, congested | 0.96 | 1.05 |
| the better single knob; `best-single-knob`, congested | 1.14; 0.96 | 1.16; 0.98 |
| `best-per-job`; `oracle` | 0.90; 0.83 | 0.88; 0.85 |
| `selfish`; `bandit` | 1.02; 1.27 | 1.05; 1.23 |
| `joint` over `best-fixed` at worst: a fleet's time; its worker-hours; one job | 1.15; 1.32; 1.77 | 2.03; 2.14; 14.9 |
| the worst `tenants_kept`; in 10 s | 1.000; 0.95 | 0.999; 0.89 |
| the worst `largest_move`; reversals a job-minute; `swing` | 0.20; 1.44; 0.29 | 0.20; 0.50; 0.51 |
| the longest time to settle after a change in load | 53 s | 25 s |
| returns to a failed setting; violations | 1; 0 | 1; 0 |

Replayed jobs have a target and no schedule, so they may use every knob; a real job with a falling rate may not.

Without its prices, priorities, families or learning, `joint` takes 1.017, 1.008, 1.027 and 1.020 times as long on the
models set aside. Its trials gain nothing there (0.999).

Larkspur, simulated with open models (`cotune compare scenarios/larkspur.toml`), where compute alone takes 287 s:

| hardware | `joint` | `best-fixed` | `best-per-job` | `oracle` | `untuned` |
| --- | --- | --- | --- | --- | --- |
| assumed: 100 Gb/s, a codec of 5 GB/s, a free update | 478 s | 512 s | 458 s | 406 s | 15,940 s |
| measured: 4 cores (`larkspur-measured.toml`) | 1,299 s | 1,334 s | 1,207 s | 1,162 s | 16,487 s |

## Outside peers

`python benchmarks/peers.py --json` is live training of six small models on two pods of one worker. An empty spine
carries a gradient in fp32 in 12 micro-batches' time, and UDP tenants with priority fill 70 to 95% of it. The clock runs
from the first step, and stops for evaluations.

- **Peers** are `ddp` (with fp16 or PowerSGD), `post-local` SGD, and `diloco`: Streaming DiLoCo in 4 bits. Each is
  [swept](ddp-benchmark.md) for each model and race, at other seeds. cotune has its default options.
- **The mid-curve race** is at a constant rate, to the loss that exact training has at three quarters of its budget.
- **The annealed race** is whole schedules, to within 2% of the exact recipe's final loss.

`ddp_over_joint`, `best_peer_over_joint`, `annealed_best_peer_over_joint` and `best_fixed_over_joint` are geometric
means of times over cotune's; `step_time_over_ddp` is at 32 bits on an idle link. Races last seconds, which leaves the
tuner little time to learn, and each job has a spine to itself.

Seconds, as the geometric mean of seeds 1 and 2, with three runs at once on a machine. † is set aside. The pin is 2 bits
with 16 local steps: the best of three tried mid-curve, and the only one tried annealed.

| | mid-curve: cotune | pinned | `ddp` | best peer | annealed: cotune | pinned | best peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `lion-lm` | 96 | 62 | 86 | 37 | 275 | 74 | 42 |
| `lstm-words` | 62 | 52 | 47 | 17 | 121 | 40 | 23 |
| `resnet` | 51 | 44 | 59 | 20 | 200 | 54 | 32 |
| `vit` † | 59 | 41 | 61 | 28 | 217 | 46 | 32 |
| `gru-waves` † | 31 | 20 | 149 | 17 | 212 | 20 | 17 |
| `skip-gram` † | 26 | missed | 14 | 11 | 33 | missed | 8 |

So `ddp_over_joint` is 1.13, `best_peer_over_joint` 0.41, `annealed_best_peer_over_joint` 0.15 and
`best_fixed_over_joint` 0.74. `step_time_over_ddp` is 1.00, and 1.38 for `skip-gram`. The best peer is always `diloco`.
In the annealed race cotune keeps its owner's batch, takes no local steps and stays mostly at 4 bits, so the link sets
its pace. Pinned, its local steps take 1.4 to 1.9 times as long as `diloco`'s on the three open models, and two of those
need half as many batches again. The annealed figures here, and those of the live fleet below, are from builds that let a
finite schedule make some steps below 4 bits; the present defaults may take longer.

## No harm

`python benchmarks/no_harm.py` is live training of each model with default options on two pods of one worker, beside
plain DDP. The slow link is a `fleet_cap` at which a gradient in fp32 takes eight of DDP's steps to cross; DDP is given
the least time in which its bytes could.

**On an idle link 9 targets in 17 miss the limit of 1.05.** Misses are in bold, and † is set aside. Each figure is one run
with `--set-aside`, three models to a machine, at commit 63dabcc, which let a finite schedule go below 4 bits. So targets
on the slow link may take longer than shown. The exception is ‡, six seeds with the present defaults; the rule for short
schedules was chosen on that model.

| | final loss over DDP's: idle | slow | time to target over DDP's: idle | slow |
| --- | --- | --- | --- | --- |
| `muon-lm` | 1.000 | 1.012 | **1.18** | 0.70 |
| `lion-lm` | 1.000 | 0.993 | **1.18** | 0.14 |
| `lstm-lm` | 1.007 | 1.009 | 0.98 | 0.31 |
| `lstm-words` | 0.999 | 1.003 | **1.09** | 0.15 |
| `resnet` | 1.000 | 1.009 | **1.82** | 0.22 |
| `conv-lm` | 1.001 | 1.002 | 0.94 | 0.20 |
| `ratings` | 1.000 | 1.007 | **1.27** | 0.18 |
| `clicks` | 0.997 | 0.996 | 1.043 | 0.11 |
| `minilm-lines` | 1.000 | 1.001 | 0.76 | 0.13 |
| `gpt2-lora` | 1.000 | 1.000 | **1.054** | 0.30 |
| `student` | 1.000 | 1.018 | 1.03 | 0.35 |
| `vit` † | 1.000 | 0.991 | **1.11** | 0.19 |
| `gru-waves` † | 1.000 | 0.971 | 0.85 | 0.37 |
| `denoiser` † | 1.000 | 1.014 | **1.28** | 0.39 |
| `skip-gram` † | 1.000 | 1.001 | 0.77 | 0.11 |
| `resnet18-tune` † | 1.000 | 1.007 | 0.95 | 0.14 |
| `dino-lora` † | 1.000 | 0.999–1.001 ‡ | **1.055** | 1.042 |

Idle times are noisy: a second run of `gru-waves` gave 1.20, and of `denoiser` 1.10. But the miss is real. Alone on a
machine (`--race target --idle-only`), `resnet` gave 1.10, `muon-lm` 1.14, `lion-lm` 1.17 and `ratings` 1.23. The first
three stayed at 32 bits, so that is the cost of a step: 3 to 13 ms more, on 30 to 95 ms. `t5-names` and `smol-lora` were
not run.

## A live fleet

Live training of twelve jobs of eight open models, each with two workers, its owner's recipe and default options. UDP
tenants fill 70, 85, 95 and 80% of a 1 Gb/s spine in turn. Workers share three machines, and a fourth of 6 cores has the
cluster and links. Times include about 15 s to start, and evaluations. On each machine:

```sh
cotune run scenarios/live/mixed-training.toml --policy joint --seed 1 --machines A,B,C,D --json
```

| one run each | `joint`, seed 1 | seed 3 | `fixed:0.5:1`, seed 1 | seed 3 |
| --- | --- | --- | --- | --- |
| `geomean_s` | 113 | 122 | 75 | 93 |
| `tenants_kept`; in the worst 10 s | 0.999; 0.992 | 0.999; 0.994 | 1.000; 1.000 | 1.000; 1.000 |
| `largest_move` | 0.18 | 0.20 | 0 | 0 |
| `reversals_per_job_minute` | 1.56 | 1.66 | 0 | 0 |
| `swing`, over 19 to 34 s of steady load | 0.36 | 0.47 | 0.44 | 0.51 |

**`joint` loses: the fixed setting's time over its own is 0.66 and 0.76**, and its worst job takes 2.3 times as long. Ten
jobs have a falling rate, so `joint` holds them mostly at 4 bits to guard their final loss, while the fixed setting
guards nothing and is timed only to a target. `joint` halves the time of `clicks`, whose rate is constant.

Only three fixed settings were tried. Under `fixed:0.25:1` (seed 2) and `fixed:0.5:2` (seed 3), `student` ended short of
its target. No run broke a promise. Some workers' cores were full for 11 to 14% of each fixed run, which flatters `joint`.
`swing` is as high with no tuning, so here it cannot show herding.

## Predicted times

`python benchmarks/predictions.py` runs one job alone on a slow, steady link, asks `explain`, and pins the first or third
setting shown. **The time left is seldom right to 15%.** Errors are shares of the measured time.

| | predicted | within 15% | median error | worst |
| --- | --- | --- | --- | --- |
| simulated: 13 open recordings, asked at 25, 50 and 75% of the run | a round | 78 of 78 | 1% | 9% |
| | the time left | 11 of 78 | 50% | 16 times too long |
| live training (`--live`): `lstm-lm`, `student` and one run of `resnet`, asked at 25% of the budget | a round | 5 of 9 | 10% | 55% |
| | the time left | 1 of 9 | 45% | 73% |

## A step's cost

Live training of a GPT at a pinned 0.125 bits, on two pods of four machines, with encryption's cost left out. UDP takes
80 of the spine's 100 Mb/s. `alone` exchanges nothing. `python benchmarks/step.py alone 0.125 --hosts ... --tenant 80`:

| gradient | runs | step | `alone` | a worker's peak memory | `alone` |
| --- | --- | --- | --- | --- | --- |
| 442 MB | 3 | 7.6–8.2 s | 6.3–6.5 s | 5.1 GB | 4.2 GB |
| 1.5 GB | 2 | 24.2–24.3 s | 20.7 s (one run) | 14.0 GB | 10.8 GB |

## Encryption

Live, on one machine over loopback, where nothing hides the cipher: two pods, 4 workers, three alternating runs beside a
build without it.

| | encrypted | not |
| --- | --- | --- |
| `python benchmarks/allreduce.py --pods 2 --megabytes 128`: a sum in fp32. gloo, unencrypted, takes 87–99 ms | 157–161 ms | 135–151 ms |
| `python benchmarks/step.py 32 --workers 4 --width 512 --layers 6 --tokens 512`: a step of live training | 1.75–1.88 s | 1.82–1.86 s |
| `python -m benchmarks.checkpoints --shards 8`: saving | 151–173 MB/s | 173–200 MB/s |
| reading | 143–175 MB/s | 187–212 MB/s |

## Local steps

Final held-out loss, in percent above exact training, with 8 local steps.
`python benchmarks/local_steps.py NAME --seed 1`: live training with pods emulated in one process. "Late" is the steps
that a crossing takes.

| | `lion-lm` | `muon-lm` | `lstm-words` | `ratings` | `student` |
| --- | --- | --- | --- | --- | --- |
| 2 pods, 4 bits, 2 late | 1.4 | 1.1 | 1.3 | 8.1 | 6.7 |
| 2 pods, 4 bits, 8 late | 3.0 | 5.4 | 1.6 | 11.7 | 6.9 |
| 4 pods, 4 bits, 2 late | 4.1 | 5.3 | 3.4 | 32 | 13 |

They cut a step from 0.58–0.62 s to 0.28–0.50 s, where compute alone takes 0.21 s. That is live training, three runs, at
1 bit with a 15 MB gradient, between two machines at 100 Mb/s and a 200 ms round trip:
`python benchmarks/step.py alone 1 1:8 --workers 4 --threads 2`.

## Measuring a slowdown

Workers' reading of its logarithm is off by 0.06 where it reads under 0.05, by 0.14 up to 0.2, and by 0.34 above. Within
50 steps it found all 27 slowdowns of 1.5-fold, with 49 false alarms in 151 harmless runs. Live training with two pods
emulated, 241 runs of 14 models at fresh seeds: `python benchmarks/harm.py train`, then `score --no-leave-out`.

## Lost and slow workers

Live training of `deep-lm`, 4 workers in two pods on one 6-core machine, mostly with encryption's cost left out:
`python benchmarks/losses.py` and the arguments shown. No committed step was done again. Times are from the fault to the
end of the next step, as the median and worst of four.

| | one rank is restarted | `--torchrun` restarts all |
| --- | --- | --- |
| `faults`: SIGKILL | 1.0 s, 3.1 s | 18.4 s, 18.8 s |
| SIGTERM | 2.8 s, 3.5 s | 23.2 s, 24.0 s |
| SIGSTOP | 11.3 s, 11.8 s | |
| `minutely --minutes 2`: time to target with a kill a minute, over that with none | 1.10, one run | not reached in twice the time; one run, unexplained |
| the same with `--no-tuned` | 1.29 and 1.36 | 1.48, one run |

With one worker at half speed (`straggler`), the job gets 0.92, 0.87 and 0.63 of its workers' summed speed at
accumulation 16, 4 and 1. With none slow it gets 0.95, 0.88 and 0.76.

## The ledger

Live, with real etcd on one machine: `python -m benchmarks.ledger` and the arguments shown.

| | median | worst |
| --- | --- | --- |
| `failover`, 2 cores, 10 times: from killing the leader to the next one's first write | 0.59 s | 0.61 s |
| the same, from pausing it | 0.77 s | 0.80 s |
| `load --seconds 360`: a write of 512 bytes, with 400 writers each once a second | 5 ms | 10 ms (p99) |

## The promises

Simulated; hardware plays no part.

- `python benchmarks/explore.py --schedules 9000` runs 325,000 rounds, with no hang. It reports six schedules. In two, a
  pre-emption during a partition saves a step that is one behind. In four, workers that are cut off send for 0.8 s
  beside the generation that has replaced them.
- `python -m benchmarks.rejoin_check` finds no lost write in 630,256 states of three replicas, with one crash and one
  bad disk.

Live, one run each; [the journal](independent-check.md) has the commands, the commits and what remains.

- **The audit**, training on ten machines: two runs, with 417 faults, power cuts and three machines replaced, broke none
  of the six promises. On a capped link, a job that died during a failover stood still for up to five minutes.
- **10,240 replayed workers** on six machines: all 40 jobs reached their target with no breach. A configuration was saved
  1.3 s after the leader was killed, and a killed worker held its job for 2.7 s.
- **400 jobs for 40 minutes:** the leading replica and its etcd had 403, 415, 426 and 428 MB at each ten minutes.

## Savings

The time that `explain` claims, against a second run with that job in `observe` mode. Simulated, three jobs of each
scenario: `python benchmarks/savings.py scenarios/{small,dozen,larkspur}.toml`.

| error of | median | range |
| --- | --- | --- |
| the time claimed | -1% | -183% (a saving of 116 s shown as a loss of 96 s) to +93% |
| the time forecast | -25% | -86% to -13% |
| the bytes claimed | -5% | -32% to +10% |

## The simulator

| what | figure | method |
| --- | --- | --- |
| a live round's time over the modelled one | 0.87–1.46; on 2 cores, 0.99–1.51 | `python benchmarks/costs.py`: 4 workers on loopback, every rung, 40 MB to 1.5 GB, one run |
| a simulated step over one of live training | 0.65–1.10; 0.92–0.95 where the link sets the pace | `cotune run`, then `python benchmarks/agreement.py SCENARIO DIR`: [two models at fixed settings](cost-model.md#against-live-runs), one run each |
| simulated time to target over live replay | 0.95 | the same, for `scenarios/live/spikes.toml` under `joint` |
| one core's time for 30 minutes of 40 jobs | 24–31 s under `joint`; 2.5–3.3 s at a fixed setting | `python benchmarks/simulator_speed.py` |
| a planning pass for 400 jobs on 20 pods | median 147 ms, p99 278 ms | `python benchmarks/planning.py --jobs 400 --pods 20` |

## Send rates

Priorities and turns show no gain beyond noise, as tuned jobs wait for the spine for only 1 to 8% of their time. Without
them, time to target is 0.96 to 1.06 times `joint`'s. Simulated, three scenarios at three or four seeds:
`python benchmarks/rate_knob.py SCENARIO`.

## Not measured on this version

[benchmarks/](../benchmarks) also measures tenants' share (`sharing.py`, `utilisation.py`), failover with
hundreds of jobs (`control_plane.py`), and the speed of the codecs and step loop. Each file begins with its
command.
