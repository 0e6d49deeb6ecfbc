# Retries kept launches waiting

Ids: none. State: fixed.

A model found it with `benchmarks/control_plane.py --jobs 400 --pods 20`, where 46 to 100 jobs read `starting` at any time. They were not
just new: on three cores, the same 180 launches waited, and none began for 50 s.

A launch waits until the leader has looked at its bucket. Every 30 s the collector put all that had failed at the front of its queue. Those jobs had
no bucket yet, so they failed again. Once a pass over them took 30 s, nothing behind them was reached, nor was any checkpoint's record filed.

Retries now go to the back. In the same run, the longest time in which no launch began was about 12 s, and all had begun after 163 s, where 6 still waited after 223 s.
A launch can still wait for one pass over the retries.

The benchmark's pin also chose a setting that its jobs no longer offer. It now pins a tuned job to its owner's setting. With 100 jobs it runs to its end, faults included.
With 400 it was not run to its end: on three cores, both before and after this fix, about 130 of the jobs that had begun late then read `out-of-reach`, probably as the leader lagged behind their reports.

Cost: a retry waits for the work that is already queued.

Test: `test_retries_that_keep_failing_do_not_keep_a_launch_from_its_turn`.
