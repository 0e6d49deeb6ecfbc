# A job can return to a setting in which it stalled unnoticed

Ids: K33. State: open.

A model found it in simulated fleets with traps: jobs in three of 70 returned to a setting in which they had stalled, and one never finished
(journal/tuner-gap.md).

Each had left for another reason before the stall could be told from noise, so nothing was held against the setting. The one rule that was
tried earlier did not stop all such returns. There was no time for another attempt. It costs time, not a right answer.

Test, expected to fail: `test_a_setting_that_was_left_just_after_it_stalled_is_ruled_out`, in tests/tuning/test_learning.py.
