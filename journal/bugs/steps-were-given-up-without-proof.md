# Steps were given up without proof that they were lost

**Ids:** cluster/4, cluster/6, cluster/7. **State:** fixed. A model found them. Each cost a streaming job all steps since its checkpoint.

| how it showed | cause | fix |
| --- | --- | --- |
| One pod was signalled, stashed its step and came back, while the other held that step in memory. | Memory and stashes were counted apart. | If each missing pod has that step or the one before, the lead calls the roll again. Live workers then offer a stash too, which they make in memory, and the rules for stashes decide. |
| The same, if the pod came back late. | A dead pod was not waited for, though it might have stashed. | It is, unless no signal has been heard of for a minute beyond the grace. |
| A cut of 20 s, or a hang, after a long evaluation. | The minute ran from the last step. | It runs from when the group was last seen whole, or from the hang. |
| A firewall rejected packets for 6 s. | A refusal proved a death. | It does so only from the lead's own machine, or that of the rank's replacement. |
| In the explorer: a short cut while a launch was saving for another. | That save waited for a part only as long as a signal's. | It waits the whole minute. |

**Cost.** A dead pod on another machine holds its job for up to 60 s, unless it is replaced there. So does the rest of an earlier launch that lacks a pod or a rank's `state`, to a relaunch.
In simulation, a kill that cost under 2 s now costs a minute. To join a stash, each live worker holds one more whole state and loads it; that was not measured.

**Open.** A new lead also waits that minute for a pod that died with the old lead on its own machine. By reading, it probes before `Gathering.is_beside` knows its own address.

**Tests.** tests/lab/explorer/test_giving_up.py, and the explorer's `--patient` schedules.
