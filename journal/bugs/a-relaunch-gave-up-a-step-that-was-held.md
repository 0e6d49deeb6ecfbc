# A relaunch gave up a step that a signalled worker still held

Ids: none. State: fixed.

A model found it with the explorer. Of seeds 900000 to 901999, chosen beforehand, 901234 gave "rank 1 was let go with step 1 not saved". No other broke a rule.

Twelve faults fall within 1.2 s, among them a signal, a pause, a kill under torchrun, two relaunches and a cut. At 3.4 s a relaunch began from step 0, and said that no worker that held step 1 was left. At 4.5 s such a worker
woke from its pause, and could only stash that step.

The first reading was that the product did as designed, and that the judge was too strict. That was wrong. A new launch is documented to wait at least 8 s for a silent holder, but those 8 s came only from the old generation's lease.
One vacant door ends the lease, and here the lead's was vacant. That left 2 s for the holder behind the silent door. Now `origins._worth_s` has the floor itself.

The ledger also called the holders `gone` because their lead had exited. It now says so only if their doors show it, and `silent` otherwise.

Test: `test_no_relaunch_gives_up_a_step_that_a_signalled_worker_still_holds`.
