# A lead that had slept sent the job back for an old divergence

Ids: record2/2. State: fixed.

A model found this as a tester. A job diverged while no controller was in reach, and its lead was paused. The others went back, and took 100 healthy steps. When the old lead woke, the job went back again.

That lead still gave "diverged" as its cause, and the controller believed it. A lead now drops that cause if its crew has been in a later generation, and the controller does so if the request is of one that the job has left. Cost: none.

Test: `test_a_lead_that_slept_since_a_divergence_does_not_send_the_job_back_again`.
