# A streaming pod that was only cut off sent its job back

State: fixed.

A job waits up to a minute for a streaming pod, as going on without it means going back to the checkpoint. A model that tested from outside twice saw a job go back after a cut of a few seconds.
The explorer had not, as its judge excuses that while a fault is in force. So we ran 300 schedules of only short cuts and pauses, in which no job should ever go back. With the first case fixed, six did.

| what happened | the cure |
| --- | --- |
| A pod's second cut put it on probation, so the job went back just as it returned. | Ranks that a pod's state depends on are taken back at once. |
| A restarted rank 0 did not know the pods of absent ranks, and so waited for none. | It waits for any regular rank that has yet to answer. |
| A pod missed the verdict of an opening. It held the same state as the others, under an earlier position, and was taken to lack it. | It also names the state that it had voted on. That counts if any worker saw the opening commit, which took all votes. |
| A survey between two generations set a pod apart, and nothing waited for it. | It is waited for like a silent one, and surveyed every second. |
| Links that were down when the last generation ended counted as dead until the next began, so a pod stayed apart. | They count only while their generation runs. |

Those six now pass, and a further run from seed 300, cut off after 100 s, found no other. With one kill added to each schedule, five jobs went back in as long a run, and in each the killed worker was the last of its pod in the generation.

## A dropped worker

In one of those five, the pod's other worker had been dropped just before, and no step had followed. It held the same step, but had missed an opening, and any settling in it. It is now [joined with the others as a stash](steps-were-given-up-without-proof.md), which also says in which generation its pod last settled.

Tests: the last four of `tests/lab/explorer/test_pod_state.py`.
