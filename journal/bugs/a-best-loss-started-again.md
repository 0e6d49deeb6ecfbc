# Under Accelerate, a best loss started again at a relaunch

Ids: read beside connectors/5; clients2/10. State: fixed, but for what the end says.

A model found it by reading, and a test then showed it. With `if loss < best: save(...)`, a relaunch replaced the best model's file with a worse model, or missed a better one.
A scheduler that was not prepared stayed behind, if the script skipped its steps while it caught up.

Such a variable rests on weights that are gone. Running the past again gives it the checkpoint's loss, and skipping the past leaves it at infinity. So no rule about skipping can mend it.

| option | why not |
| --- | --- |
| Refuse a script that does not skip its past | one that does still starts from infinity |
| Refuse a save over an earlier launch's file | `last.pt` looks just like `best.pt` |
| Write all plain variables back, unasked | `best` would come back without the `best_weights` beside it, and the script would deliver its first weights |
| Refuse if any variable differs | every clock and running total does |

A checkpoint now notes the variables that the script had set before its loop, and that its code compares or calls "best". At the checkpoint's place, a relaunch compares them with its own.
If one differs that is compared and is no counter of steps, the launch is refused before a step or a save, and the error gives a `register_variables` line.
With that line the values are written back, from the same checkpoint. So a wrong guess costs one needless line, and never changes a variable. A scheduler's counts are written back unasked.

A second model broke the first version: comparing a list with a NumPy number raised, and a long list of losses, a NumPy bool or a path was refused as too large. Only best weights that are kept in memory are refused so now.

A model then looked again for a rule with no guess, and found none that old programs would survive. Each option above refuses every script that keeps a `last.pt` or a history, and a patience writes no file at all. So the guess stays, and sees more:

- A variable that is first set inside the loop, if the code reads it above that place, asks whether it exists, or calls it "best".
- One that begins infinite, or is a float called "best", though only a helper compares it.
- A checkpoint of 0.5.0 noted none. If the script has such a variable, it is refused until that is registered and begins finite.
- Only rank 0 may judge. If it died, it got another rank's untouched best loss, even a registered one. A rank now sends the others any watched variable that seldom changes.

Still open, with a test that is expected to fail: a variable that shows none of these signs.

Cost: such a script needs one more line to resume, even if it only prints its best loss, or seeks a best threshold anew in each epoch. Each step reads the watched variables. The time was not measured.

Tests: `tests/pytorch/test_accelerate_variables.py`, and `test_a_best_loss_in_a_plain_variable_outlasts_a_relaunch`.

The check first refused connectors/larger_budget_drops_epoch_end, as another function of that file compared a variable of the same name. A function's own variables now count only while it is under way. `has_a_namesake` tests that.

In 0.6.0 [no relaunch replays its past](../accelerate-resumes.md), which replaces those of the fixes above that rest on a replay.
