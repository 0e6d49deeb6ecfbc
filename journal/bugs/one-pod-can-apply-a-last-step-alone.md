# One pod can apply a last step alone

Ids: K8, K20. State: partly fixed; what is left costs one step.

A model found both in the audit. A partition or a kill falls between two pods' commits, so one has applied a step and the other has not. If the
second goes on, it does that step again (K8). If the first does, the second's script has seen `aborted` for a step that the job keeps (K20).

No number of messages removes that moment: the last one can always be lost. Waiting for the silent side would make every lost machine cost
the job two minutes, to save one step. Telling the script the truth would take holding `commit` until the next generation has begun, and
handing it a result that only the other pod has. Neither was built.

A third way was built, for summed steps: a pod applies a step only once every pod holds it. In 30 simulated cuts K8 fell from 18 to 0, and K20 rose from 7 to 10. A step took 0.323 s for 0.287, at a latency of 50 ms.
It was not kept, as one of 1,500 schedules then saved a step whose loss had gone bad, which was not traced.

What changed: the step that is done again is now named, by the worker that had applied it and, if the leader had heard of it, in `explain`.

A script's objects no longer miss such a step. A job with `state` [keeps only steps that every rank has applied](../rank-state.md), and a rank that missed one gets `shared` objects from a rank that did not.

Tests: `test_a_worker_with_state_applies_each_step_that_the_job_keeps` and `test_a_step_that_one_pod_applied_alone_is_not_kept`. `test_a_step_that_one_side_of_a_partition_applied_is_not_done_again` and `test_no_worker_sees_a_step_aborted_that_the_job_keeps` are expected to fail.

It is K9 of the later list. The audit [met it again](the-audit-excused-any-pause.md), where a pod applied such a step four seconds late, once a firewall's resets had ended.

Simulation shows that too. A fourth way was built for it: a worker that has lost touch with its lead asks before it applies a step, as after a pause. It was removed.
It stopped none of the late steps, as the pod that was cut off had the lead, and it dropped steps that the others could have kept when a lead hung up. A late step leaves no more trace in the job than one that was applied just before the cut.

Jobs with `state`, to which such a step can cost far more, [now wait for each other](pods-can-stash-different-steps.md). For the rest, a round trip in every step would cost more than the one step that it saves.

The audit's seed 6202 met it twice under resets of 1.3 and 4.3 s, as a reset dropped a worker sooner than silence does. [It no longer does.](a-lead-gives-up-on-absent-holders-early.md)

## The side with the step goes on

The audit's seed 8402 met it at 0.5.1, and this time the record was kept. A cut between two pods began 10 ms before the lead applied step 97. Both sides had a quorum and reached the controller, and the leader had heard of that step.
But the other side asked first, and did it again. Nothing forced that: the ledger simply took the first request that was within a step.

Now a request that lacks the last step waits up to 3 s for another, and does not displace one that has it. A new leader waits as long if it has not heard the generation's lead.

| simulated: 40 cuts at a commit, half of them with a failover | one side alone had the step | it was done again |
| --- | --- | --- |
| two pods of one | 22 | 5, now 0 |
| two pods of two | 10 | 5, now 0 |
| a lead alone, and a pod of two | 6 | 4, as before |
| a lead's pod of two, and a worker alone | 12 | 6, as before |

The mean standstill grew by 0.02 to 0.16 s in the first two rows, and by 0.3 to 0.5 s in the others. In those, the side with the step is too small to train. It could save that step for the others to download,
which was not built, as it costs far more than a step. So is a step done again if the leader cannot know of it, or if its side cannot reach the controller. The audit excuses these only if the holder's own host was cut off, so it can still fail on one.

Test: `test_of_two_sides_that_could_go_on_the_one_with_the_last_step_does`.
