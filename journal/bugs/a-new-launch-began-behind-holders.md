# A new launch began behind workers that held later steps

Ids: the explorer's seeds 6100082 and 6100264. State: fixed. A model found them in simulation, where they lost nine and fourteen steps.

**The job had just failed** (6100082). Once the lead's error was in the ledger, a waiting launch began at once, though the other workers were about to save or stash.
The doors of a job that has failed are now tried as a live one's are, and a worker that is stashing still says what it holds. After a holder was last seen, a new process gets 3 s to find its stash.

**The leader was new** (6100264). It took a checkpoint of the generation for proof that it knew of all steps, but the ledger gets those only every 30 s.
A leader that has not heard the job's lead now adds those 30 s to the wait. The wait also counts what the steps really took, where it went by the last ten.

Steps that were taken while no replica led are still unknown, so after a longer outage the wait can be shorter than they took.

Cost, not measured: a relaunch waits up to 30 s longer if the old machines are silent and the leader has changed since they last spoke. A relaunch of a failed job with unsaved steps waits for silent machines as any other does.

Tests: `test_the_schedules_that_earlier_campaigns_failed`, and `test_a_new_leader_lets_a_new_launch_wait_as_long_as_steps_took_that_it_never_heard_of`.
