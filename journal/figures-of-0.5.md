# The figures of 0.5.0 and 0.5.1

This was the manual's page of figures before the [fleets of 0.6.0](fleets-of-0.6.md) ran. "This release" is 0.5.1, but for the figures on drift, placement and planning.

Each figure is **simulated**, **live replay** (real processes and sockets, with recorded losses) or **live training**.
Machines are virtual, with AMD EPYC cores, and the same step's time can differ twofold between them. Links are emulated. Nothing has run on a GPU or a real spine.
Unless they say otherwise, figures are from builds of 0.5.0, though most predate its last changes. The
[journal](earlier-runs.md) has earlier and single runs, and what was learned from them.

## The tuner

`python benchmarks/suite.py --models unseen --jobs 12 --seeds 4000:4010 --suite NAME` simulates
[generated fleets](../docs/scenarios.md#generated-scenarios) of the [unseen models](../docs/corpus.md#unseen-models) under each
[policy](../docs/runs.md#policies). `scarce` has a tenth of the spine, and `long` has ten jobs of ten times the steps. Ratios are
geometric means of `geomean_s`, good to a few percent. No constant of the tuner came from these models. Figures in bold miss their floor.

| this release | `usual` | `scarce` | `long` | floor |
| --- | --- | --- | --- | --- |
| congested fleets: `joint` over `informed` | **1.14** | 1.04 | **1.10** | 1.08 |
| `best-fixed`, chosen in hindsight, over `joint` | **0.93** | **1.03** | **0.97** | 1.00; scarce 1.10 |
| `precision-only`; `selfish`, over `joint` | **1.04**; **0.98** | **1.13**; 1.01 | **1.04**; 1.00 | 1.15; 1.00 |
| `joint` over `best-fixed` in the worst fleet: time; worker-hours | **1.15**; **1.13** | **1.13**; **1.053** | **1.09**; **1.23** | 1.05 |
| the same for the worst job | **2.2** | 1.41 | **1.8** | 1.5 |
| seconds for settings to settle after a change, in the worst fleet | 9 | 12 | 16 | 30 |
| in the one steady fleet: reversals a job-minute; swing | 0.07; 0.21 | 0.00; 0.05 | 0.09; 0.00 | 0.5; 0.25 |

Every job finished, and none returned to a setting in which it had failed. At most a tenth of a link's jobs moved together. The worst fleet's figures move
much with any small change. **Settling meets its floor here by chance:** it counts a move for any reason, and about one fleet in five of other models takes over 30 s.

The recordings are older than the code: their coded rungs are 0.4.0's, and their streamed runs have no averaged weights and end at 0.0625 bits. With five streamed settings
[recorded anew](tuner-gap.md#how-much-is-the-recordings-age) in place of those, `joint` takes 1.07 of `informed`'s time in `usual`, but it still loses to `best-fixed`.
Replayed jobs have a target and by default a steady rate, so they may use every knob; a real job with a falling rate may not. [The journal](tuner-gap.md) says where the gap goes.

## The headline fleet

`python benchmarks/fleet.py --json` is live training of twelve jobs of six models. Each has a worker in either of two
pods, and its owner's annealed recipe. They start together on one spine, which when empty carries all
their gradients in fp32 in 12 micro-batches' time. UDP tenants with priority fill 70 to 95% of it. It needs 32 cores.

With `tolerance=0.02`, a build of 0.5.1 and 0.5.0 took turns on the [unseen models](../docs/corpus.md#unseen-models) at seeds 71, 72 and 73, on a quiet machine of 32 cores. Each run sized its own spine.

| | seconds | over compute | worst loss over DDP's | spine, Mb/s |
| --- | --- | --- | --- | --- |
| with rehearsals | 82, 97, 84 | 4.8, 5.3, 4.3 | 1.002, 1.012, 1.004 | 938, 963, 823 |
| 0.5.0 | 29, 28, 28 | 1.36, 1.45, 1.52 | 1.014, 1.022, 1.012 | 773, 668, 784 |

With no option, fc91f859 took 10.3 times its compute, with a worst loss of 1.003. That is one run at seed 59, on a spine of 751 Mb/s.

The rest is of 0.5.0 or earlier. These are of the same models at seed 47, on a quiet machine of 32 cores, with a spine of 846 Mb/s. The contenders took turns. That seed is new, but the six models
have guided work on streaming and on a step's cost. Ratios are of geometric means, and those in bold miss their floor.

| | seconds | over compute | floor | worst loss over DDP's |
| --- | --- | --- | --- | --- |
| exchanging nothing | 20.4, 20.3, 19.3 | 1 | | |
| DDP with its bf16 hook, extrapolated from 5% of its steps | 390, 390, 432 | 20 | | |
| 0.4.0 with no option, likewise | 406 | 20 | | |
| no option, which [packs](../docs/tuning.md#packing) 16 bits | 173 | **8.7** | 5.5 | 1.003 |
| the same, extrapolated from 14% of its steps | 208, 184, 192 | **9.7** | 5.5 | |
| 0.4.0 with `tolerance=0.02` | 34.4, 36.1, 36.5 | 1.78 | | 1.014, 1.012, 1.022 |
| 0.5.0 with `tolerance=0.02`, which did not mind its [drift](../docs/streaming.md#drift) | 27.8, 28.7, 27.7 | **1.403** | 1.4 | 1.010, 1.010, 1.011 |
| swept DiLoCo | 21.5, 22.3, 21.6 | 1.09 | | 1.028 |

- With no option, cotune is **2.1 to 2.3** times as fast as DDP with its hook, for a floor of 4. The link sets that time, so only fewer bits would shorten it.
- **DiLoCo is faster than streaming.** Its time over ours was **0.78** in each turn, for a floor of 0.8.

These single runs are from earlier builds, at seed 43:

- With `CAUTIOUS_BY_DEFAULT` set in `core/harm.py`, which gives each job the [cautious coder](../docs/tuning.md#the-bounded-coder) at its safe bound, the fleet took 4.1 times its compute. Its losses were not compared.
- With `--four-pods`, half of the jobs split their batch over four pods, and 36 workers share the cores. Streaming took **1.93** times its compute, with a worst loss of 1.015. DiLoCo took 1.34, with 1.027, at seed 41.

| field | is |
| --- | --- |
| `joint_over_compute` | cotune's time from first step to last, over the same fleet's exchanging nothing; a geometric mean over the jobs |
| `worst_loss_over_ddp` | the worst job's final held-out loss, over stock DDP's from the same weights and batches |
| `default_over_compute`, `default_worst_loss_over_ddp` | those two with no option, in place of `tolerance=0.02` |
| `best_peer_over_joint` | the best [peer's](#outside-peers) time over cotune's. A job that would end over 2% above DDP gets a longer schedule |

```sh
python benchmarks/fleet.py --models unseen --seed 47 --json                     # final figures
python benchmarks/fleet.py --contenders alone exact peers --json > rest.json    # once on a machine
python benchmarks/fleet.py --against rest.json --contenders joint joint+weight=2 joint@../old --repeats 3
python benchmarks/fleet.py --against rest.json --contenders ddp-bf16 --part 0.06
```

`+OPTION=VALUE` gives each `Job` an option, and `@FOLDER` runs another checkout, in which `scripts/setup` has been run.
Contenders take turns. `peers.py` takes the same names. A peer that is not swept for every model is left out, and named in
`unswept_peers`.

## The forty-job fleet

`python benchmarks/larkspur.py --json` is live training of 40 jobs of ten models, each to a held-out target. They come in bursts, four are heavy, and
tenants swing between 40 and 95%. `--scarce` leaves an eighth of the spine. Micro-batches are padded with sleep, so that it fits 32 cores.

These are of the ten [unseen models](../docs/corpus.md#unseen-models), with no option but `max_accumulation=16`, at seed 137 on 32 cores. The usual spine has two runs of 95fbde5a, on a quiet machine.
The scarce spine has one of c7ecdbd0, on a machine with other work, and is set against the first one's compute. Every job reached its target, no promise was broken, and tenants kept all their bytes.

| | seconds | over compute | the worst job over compute | worker-hours | largest move |
| --- | --- | --- | --- | --- | --- |
| usual spine | 105.4, 105.4 | 0.84, 0.84 | 1.22, 1.22 | 3.15, 3.15 | 0, 0 |
| scarce spine | 140.3 | about 1.12 | not measured | 4.14 | 0.17 |

Compute alone is about 125 s, timed for 30 s and extended to DDP's batches. No constant of the tuner came from these models, though six have been used in work on streaming.
On the scarce spine, [0.5.0 was faster](open-ended-jobs.md#the-forty-job-fleet).

A job can beat compute alone, as its [averaged weights](../docs/streaming.md#averaged-weights) need fewer batches than DDP. On the seen models and the usual spine, swept DiLoCo took 0.89 times compute or more.

**The joint choice gains nothing here.** Every streamed setting [sends what fits](sending-what-fits.md), and fewer bits cost less than a larger batch. So in the simulator, on the seen models,
[even a tuner that knows every cost](late-bits.md#the-ceiling) gains little.
In the runs above, `joint` took 92% of its batches or more at `0.125:1:split`. The live ratios below are single runs of [an earlier build](earlier-runs.md#the-forty-job-fleet-on-an-early-build-of-050).

| usual; scarce | over `joint`, live | over `informed`, simulated | floor |
| --- | --- | --- | --- |
| `precision-only` | not run; **0.96** | 1.02; 1.03 | 1.15; 1.25 |
| a fixed setting | 1.03; **0.95** | 1.01; 1.01 | 1.00; 1.05 |

```sh
python benchmarks/larkspur.py --models unseen --seed 137 --repeats 3 --json --contenders alone joint precision-only \
    accumulation-only fixed:0.25:1:split fixed:0.125:1:split fixed:0.0625:1:split exact diloco    # all rivals; then with --scarce
python benchmarks/larkspur.py --failover --round-trip 70 --contenders joint    # kills the leader twice; 70 ms between pods
python benchmarks/larkspur.py --shared-queue --contenders joint                # tenants get no priority
python benchmarks/larkspur.py --simulate --contenders alone joint best-fixed
```

Each run of cotune prints, by model, where the time went and which settings the jobs took.

## Batches to a target

`python benchmarks/to_target.py FILE unseen --ways exact latest averaged diloco diloco-averaged --seeds 11 12` counts the batches to the
[mid-curve](#outside-peers) target. It is real training on two pods with no link, so it says nothing of time. cotune streams at 0.125 bits, and is not swept.

| two seeds | `ssm-audio` | `flow-policy` | `ctc-speech` | `point-clouds` | `vae-strokes` | `next-item` | geometric mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| exact training | 460, 395 | 361, 344 | 353, 325 | 390, 386 | 355, 405 | 376, 357 | 374 |
| swept DiLoCo | 323, 265 | 290, 301 | 334, 289 | 390, 398 | 380, 397 | 429, 457 | 349 |
| cotune, with `average_weights=False` | 270, 251 | 288, 301 | 314, 324 | 333, 377 | 323, 336 | 417, 398 | 324 |
| **cotune** | 229, 234 | 272, 278 | 263, 253 | 308, 333 | 300, 308 | 414, 395 | **294** |
| swept DiLoCo, given cotune's average | 260, 263 | 248, 241 | 277, 265 | 344, 335 | 342, 346 | 433, 448 | 310 |

DiLoCo needs 1.19 times cotune's batches. It was swept without the [average](../docs/streaming.md#averaged-weights), which would help any method.

## Outside peers

`python benchmarks/peers.py --json` is live training of six small models on two pods of one worker. An empty spine
carries a gradient in fp32 in 12 micro-batches' time, and UDP tenants with priority fill 70 to 95% of it. The clock runs
from the first step, and stops for evaluations.

- **Peers** are `ddp` (with fp16 or PowerSGD), `post-local` SGD, `diloco` (Streaming DiLoCo in 4 bits), and `sparseloco`, which has not raced yet. Each is
  [swept](ddp-benchmark.md) for each model and race, at other seeds. cotune has `tolerance=0.02`.
- **The mid-curve race** is at a constant rate, to the loss that exact training has at three quarters of its budget.
- **The annealed race** is whole schedules, to within 2% of the exact recipe's final loss. `--races scarce` runs it on
  an eighth of the spine, and `--races four-pods` with the batch split over four pods; each needs
  [a sweep](../docs/corpus.md#sweeping-the-peers) first.
- **The own-share race** is the owner's schedule as it is. `own_share_joint_over_compute` is its time over exchanging
  nothing, and `own_share_joint_worst_loss_over_ddp` its worst final loss.

Those races were last run on [an earlier release](earlier-runs.md#single-jobs-beside-the-peers-in-030).

## No harm

A job with a budget and no option sums at 16 or 32 bits, and [packing](../docs/tuning.md#packing) changes no bit of that. The cautious coder needs an option, as each earlier version of it passed the limit of 2% on some recipe.
Before its latest guards, 29 models ended within 1.3% of exact training, at two seeds on two pods. [The last three recipes](bugs/the-cautious-coder-did-harm.md) that broke it now end within 0.4%. [The journal](default-bound.md) has all runs. The rest of this section is about streaming.

These are final held-out losses with `tolerance=0.02`, in percent above exact training. It is real training with the pods emulated, as on a short link, at one paired seed:
`python benchmarks/final_loss.py train FILE MODELS --way tolerance --pods 2 --pods 4 --seeds 1 --first-seed 1100`, then `score`.

| | `ctc-speech` | `next-item` | `ssm-audio` | `flow-policy` | `point-clouds` | `vae-strokes` |
| --- | --- | --- | --- | --- | --- | --- |
| two pods | 0.3 | 0.1 | -0.1 | 0.3 | 0.2 | 0.0 |
| four pods | 0.2 | 0.4 | 0.0 | 0.7 | 0.0 | 0.1 |
| % of steps streamed | 85 | 76 | 88 | 85 | 96 | 90 |

distilgpt2, tuned whole and live, streamed 89% of 160 steps and ended 0.25% above DDP. [The journal](drift.md) has some sixty small recipes, of which a few end 2 to 5% high.
The last five of `benchmarks/hard_recipes.py` are pinned to that tolerance's bits, with `--way pinned`, at three seeds:

| pods, bits | `many-labels` | `long-tail` | `sparse-ratings` | `wide-probe` | `rare-positives` |
| --- | --- | --- | --- | --- | --- |
| 2, 0.35 | -1.4 | 1.0 | -1.9 | -1.3 | 0.0 |
| 4, 1 | -1.6 | 0.7 | 0.9 | 1.0 | -0.6 |

`python benchmarks/no_harm.py MODELS --set-aside --race target --idle-only` is live training of the same six to their targets on an idle link, with default options, beside stock `DistributedDataParallel`.
Each ran once, on two pods of one worker and three cores of a busy machine. Those cores also ran the job's cluster, which takes 0.6 of one, while DDP had them to itself. **All six miss
the limit of 1.05 times DDP's time**, at 1.051, 1.14, 1.14, 1.16, 1.30 and 1.33. All stay at 32 bits. Steps that [take turns with DDP](#a-steps-cost) do better.

## Predicted times

`python benchmarks/predictions.py` simulates one job alone on a slow, steady link, asks `explain`, and pins the first or third setting shown. These are of this release, for
13 recordings, each asked at 25, 50 and 75% of its run. **The time left is seldom right to 15%.** Errors are shares of the measured time.

| predicted | within 15% | median error | worst |
| --- | --- | --- | --- |
| a round | 78 of 78 | 1% | 12% |
| the time left | 9 of 78 | 70% | 18 times too long |

With `--live` it trains real models. That was last run on [an earlier release](earlier-runs.md#predicted-times), where a round's time was much less exact than in simulation.

## A step's cost

A small step of live training at 32 bits, on loopback and with no controller, over stock DDP's in the same loop or trainer. There are two pods of one worker with one thread, which take turns with DDP.
Each cell is one run of this release, on three cores of a busy virtual AMD EPYC, where equal code differs by 0.1 or more.
`python benchmarks/step.py ddp 32 --model ssm-audio --workers 2 --threads 1 --steps 80 --warm-up 60 --turn 5 --loop plain`, and in brackets with `--same-heap`:

| | `ctc-speech` | `ssm-audio` | `point-clouds` | `next-item` | `vae-strokes` | `flow-policy` |
| --- | --- | --- | --- | --- | --- | --- |
| DDP's plain loop, ms | 58 | 58 | 42 | 38 | 57 | 61 |
| `Job` | 0.87 (1.03) | 0.92 (1.02) | 0.82 (1.13) | **1.15** (1.29) | 0.99 (1.01) | 0.98 (1.09) |
| `Session` | 0.96 (1.11) | 0.93 (1.22) | 0.83 (1.15) | 0.87 (1.23) | 1.02 (1.13) | 1.04 (1.16) |
| Lightning | 0.94 (1.05) | **1.09** (1.14) | 0.94 (1.19) | 0.71 (1.17) | 0.88 (0.99) | 0.97 (1.08) |
| Hugging Face, with a callback on each step's end | **1.08** (1.27) | 1.00 (1.07) | 0.99 (1.25) | **1.08** (1.29) | 1.00 (1.16) | **1.08** (1.14) |

**Five of the 24 miss the limit of 1.05.** The rest owe much to [what a job does to its heap](../docs/large-models.md#a-small-jobs-heap), which speeds the model's own passes.
`--same-heap` does that for DDP too, and then 20 miss it. These models guided the work on a step's cost, so here they are not unseen. The [journal](idle-link.md) has the parts.

Streaming at 0.35 bits added **9.7 ms** of processor time to `ssm-audio`'s step and **14.8 ms** to `flow-policy`'s, where the limit is 7. That is a worker's processor time outside both passes, less the same for one process alone.
Each had one run on a busy AMD EPYC: `python benchmarks/step.py alone 0.35:split --model MODEL --workers 2 --threads 1 --steps 80 --warm-up 130 --turn 10 --same-heap`. The [journal](drift.md#a-steps-time) has the parts.

A million values in many tensors (`--model 1000 --tokens 64`) took these shares of DDP's time, in one run each and without huge pages:

| | `Job` | Lightning | Hugging Face |
| --- | --- | --- | --- |
| 1,000 tensors | 0.98 | 1.01 | **1.07** |
| 30,000 tensors | 0.82 | 0.93 | **1.20** |

### A sharded update

This is live training of 100M values with a synthetic backward pass, clipping and a fused AdamW, on two pods of three workers that [share a machine](../docs/large-models.md):
`python benchmarks/large_step.py ddp 16 2 0.35:split --loop LOOP`. Each cell is processor time, and then peak memory, over DDP's. Each is one run on a virtual AMD EPYC, and none is from a quiet one.
The `Job` and the `Session` are of this release, on three cores, where DDP took 0.9 to 1.1 s a worker and step, and 2.4 GB. The trainers ran side by side on 32, where DDP took 2.6 to 2.8 s, on a build of this release that still used PyTorch's own AdamW and earlier coders.

| over DDP's | 16 bits | 2 bits | streamed |
| --- | --- | --- | --- |
| the floors | 0.6; 1.15 | 1.0; 1.15 | 0.8; 1.15 |
| `Job` | 0.37; 0.75 | 1.00; 0.90 | 0.51; 0.83 |
| Hugging Face's trainer, over the stock one | 0.43; 0.63 | 0.79; 0.79 | 0.65; 0.84 |
| Lightning's | 0.39; 0.68 | 0.70; 0.85 | 0.48; 0.78 |
| `Session` | 0.50; 0.78 | 0.80; 0.92 | 0.77; 0.89 |
| `Job` with `--tensors 30000` | **1.07**; 0.79 | **1.10**; 1.05 | **0.93**; 0.90 |
| the same, with a core for each worker | **0.85**; 0.79 | 0.93; 1.02 | 0.78; 0.90 |

With 30,000 tensors, a step with no exchange at all (`alone`) takes 0.75 of DDP's processor time, so none can reach 0.6. With only 10M values in them (`--millions 10 --workers 4`), memory is 1.12 of DDP's at 16 bits, about **1.3** at 2 bits and **1.18** streamed.

With 375M values on 32 workers, at 2.7 bits, a step took 5.5 s. That is **4.6** times its roofline of 1.2 s, where the floor is 3. It was one run, on four hosts in namespaces of one machine with 32 cores, and one host was killed on the way.
UDP tenants were set to 70% of the spine's 2 Gb/s, but in a like run they sent less, and they take processor time from the workers. The roofline counts the rung's nominal bits, and this gradient takes 4.0.
[The journal](large-step-passes.md#375m-values-on-32-workers) has the command and each part.

The peak is the largest resident set, less what others share at the end. So it counts in full any shared pages that were mapped only for a while.

## Sharded pods

`python benchmarks/sharded.py` trains 49M values under FSDP2, in two pods of two at 32 bits on loopback. These are three pairs of runs of this release in turns, on a quiet
virtual AMD EPYC (live training).

| over stock HSDP | runs | floor |
| --- | --- | --- |
| a step's time | 0.96, 1.00, 1.05 | 1.10 |
| peak memory | 0.99 to 1.01 | 1.10 |

More than half of stock's memory is free space in glibc's heap, some of which a job gives back. That hides the job's own arrays. With `MALLOC_MMAP_THRESHOLD_=1048576` there is little of that: a stock worker then holds 823 MB and ours 1,078, or 1.31 times as much (one pair).

## Encryption

In this release, sealing and opening a gradient of 7.7 MB take 4.6 to 5.8 ms of a step's processor time, by a sampling profile of `benchmarks/step.py 32 --model flow-policy` in three loops (live training, on a busy virtual AMD EPYC).
That is about 5% of the profiled step. [The journal](encryption.md#the-cost) has an earlier release beside a build without encryption.

## Checkpoints

Live training of two workers with 4.5 GB of state: `python benchmarks/large_checkpoint.py --weights-gb 1.5 --every 15`. They shared one disk with the whole cluster, on a virtual machine
of 32 AMD EPYC cores whose memory had been used before. Its host was busy: the cores waited 0.4 s for each second that they ran. A plain write and fsync of those bytes took 2.1 to 2.3 s.

| | aim | measured | times |
| --- | --- | --- | --- |
| a save, until it is acknowledged | 4 plain writes | 6.3 s, or 2.9 | 1 |
| its processor seconds for each GB | 10 | 5.9 | 1 |
| a restore in two pods, from `Job(...)` to the first step | 2 plain writes | 3.3 and 4.4 s, or 1.5 and 2.0 | 2 |
| SIGTERM, until the step is acknowledged; a step takes 3 to 4 s | 15 s | 6.0 and 15.0 s | 2 |
| the stall for each GB that a rank copies | 0.3 s | 1.1 to 1.6 s | 3 |

The stall is the longer of the two steps after a snapshot, less the usual one. The stalls, the signals and the slower restore are from one job, which was signalled and launched again.
That build uploaded a periodic snapshot's shards one at a time, where this one sends four, and the slower signal came just as a snapshot was due.
On a quiet host, earlier builds had a stall of 0.32 to 0.59 s a GB, and took 6.0 to 6.8 s after SIGTERM.
The final build, on another machine and with no plain write beside it, saved in 5.2, 5.5 and 5.7 s, and restored in 5.6, 4.9 and 8.9 s. Its stall has not been measured.

`python -m benchmarks.checkpoints burst` saves 40 jobs of 0.5 GB at once, live. On eight machines of two cores, that took 23.6–24.5 s in three runs, or 1.6–1.7 times
plain writes of two copies to those disks. Four machines took 21.0–23.4 s for 20 jobs.

## Lost and slow workers

`python benchmarks/faults.py` trains a small model live, with exact sums and steps of 0.4 s, on a spine that tenants keep 95% full. Each case is a job on eight emulated machines in four pods.
It ran three times for two minutes, on twelve cores of a quiet machine. The first five cases had two workers on each machine, and the others one. `cotune check` found no breach.

| from a fault to the end of the survivors' next step | times | aim | the three medians | worst |
| --- | --- | --- | --- | --- |
| a machine is killed | 63 | 3 s | 0.9 s | 1.1 s |
| with the lead | 53 | 3 s | 1.2 to 1.7 s | 2.6 s |
| it falls silent | 36 | 12 s | 4.5 to 4.6 s | 5.7 s |
| with the lead | 32 | 12 s | 5.5 to 5.9 s | 7.9 s |
| a cut between two pods, one way | 33 | 12 s | 5.0 to 5.5 s | 10.3 s |
| a pod falls silent | 34 | 12 s | 4.6 to 5.1 s | 8.2 s |
| a machine's worker is paused | 27 | 12 s | 8.1 to 8.4 s | 8.9 s |

| over two minutes | aim | median | worst |
| --- | --- | --- | --- |
| pace with a machine that is down for 12 s and up for 2 s, over that without it | 0.8 | 0.91 | 0.91 |
| down for 2 s and up for 1 s | 0.8 | 0.95 | 0.94 |
| ten times slower in all that it does | 0.8 | 0.94 | 0.91 |
| time for the same steps with a worker killed every minute, and away for 20 s, over that with no fault | 1.2 | 1.11 | 1.13 |

`python benchmarks/losses.py replay DIR --workers 8 --jobs 8` is a live replay of eight jobs with 1.5 GB of gradient each, on a spine 70 to 95% full. A worker of each job is killed every minute, is away
for 20 s, and takes 10 s to start. Over nine tenths of the steps stream, and none was done again. Three seeds ran side by side with their `--no-kills` twins, on 14 cores of a quiet machine.

| | aim | the three runs | worst |
| --- | --- | --- | --- |
| from a kill to the start of the next step, 84 times | 3 s | 0.6 to 0.8 s | 6.0 s |
| standing still for a replacement, 72 times | | 5.5 to 6.7 s | 8.9 s |
| time to the target over that with no kill, as the jobs' geometric mean | 1.2 | **1.25**, **1.21**, 1.18 | |

The absence alone would cost 1.07. Replay takes a state to load at 1 GB/s, and has no torchrun and no signals.

## Many jobs, and wide ones

These were run three times on a machine of 32 cores, side by side on separate cores.

`python benchmarks/control_plane.py --pods 96 --processes 4 --minutes 0.5 --faults 3 --between 9` runs a real cluster and 400 real leads on eight cores. The leads have no workers, and replay a recording.
The next configuration is the first that a new leader saves, for an operator's pin or for the tuner. The ledger is only minutes old, and one with many ended jobs takes longer to load.

| | aim | median | worst |
| --- | --- | --- | --- |
| 400 launches at once, until all have begun | 15 s | 6.2 s | 7.2 s |
| 1,000, with `--jobs 1000 --minutes 0` | 15 s | 12.5 s | 12.9 s |
| the leader is killed, 9 times: until the next configuration | 5 s | 1.6 s | 1.9 s |
| until the tuner's own next change; until every lead is heard | | 2.8 s; 3.8 s | 3.3 s; 4.9 s |
| no lead hears the leader, 9 times: until the next configuration | 10 s | 5.2 s | 6.1 s |
| until the tuner's own next change; until every lead is heard | | 6.1 s; 7.0 s | 7.1 s; 8.3 s |
| the leader's share of a core, with no fault | | 0.75 | 0.78 |

`python benchmarks/planning.py` times the policy's pass for 400 jobs on 96 pods, on one core in a simulated run. Over 120 s, with every kind of step on offer, its median is 126 ms and its worst 171 ms, where the aim is 250. A live leader's whole tick, which also
vets and stages the decisions, took 190 to 205 ms in the mean, and over 250 ms in some.

`python benchmarks/wide.py --processes 8` runs 1,024 real workers in two pods, on nine cores. They compute nothing and share no memory. Their timers run 15 times slower, so little of the lead's periodic work is counted.

| the lead's processor time | aim | median | worst |
| --- | --- | --- | --- |
| a round. The three runs' medians were 4.6, 5.2 and 5.3 ms | 5 ms | **5.2 ms** | **42 ms** |
| a lost worker, 9 times | 1 s | 0.69 s | **1.04 s** |
| gathering at the launch | | 5.3 s | 6.1 s |
| a lost lead, for its heir | | 5.2 s | 6.8 s |

## The ledger

Live, with three etcd members on two cores of one machine: `python -m benchmarks.ledger` and the arguments shown. They shared their disk with a dozen other clusters.

| | median | worst |
| --- | --- | --- |
| `failover`, 10 times: from killing the leader to the next one's first write | 0.63 s | 0.66 s |
| the same, from pausing it | 0.61 s | 0.64 s |
| `load --seconds 60`, three times: a write of 512 bytes, with 400 writers each once a second, in each 10 s | 9 to 15 ms | 20 to 48 ms (p99) |

## The promises

| kind | command | result |
| --- | --- | --- |
| simulated | `benchmarks/explore.py`'s [2,000 schedules from seed 7300000](the-explorers-excuses.md#from-seed-7300000) | **seven failed:** five left a signal's step only in a stash, and two took too long |
| live training | `python -m benchmarks.audit run FOLDER --seed N`, on 4 cores of a busy machine | seeds 6202 and 8402 passed, with 5,834 and 4,943 rounds and over 200 faults each, once the causes of three failed runs had been fixed. [The journal](tracing-the-audit.md) has every run |
| live training | `python -m benchmarks.audit host`, of 0.5.0 with seed 6202, on ten machines whose clocks are days apart | **failed,** with 3 breaches in 11,606 rounds, 204 faults and five power cuts. A rank's share of one sum at 1 bit was 0.29, where the least is 0.3. The other two are the errors of a second launch that gave way to the first |
| live | `python benchmarks/switches.py`, on 10 cores of one machine | 256 workers, 1,000 switches and 10 failovers: no mixed round, wrong sum or hang |
| simulated | `python -m benchmarks.rejoin_check` | no lost write in 630,256 states of three replicas |

No audit had a mixed round, a lost ledger entry or checkpoint, or a rate over its grant. [The journal](last-check-of-0.5.md) has the runs of 0.5.0, and traces each breach.
The full-size replay and the soaks were last run on [an earlier build](earlier-runs.md#the-promises).

## Savings

Each range that `explain` gives is held against a second run with that job in `observe` mode. These are of this release, and simulated: 18 jobs with targets, in six generated fleets of
recorded and made-up models. No constant came from these cases.

| | truth in range | the median range over the truth |
| --- | --- | --- |
| time saved | 18 of 18 | 2.8 |
| the least time forecast in `observe` mode | 18 of 18 | |

```sh
cotune generate scenarios/recordings/set-aside/*.csv --seed 1 --out fleet    # seeds 1 to 6
python benchmarks/savings.py fleet/*.toml
python benchmarks/savings.py --live conv-lm clicks muon-lm vit
```

The live check was last run on [an earlier release](earlier-runs.md#savings). **Advice comes with no figure,** as there some advised options made a job slower.

## Placement

Four jobs with no option took 2.49 times their compute on a capped link. After following `cotune place` by four relaunches, with no step lost, they took 1.04, against a forecast of 1.03. `cotune scenario` had simulated 2.66 for the first stretch.
This is [one run](placement.md#live-runs) of live training on three cores, with compute padded by a sleep: `python benchmarks/placement.py --jobs 4 --padding 0.3 --steps 25`.

## The simulator

These are of this release, on three cores of a busy machine.

| what | figure | method |
| --- | --- | --- |
| a live round's time over the modelled one | 0.79–1.30 at 40 MB; 0.62–1.54 at 250 MB | `python benchmarks/costs.py --megabytes 40 250`: 4 workers on loopback, 20 settings, once. [The counts](cost-model.md#with-native-steps-and-factors) were corrected on these sizes, and larger ones are not measured |
| processor time for 30 minutes of 40 jobs | 38–46 s under `joint`; 7 s at a fixed setting | `python benchmarks/simulator_speed.py`, three runs |

Whole runs were last compared with live ones on [earlier builds](earlier-runs.md#the-simulator). To do so, use `cotune run` and then `python benchmarks/agreement.py SCENARIO DIR`, or `benchmarks/larkspur.py` with and without `--simulate`.
The simulator leaves out the bytes of a streaming job's settlings and buffers, so [it waits too little](scarce-fleet.md#what-else-fills-the-link) on a very scarce spine.

## Other benchmarks

[benchmarks/](../benchmarks) also measures tenants' share (`sharing.py`), and the speed of the codecs and step loop.
Each file begins with its command.
