# An idle rank changed the order of later epochs

Id: cluster/3. State: fixed.

A model found it from outside, with `DataLoader(shuffle=True, generator=g)`. Rank 0 was slow, and so had no micro-batch as an epoch ended. Later, 120 of 200 steps had other samples than a plain loop's.

An idle rank read none of the order, so its generator missed the sampler's draws. Once it had batches again, all ranks opened the next epoch from that generator.

It now reads and drops each step's part of the order. Winding to the end only as the epoch closes would not do: a sampler with replacement, or a stream, also draws in mid-epoch.
It offers its generators at the epoch's end too, so that ranks which are seeded apart keep rank 0's order. They now [travel apart from the buffers](an-idle-lead-lost-the-order.md).

Cost: an idle rank loads a dealt stream at every step, as all others do, where it used to catch up on its return. For an indexed dataset it reads only indices. Neither was measured.

Test: `tests/pytorch/test_idle_ranks.py`.
