# Steps were given up without proof that they were lost

**Ids:** cluster/4, cluster/6, cluster/7. **State:** fixed. A model found them. Each cost a streaming job all steps since its checkpoint.

| how it showed | cause | fix |
| --- | --- | --- |
| One pod was signalled, stashed its step and came back, while the other held that step in memory. | Memory and stashes were counted apart. | If each missing pod has that step or the one before, the lead calls the roll again. Live workers then offer a stash too, which they make in memory, and the rules for stashes decide. |
| The same, if the pod came back late. | A dead pod was not waited for, though it might have stashed. | It is, unless no signal has been heard of for a minute beyond the grace. |
| A cut of 20 s, or a hang, after a long evaluation. | The minute ran from the last step. | It runs from when the group was last seen whole, or from the hang. |
| A firewall rejected packets for 6 s. | A refusal proved a death. | It does so only from the lead's own machine or that of the rank's replacement, or after an end that only a death gives. |
| In the explorer: a short cut while a launch was saving for another. | That save waited for a part only as long as a signal's. | It waits the whole minute. |

**A death.** A live worker says `Goodbye` whenever it ends its channel to the lead, and so does the lead. A firewall resets a channel. So an orderly end with no such word, and then a refusal, proves a death.
At first there was no such proof, and every kill of a pod on another machine cost a minute.

**Cost.** A pod that dies with a message unread, or in a cut, holds its job for up to 63 s, unless it is replaced on its machine. So does a machine that dies with the lead's, and the rest of an earlier launch that lacks a pod or a rank's `state`.
A TCP proxy that dies before a worker's door passes for that worker.
To join a stash, each live worker holds one more whole state and loads it; that was not measured.

**Tests.** tests/lab/explorer/test_giving_up.py, `test_a_streaming_pod_that_died_with_the_lead_is_not_waited_for`, and the explorer's `--patient` schedules.
