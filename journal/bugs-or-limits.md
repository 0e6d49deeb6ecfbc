# Bugs or limits

A review of 0.5.1 called ten of the README's bugs limits, and four more were left narrowed by the fixes of 0.6. The rule: an entry is a limit only if somebody who did not write its code shows that stock does no better, or that no fix exists.
That a fault is rare, loud or small does not count. A model that wrote none of the code judged all fourteen. Six are limits, five stay bugs, two are partly each, and one had been fixed.

Every expected failure of these entries was run at 95fbde5a or just after, and all still failed.
The stock figures are of single live runs with PyTorch 2.13.0, Lightning 2.6.6, torchmetrics 1.9.0 and Accelerate 1.16.0, on two ranks of one machine unless it says otherwise.

## What stock does

**Metrics.** An epoch of 64 rows has eight steps, and a checkpoint after the fifth. Lightning resumes from that, and its metrics give these at the epoch's end.

| run | rows counted | their sum | Pearson's r |
| --- | --- | --- | --- |
| unbroken | 64 | 2,016 | 0.648 |
| resumed | 24 | 630 | 0.747 |
| resumed on one rank | 44 | 1,304 | 0.674 |
| resumed, with `persistent(True)` | 64 | 2,082 | 0.672 |
| the same on one rank | 64 | 2,030 | 0.655 |

**Saves.** Lightning saves every ten steps, and has `OnExceptionCheckpoint`. Both ranks get SIGTERM after step 17, and 30 s of grace. A stopped process stands in for a cut.

| just after the signal | the last saved step |
| --- | --- |
| nothing | 18 |
| rank 1 is killed | 17 |
| rank 0 is killed | 10 |
| either rank falls silent | 10 |

**Random numbers.** One seeded process runs two epochs of twelve batches, as a plain loop and under stock Accelerate.

| the script | batches whose rows or draws differ |
| --- | --- |
| has neither habit below | 0 of 24 |
| has a dataset that draws from the global generator | 24 of 24 |
| reads its loader in the middle of an epoch | 0 of 24 |

**Resumes.** These runs came later, and the model that made them also changed the connectors. Stock Accelerate calls `save_state` every ten steps, and resumes from its last folder. Lightning runs on one rank, and gathers eight steps' outputs in a list.

| the first launch | the relaunch |
| --- | --- |
| Accelerate gets SIGTERM between the save of step 10 and the `break` that follows it | trains step 11 |
| Accelerate gets SIGTERM, or loses rank 1, in a pause after `optimizer.step()` of step 17 | begins at step 10 |
| Lightning saves after step 5 | ends the epoch with the last three outputs |
| Lightning saves after step 8 | never calls that epoch's `on_train_epoch_end` |

## Limits

| entry | why |
| --- | --- |
| [A Lightning metric is NaN](bugs/a-rank-counted-anothers-metrics.md) | Stock does no better. After a resume in mid-epoch it gives a finite figure that is wrong, even with persistent states. It is right only from a checkpoint at an epoch's end, which costs that epoch's steps. Pearson's states could be merged, so that case could still be improved. |
| [A dataset's global draws differ under Accelerate](bugs/accelerates-loader-draws-otherwise.md) | Stock does no better: adopting it changes those draws too. Under cotune each of three epochs had every row once, and a relaunch after a signal in mid-epoch equalled the unbroken run on both ranks. |
| [Under Accelerate, a signal between `step_done()` and a `break`](accelerate-resumes.md) | Stock does no better: its relaunch trains one more batch too. |
| Under Accelerate, an evaluation after `optimizer.step()` can lose the steps since the checkpoint | Stock does no better: it lost seven, at a kill and at a signal alike. |
| [Lightning's lists of step outputs can begin empty](bugs/an-epochs-outputs-were-lost.md) | Stock does no better: its lists begin empty at every resume. A hook that then raises at each relaunch stays a bug, as stock leaves it out and goes on. |
| [What PyTorch sends by itself](bugs/torch-groups-cross-the-spine-in-the-clear.md) | Stock does no better. Wrapping a model in DDP left its buffer readable in 2 packets, and `GLOO_DEVICE_TRANSPORT=TCP_TLS` raised "unsupported gloo device". Stock paces nothing. |
| [A cut-off node takes a revoked ticket's shards](bugs/a-cut-off-node-takes-a-revoked-tickets-shards.md) | No fix keeps a cut-off pod's save. The node gets the same messages whether or not the ticket was revoked beyond the cut, so it takes both shards or neither. Its expected failure and `test_a_cut_off_node_takes_a_save_but_asks_first_once_it_can` give it the same silence and the same put, and ask for opposite answers. A ticket that expires would only bound the time. |
| [One pod applies a step alone](bugs/one-pod-can-apply-a-last-step-alone.md) | Stock does no better. This costs one step, whichever side is lost; stock lost seven with rank 0. "The last message can be lost" is no proof here, as a further round trip had removed the repeated step in simulation. |
| [A job with `state` goes back after a cut and a signal](bugs/pods-can-stash-different-steps.md) | Stock does no better. It saved nothing with a silent rank, in a cut that needed no special timing. |
| [A signal leaves only a stash](the-explorers-excuses.md#the-campaigns), if a cut or a slow store outlasts the grace | No fix exists for a put that takes longer than the time left. With a silent rank stock saved nothing, and a stash is more than that. |
| [A leader of 0.5.0 drops an older checkpoint](bugs/an-upgrade-under-an-old-leader-deleted-a-checkpoint.md) | No fix exists. Its `spare_store_bytes` adds up only the nodes that answer, and `store_has_room` thins by that. So it can drop and delete while the first store node is down for its upgrade, when no newer code runs anywhere. This is from reading 0.5.0. |

## What stays a bug

| entry | why | the fix |
| --- | --- | --- |
| [A gradient that is edited from mid-run is rounded twice](bugs/a-preconditioned-gradient-was-rounded.md) | Stock does better: DDP's gradient differed from the exact mean by 0. The review compared with the bf16 hook, which nobody gets unasked. The test counted 12 rounded steps for 10. | Sum at 32 bits wherever a script can edit its gradient, until its owner allows 16. Or keep each rank's gradient, and sum it again exactly before the optimizer takes an edit; that needs an edit which can be repeated. |
| [A signal leaves only a stash](the-explorers-excuses.md#the-campaigns), though a survivor could reach the store | Stock can do better: rank 0 saved at once when rank 1 was killed. In seeds 7301291 and 7301135, the recorded traces show 7 and 8 s of the grace spent in waiting for a new generation. | Let a worker that holds the whole state begin its upload before that generation. |
| [Passes that write to a trained weight](bugs/an-aborted-pass-left-its-write.md) | Stock does better. The test's model and five rows trained for two epochs under DDP with a `DistributedSampler`, which pads, and both ranks ended at 0.139314. cotune's job fails. And at a lone signal stock finished its step and saved it, where the large model gives its steps up. | Give a rank with too few batches the weights of one that made all passes. Copy a large model's weights too, or finish the step that wrote. |
| [A cached etcd 3.4.16 serves between hosts](bugs/the-fetched-etcd-is-old.md) | A fix exists, and this is no matter of upgrades alone: `cotune up` on loopback fills the cache, and a new cluster on several hosts then only warns. Nor need a refusal stop a rolling upgrade, as Debian's 3.4.23 is of the same series. | Refuse whatever the cache holds. The testbed and the audit then need an etcd on `PATH`. |
| [Pings pass a lowered cap](bugs/transfers-outside-the-exchange-passed-the-grant.md) | A fix exists. `Links.refusal` checks only the links that a job does not yet hold. | Make that check for a lowered cap and for a joining worker too, and stop or refuse what does not fit. Have a waiting job's roll calls back off. |

None of those fixes removes more than it adds, so none was made here. etcd's entry now has an expected failure of its own.

By reading, a cut-off store node also still serves reads to a revoked ticket, as only puts and deletions ask first. The argument above does not cover that.

## Already fixed

[Under Accelerate, a reading of the loader inside its own epoch](bugs/accelerates-loader-draws-otherwise.md) was a bug, as the third table shows. A relaunch even differed from cotune's own unbroken run. Training on after one is now refused.

[Hugging Face's log after a kill](bugs/a-due-log-lacked-a-dead-ranks-loss.md) was no limit. The log that the kill left due now had the unbroken run's loss, `grad_norm` and rate, to the last digit:
with rank 0 or rank 3 of four streaming workers killed, and with rank 0 of two that sum.
