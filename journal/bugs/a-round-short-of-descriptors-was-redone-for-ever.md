# A round that was short of descriptors was redone for ever

Ids: limits/7. State: fixed. A model found it, with a script that kept 960 files open.

Any failure to open a neighbour's memory was taken for a stale read, which only has the round redone. And the soft limit on files was raised only beyond 128 workers.

Every worker now raises that limit. A lack of descriptors or of memory fails the round with its cause, as no further attempt would do better.

Test: `test_a_worker_with_no_descriptor_left_fails_and_has_no_round_redone` in `tests/collective/test_slots.py`.
