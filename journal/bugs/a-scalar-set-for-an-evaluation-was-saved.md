# A scalar that was set for an evaluation was saved

Ids: final/2. State: open.

A model saw it once, as a tester, and ran no control. A script clamped its weights after each commit, and set a scalar gate to 1 for a long evaluation. A signal saved that value, and the relaunch ended 0.53 from an unbroken run's weights.

By reading, [the check for clamps](clamped-weights-are-not-saved-in-an-evaluation.md) takes any value but 0 of a single-value tensor for a bound. No fix was tried, and no test shows it.
