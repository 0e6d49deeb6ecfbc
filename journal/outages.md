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

## Slow machines

Setting aside every worker that has no micro-batch would be simpler. But a rank that logs inside its loop, or has longer samples, would then miss steps for no gain. So its own update, or its lateness in waking, must be slow too.

## What the explorer found

- A worker that gave up on its lead and hung up was taken for dead. If it was a streaming pod's last, the job went back. It is now awaited until its door is vacant.
- A lead whose own link was down for 3 s in every 5 kept the lead, and put all others on probation, for up to 15 minutes. A lead that loses most workers twice now gives way.
- A worker that looked for its lead every 2 s missed every moment at which its link was up.
- A worker that was pardoned for the job's end was left out if the job closed before the next tick.
- A side that had once been told that it was ahead would overrule any later generation.
- **The first version set a slow streaming pod aside, which sent the job back.** It was on the trunk for over an hour, and two of 1,200 fresh seeds showed it.

Of seeds 4400000 to 4401199 and 4500000 to 4501199, and 400 more in each of the three variants, two still fail the judge with no fault in the product's logic.
In 4410075, with extra workers, the made-up store drew a delay beyond the signal's grace. In 4500377 a paused heir left a step in stashes only, and the relaunch resumed from it. A third is [an open bug](bugs/pods-can-stash-different-steps.md).

After the last fix, two of seeds 4600000 to 4601199 fail the judge. In 4600595 the pods stash different steps, which is that open bug again.
In 4600923, which has not been traced, a worker is told that another launch has taken over, though there is none, and its launcher restarts it.

## A kill every minute

With a small state it costs 1.04 to 1.13. A replay of eight workers with 1.5 GB of gradient gave 1.33, on busy cores. In its calmer minutes the kill cost about 1.5 s, the absence 4 s and taking the replacement in 5.5 s.
Admitting replacements only at every second kill would, by that sum, lose more than it gains. What is left is to send the state while the job trains, which needs the updates since to be replayed. It was not built.
