# Under Accelerate, an error passed for a `break`

Ids: clients2/1 to 10, 12 and 13. State: fixed, but for what the end says.

A model found these from outside, as it tried to break [the new way to resume](../../docs/accelerate.md#resuming). None was released. A generator that is closed cannot tell a `break` from an error, and the connector guessed.

| how it showed | fix |
| --- | --- |
| After a kill or an error, the relaunch dropped the rest of the epoch and said `finished`; or it hung, if one rank had raised. So did one after a `break` for a time limit | The job never skips an epoch's rest. If any rank had left it, the batches are given again, and the script breaks or goes on. A known error spares that |
| An error in an epoch's first step made the last epoch's closing code count twice | The copy is dropped only if the error followed a commit, and no `step_done` |
| A `break` at the top of the loop saved nothing, or had `end_training` undo loaded buffers | That copy is saved, and the buffers are left alone |
| A streaming job's last settling moved a model that the script had loaded | What the script has written stays as it is |
| After a `break` at the top, a streaming job saved other weights than it left in the model | The copy follows the last round's settling |
| One rank's exit saved a step of half the batch | The ranks compare whether they are ending |
| `end_training` in a `finally` saved a torn step | It sees the error |
| A script that keeps its iterator never wrote its last model | `save_model` writes once the weights are those of its place. Any other muted save there is an error |
| A finished job of 0.5.0 skipped its last closing code when extended | Its place is judged by the saved end, and not by the new budget |
| The refusal's advice made a script skip an unprepared scheduler | It now puts the line after that step |

Still open: an error that is caught before `end_training` looks like a `break`.

Cost: a relaunch after a `break` repeats its forward passes, even with a budget.

Tests: `tests/pytorch/test_accelerate_exits.py`.

In 0.6.0 [no relaunch replays its past](../accelerate-resumes.md), which replaces those of the fixes above that rest on a replay.
