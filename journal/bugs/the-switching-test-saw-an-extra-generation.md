# The switching test saw an extra generation

State: fixed, in the test's rig.

A model saw `tests/worker/test_switching.py` fail now and then under load, with two generations in place of one. On a machine with a load of over 100, seven runs of seven did: each had dropped a live worker.

The rig aborts attempts by telling a worker that a link has broken. It never said that the link was back, as a real link does. So the links stayed down in each
worker's view, only pings vouched for a worker, and a stall of 2.4 s dropped one. With its links up, that takes over 7 s.

The rig now reports the link again at once. With three workers stopped for 4.5 s, the old rig had four generations and the new one had one, in one run each.
The test's assertions, seeds and number of aborts are unchanged. A stall of over 7 s would still fail it.
