# A loader with its own loop was not split

Ids: job/5. State: fixed, by a refusal.

A model found it, testing from outside. With a subclass of `DataLoader` that overrides `__iter__`, all ranks trained on the same batches.

The job cannot deal the indices of such a loader, and took it for a stream that the script had split. Now, where a subclass or a wrapper holds one loader
with a stock sampler over its whole dataset, each rank compares some samples with the lead's. If they are the same, all ranks refuse the first step,
and name the remedies. Ranks that hold their own parts train as before. A stream or a list is still the script's to split, as the manual says.

Test: `test_a_loader_with_its_own_loop_is_refused_if_nothing_splits_it`.
