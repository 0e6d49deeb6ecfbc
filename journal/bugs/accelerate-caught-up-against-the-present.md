# An Accelerate relaunch ran its past against the checkpoint

Ids: connectors/4 to 8, 15. State: fixed, but for 8, whose script still fails though the batches are now meant to be given again. A best loss in a plain variable has [its own file](a-best-loss-started-again.md).

A model found these, testing from outside. A relaunch ended as finished at half of its steps, replaced an epoch's file, never wrote the last `save_state`, or lost its moments or schedule.

It undid only a chosen list of effects, and could end while it caught up. All state is now put back at the place where it was saved. An earlier end is refused. The accelerator's saves are muted, and the script's own are refused before they open their file.

Refusing every script that does not skip its past would have broken the manual's loop. Muting does not make a plain `best` variable right: it takes the checkpoint's loss, so a later save may be missed or made wrongly.

Cost: a script with an unguarded save of its own needs one more line to resume. Catching up holds a copy of all state. Not measured.

Tests: `tests/pytorch/test_accelerate_habits.py`. They were written after the fix, and not run without it.

In 0.6.0 [no relaunch replays its past](../accelerate-resumes.md), which replaces those of the fixes above that rest on a replay.
