# One slow step ended a trial

Ids: none. State: fixed.

A model found it in live replay of 20 streaming jobs on a scarce spine. Tenants spiked for 3 s, 55 s into the run, and the controller sent four jobs to 32 bits because "the trial held checkpoints back".

A trial may last 300 s. So that a failover would not restart that clock, the controller also multiplied the trial's steps by the time of the last one. At step 125, one step of 2.5 s was enough.
The four jobs went back to one model, and their states filled the link for the remaining 15 s of the run. They made no step in that time, and the other jobs fell to their fewest bits. Fixed settings have no trials, so only tuned jobs suffered.

The steps now count at their mean time, from the job's trace.

Test: `test_one_slow_step_does_not_end_a_young_trial`.
