# A tick counter gave the controller infinitely many states

State: fixed.

To search only on every fifth tick of a burst of launches, the controller counted all its ticks. An idle tick then always led to a
new state, so the exhaustive search of switches never ended. It now counts the searches that it has skipped in a row, which is zero
outside a burst.

Test: `test_switches_are_saved_first_and_never_guessed_in_every_order` in tests/lab/explorer/test_schedules.py.
