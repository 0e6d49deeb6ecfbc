# Reports starved behind the leader's other work

Ids: none. State: fixed.

A model found it with `benchmarks/control_plane.py --jobs 400 --pods 20` on six cores. After 300 s half of the jobs still read
`out-of-reach`, though all were connected. 17 MB of their reports lay unread. At 86c6fda, 72 jobs read so after 100 s.

The leader heard one message in each turn of its event loop, so that a flood of backlogs could not hold up its heartbeats. But a turn
is slow while the collector opens connections, or `status` is polled. Then it heard fewer messages than came.

It now hears messages for up to 10 ms in each turn (`controller/slices.py`). All 400 jobs ran within 75 s. Letting only heartbeats skip the
queue was not enough, and making `status` wait in it made that command time out.

The benchmark's stand-in leads also sent no keepalive during a step, as real ones do. They do now.

With 400 jobs, the next configuration was saved 2.4 and 3.3 s after the leader was killed, and 3.1 s after it was paused, in a copy of that benchmark that did not wait for the buckets.

Cost: under a flood, each step of the leader's own heartbeat can wait 10 ms longer.

Tests: `tests/controller/test_switchboard.py`. The one that asked for a turn between any two reports now asks for one after every 10 ms of them.
