# A busy rank passed for a paused one

Ids: limits/4. State: fixed.

A model found it from outside. Rank 0 sorted a long list in `evaluate`, which kept the interpreter's lock for 15 s. It was dropped as silent, missed two evaluations, and failed at the end.

Pings and the probe of a worker's door were both answered in Python. Now a native thread watches the door (`transport/_standin.c`). If Python takes no caller for a quarter of a second, it answers the probes,
and passes all other callers back. A paused process stops that thread too, so it is dropped as before. The answer is one byte, which a worker of 0.6.0 takes for a plain one.

| the silent rank is | it is kept |
| --- | --- |
| between steps | for as long as it answers |
| in a step | for 120 s, like one behind a flooded link |
| awaited by a signal's save | no longer than before, as it can give nothing |

A port of its own for probes would have been simpler, but needs a new field in every message that names a door. To hang up on all callers would have failed handshakes with a lead that is merely slow.

Cost: one thread and two descriptors in each worker. A step that hangs with the lock held is given up after 120 s, where it was after 8. Without a C compiler nothing changes.
A second process that claims a busy rank still gets it after 3 s. A worker of 0.6.0 keeps a newer, busy peer for 120 s, even during a signal's save.

Tests: `tests/transport/test_standin.py` and `tests/pytorch/test_locked_interpreter.py`.
