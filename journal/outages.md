# Telling a silent machine from a busy one

**Problem.** A silent machine cost 8.6 s, and 9 to 15 s with the lead, as silence was judged by heartbeats, which a busy process also misses. A link that dropped for under 7 s at a time was never noticed.

| option | result |
| --- | --- |
| quicker heartbeats and a shorter limit | Not built. A script that holds the interpreter for 3 s would lose its worker, and heartbeats take from the grant. |
| ping whenever a step is overdue | Not built. Steps on a congested link vary too much. |
| **ask the kernel whether its retransmissions are answered** | Chosen. It sends nothing, and no state of the other process can cause it. |

Live training by `benchmarks/faults.py`. The first column is one run of 80 s on four busy cores, with a worker on each machine. The second has the middle of three runs on a quiet machine, so the two are not strictly alike.
With the first version of the change, on the same four cores but saturated, the silent and cut cases took 5.7 to 6.9 s, kills 2.5 and 3.5 s, and the paces were 0.87, 0.68 and 0.81.

| | before | after | what did it |
| --- | --- | --- | --- |
| killed; with the lead | 1.2; 1.6 s | 0.9; 1.3 s | No wait for frames to a dead peer. An heir tries the doors near the old lead, and does not wait for them to call. |
| silent; with the lead | 8.6; 9.2 s | 4.6; 5.8 s | Outages. |
| a cut between two pods | 11.8 s | 5.3 s | An outage starts the survey. |
| pace, down 12 s and up 2 s | 0.79 | 0.91 | Outages; and falling silent in a roll call is blamed. |
| pace, down 2 s and up 1 s | 0.24 | 0.95 | The count of outages. |
| pace, ten times slower | 0.66 | 0.94 | Two timings and not five; and it is set aside. These were not measured apart. |

## Floods

A flooded queue also leaves packets unanswered. Each cell counts the times that one of eight live workers gave up on another, in a run of 60 s on 16 Mb/s links with 110% of UDP. No run made more than one step.

| | 200 ms of buffer | 1 s |
| --- | --- | --- |
| before | 5 | 8, in 80 s with a wider model |
| outages; a channel learns from its own late answers | 3 | 2 |
| instead, any outage that ends adds 2 s for all | 2, 3 | 4 |
| and at least twenty of the link's round trips | 0, 4 | 0 |
| and the link itself lasts that much longer | 2, 1 | 1 |

Learning from outages came too late: the first one already dropped a worker. With a round trip of 0.8 s, two lost packets are enough. The round trip is known from the start.
The run with four had links that broke and could not be made again, which led to the last row. That showed no gain in so few runs. Two of its four are workers that were taken to flap, as no step came to show otherwise.
At 100% of UDP, and at 99% of protected load, none was dropped by the old build or by the first version.

Only then did we measure what such a link passes. With 200 ms of buffer, 250 UDP packets of each size made the round trip:

| bytes | 8 | 100 | 400 | 1,400 |
| --- | --- | --- | --- | --- |
| came back | 97% | 88% | 68% | 16% |

So a channel can stall behind one large packet on a link that small ones cross well, and no length of wait is right for that. A worker that is overdue is now probed by a connection that carries no data, and that its process must close.
The build before gave 5 and 0 in the two columns above, and this one 0, 0 and 0. The runs still make at most one step. A silent machine answers no probe, and a paused process closes none, so neither is waited for any longer.

## Slow machines

Setting aside every worker that has no micro-batch would be simpler. But a rank that logs inside its loop, or has longer samples, would then miss steps for no gain. So its own update, or its lateness in waking, must be slow too.

## What the explorer found

- A worker that gave up on its lead and hung up was taken for dead. If it was a streaming pod's last, the job went back. It is now awaited until its door is vacant.
- A lead whose own link was down for 3 s in every 5 kept the lead, and put all others on probation, for up to 15 minutes. A lead that loses most workers twice now gives way.
- A worker that looked for its lead every 2 s missed every moment at which its link was up.
- A worker that was pardoned for the job's end was left out if the job closed before the next tick.
- A side that had once been told that it was ahead would overrule any later generation.
- **The first version set a slow streaming pod aside, which sent the job back.** It was on the trunk for over an hour, and two of 1,200 fresh seeds showed it.

Seeds from 4400000, 4500000 and 4600000, 1,200 of each, left three failures besides [those of stashes](bugs/pods-can-stash-different-steps.md). Seeds from 4700000 then ran against the newest build, half of them in the three variants.

| seed | what happened | the cure |
| --- | --- | --- |
| 4600923 | A restarted rank 0 led one old worker, and took that worker's own launch for a rival. | It compares with the launch whose step it offers. |
| 4500377 | An heir woke, lacked a streaming pod, and gave the save up 0.1 s before that pod called. | A save waits for the pod, for a fifth of the grace. |
| 4410075 | The made-up store took longer than the grace, so the step was only stashed, as promised. | The judge accepts a stash if a put that was sent in time is still held. We first capped the delay, and a review found that less strict. |
| 4701431 | A lead gave way at the last step, and was sent off with it before it was saved. | It stays for the end, and a latecomer is told only once that is recorded. |
| 4701472 | A gateway woke and sent at a grant that had since been cut. | It holds back until its lead has answered. |
| 4701543 | Ranks with `state` wind down for 3 s, but a second launch waited only 1 s for their grant. | The lead reports how long they take. |
| 4701041, 4704319 | Pods stashed on either side of the first streamed step. | They [resume from those stashes](bugs/pods-can-stash-different-steps.md). The judge accepts the lagging one if a fault was in force. |
| 4705392 | Old workers found the lead of a refused launch, and ended with it. | The refusal is for newcomers only. |
| 4706094 | A cut-off worker's late request reopened a finished job, which it then recorded as failed. | The leader gives no generation to the launch that finished the job. |
| 4706172 | The made-up launcher restarted no rank of a second launch once the first had finished. | It now does. |

Of 14,100 such seeds, eight failed, and none of the last 7,900. One more was cut short for its length, in a job that diverged at each relaunch. The last 1,800 or so ran on the final rules.

The judge excuses a streaming job that goes back while a fault is in force. That hid [five ways of doing so needlessly](bugs/a-cut-off-pod-sent-its-job-back.md).

## A kill every minute

With a small state it costs 1.04 to 1.13. A replay of eight workers with 1.5 GB of gradient gave 1.33, on busy cores. We blamed the state's transfer. The steps' own times showed that this was only about a third:

| seconds lost in each minute | before | after |
| --- | --- | --- |
| the absence: 30 s of one worker in eight. This is the roofline, of 1.07 | 3.8 | 3.8 |
| the kill, and its step again | 1.5 | 1.5 |
| a settling at the loss and one at the return, as the pods' shares changed | up to 5 | 0 |
| a snapshot, with its settling, straight after each return | 2 to 4 | 0 |
| the state's transfer and loading | 5.3 | 5.3 |

The pods now keep their usual weights while that adds under 2.5% to the variance of their mean. For three workers beside four it adds 2.1%, which replay does not charge; it would be about 0.6 s a minute. Rescaling each pod's distance
would have been exact, but changes its weights, and would have had to survive a fault halfway. Shrinking every pod alike would cost another 3.8 s.

Snapshots came so often as Young's rule counted every generation as a fault, even a return, and took the wait for the state as a step's time. It now counts only restores.

On a quiet machine, with three seeds side by side, the old rules gave 1.25, 1.27 and 1.23, and the new 1.25, 1.21 and 1.18. So the aim of 1.2 is still just missed, and much of the 1.33 was the busy cores.
The gain is less than the table promises, whose first column is from such cores too. The two changes were timed apart only there, once, with four jobs: 1.44 with the first, and 1.24 with both.

A replacement already fetches from its own pod, and from all its workers. A profile of a real one showed that nearly half of the time was the loading, on one core, and mostly first touches of memory. Loading now uses eight threads, and copies the latest weights once.
With 30M parameters on three busy cores, three loads took 0.9 to 1.1 s, and 1.6 to 2.0 s without those changes. The job stood still for 3.1 s and not 3.8, but with its slow first step the cost was 6.7 s either way.
A quiet run of the new loading was made, but its output was lost. On one thread it gave 2.2 s at 100M.
Replay's speed for loading was left at 1 GB/s.

Admitting replacements only at every second kill would lose more than it gains. What is left is to send the state while the job trains, which would give about 1.10. It needs each pod's sums since then to be kept and replayed, and was not built.
