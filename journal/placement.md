# Telling the operator where jobs should be

A user ran one model on two congested pods, and `explain` said that tuning had saved 9 to 23 minutes. The same job in one pod, with no cotune, was no slower. No setting beats leaving the spine, but the launcher places jobs, so the controller can only advise.

## The forecast

A job's time in one pod is its compute, its update and its pod's own sum, as the tuner has timed them. Its measured parts would have been simpler to read, but a kind of step that repeats work books that as compute.
The rest of its step is taken to follow its bytes, which go with (k - 1) / k on k pods. What the other jobs gain from an emptier link is left out, as it depends on which swaps are made.

## The search

A swap is listed only if it takes a job out of a pod, and puts neither job into a further one. Even trades, in which both leave a pod, go first. An uneven one leaves its partner with a share that few jobs can match, so taking swaps by gain alone could spend two jobs' cure on one.
The search is greedy. Enumeration on fleets of four shows that it leaves no single swap that would help. It may miss a plan that needs three jobs to move at once.

For 400 made-up jobs it took 4 ms on two pods, 25 ms on four and 66 ms on eight, on one core. It runs in the command, so the leader pays nothing.

## Live runs

`benchmarks/placement.py` on three cores, with padded compute. Paces are over compute alone.

| jobs | before | `cotune scenario`, simulated | forecast | after |
| --- | --- | --- | --- | --- |
| 2, with tests on the same cores | 2.73 | 2.95 | 0.94 | 0.98 |
| 4 | 2.54 | 2.73 | 1.07 | 1.01 |
| 4 | 2.49 | 2.66 | 1.03 | 1.04 |

The first two runs failed their check of steps. The benchmark had logged aborted attempts as steps; the jobs' own logs show each resuming where it had stopped.
Under this cap no last step reached the store within the grace, so each relaunch read its stash. A swap leaves a job one of its pods, unless it moves whole to make room.

## A cluster as a scenario

A live job has no recording. But one with a budget runs it whatever the harm, so its time needs none: its loss is a straight line that is the same at every setting. A job that only a target ends is pinned at its present setting instead.

Packing is a fixed number of bits for each job, measured where the job is live. A recording's `bits` are bits on the wire, so a job with a recording and a target packs only if its scenario says so.

## Jobs that keep off the link

A model that read this code as an operator would found that the forecast knew only senders. A mirrored step follows the smallest pod, and not the bytes.
So `place` could take a partner from pods of 4+4 to 7+1, which makes its steps four times longer, and forecast no change. It also promised a tenth to a job that went from 1+1+1+1 to 2+1+1, and gained nothing.
A forecast is now the best of sending, mirroring and rest. No swap may slow a job, and one that gains nothing is listed only if a later one needs it.
A job that now mirrors is never forecast to send, as its sums have not been timed.

A snapshot had four like faults. Every uneven job could rest in it, rank 0 was always in the lowest pod, there was no round trip, and a link with no monitor was idle.
That link now gets the tuner's own estimate, which made a simulated run 16% too quick, where an idle link is four times too quick on the wire.
A twin on a core of its own is still simulated as sharing its worker's, so such a job's forecast is too slow.
