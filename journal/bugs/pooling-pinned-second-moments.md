# Pooling pinned second moments, or crashed on other state

Ids: stream/5, stream/6. State: fixed.

A model found both, testing from outside on three pods. Adagrad's sums stopped growing, and it ended 4.7% above exact training. An optimizer with a step count in `self.state` crashed.

A moment crossed as its nearest power of two, and the other pods moved toward that, which undid any slow drift. A code now names a quarter of an octave, and the taker assumes the value in
it that is nearest to its own. So pods that agree do not move. Only a parameter's own entry in the state is read, and only if it is a mapping.

Cost: the format between workers changed.

Tests: `test_pooling_does_not_hold_moments_back_from_a_slow_drift`, `test_an_optimizer_may_keep_more_than_dictionaries_in_its_state`.
