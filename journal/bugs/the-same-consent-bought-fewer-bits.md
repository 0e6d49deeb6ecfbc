# The same consent bought fewer bits than in 0.4.0

Ids: K17, items 2 and 3; K7. State: fixed. The cautious form's own harm stays, for those who name it.

A model found it, comparing the two releases' promises. An unchanged script with `tolerance=0.02` could sum at 1.4 bits, and one with only a target could stream 1/128 bit with no trial.

Both do harm, by measurements that we had already. At 2.7 bits [three recipes](../breaking-the-coder-again.md) end 3, 16 and 28% high. At 1/64 bit ten models [took 1.2 to 2.3 times the batches](../sending-what-fits.md) to their targets.
And a tester's two tables, at 0.03 bits, had a training loss of four times the exact run's, so a target near the floor would never be met.

Both are taken back. Terms allow only streaming. Workers send what fits only down to the fewest bits that the job may have without a trial, and the three rungs under 1/16 bit are offered only with `min_bits`.
So a job with a budget meets the cautious coder only if its owner names those bits. No new cure for the three recipes was tried; their page lists eight that failed.

Cost: a job with a tolerance that cannot stream, as on five pods, sends 16 bits, packed, for 1.4 to 1.9. A job with only a target waits on a scarce spine, where it sent less.
The fleets were not timed again. Before it could send what fits, the scarce fleet of forty took 1.75 times its compute or more, and after that 1.01.

Tests: `test_no_terms_allow_a_coded_sum`, `test_only_a_job_that_ends_at_its_target_may_send_what_fits_and_not_below_its_min_bits`.
