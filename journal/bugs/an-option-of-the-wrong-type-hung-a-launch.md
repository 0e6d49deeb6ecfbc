# An option of the wrong type hung a launch

Ids: grants/14. State: fixed.

A model found it, testing from outside. With `family=7` or `target_loss="1e-3"` a launch waited for ever, and called the leader thousands of times a minute.

Nothing checked those types, and the leader hung up on what it could not decode without a word. `Job` now refuses them by name, and takes numpy's `float64` as a float. A report that cannot be read is refused, with the field's name. `True` and `False` no longer pass for numbers.

Tests: tests/pytorch/test_option_types.py, `test_a_lead_is_told_which_field_of_its_report_cannot_be_read`.
