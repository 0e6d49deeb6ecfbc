# An outside check of 0.5

Somebody who had written none of it tried to break the new store, the sharded update and the new ways in. All runs are live, on five cores of one
overloaded machine, so no timeout counts as a find. They began at `d97ff9bd` or just after, and followed the trunk to `bd991c8e` or just after; some were under way while it moved.
The scripts were throwaway ones, but for `benchmarks.audit`.

No acknowledged object was lost, and no fault gave wrong weights. Three ordinary habits of scripts did give wrong results, with no fault at all.

## What was found

| habit | before | fixed by | after |
| --- | --- | --- | --- |
| keeping `.detach()`, `.data` or a view of sharded optimizer state while that is cleared, replaced or loaded | weights up to 0.028 from plain PyTorch's, at a rate of 0.008 | `a09f59fa` | equal |
| a cache keyed on a parameter's `_version`, under a sharded update | never renewed | `a09f59fa` | equal |
| keeping `.grad` past its step, as Grokfast does, where the update is *not* sharded | weights 1.19 away after 8 steps, at a rate of 0.125 | `db648a82` | equal |

## The store

Two writers, two readers and a deleter used one ticket, with objects of 0 to 5 MB. Single nodes and whole pods were killed, paused, wiped or rolled back, also during
`drain` and just after `add-store`. At times all nodes were killed and one lost its disk. Each fault waited until all nodes read `serving`, as the manual asks.

The checks were that a read gives the bytes that were put, that nothing kept is reported lost, and that a listing with no doubt has everything. At the end, each kept object had
to be readable and on two nodes, in both pods if there were two, and no deleted one could be listed.

| seed | pods at first | acknowledged | reads | listings | disk faults | adds | drains (`--lost`) | breaches |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2 + 2 | 481 | 601 | 534 | 10 | 2 | 3 (0) | 3, all from the control |
| 2 | 2 + 1 | 748 | 889 | 820 | 12 | 5 | 4 (0) | 0 |
| 3 | 3 + 3 | 1,042 | 1,192 | 1,027 | 23 | 5 | 7 (4) | 0 |
| 4 | 2 + 3 | 1,123 | 1,266 | 1,178 | 23 | 6 | 8 (4) | 0 |

The control removed one object's files at the end, which tripped the checks of loss, reading and copies. Those of bytes, listings and deletions had no control.

## Training under faults

Two pods trained with AdamW, a schedule and an average, on a cluster with two store nodes in each. One, two or all workers got SIGKILL, SIGSTOP or SIGTERM at random moments, and
were started again. The `Job` and `Session` runs had 4.3M values, and the `Job` forked a loader in each epoch.

At 32 bits, one parameter's gradient named each step's samples, and plain PyTorch replayed those. **Exact** means that every rank's weights, optimizer state and average equal the
replay's to the bit, and that each epoch had each sample once. The replay less its last step never matched. Every kept checkpoint was exported, and every 97th weight compared with its step's.

| seed | way in | setting | workers | steps | faults | result |
| --- | --- | --- | --- | --- | --- | --- |
| 11 | `Job` | 32 | 4 | 60 | 10 | exact |
| 15 | `Job` | 32 | 6 | 90 | 16 | exact |
| 16 | `Job`, after all fixes | 32 | 4 | 50 | 10 | exact |
| 13 | `Job` | 1.9 | 6 | 45 | 6 | ranks equal; checkpoints right |
| 12 | `Job` | 2, on time | 4 | 50 | 8 | ranks equal; checkpoints load |
| 14 | `Job` | 0.7, split | 6 | 60 | 9 | ranks equal; checkpoints load |
| 23 | `Session` | 32 | 4 | 48 | 8 | exact |
| 22 | Accelerate | 32 | 4 | 72 | 5 | exact |
| 21 | FSDP2 | 32 | 4 | 49 of 72 | 4 | **did not end**; checkpoints right |
| 21 | FSDP2, with the launcher changed | 32 | 4 | 72 | 4 | exact |

In the first FSDP2 run, rank 3 alone got SIGTERM. The job saved step 49, and the others then waited for that rank until the run's time was up. The launcher had waited for all to exit, whereas
torchrun ends the rest, and the second run's did so too. Nobody else has checked that change. A sharded job cannot take a rank back, so it could exit there instead.

The comparison failed for every streaming checkpoint but the last, because it was the wrong one: pods settle before a save, and the script sees the agreed weights. In run 14 each lay within
0.0013 of the next step's agreed weights, at a rate of 0.008, which fits a split landing.

## Habits of scripts

Each of 34 habits ran for 8 steps beside plain PyTorch: holding, swapping or writing `.data`, `.grad` and optimizer state, `deepcopy`, averages, `torch.save`, `half()`, `share_memory()` and forks. A control
that must differ always did.

| run | habits | differed |
| --- | --- | --- |
| 32 bits, 4.3M values | about 3, before its time was up | 0 |
| 32 bits, 0.4M values with sharding forced | 30 | 5, from the first two finds |
| the same, streamed at 8 bits with a third worker alone | 30 | 10: those 5, 3 from the third find, and 2 more |
| 32 bits, 0.4M values, after the first fix | 34 | 0 |
| 32 bits, 4.3M values, after both | 34 | 0 |
| streamed, 0.4M values, after both | 34 | the same 2 |

Those two round the weights to bfloat16, or mask them at a threshold. Either would magnify streaming's own rounding, so they were not pursued.

## The audit

Neither run passed. Both were starved, and made under 700 rounds.

| seed | faults | breaches |
| --- | --- | --- |
| 5101 | 204 | 2 of `no_harm_by_default`, and 2 of `every_job_finishes` |
| 5102 | 207 | 1 of `every_job_finishes` |

- The judge first ended on 5101 with `KeyError: 1.9`, which the trunk had fixed meanwhile. The newer judge no longer takes 1.9 for a safe rung, and that gives the first two breaches.
- In 5101, `fragile` was still at 8 bits when its time was up. From then on its script stopped each launch after two steps whose loss was NaN, and the job rightly refused to save them.
- **In 5102 the judge was wrong.** `late` settled after step 2, was killed unsaved, and then ended at step 2 with the very same weights. `streams._how_it_follows` sees the *earlier* launch's
  step 3 begin from them, and calls them agreed. They are 0.067 from the right mean, where a settling may leave 0.176. It now heeds only steps that came later (`tests/test_audit.py`).
- The spoiled record was not caught for `within_grant` in either run, for `bad_settings_stay_ruled_out` and `within_fleet_cap` in 5101, or for `pins_are_obeyed` in 5102. Hardly any job reached its grant,
  so **these runs say nothing of promise 5.**

The audited models are so small that only a quick machine fills a grant. On one core, the three pods' hosts also took 134 s to start, where the plan allows 50. A thirteenth job, `heavy`, now sends 0.6 MB a step. On one core, with
only `exact` beside it, five faults and a longer start, it reached 0.84 of what a window allows, and `exact` 0.26. The spoiled record was then caught. The check of streamed jobs' rates still needs a machine of about eight cores.

## Not tried

Real power cuts, objects over 5 MB in the store's own runs, drains under a training job or a cut network, several machines, and a resume on another mesh.

## A second check

Another model, which had also written none of it, struck real training jobs. All runs are live, on two cores of an overloaded machine. They began at `240f2bad`, and those marked "after" ran at
`726f16e7` or later. No acknowledged checkpoint was lost, wrong or gone back past.

| what was found | fixed by | after |
| --- | --- | --- |
| A killed rank whose dataset, sampler or collate function had a state **read its data again,** silently, from the epoch's second batch. So did a loader with a state, if killed in an epoch's first step | `2f412a87` | an FSDP2 job had an unbroken run's batches and weights |
| A relaunch whose unacknowledged step lost its pod during the restore waited for that pod, for all of the 300 s that it was given | `3099914d` | it fails, and the next launch goes back |
| A step that had crossed was not acknowledged if its relaunch had died unheard | `8278822c` | acknowledged 28 s after the signal |
| Deleted snapshots went on crossing, so the third of three signals was acknowledged after 162 s | `3099914d` | not measured alike |
| A job ended with the latest weights, and not the judged average, if the script cut its rate as it reported the target. BatchNorm's statistics moved in any case: 0.689 was judged, and 0.701 exported | `35c11393` | equal |
| A kill in an epoch's last step changes the shuffle of later epochs | fixed | see [the last draw](#the-last-draw) |

### The store under real jobs

Jobs of 34 MB saved every 6 s to three nodes in each of two pods. A node, or all of a pod's, was killed, paused, wiped or rolled back during an upload, a restore or a drain. Each launch scaled its
gradient differently, so a checkpoint of a path that the job had left would not match. Every export was compared with a hash of the script's weights at that step. Newly acknowledged checkpoints were looked for
on both pods' disks, where no fault had just struck.

| the job is in | faults | in an upload, restore, drain | acknowledged | looked for on disk | exports | breaches |
| --- | --- | --- | --- | --- | --- | --- |
| two pods | 22 | 14, 6, 2 | 54 | 13 | 27 | 0 |
| one pod (after) | 12 | 5, 5, 2 | 29 | 8 | 17 | 0 |

The exports include all 13 that were kept at the two ends. As controls, the step before never matched, and removing the last checkpoint's files tripped the checks of disks and of reading.
The check that no step is done again behind an acknowledged one had no control.

A job of 42 MB was also signalled over a slow spine, with six kinds of fault. Those were a failover during the crossing; three signals and a wiped node; the pod killed during the relaunch's restore; the pod wiped, with a failover;
a failover at the signal, and the pod paused; and the relaunch killed. The first run, at 12 Mb/s, gave the three finds above. Its check of disks matched no file name, and so was void. The second (after), at 30 Mb/s,
had no breach in 7 such checks and 5 exports.

Some saves crossed in 3 s, far above `store_cap`. A worker whose node's copy crawls may send to the other pod itself, within its grant, which here was 100 Gb/s. That is the likely cause, from reading the code.

### Growth

Up to four workers joined, were given back or were killed at random, and half of the changes had another kill just after. Gradients were exact in any order, so each step could be compared with plain PyTorch's to the bit.
A control with one wrong sample differed from there on.

| way in | data | always there | changes | steps | result |
| --- | --- | --- | --- | --- | --- |
| `Job` | `DistributedSampler` | 2 | 36 | 360 | equal |
| `Session` (after) | dealt, with a generator of its own | 1 | 38 | 360 | **equal only to step 162.** The six epochs around that had each sample once |

### The last draw

PyTorch's `RandomSampler` draws once more as it ends. When an epoch's last step is aborted, `Batches._go_on` puts the generators back, and `Tape` repeats the draws of every read but that ending one. The next epoch is then
another fair shuffle. It needs no growth: `tests/pytorch/test_shuffle_after_a_kill.py` shows it with two workers. The tape now repeats that draw too.

### Averages, habits and the coder

- **Averaged weights.** 25 cases had signals, kills and switches around the report of the target, with BatchNorm, bf16, shared weights or writes. In each, the export equalled the script's last model, and a relaunch gave that back.
  A job whose script has written to its weights shows no average, and so ends one step after the judged weights, as under a sum.
- **Habits.** Twelve runs went through a signal, a kill and two resumes, and equalled plain PyTorch to the bit at each step. They reseeded, replaced `.data`, buffers and modules, kept `.grad`, or froze a layer within a step.
  Lasting freezes, thaws and a persistent buffer that a resumed model lacks ended in errors. A thaw inside a step's body first had that one step applied wrongly. A buffer that is added midway and is not persistent
  stayed local, and so differed. After `np.random.set_bit_generator` in mid-run, a resume failed with NumPy's own error. The
  [thaw](bugs/a-thaw-inside-a-step-was-applied.md), the [buffer](bugs/a-late-buffer-stayed-local.md) and the [generator](bugs/another-bit-generator-broke-a-resume.md) have since been fixed.
- **The cautious coder,** while it was the default. Four workers on a 10 Mb/s link took 220 steps through 19 kills and signals. Ranks never differed, and the export was their last step. Nothing spoiled that comparison as a control.

Several clusters did not start within 60 s, while others started or ran on the same two cores. Power cuts, cut networks and a streaming job under store faults were not tried.

## A third check

Again somebody who had written none of it tried the native steps, streamed factors, shared restores and hand-overs. The runs followed the trunk from `714669fe` to `adcd2852`, on four cores of an
overloaded machine, with throwaway scripts. No fault gave wrong weights. A `Session`'s sharded step failed in three ways with no fault, and each case was run again after its fix.

| habit | before | fixed by | after |
| --- | --- | --- | --- |
| a `.grad` or a moment becomes another view at the same address, as by `.t()` or `expand` | wrong weights, with no error | `51c639d9` | equal to PyTorch |
| a frozen or late-added parameter gets a gradient by hand, and the block ends with `zero_grad` | it never moved | `fc2fac76` | equal |
| one rank alone adds a step hook in mid-run, or passes a closure | the job hung | `fc2fac76` | equal |

Two promises of streaming did not hold as they were written. Neither was tried on an earlier build.

- A cut left two pods a step apart, and both were then pre-empted. Each stashed its own step, so the next launch went back to the last checkpoint. That was one of three such trials.
- The weights do not hold each sample within rounding, probably as a settling drops what it leaves. With SGD on a linear loss at 0.25 bits and no fault, matrices ended 0.3 to 0.4 of one step from plain PyTorch's
  after 82 steps. A vector of 96 values with small gradients ended 3.2 steps away. With two pre-emptions those were 0.5 to 0.9 and 6.5, and with other faults 0.4 to 1.1 and 6.5 to 12.
  So this comparison could miss one piece that landed twice.

### Steps

About 28,000 native steps with random options and extreme values were compared with PyTorch's. The differences that were read were a zero's sign at an integer rate of 0, and a missing NaN at a decay of 1e-50.

Another 58 live runs each drew an optimizer, up to seven habits, a SIGTERM and a SIGKILL. In 53, every step's weights and state equalled stock PyTorch's. Two met the first find, and two were refused for freezing a layer.
One differed after a resume. It gave fused SGD a transposed gradient, whose strides that stock kernel may ignore; this was not followed up.
In 24 runs with clipping and NaN batches, summed, coded or streamed, the native step changed no bit.

### Faults

Four workers trained in two pods, and each machine had its own network namespace. **Exact** is as above, but with no average. A reference that was one step off never matched.

| setting | faults | steps | result |
| --- | --- | --- | --- |
| 32, `Session` | 23 kills, pauses, cuts and relaunches | 283 | exact; no step given up |
| 32, `Job`, 9M values | 17, of which 13 were aimed at a restore, 2 of them at a store node | 106 | exact; no step given up |
| 32, `Job` | 24 hand-overs to other machines, 16 with a cut, pause or kill | 721 | exact; no step given up |
| 32, `Job` | 5 spells at 2 to 8 Mbit/s, with room for up to 3 s of queue | 159 | exact; nobody was set aside |
| 0.7, split or late, mostly as blocks | 59, with whole pods lost | 526 | ranks equal; it went back 11 times, 10 of them as the manual says |
| 0.25, as factors, in four runs | 39 | 690 | ranks equal; no step given up |

A script that writes to its weights gave up its steps since the last checkpoint when the other of two workers was killed just afterwards. A relaunch on the same machine fails with
`already runs on this machine` while the earlier rank 0 is still saving. Both say why.

### Factors

In 396 random cases with odd shapes, masks, and huge or non-finite values, pods agreed to the bit, with numpy's kernels in one and native ones in the others. In 14, a step took over 1.3 times its bits
after the weights had stopped moving. Of 507,000 damaged payloads, 365,000 were refused with nothing changed, and the rest landed without a crash.
A streaming job that 0.4.0 had stashed resumed at its step and finished. A streaming checkpoint in 0.4.0's store was not tried, nor was random packet loss.
