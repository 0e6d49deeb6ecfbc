# A replacement stops its job while the store is away

Ids: last/2. State: open.

A model found it, trying to break [the fix for a rank's saved `state`](a-slow-store-cost-a-rank-its-saved-state.md). With the stores cut off, one rank of a job with `state` was replaced. The whole job then made no
step for the 120 s that the tester waited, in two runs of two, and no log said why. No step was lost, and a signal meanwhile stashed the last one.

The replacement reads its part only once the new generation has begun, so all wait for it. Before that fix it took another rank's `state` after 5 s, which is worse, so the fix stays.
Reading the part before it asks to join should cure this. That was not tried.

The same tester saw two more things, once each. With 200 kB of `state` at 2 Mb/s, a rank away and frequent kills, no checkpoint came for 72 s; that is older than the fix. And with 1,504
parameter groups, an evicted worker raised an error about a message's size.

No test shows these yet.
