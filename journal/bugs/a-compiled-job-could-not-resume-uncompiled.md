# A compiled job could not resume uncompiled

Ids: N9. State: fixed.

A model found it: `torch.compile` puts `_orig_mod.` into names, which went into checkpoints and exports.

They now have the bare model's names. Loading matches names without that part, also for `state` and `shared`, so the checkpoints of 0.4.0 open either way. A module's own generators
are saved by its number, which a wrapper shifts, so those are matched in order.

Cost: a script that loads `model.safetensors` must do so before it compiles.

Tests: `tests/pytorch/test_compiled.py`.
