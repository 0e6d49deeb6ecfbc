# Who holds a share of a capped link

Silence no longer frees a share: see [the bug](bugs/silence-freed-a-share-in-use.md), which overrules much of this page.

A job that had exited kept its share of `fleet_cap` for ever, so the next job never started. And a job launched
again while its first lead was cut off from the controllers sent beside it: 1.73 times the grant for 38 s (live).

A controller cannot tell a dead machine from one that is cut off. So of these three, one must give: a cut-off job
keeps its rate; a job restarts after any failure with no operator; two copies never pass one grant. The options were
weighed by reasoning, and only the last was built.

| option | gives up |
| --- | --- |
| a short lease, after which the job slows itself to its floor | the third promise. A long outage of the controllers would slow every job on a capped link, to as little as `min_share` |
| hold the share until the exit is proved | restarts: a lost machine needs an operator |
| the controller dials the lead's port | nothing is learned from a dead machine, and jobs would name addresses for the controller to call |
| **free the share on evidence at once, and on silence after 120 s** | two copies overlap if the first is cut off for longer than that |

Evidence is a lead's own word, a worker that has left the old generation, or a connection closed by a lead that was
still answering heartbeats. A lead that has stopped hearing the controller hangs up too, so that proves nothing.

## What went wrong on the way

- Freeing a share can strand a pending version whose ceiling others have since taken. It may not be skipped, and
  may never fit. The job is now ended first, since a version pending at a job's end need not run.
- The random schedules found the opposite too: a pending ceiling below the room that a start waits for never started.

## The rules

A job holds its share of a link on a lease, which its lead renews at least every 5 s while all ranks are
there. A lapse changes only the controller's books: workers that are cut off train on as they were.

| the lead | its share is free | the job reads |
| --- | --- | --- |
| reports the job's end, or an error | at once | its outcome |
| exits in any other way, so that its host closes the connection | after 2 s | `failed` |
| falls silent, lacks a rank, or dies while no replica leads | after 120 s | `out-of-reach`, within 15 s |

If a lapsed job returns, all jobs on the link are cut until they fit its cap again.

A second launch asks the first to stop, and reads `waiting-for-copy` until it has, or its lease has lapsed. It
does not wait if one of its workers comes from the first, or if the ceiling is as high as the link, which two
copies cannot pass either.

A lower ceiling can still follow, which the first launch never hears of. The explorer's seed 911012 showed that at 80c4395: an old gateway
sent at five times the new ceiling for a second, until it was told to stop. Keeping the ceiling high for a lease would satisfy the check
and spare no tenant, as the second launch could then not be slowed either. So it stays an exception to the fifth promise.

## A vacant door

A power cut stalled all 16 jobs for 124 to 149 s, since no leader had seen their leads hang up. A shorter lease would
only move the overlap of two copies from 120 s to sooner, so the fix is more evidence.

A generation needs all its workers, and each listens at its door for as long as it lives. The ledger keeps four doors
of each generation, on as many machines, and the lead that waits calls them. If a machine answers that nothing listens
there, or the new crew has that very address, the generation is over. The job calls, and not the controller, which
would otherwise dial addresses that jobs name. Addresses are numeric, as a name may pass to a replacement.

| case (live training, two workers, one busy machine; `tests/cluster/test_power_cut.py`) | relaunch to its last of 12 steps |
| --- | --- |
| with no door to call | 115 s |
| the controllers stop, then all ranks, and both start again | 1.9 to 2.3 s |
| the old lead is frozen, and another old worker is gone | 1.3 to 1.5 s |

Those are three runs each, with PyTorch already imported. The first version dropped doors that listen on all addresses,
which are all those of rank 0's machine, and so still waited for the lease in the last case.

A firewall that answers with a reset, where it could drop, passes for a vacant door.

## A silent door

If the old machines stay silent, a power cut cannot be told from a launch that is cut off and training, so that still cost 120 s.
The options were weighed by reasoning, and only the last was built.

| option | cost |
| --- | --- |
| a lead that hears no controller stops | the third promise: an outage of the controllers stops every job |
| it slows to its floor | the same, nearly |
| the ledger gives the relaunch half the ceiling | the two together pass the job's ceiling, and a pending version cannot be lowered |
| **each uses half of one ceiling** | half the rate while the controllers are silent, and for the relaunch until the old lease ends |

- A lead halves after 4.5 s without a leader. It does not if every replica answers, or its host refuses the connection, as then none
  can admit a relaunch. So killed controllers slow no job; paused, powered-off or cut-off ones do.
- The controller waits 13.5 s from the last renewal: 5 s between keepalives, a control interval, one more heartbeat, those 4.5 s, and
  1 s to tell the gateways.
- It also needs a silent door. The first version did not, and the explorer showed two launches training where one could reach the
  other. If all doors answer, the relaunch waits out the lease as before.
- The job's ceiling [cannot fall to what the old launch sends](bugs/two-launches-pass-a-ceiling-that-is-cut.md), as that would not hear of it.
- A second power cut halves the share again.

An old launch that is whole, and cut off from both the controllers and the relaunch, computes on until it hears of that. Nothing
that it does is saved. With the halving taken out, the explorer's story breaches the rate in four seeds of four.
