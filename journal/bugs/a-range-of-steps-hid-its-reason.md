# A range of steps hid its reason

Ids: inputs/7. State: fixed.

A model found it, testing from outside. `explain --steps 2:200` showed one row, for the finish, and not why the setting had been chosen.

Checkpoints were placed at their configuration's first step, so the last of them stood in for the decision in force. They are now placed at their own step, and the last decision before the range is always shown.

Test: `test_a_range_of_steps_shows_the_decision_in_force_and_its_own_checkpoints`.
