# Lightning could not be resized to or from one worker in mid-epoch

Ids: newcomer/4. State: fixed.

A model found it as a new user. With a stock loader and the default strategy, a relaunch on one worker for two was refused as "split the data 2 ways, not 1", and the other way as another order.

Lightning adds a `DistributedSampler` only for several workers. Both samplers shuffle by `randperm` from a seed, so each rank now saves that seed. One worker that goes on from several gets such a sampler for the launch. Several that go on from one give theirs its seed, and keep that for later epochs. The job still checks the order against the samples that are done.

Giving every one-worker job a `DistributedSampler` would have been shorter, but it would then shuffle otherwise than stock. From one worker to several, a loader with its own generator, or with persistent processes after its first epoch, is still refused in mid-epoch. So is a checkpoint of 0.6.0, which lacks the seed; from several workers to one, `strategy="ddp"` cures that.

Test: `tests/pytorch/test_lightning_one_worker.py`.
