# replicate() and Accelerate's wrappers passed the refusals

Ids: N11. State: fixed.

A model found both. `replicate()` is DDP without a wrapper, so its model was not refused. Accelerate's prepared optimizer lacks attributes of PyTorch's, and gave an `AttributeError`.

Both are now refused by name when the job is made, and so is Accelerate's prepared scheduler.

Cost: none.

Tests: `tests/pytorch/test_wrappers.py`.
