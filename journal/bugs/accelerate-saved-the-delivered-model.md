# Accelerate's last checkpoint held what the script had made of its model

Ids: connectors/1, 3, 12. State: fixed.

A model found these, testing from outside. A merge or an average before `end_training()` left no checkpoint, or one that could not load. A larger budget lost the last epoch's `scheduler.step()`.

The last save read the live model, and no checkpoint said whether its epoch's closing code had run. The loop now holds a copy, with the model's names, whenever the script leaves the loader. It ends from that copy, and the checkpoint notes its place.

Cost: each epoch copies all weights, frozen ones too. Not measured. Checkpoints gain one small field.

Tests: `tests/pytorch/test_accelerate_habits.py`. They were written after the fix, and not run without it.
