# Checks that changed in 0.6

A fault test that fails must lead to a fix of the system, or to a test that is as strict. A model that wrote none of these changes reviewed them against 0.5.1.

| check | as strict as before? |
| --- | --- |
| the audit's `no_version_skipped` | It had lost one catch, which is restored. It is otherwise stricter, but for the history that it wrongly failed |
| how long the audit's nodes serve | Yes for every promise. It no longer bounds the last exports' total time by accident |
| the explorer's seed 20 | It was not: a schedule that passed had become an expected failure. Its bugs are fixed, and it is back among the passing ones |
| its seeds 8812 and 7301355 | Stricter, but they no longer show their bugs, which are not fixed |
| the tests of retention | Yes, for the new rule |
| the tests of presumed ends | They were not: one deleted test hid a hang. Both are mended |

## `no_version_skipped`

Four live records have 309 replaced versions. Each version was spoiled in each way below, and [both judges](tracing-the-audit.md) were asked. The old one already fails one version unspoiled: the redone step that the change is for.

| spoiled so that | old judge | as changed | now |
| --- | --- | --- | --- |
| its first step was aborted, or ran at other bits or another landing, or the next number is skipped | 308 each | 309 each | the same |
| it ran at twice the batch | 307 | 308 | the same |
| it ran at the setting before, or only at the batch before (most versions change neither) | 98 and 35 | 100 and 38 | the same |
| it ran before it was saved, or after it was replaced | 0 each | 309 each | the same |
| **its last entry names another setting than the one that ran** | 308 | **100** | 309 |

The changed judge compared a step with the entry that began it, and no longer with the version's last entry. A version that a restart carried over with another setting could thus be replaced without having run.
Only entries with the last one's setting now count. No spoiled record is caught by the old judge alone.

One excuse is wider, and rightly so. A step that is redone with its old batch now counts for a version that a later generation carries over. It always counted where none did, and the promise is the same in both cases.

## The nodes' lifetimes

They serve for 690 s after the jobs' end, where it was 180 s. No fault, seed or workload moved, the jobs still get 90 s to end, and every export must still succeed within the command's own waits. A node's crash is watched for longer.
The old limit also failed a run whose exports took over 90 to 180 s in all. Nothing promises that, and exports that became several times slower would now pass.

## The explorer's seeds

Faults and the network draw from one generator, so one more message changes which rank a later fault hits. To tell that from a regression, each fault's draws were recorded, and replayed on both builds under 30 other draws of the network.

| faults of | fail on 0.5.1 | fail now |
| --- | --- | --- |
| seed 20, as it now draws them | 4 of 30 | 4 of 30 |
| seed 20, as 0.5.1 drew them | 1 | 2 |
| seed 8812, as 0.5.1 drew them | 1 | 0 |
| seed 7301355, as 0.5.1 drew them | 0 | 1 |

So [the claim](goodbyes.md) holds: these are old, rare bugs, and the draws moved. But the rule asks for a fix, and seed 20 got an expected failure. That accepts only a step that was stashed in place of saved, and fails on any other breach.
The first reading blamed the wait of 7 s for a cut-off pod to hold back, and found no fix that keeps the fifth promise. That was wrong: no pod was cut off. A new lead took five extra ranks that were not in the last generation for silent senders.
It now counts only that generation's ranks. The seed still failed with that alone, as a new rank 0 had also waited 3 s for those extra ranks to find it. The heirs now tell it which ones were absent, and the save is asked for 2.6 s sooner.
The passing range had also shrunk to 51 schedules. It now takes in the next seed, 52, which passed at its first run. The two seeds that now pass prove no fix, and other seeds still show both bugs.

## Busy scripts with no snapshot

A second model read the changes to the explorer's model. Its evaluations are no longer interrupted, which is the contract. Its hangs now also hold up `resume`, which is stricter. The one loss was that every busy script had a snapshot.
With `--no-snapshots` none has. The judge then allows what [the manual](../docs/workers.md#signals) does, and only as a grace runs out:

| within a save's time of the grace's end, these were busy | a rank that is free | one that is still busy |
| --- | --- | --- |
| all ranks, all of a streaming pod's, or any of a job with `state` | must leave a stash | may lose its steps |
| any others | must see the step saved | the same |

Of 180 schedules with hangs, evaluations, firewalls and signals, 27 break the judge for scripts with snapshots, and two broke this one. Those two fail with snapshots too. [Seed 12](bugs/pods-can-stash-different-steps.md) is fixed. In seed 35, both with `state`, one put takes 12 s and a cut follows, which leaves only a stash.
The judge catches a save that never leaves a busy rank out. The model still has no script that has left its loop, and no trainer.

A third model found that this allowance also applied to scripts that do mark their steps, in 1 of 40 schedules, where the job had dropped a busy script's snapshot. It could thus have hidden such a bug. It now needs `--no-snapshots`.

## The controller's tests

Eleven faults were planted, one at a time, and seven of the controller's test files were run.

| planted | caught |
| --- | --- |
| a launch with no step is a new end; one with steps is none; a failure closes a job; any cancel does; a job stays closed through a restore | all five |
| a closed connection is a goodbye; a dead lead's gateways are not waited for; a presumed end stops a lead; one look at the store gives up a step | all four |
| a lead that has finished takes a presumed end for its own | no |
| a lead closes its connection with no goodbye | no: the tests say it for the lead |

The deleted test of the first miss would have failed. A job that finished behind a cut, and that an operator released, waited for ever with its last checkpoint unacknowledged. That is fixed, and each miss now has a test.

The other changed expectations follow the documented rules: they keep jobs that were deleted before, or say goodbye where a kill stood for an exit. A killed job's neighbour now gets 50 of a cap of 100, where it got all.
That is [a chosen cost](goodbyes.md), but no test showed that it compounds. Each kill with a relaunch on other machines halves the rate again: 4.8, 2.5, 1.25 and 0.58 steps a second in live training under a cap. Later jobs on the killed launch's machines now free its half.

## The other changes

Their authors listed these, and only the first had a second reader. Tests that went with their code are not listed.

| check | change |
| --- | --- |
| Hugging Face's hooks against stock's | after a signal, the last step's hooks must come again, and their first coming is not compared. The contract has narrowed so |
| `test_kept_steps`, `test_session`, and `writing_after_a_save` in `test_aborted_writes` | a second reader found no leave for their new `step_done()` calls and shorter sleeps, as the manual's loop must lose no step. All four scripts are as in 0.5.1 again, and pass |
| the drawing scripts of `test_aborted_writes`; what follows `step_done()` | the contract lets them be ported. `test_busy_scripts` now shows that unported ones are [refused](saving-at-boundaries.md#work-that-a-save-lacks), and its expected failure passes. **Weaker:** under Accelerate, unported draws get only a warning |
| `test_returning_handlers` | it required a save to settle the pods under a running script, which the contract forbids. It still requires the unswapped run's weights, and that no pod's progress is dropped |
| `test_ways_out` | the lead that fails just after its commit is back as a second case. Its step is not whole, so the other rank trains to the end, and no step is lost. The swap's test asks what the deleted save in a handler asked |
| `test_sharded_trainers` | as strict: it reads the snapshot, which is now what a save holds |
| the explorer | every evaluating or hung model had been given a snapshot. [Scripts with none](#busy-scripts-with-no-snapshot) are explored again. Also, one mutant's seed went from 0 to 83. Seeds 7301006 and 7301801 now pass, perhaps only by timing |
| Accelerate's tests | every script calls `resume()`. Seven expected failures went with the catching up |
| schedules | resizes pass `fitted_schedule`. "Another function is refused" became "one that gives another rate for the last step" |
| a stiff model under a pin | **weaker:** the expected failure is no longer strict, as it stands at 1.0102 for a limit of 1.01. It has since passed at that limit, and is an ordinary test |
| documented memory; shared factors | **weaker:** both turn a pin's opening bits off. With them, memory is 13.1 copies for that test's 12.6 |
| the matched rate | two expected failures pass. Adamax is given 20%, and the others 10% |
| an unknown optimizer under a tolerance | it must now sum, where it had to take more bits. The test of Muon's factors lifts that bar, and asserts what it did |
| `curves.json` | the streamed curve is new. The summed ones are unchanged |
| `explain` | the terms that it must state are those that were given |

## A second reading of the later changes

A model that wrote none of these read them. The repairs that it made have had no further reader.

| change | verdict |
| --- | --- |
| promise 3: a cut-off job keeps less than half beside silent launches | **It narrowed the brief, and [is undone](goodbyes.md).** The test of the cap stays, and now also requires the half. Its demand that 39% of the cap be left went with the feature, as did two tests |
| promise 5: a generation also proves a cut | Not narrower. 0.5.1 already booked a new generation at its own grant. By reading, no upload is sent between two generations |
| a job trains on through a store's refusals | A gain, but a fixed hour kept two earlier bugs' scripts from ending. The limit is now three saves, and at least a minute. That is the 30 minutes which an absent store gets by default, though it was chosen with those scripts in view. Both pass unedited, and the tests patch no constant |
| the cached etcd's expected failure | Its successor is **weaker:** replicas of one machine may serve on any address, and the warning has gone |
| the savings' baseline | As strict for dense gradients. For sparse ones it now counts zeros that the job would never have sent, as its label says. No paired run checks that case |
| the range of advice | Its tests went with it. The bound by computing still has a test. **Weaker:** the benchmark now asks only for some gain. Advice that 0.5.1 stored had been dropped, and is shown again |
| the lead that fails after its commit | Right. The survivor finishes, so no step is lost, and the case of a whole step asks what it did |
| a stop becomes a pause at its last save; late draws and unhashed buffers are refused | Allowed: each is loud, loses nothing, and has an upgrade step |
| Accelerate's `epoch_changes` and `after_break`; Lightning's lists that begin empty | Allowed by the same rule. The ported scripts are compared with stock as before |
| a LoRA export is loaded by `from_pretrained` | As strict, but it missed [adapters that came out wrong](terms-and-exports.md). A script that loads the old way with `strict=False` gets no error |
| the smaller soak | Not comparable with the old one, and its one long run failed its own verdict |

It also ran the [stock scripts](bugs-or-limits.md#what-stock-does) again, with the same results. Both of Accelerate's entries are limits, and so are Lightning's empty lists.
But a hook that raises on such a list at every relaunch **stays a bug**, as stock leaves that hook out and goes on.
A changed `lr` with an old checkpoint is a limit: stock's `LambdaLR` and `MultiplicativeLR` both followed a changed function in silence.

## Mirrored and rested steps

A model that wrote none of these read them. The repairs that it made have had no further reader.

| change | verdict |
| --- | --- |
| a version counted as run once the lead's pod had committed under it | **It narrowed the brief, and is undone.** Further versions were saved before another pod had run the last, so that pod skipped them if the lead's was lost. Nor had it proved a cut in its rate. The lead now reports a version once all pods have voted under it. No step waits for that |
| a signal during a cut left the lead's last steps only in a stash | **It narrowed the manual, and is fixed.** The side that holds later steps may now save them after the other side's save. Of 240 simulated cuts with a signal, 40 left only a stash, 8 of them in summed steps. None does now |
| up to 16 more steps are done again | **Weaker, and kept.** The brief asks only for the acknowledged checkpoint, and only a job that asks to mirror is affected. To keep those steps, each loss of the lead's pod would have to cost a wait of 120 s |
| the explorer's allowance for those | It was too wide, as it also excused a pod that the controller could hear, and took its bound from the code that it judges. Neither is so now |
| the audit's allowance for those | It was too wide, as it excused any pod that ran by itself at a mirrored setting. Another pod must now have mirrored it in the same generation |
| the audit tells streaming by the landing's name | **It had gained an excuse:** a job that mirrored or rested unasked passed `no_harm_by_default`. That is a breach again, and has a spoiler |
| the audit's `one_side_goes_on` | It took a pod that only lagged for a second side. A mirrored step now dates from when the lead's pod began it, and a new spoiler shows that a true second side is still caught. It has no allowance for the 16 steps, so **the audit can fail on that limit** |
| three spoilers that were not caught | Each needed one named job to switch or to sum coarsely. They now edit every job that did |
| seed 123 has 900 s in place of 600 | **A limit was raised for a failing seed.** One lane has all 14 places, which a random policy keeps and a tuner would leave. Seed 2705 is alike. The campaigns keep 600 s |
| `_two_sides`, for ranks that rested | No wider than the manual: it holds only once every rank that computed is dead. Four seeds still fail it, and stay [a known bug](rest.md#what-the-explorer-still-finds). Waiting for a pod that still reports did not cure 2535, and was removed |
| `_evictions`, for ranks that rested | As strict. The later step of the ranks that stayed awake is judged in its place |
| a busy script's snapshot, herding's moves, the switches' count, the replay's check vector | As strict, or stricter |

**Eight of the explorer's 1,500 schedules** with `--mirrors` from seed 2000 still fail, where nine did. Four of them have one pod, and so mirror nothing. Six leave a step only in a stash, after several faults within a grace or a very slow upload.
In 2769 a paused lead woke and began a generation behind the others, and the next one had their steps. That is fixed: a lead that hears of another's generation now waits a second before it overrules it. The last is 2705. Those of 0.5.1 failed in [like ways](the-explorers-excuses.md#from-seed-7300000).

The audit was also run with eight other jobs, for 150 s on five busy cores. They mirrored on even and uneven pods, with `state`, with one pod's sums rarely or always off, rested, or switched between all kinds.
Seed 7101, before these repairs, had 4,289 rounds and 90 faults. Seed 7102, after them, had 1,542 and 85. Neither had a mixed round, a wrong sum, an unsaved setting, a wrong checkpoint or a rate over its grant, though no grant was nearly used up.
Both failed the judge. Each had an empty round at the end of mirroring, which the judge knows only after a divergence, and a pod that lagged. The second also did one summed step again, and 11 that a cut-off lead's pod had taken alone.
The usual audit, with seed 6202 for 200 s beside a test run, made only 1,293 rounds. It had no breach once lagging was allowed for, and caught those three spoilers, but **failed,** as four of streaming's found too little to spoil.
Run again on the repaired code, it made 4,847 rounds through 147 faults, and caught every spoiler. It **failed** on one summed step that was done again to the same weights, which is [a known limit](bugs/one-pod-can-apply-a-last-step-alone.md). Seed 7103 was planned, and not run.
With real pods of one and three threads, all ranks had equal weights after each step, within 2e-8 of plain PyTorch's at the end, and mirroring ended three steps after the threads began to differ.

## Earlier bugs' scripts

Only those near each change were run, and not on the last build. These no longer exit 0 as they are:

| script | why |
| --- | --- |
| `connectors/*`, four of 17 | they do not resume, and are refused at the relaunch. Ported, they pass |
| `retention_forgets_newer_job --explain` | it expects 50 cancels to delete another job |
| `old_jobs_never_save` | not run: it needs nodes of 0.4.0 beside these, which are now refused |

`cases/full_disks` had failed, as a stash that was taken during a stopped job's last save held the stop, and that save did not. Both now hold a pause. The "further step" of a launch that completes a stop is the empty round that ends any job, with no update.

`resized_stream` and `second_stage` are refused before they train, by `data_order="any"` and by `stage`. They, `crew/signal_during_handover`, `accelerate_loop` and `default_on_slow_link` fail as they do on 0.5.1.

## Two stand-ins

A job now decides its terms again as its loop begins, which overwrote the spec that `test_losses` had edited to let a batch shrink. That test now sets `JobSpec.keeps_batch`, as its neighbour does. `test_uplink`'s mock channel gained a release. No assertion changed, and neither edit has had a second reader.

## A third reading

A model that wrote none of the above read it. Its own repairs, in the first table and in the audit, have had no further reader.

| weaker check | now |
| --- | --- |
| the cached etcd | The warning and the expected failure are back. [The bug stays](bugs/the-fetched-etcd-is-old.md), as conda-forge has nothing after 3.4.16 |
| advice in `savings.py` | Advice has no range any more. The run that follows it must take the kind of step that it named, and save the quarter for which it was given, or the benchmark exits with 1. It has not been run live so |
| seed 123 | It has 600 s again. It hid a fault: a crawling worker was tried again in a lane, for two steps of over 60 s. It is now tried in a summed step, and the seed took 604 s for 701. With the changes for outages it takes 453 s. A new lead still learns of such a worker anew |
| draws under Accelerate | [Refused](saving-at-boundaries.md#work-that-a-save-lacks), as elsewhere |
| documented memory; shared factors; the stiff model | The table above is out of date: 08e04b3c put all three back. The first is as in 0.5.1. The second runs 16 more steps, with the opening on |

| change | verdict |
| --- | --- |
| `one_side_goes_on` dates a mirrored step from the lead's | Right: a pod that applies a committed step late is no second side. But the check had **an older hole.** It passed any round that began from weights which the process also had, and two sides that sum exactly have the same weights. Two such steps in a row are now a breach |
| a version counts once all pods have voted; a cut-off lead saves later steps | Right, by reading. The wait is skipped only after a generation that did nothing but save |
| the allowances for busy scripts and for 16 steps; an owner beside a replica of 0.5.1 | Each is narrower than before |
| `lost_alone` and `taken_alone`, which replaced those 16 steps | The explorer's holds only while no leader hears the pod. The audit's was **too wide:** it also dropped the later steps of a lone pod that had won, which it now keeps. It still takes a cut between pods for one from the leader |
| `test_a_pass_outlasts_no_relaunch_with_a_lower_tolerance` | Its new checkpoint is needed, as a job that goes back to its start is no longer cleared. With the tolerance's clause taken out of the product, it fails |
| `test_losses`; `test_uplink` | As strict. The first still requires the smaller batch's rate, and the second's mock only gained a field that a real channel has |

`test_rounding_evaluations` required a relaunch to go on from a save that lacked the rounding. It now requires the refusal, and then the same as before with `keep=["step"]`.

### The audit's exit code

The five failed runs' records were not kept, so none could be traced. Seed 6202 was run again for 200 s, on two cores. It made 515 rounds, and most spoilers found too little. It had one breach, which is [real](../README.md): a job that met its target in its first step ended with settled weights.

Too little evidence and a breach both gave 1, as did a missing `nft`. A thread of the audit that died gave nothing. Now 1 means a breach, and 2 that there is no verdict.
Letting a job with under 40 steps train on for 50 of its last 90 s was tried, and removed. Its one run shared two cores with a live test, and made 36 rounds. Jobs then failed to end in time, and one that had no grant sent 17.8 kB in 10 s where the judge allows 16.4.
So **a starved machine can still give 1,** and no run has yet given 0.
The judge can still give 1 for [one step that is done again](bugs/one-pod-can-apply-a-last-step-alone.md), where the side that has it is too small to train. No excuse was added for that.

## Training alone

A model that wrote none of this read it, and the checks that changed for twins. Its repairs have had no further reader.

| change | verdict |
| --- | --- |
| the explorer lets lone steps be given up | It was **too wide:** any silence excused that, so no schedule held the other pods to the wait that promise 3 states. They now owe it. The new judge first failed seed 30188 for a generation that nobody used, and now asks that it was entered. Nor are steps "taken alone" any more in a job that needs all its ranks |
| `quorum` | **It was narrowed:** with `quorum=0.75`, two of four workers trained on. A pod must now meet any quorum above the default. `COTUNE_MIN_WORKERS` was never a floor |
| "only one side of a partition trains" had become "counts" | It was weaker for every job. The exception is now stated, for `mirror=True` only |
| `_two_sides`, `_stale_steps`, `_ways_out`, `_saved_alone`; promise 3 | Within the contract, by reading. The first two take any loss of the controller's messages for its absence |
| the audit's `lost_alone` | Within the contract, but it does not judge that wait, nor ask whether the pod was the lead's |
| `test_they_are_neither_saved_nor_stashed` | As strict. The wrong weights are of step 10, and only a stash of step 30 is allowed |
| three tests' `lag > 3`, which had become `lag >= MOST_AHEAD` | They would have passed with no window at all, and now ask for two steps |
| `no_harm_by_default` accepts twins; `cotune check` compares predictions | Right, and stricter. But the audit's tuned jobs now forbid twins, so it hardly sees the tuner enter or leave them |

The wait was timed from when the other side's lead began. If that worker was restarted, or the pods met for a moment, it began again, and 58 and 106 simulated steps were lost after too short a wait. It is now timed from that side's last step.

Seed 123 **passes by luck.** A first repair also gave such a job its one-trip sums back, and the seed then took 604 s of its 600, as it did before the outages' changes. Its crawling worker, of which each new lead learns anew, is not fixed. The repair that was kept changes only whether the pod goes on.

Live jobs were cut off wholly, in flaps, one way, and from the lead's pod only. Meanwhile they were signalled, killed, stopped or relaunched. Every step had an unbroken run's sum of absolute weights, to 1e-7, and every job's checkpoint was exported.
**One loss is [still open](alone.md#a-lone-pod-that-has-exited).** A lone pod was pre-empted at step 93, and restarted 5 s after the spine returned. Its doors were vacant by then, so the other pod went on from step 36 without a wait. The explorer did not show that.

## The tests of twins, drift, scale and the planner

A model that wrote none of them read the existing tests that were edited for twins, drift, wide fleets, large steps and the planner. None had to be put back.

| change | verdict |
| --- | --- |
| `mirror=False` in `test_default`, `test_premises` and `test_small_fleet` | As strict. They test coded sums and streaming, which twins would replace. One new case covers the default. No test of a premise has twins on offer |
| `test_a_script_mirrors_only_on_its_owners_word`; `test_first_job` | They follow the new default, with the same inequalities. The hint is still required where twins are impossible |
| the table's `twin` cells | New. A recipe with `state` passes on misses alone, so it shows only that misses do no harm |
| `bowl`'s floor differs by pod | Needed, as an equal floor now reads as a constant. A new test has such a constant. The live job's 50 steps are stricter than 40 |
| a pod's shares add up to 1 within 1e-12 | Only rounding: a pod may now have six gateways |
| `rest=True` in `test_only_uneven_pods_rest` and the snapshot's forecast | The same jobs, as a scenario's `mirror` used to imply it. Only the new case with no monitor has 20% |
| outliers; `test_average`; the words in `test_accounts` | As strict, with more cases |
| the explorer delays parts that can wait | Stricter, but its trainers label no part with a step, so it missed the bug below. Two wrappers of `send_message` drop `can_wait` |
| `test_rounding_evaluations` | Its streaming case passes `keep=["step"]` with no check that it needs to. The summed case requires the refusal |

The reading found one wrong answer, in no release. Once votes could pass a checkpoint's own parts, the lead might copy its state in memory before the last part came.
It then labelled them all with the copy's step, and a relaunch gave rank 1 the `state` of rank 0, in silence. The lead now notes the step as it makes its own part (`test_late_parts`).

## After the first full run with twins

Their [second reading](#a-second-reading-of-those) follows.

| check | change |
| --- | --- |
| the broken build in which both sides go on | Random cuts had caught it at 3 of 1,000 seeds, and now at none, as the controller's second witness also stops it. With the old `origins.py` the same three fail. That build now lacks the controller's wait too. The directed test still takes out only the workers' defence |
| the walk-through's claimed saving | **Weaker than as first written.** It compared two jobs' wall times, and under load the least claim was 12.17 s for a measured 11.97. It now asks that each job is quicker than the plain one, and claims less than that one's time. `benchmarks/savings.py` judges the claims |
| `curves.json` | The streamed curve follows the threshold of outliers, from 3 to 2.5. With 3, the old one still holds |
| the audit's `averages_follow` | Unchanged. It failed at seed 6603 on an average that began a rounding away from the weights, and the product was fixed |

## A second reading of those

A model that wrote none of them read these, and ran each against a build with the fault put back. Its own repairs have had no further reader.

| check | verdict |
| --- | --- |
| `both_sides_let_in` | As strict, with the directed test. That build proves the judge, and each defence is also caught alone: the workers' by `test_two_sides_are_caught_among_three_workers_too`, the controller's wait by `test_ways_out`, and its second witness by seed 2211 and a new story |
| `curves.json` | As strict. With the threshold at 3, today's code gives the old curves |
| `begin_average` | Right, but only a run of the audit could see the fault. A new test compares the first two steps to the bit, and fails without the fix |
| a wrapped `SIGCHLD` handler | The assertion is unchanged, and the bug is listed. But the mark was not strict and took any error, so neither a cure nor a crash would have shown. The bug has since been fixed, and the mark is gone |
| the walk-through's claimed saving | **It was too weak.** A claim of 1.7 times the truth passed, and so does none at all. [Below](#the-claimed-savings) is what replaces it |
| the table's `twin` cells with `state` | Both recipes read their rank's own state, so misses are all that they can show. They must now meet one, where any prediction had counted, and one is in the suite. No test had a right prediction under `state`, so `test_twins` now has a generator there that may never miss |
| seed 123 | **It does pass by luck.** With each delay longer by up to 1%, eight runs took 424 to 715 s, and two passed the 600. The seed and its limit stay. What a new lead must learn anew of a crawling worker is now a known bug, with a story of its own |
| `test_jobs_that_restart_together` | It is deterministic: two hash seeds gave the same events. Its one failure was of another build, and recurs there. A job met its target at 201.5 s, and two jobs moved at 202.0 s. The controller still counted 20 jobs, and the judge 19. Any change to the planner can bring that back. The test is unchanged |

### The claimed savings

That failure was not only the load's. In two more live runs of twelve steps, the packed job claimed at least 10.85 and 11.95 s, and saved 11.93 and 12.02. Its estimates were 16 and 23% too high, for no known cause, which uses up the range's whole margin. The twinned job claimed nothing.
Load moves both sides, so no live test can hold one to the other. In the simulator the page's two jobs now have the first inequality, and more: the least claim is over half of the truth, the most is above it, and the estimate is within 15% below it.
They claim at least 194 and 325 s, and save 269 and 397. A least claim that is a quarter too high fails. At twelve steps neither claims anything, so the simulated jobs take the page's 256.
The live test now bounds the claim by what the plain job's bytes take under the cap, and checks the twinned job's saved bytes too.

`benchmarks/savings.py` did not judge the claims, as was said above. It only printed them, and it passed if no advice was given. It now exits with 1 for any least claim that is above the truth. These are its first runs since advice lost its range, one each, on one or two cores:

| | claimed, in seconds | saved | advice |
| --- | --- | --- | --- |
| simulated, `small.toml` | 384 to 1,960; **535** to 2,271; 223 to 2,136 | 549; **532**; 1,217 | |
| live training, `student` | 211 to 295 | 231 | none |
| live training, `vit` | none | 221 | none |
| live training, `clicks` | none | 111 | **`min_bits=0.9` saved 6%,** where it is given for a quarter. It named a sum, and the job streamed |

So **it fails** on two of the four, and two jobs that saved much claimed nothing. Every forecast held.

### Open bugs that had no test

Five now have one, in `test_open_bugs.py` and `test_open_harm.py`. The search for a short recipe that misses its tolerance found [a worse one](steep-losses.md#a-hotter-recipe).
Three that were tried or read have none. Two happened once, for no known cause. The save that began behind a lone pod was seed 14019 with `--mirrors --outages --rests`. Since a pod must meet its owner's larger quorum, that seed's pod no longer trains alone, which hides the fault and is no cure.
Twelve disturbed runs of that seed at the usual quorum, and 108 directed stories, did not bring it back. Two and five of those left a signal's step only in a stash, which is listed.

## The last changes before the freeze

The same reader went through every test, judge and promise that others changed after e8ec4c6f. Tests that were only added are left out.

| change | verdict |
| --- | --- |
| promise 3 no longer awaits a lone pod whose machines refuse calls | **It was narrowed,** to what the product already did, and a known bug became a limit. That is sound for workers that have exited. A firewall's refusal proves nothing: in one story it cost 29 steps, and the explorer's judge still calls that a breach. That half is a known bug again, with a test |
| a fifth of a link's jobs may begin to stream at once | **The limit on herding is wider,** and the new test requires a move of over a tenth. That misses the goal of 0.1, and keeps the floor of 0.25. A fifth for urgent moves was once [fixed as a bug](bugs/jobs-moved-together.md). The older tests keep their tenth |
| the twins' two expected failures, and the test of `SIGCHLD` | The loader's is stricter, as weights must now equal a summed run's. The child's is **narrower:** it asked that psutil lists no child, which it still does, as the manual now says. `os.wait()` and a handler are tested directly |
| `large_switches.py` goes through more kinds | Its 25% of the whole move would have been 1.7 times as lenient, as a smaller share of its turns stream. It is now 15%. The rest is stricter |
| the audit's new jobs, and `no_gradient_crosses` | Stricter. That check passes on one silent stretch of ten, so it shows only that predictions are ever used. `commands_hold` skips the new jobs' pins, and keeps all that it had |
| `upgrade.py`'s newcomer | New. It first asked that the latest step was twinned, and now that any step of the last launch was, as the tuner leaves twins on busy cores. That still shows that an upgraded cluster offers them. The old jobs' checks are unchanged |
| `step.py`, `test_containment`, the timing of twinned steps, the words in `test_advice` | As strict, with more cases |
| a store node whose peers were overridden may serve reads | As before. Other reads now need a majority's word, which is stricter |

## Put back at the end

Four weakenings above are undone: the exception in promise 3, the missing test that psutil lists no twin, the upgrade's check for twins in the latest step, and the two tolerances in the audit's plan.
The first two are expected failures. The last two have each failed a live run.
