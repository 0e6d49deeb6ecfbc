# Inner samplers were not told the epoch

Ids: job/4. State: fixed.

A model found it, testing from outside. With a `DistributedSampler` inside `sampler=BatchSampler(...)`, or inside a wrapper around the
loader, all epochs had one order.

`set_epoch` was called only on the loader and its direct parts. It is now also called on samplers, datasets and loaders further in, unless what
holds them has a `set_epoch` of its own to pass it on. The trainers keep to what stock calls.

The search took any list of over 64 items for data, so it missed the shards of a large `ConcatDataset` or `ChainDataset`. It now goes into those.

Tests: `test_each_of_very_many_datasets_is_told_the_epoch`, `test_a_sampler_further_in_is_told_the_epoch`, `test_a_dataset_further_in_is_told_the_epoch_once`.
