# Launches waited for room that was there

Ids: grants/7, grants/8, grants/13. State: fixed.

A model found them, testing from outside. With a stale monitor, a relaunch never started on an empty link. A job whose replacement came up in another capped pod stood still for 121 s. A launch that was killed while it waited kept a share for good.

A start was judged by the grant, which the monitor held down, and by the ceiling that the job had on its old links. It is now judged by the room on the links that it asks for, and an earlier generation's ceiling is not booked on those. The policy lets go of any job that neither holds a share nor asks for one. It cost one optional field in a job's record.

Tests: tests/controller/core/test_links.py.
