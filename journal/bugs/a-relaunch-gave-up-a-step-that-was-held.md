# A relaunch gave up a step that a signalled worker still held

Ids: none. State: open.

A model found it with the explorer. Of seeds 900000 to 901999, chosen beforehand, 901234 gave "rank 1 was let go with step 1 not saved". No other broke a rule. It does so on 8e73bef too.

Twelve faults fall within 1.2 s, among them a signal, a pause, a kill under torchrun, two relaunches and a cut. At 3.4 s a relaunch begins from step 0, and says that no worker that held step 1 is left. At 4.5 s such a worker
takes the lead, and stashes that step. The step is done again. Why the relaunch did not wait for that worker was not traced, and no fix was tried.

Seed 187 gave the same breach on a730f2f3: a script's error, two signals with no store and a fresh start, within 6 s.

Expected to fail: `test_no_relaunch_gives_up_a_step_that_a_signalled_worker_still_holds`.
