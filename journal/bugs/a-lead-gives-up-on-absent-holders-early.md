# A lead gave up on absent holders early

Ids: the explorer's seeds 289, 9171, 9101, 9323, 6100043 and 6101652. State: fixed. A model found them in simulation, and the last row in the audit too.

| how it showed | cause | fix |
| --- | --- | --- |
| Rank 0 and a streaming pod's last rank were started again, though that one's process lived. The job went back 0.1 s before it answered (9171) | A lead waited for a predecessor only if it knew that one's door, and a new process knows none | Heirs tell it the doors. Where none is known, it waits until it has led for 5 s |
| A firewall between a lead and a rank with `state` sent the job back after 12 s, once that rank had a spare | The door's refusal passed for a death, as the spare had once called from that machine | It does only while the spare's channel outlasts two refusals |
| One cut link cost a streaming job five steps (289) | Of the sets that could go on, the lead chose by size alone. With frequent checkpoints, it also went back before its survey had ended | A quorum that keeps every pod comes first. Going back waits up to 6 s for a survey |
| Of two halves, one had every streaming pod, and the other sent the job back (6106341) | The first's request was waiting for the other to stop sending, and the later request took its place | One that lacks a part no longer displaces one that can go on |
| Signalled workers left with a stash after 5 to 10 s, while a pod or a rank with `state` was cut off, or was being started again beside its stash | The wait was a fifth of the grace | It is all of it, unless that rank is seen to have died before it could stash |
| A rank came back with its stashed `state`, and was left out of the save as too late (6101652) | No save can be made without it, so none was | Such a rank is never left out, nor kept on probation |
| A signalled rank hung and was set aside, and the rest, too few to train, saved nothing | Only that rank had asked for the save | A lead that has heard of a signal, and has no quorum, saves |
| An old process whose rank was taken led the other old ones, and the new rank 0 waited 90 s for them | It sent on only workers that had never trained | It also sends on, once, those that hold the whole state |
| A firewall's resets dropped a worker within 1 s, and [a step was done again](one-pod-can-apply-a-last-step-alone.md) | A reset counted as a hang-up | It gets 4.5 s, unless the worker is seen to be dead. So does a lead |

Letting any old process reclaim its rank from a newcomer was tried for that wait of 90 s. It failed ten tests, as the launcher's own process then never ends well.

Cost, from the waits' lengths, and not measured: a signalled job whose pod stays away ends after its grace of 25 s, where it took 5 to 10.
A killed worker on another machine than the lead's is dropped up to 4.5 s later if its kernel resets the channel, as it does where data lay unread.

Tests: the last six of `tests/lab/explorer/test_giving_up.py`; and in `test_schedules.py`, `test_the_schedules_that_earlier_campaigns_failed` and `test_a_signal_in_a_hang_may_leave_the_step_in_a_stash_but_may_not_lose_it`.
