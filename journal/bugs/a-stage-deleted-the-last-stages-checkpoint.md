# A stage deleted the last stage's checkpoint

Ids: operator4/stage_same_step, operator4/stage_figures. State: fixed.

A model found both, testing from outside, with no fault. After a job of 20 steps and a stage of 20 more, the first model was gone. In a stage, `status`, `adopt` and a metric also kept to the last stage's higher step. 0.5.0 has the same code.

The leader took the script's step for a count that only rises. It dropped any kept checkpoint with a new one's step, to be rid of those that a finished job's empty rounds repeat.

It now drops only the newest, and only if it has seen that no round since has made a step. Figures go by rounds. As a step may then name two checkpoints, `fork` and `export` gained `--earlier`.

Cost: if measurements were lost, an empty round's checkpoint takes a place among the newest three.

Tests: tests/controller/test_stages.py, all of which failed before.
