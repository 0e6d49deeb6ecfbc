# The check passed wrong weights after a signal

Ids: inputs/2. State: fixed.

A model found it, testing from outside. A restart from a signal's checkpoint could have any weights, and `cotune check` said that the promise was kept.

The weights were compared with the round of the generation that saved them, and a generation that only saves makes no round. They are now held against those that it began with, which are checked in their turn.
A checkpoint that no lead heard of is held against every generation that could have saved it.

Test: `test_the_weights_of_a_save_for_a_signal_are_compared`.
