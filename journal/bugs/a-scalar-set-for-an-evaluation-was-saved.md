# A scalar that was set for an evaluation was saved

Ids: final/2. State: fixed.

A model saw it once, as a tester, and ran no control. A script clamped its weights after each commit, and set a scalar gate to 1 for a long evaluation. A signal saved that value, and the relaunch ended 0.53 from an unbroken run's weights.

[The check for clamps](clamped-weights-are-not-saved-in-an-evaluation.md) passed any tensor that was filled or rescaled. It is gone: weights are saved only if they hash as at the commit, or come from the copy of `job.step_done()`.

Cost: a script that clamps needs that call to be saved in an evaluation.

Tests: "a scalar", "a halved matrix" and "done with a clamp" in `test_a_signal_in_an_evaluation`.
