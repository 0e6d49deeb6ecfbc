# A job stood still after many faults

Ids: judge2/2. State: open.

A model saw it once, in a load with random faults. A job took no step for 108 s, of which 47 had no fault in force. Signals twice cut its restore short, and the third took 33 s, under a cap of 8 Mb/s that four jobs shared.
No step was lost. It was not diagnosed or repeated, so no test shows it.
