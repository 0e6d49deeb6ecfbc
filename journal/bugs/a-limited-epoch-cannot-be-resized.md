# With `limit_train_batches`, Lightning cannot be resized in mid-epoch

Ids: C34, W5. State: open.

A model found this, testing from outside. A relaunch on other workers is refused, with "split the data 2 ways, not 1". One with another batch size is refused as another dataset. No step is lost.

Cause: `as_one` wraps a limited loader, so the job sees neither its `DistributedSampler` nor its dataset, and counts its place in batches.

Attempt: the job was given the loader itself, as it already cuts each epoch at the limit. The test then passed. But a checkpoint from before that change was refused as another recipe even at its own size, and its place is in other units. The loader is chosen before the checkpoint is read, so a fix must convert such a checkpoint. The change was undone.

Test, expected to fail: `test_an_epoch_that_is_limited_to_a_share_can_be_resized`.
