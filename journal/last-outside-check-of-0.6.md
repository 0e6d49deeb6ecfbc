# The last outside check of 0.6

A model that wrote none of the product listed what is promised, and saw which of it the audit judges. It closed the gaps that mattered most, and then fixed the seeds below, before the code was frozen.

**No run gave a wrong sum, mixed a round, reverted a configuration, or lost a ledger entry or an acknowledged checkpoint.** The audit passed on one machine, and `switches.py` at 256 workers.
The audit **failed** on ten machines, and so did the wide job, though its 256 workers ended alike. The explorer breaks a check in about one schedule of 300, and some of those do steps again. [The results](#the-results) have each run.

## What is promised, and what judges it

Names in code font are the audit's checks, unless they are benchmarks. Each has spoiled copies of the record that it must catch.

| source | promise | judged by |
| --- | --- | --- |
| the project's aims; [promise 1](../docs/promises.md) | one version in each round, or the round is redone | `one_configuration_a_round`, `one_model_between_steps`; at 256 workers, `switches.py` and `large_switches.py` |
| promise 2 | saved first, and never reverted or skipped | `saved_settings_only`, `no_version_skipped`, `nothing_saved_is_lost` |
| promise 3 | delayed, never guessed; one side of a partition counts | `trains_on_without_controller`, `one_side_goes_on` |
| promise 4 | never behind an acknowledged checkpoint; a signal saves the last step | `restarts_from_newest`, `checkpoints_can_be_read`, `no_step_done_again` |
| promise 5 | within the grant, and grants within the cap | `within_grant`, `within_fleet_cap`, by the kernel's counts |
| promise 6 | no setting that can hurt without a word or evidence | `no_harm_by_default`. Its limits on loss and time are measured elsewhere |
| the project's aims | a failover keeps what was learned | `bad_settings_stay_ruled_out`, for settings that diverged only |
| the project's aims | controllers do not herd | nothing here |
| [the contract](../docs/contract.md) | exact sums, each sample once, all workers alike, and `state` kept | `right_sum`, `left_out_values_arrive`, `each_sample_once`, `rank_state_is_exact`, `every_job_finishes` |
| [twins, mirroring](../docs/mirroring.md) and [rest](../docs/workers.md#pods-that-rest) | an exact step with no gradient on the spine; a wrong prediction is never used | `right_sum`, with twins that err on purpose; `pods_repeat_the_batch`; `no_gradient_crosses` |
| [streaming](../docs/streaming.md) | one agreed model; no work dropped; the average follows | `pods_count_each_sample_once`, `pods_stay_close`, `pods_keep_their_work`, `averages_follow` |
| [the store](../docs/store.md) and [the cluster](../docs/cluster.md#losing-nodes) | all may lose power, and one at a time its disk | promises 2 and 4 under wipes, old disks, full disks and power cuts; `nodes_stay_up` |
| [the runbook](../docs/runbook.md) | orders hold; a revoked ticket stops | `commands_hold`, `pins_are_obeyed`, `revoked_ticket_stops` |

The audit trains one linear model under plain SGD, through `Job`, on up to four workers. So it does not judge an optimizer's state, random numbers, loader processes, what a twin may touch, the trainers, FSDP2, resizing, backups or upgrades.
It excuses an unacknowledged step whose holders all lost power, and so does not answer for stashes. `large_switches.py` adds AdamW, and `cotune terms`.

## The gaps that were closed

| gap | change |
| --- | --- |
| No job rested | `rested` is pinned to, and a spoiler leaves out the resting pod's batch |
| The tuned jobs forbade twins, all but one that needs all of its ranks | `plain` has no option that bears on its steps |
| No job went into or out of twins, mirroring or rest by order | `restless` and `roving` are pinned anew every 5 s, among all kinds |
| Right sums do not show that a prediction was used, or a sum packed | `no_gradient_crosses` reads the kernel's counts, and the report counts silent and packed stretches of ten rounds |
| `large_switches.py` knew three kinds | It also twins, rests and codes, and fails unless predictions were used |

No existing check, limit or fault was changed. But 21 jobs now share the cap and the faults that 17 did.

## The questions for separate machines

1. **Do acknowledged checkpoints and the ledger survive real power cuts, under every kind of step?** A killed process keeps its page cache, so one machine cannot tell. The audit's last such run was of 0.5.0. It has ten hosts, so ten small machines are the fewest that serve.
2. **Does one job of 256 real workers go through all kinds, twins included, under faults, and end with equal weights?** The last such run had no twins or rest. With twins it has 512 PyTorch processes, which one machine of 32 cores and 125 GiB cannot hold.
3. **Does any of 1,000 switches mix a round at 256 workers?** That needs only one machine, but more cores than were free: on three, the workers did not even gather.

## The runs, as fixed beforehand

Each is made once, on the frozen code.

| run | seed | faults |
| --- | --- | --- |
| the audit on ten machines, 300 s | 6951 | its own. Power is cut for 3 s to one controller at 53 s, all stores at 88 s, all controllers at 108 s, one pod at 128 s, all nine at 218 s, and all stores at 280 s. Clocks begin up to three days apart |
| the audit on one machine, 300 s | 6952 | its own |
| `switches.py` at 256 workers, on one machine of 16 cores: as it is, with `--twins`, and with `--mirrors` | its own | 1,000 switches and 10 failovers; then 300 and 3 each |
| `large_switches.py --workers 16 --millions 4 --turn 8 --pass-s 0.5 --every 20 --kill 11 108`, on 16 machines | none | one machine loses power after step 13, one is paused for 15 s after step 37, a host of the controller and the store loses power after step 53, and a machine of rank 0's pod after step 77 |
| the explorer, 400 schedules in each of 12 modes | from 6950000, and 1000 later for each mode | its own |

## The results

All are of `326f6b29`. No run was repeated, and no judge was changed afterwards. Nobody else has checked our readings of the breaches. The separate machines were virtual ones, and cost 19.4 core-hours in all.

### The audit

Both runs are live training. In both, all 29 checks caught every spoiled record.

| | ten machines, seed 6951 | 24 cores of one, seed 6952 |
| --- | --- | --- |
| result | **failed,** with 7 breaches | passed |
| faults | 203, and six power cuts | 223 |
| rounds | 14,198 | 16,695 |
| twinned; mirrored; rested | 2,302; 1,959; 2,381 | 3,197; 3,159; 3,140 |
| streamed; coded; at 16 bits | 2,115; 312; 1,262 | 3,103; 287; 1,569 |
| stretches of ten that were packed, of those at 16 bits | 77 of 77 | 95 of 96 |
| twinned stretches that sent no gradient | 174 of 225 | 260 of 314 |
| changes of kind | 55 | 57 |
| exports that were right | all 137 | all 121 |
| steps done again, nearly all as their holders were lost | 2,046 | 791 |

So the answer to the first question is yes. The seven breaches have three causes:

1. **Two twinned steps were each done again.** One pod had applied the step, and a cut began before the other had. That is [a stated limit](bugs/one-pod-can-apply-a-last-step-alone.md), for which the judge has no excuse. Both sums were right.
2. **The judge is wrong about two second sides.** In `coded` and `restless`, one pod was a quorum during a split, trained on, and then lost power. The other pod went on from its own step, 20 and 36 s later. `one_side_goes_on` allows that after kills, but does not know of power cuts.
3. **`wide` passed its grant by up to 7%,** in three overlapping windows of 1.3 s, as a cut of another pod began. The excess was 5.9 kB, and we take it for retransmissions, which the promise counts. Packets there had up to 60,000 bytes. The promise's check allows four packets, and the audit none.

### 256 workers

| `switches.py`, live with a toy trainer | switches | failovers | steps | seconds | result |
| --- | --- | --- | --- | --- | --- |
| as it is | 1,000 | 10 | 3,591 | 240 | clean |
| `--twins` | 300 | 3 | 1,201, of which 550 twinned and 35 missed | 97 | clean |
| `--mirrors` | 300 | 3 | 870, with 8 mismatches | 52 | clean |

`large_switches.py` is live training. Each of its 16 machines had four cores and 16 GiB. **It failed, as the job never coded.**
It summed, twinned, mirrored, rested and streamed through all five faults, and all 256 workers ended with one hash. The history's check compared 45,168 rounds of workers, with 3,840 predictions, and found no violation.
The weights were within 0.16% of plain PyTorch's until the job streamed, and 1.05% at the end.

By step 118, the job ended its twins for lack of memory. One machine's workers had been killed, and were coming back. That holds for the whole launch, and **it also barred mirroring,** which needs no twin, as both share one reason to refuse.
So `cotune terms mirror=true` was saved but opened nothing, the 17th pin of 24 was refused until the job ended, and the job streamed on. The second question is thus answered for five kinds, but not for coded sums, or from streaming to mirroring or rest.

### The explorer

These are simulated. Run one again with `python benchmarks/explore.py --schedules 1 --first SEED` and its mode.

The modes were, in order of seeds: none, `--twins`, `--mirrors`, `--rests`, `--mirrors --outages`, `--outages`, `--rank-state`, `--twins --rank-state`, `--machines`, `--grows`, `--patient` and `--no-snapshots`.
Of the 4,800 schedules, **16 failed,** none of them first by a wrong result. We traced only the assertion.

| breach | seeds |
| --- | --- |
| a rank did steps again | 6955021 `--outages`, five steps; 6957092 `--twins --rank-state`, one |
| a generation began behind a rank that was in reach | 6960069 and 6960143 `--patient` |
| a step was only stashed | 6954325 `--mirrors --outages`; 6955040 `--outages`; 6956293 and 6956369 `--rank-state`; 6959038 `--grows`; 6960043, 6960053 and 6960347 `--patient` |
| **an assertion failed the job:** in `Member._begin`, the order to start was not of the roll call that the worker had last answered | 6961172 `--no-snapshots` |
| a launch was told that a later one had begun, which the judge did not allow | 6961162 `--no-snapshots` |
| ranks failed, as others had been out of reach for 60 s | 6957273 `--twins --rank-state` |
| the job's end was not recorded in time | 6954144 `--mirrors --outages` |

Before the freeze, the same twelve modes ran 400 schedules each on `e8ec4c6f`, in blocks of 100 from seed 6910000. By our mistake the last eight blocks reached into the seeds above, though in other modes. Of those 4,800, **22 failed:**

| breach | seeds |
| --- | --- |
| a generation began behind a rank that was in reach | 6922018 `--twins`; 6931077 `--mirrors`; 6923098 `--mirrors --outages` |
| a pod that trained alone was not awaited, though a later generation carried its step | 6935082 `--mirrors --outages` |
| a rank left with its step unsaved | 6925021, where the others' stash had it; 6942076 `--no-snapshots` |
| a step was only stashed | 6910073 `--twins`; 6913036; 6928009 `--grows`; 6929048, 6941024 and 6941043 `--patient`; 6932051 `--outages`; 6942070 `--no-snapshots`; 6947011 `--mirrors --outages` |
| a launch was told that a later one had begun, which the judge did not allow | 6920024 and 6920031 `--outages`; 6957073 `--rank-state` |
| ranks failed, as others had been out of reach for 60 s | 6938032 `--twins --rank-state`; 6916017 `--grows`, which was then fixed |
| a job with crawling workers did not end in time | 6931036 and 6931045 `--mirrors` |

## Rehearsals

These came before the freeze, on three cores of a busy machine. Their power cuts were only kills.

| run | result |
| --- | --- |
| the audit with five jobs, seed 6901 | No verdict, as most spoilers need the other jobs. No breach in 418 rounds |
| with three jobs and a third of the faults, seed 6902 | **One breach** in 3,025 rounds, of `no_version_skipped`. `restless` then had a `tolerance`, which came to forbid a pending streamed version, and that ran for one empty round. Promise 2 allows this, and the judge [has no excuse for it](tracing-the-audit.md). We gave it none, and took the `tolerance` from the two new jobs, whose pins need none |
| with four jobs and a third of the faults, seed 6903 | No verdict. No breach in 4,010 rounds and 48 changes of kind |
| `large_switches.py` with four workers | Passed, 16% from plain PyTorch at the end. A second model then saw that the limit of 25% had grown looser, as fewer of the turns stream. It is now 15%, which so few workers would fail |
| `switches.py` at 256 workers, three times | **Two never began a step** in the 90 s that it allows, and nor did one of 0.5.1. With 85 workers on a core and a control interval of 50 ms, their connections timed out and were tried again. The third took 150 s to gather, and then made 40 switches cleanly |

Most of that 16% came just after the pods went back to one model. The next exact step was 40% off plain PyTorch's, and that fell by a tenth in each step. That fits the design: every pod then takes one pod's optimizer, whose first moment lacks the others' last gradients. The manual does not say so.

## With the tolerance put back

Taking the `tolerance` from two jobs after the rehearsal's breach changed a workload that had failed, which we should not have done. So another model put it back in `restless` and `roving`, and ran the audit once more on 326f6b29, on one machine at seed 6952.
**It failed,** with three breaches in 19,582 rounds and 222 faults. All sums and all 140 exports were right. The plan now has those tolerances again, so the earlier pass is of a weaker audit.

| check | breach |
| --- | --- |
| `no_version_skipped` | As in the rehearsal: in `restless`, a streamed generation that had only an empty round was replaced by a twinned one at the same step |
| `averages_follow` | `far` was stopping, and a pin made its last step its first streamed one. The average that it then showed and ended with was the weights of the step before, and had not moved |
| `no_step_done_again` | `wide` did four steps again, up to step 41, for no reason that the judge knows. We did not trace it |
