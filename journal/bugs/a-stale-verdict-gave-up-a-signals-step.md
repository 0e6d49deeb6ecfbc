# A stale verdict gave up a signal's step

Ids: stress/2. State: fixed. A model found it, testing from outside.

**How it showed.** A signal's step lay on two store nodes of one pod. That pod's link was down for a minute, while a relaunch waited there. One second after the link returned, the relaunch gave up 100 steps.

**Cause.** The leader called the snapshot lost after 10 s out of reach, and a launch went by that verdict whenever it came. The launch and the snapshot had been cut off together.

**Fix.** A look now says only that the snapshot is missing. The launch goes back once looks have missed it for 10 s, all of them while that launch was asking and being heard, and only if the last one is fresh.

**Cost.** A relaunch after a pod's loss always waits those 10 s.

**Other verdicts.** These were read for the same fault.

| verdict | finding |
| --- | --- |
| the store's holdings, for retention | [gone](../retention.md) |
| a closed connection, for a grant | [now silence](../goodbyes.md) |
| too little room, for older checkpoints | it was applied at the job's next write, even if the job had failed by then. It is now checked again there, and spares any job that neither trains nor is closed |
| a vacant door | it is of one request, and a dead process does not return |
| the newest checkpoint is whole, before earlier ones go | it is asked anew for each deletion |
| two other nodes hold an object, before a copy is dropped | both read theirs again first |

Tests: `test_looks_from_an_outage_that_the_relaunch_shared_give_up_nothing`, `test_a_search_that_the_store_no_longer_answers_gives_up_nothing`.
