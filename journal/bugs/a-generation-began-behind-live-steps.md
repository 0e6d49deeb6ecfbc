# A generation began behind steps that a live process held

Ids: record/8, K1, grants/2, operator/6. State: fixed.

Models found these: three testing from outside, and K1 in the audit. A replacement that held nothing yet took the job over while the holder was
paused. All ranks were started anew beside an old process. A one-machine job was launched again on another machine, or any job after
`cotune adopt`. Each time the job went back to its checkpoint, by up to 1,410 steps, and said nothing.

The controller started any crew from the best state that the crew itself had. It waited only for a lead that was running and had doors on
file, and one vacant door ended the wait. A loopback door is vacant on every other machine, and `adopt` cleared the doors.

Now every lead reports the latest step that it could save, with or without a quorum, and `origins.awaited_by` holds a request that is behind.
The holder goes on, or saves. An old process whose rank a new one has taken leads itself for that. If no holder is heard, the crew
asks at every filed door what is behind it, and waits for a bounded time. The entry names the steps that are given up, and why. Loopback
doors name their machine, and a lead's testimony brings its doors.

Cost: a relaunch after machines have vanished silently waits until they have been silent for as long as the lost steps took, and a crew of the
same launch for 120 s. Reports, updates and entries have a few optional fields. Only four doors are filed, so a paused holder behind another is not awaited.

Tests: `tests/lab/explorer/test_ways_out.py`, `tests/worker/test_vacancy.py`, `tests/controller/core/test_origins.py`. The explorer has the fault
`start_anew`, and fails any generation that begins behind a process within reach.
