# A job stood still after many faults

Ids: judge2/2. State: fixed.

A model saw it once, in a load with random faults. A job took no step for 108 s, of which 47 had no fault in force. Signals twice cut its restore short, and the third took 33 s, under a cap of 8 Mb/s that four jobs shared.
No step was lost.

The scenario was built again from that account, as its history was not kept: four jobs in three pods under that cap, with 2 MB of state, and two signals during the restore. In two live runs the last restore took 25 and 28 s.
The job's ceiling was 250 kB/s, and the two pods without a store node share it, so the bytes alone take 16 s. A signal loses what has been fetched. So nothing was stuck, but nothing said so either.
`status` now read "ranks [1-2] are taking up the job's state", and the explorer fails any schedule in which a long standstill has no reason.
