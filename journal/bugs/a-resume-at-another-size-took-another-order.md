# A resume at another size took another order

Ids: job/2. State: fixed.

A model found it, testing from outside. After a resume in mid-epoch with other workers or another batch size, up to a quarter of the epoch was
never trained on, and as much twice, where the sampler's order depends on that size.

The digest of the order was dropped whenever the size changed, and any `DistributedSampler` was taken for a stride through one order.

`torch/data/refit.py` now cuts the new order into the old batches, and holds them against the old digest. For other workers it also
reads the order unsplit, and checks that this rank's part is a stride through it. If either fails, the resume is refused. Older checkpoints have the digest too.

Cost: such a resume reads a split sampler twice. An epoch in a sampler that splits in blocks must be finished on as many workers as began it.

Tests: `test_a_resume_at_a_size_that_has_another_order_is_refused`, and the one after it.
