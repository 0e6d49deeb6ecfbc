# The trainers' epochs ended elsewhere

Ids: trainers/7, trainers/16. State: fixed.

A model found both, testing from outside. A stream that gives more than its `__len__` never ended its epoch, and a batch sampler of the script's own was not evened out as accelerate does it.

The job read the bare loader to its end. It now cuts an epoch at the loader's length, and takes a batch sampler's rounds from accelerate's own shards.

Tests: `test_it_ends_as_the_stock_trainer`, `test_a_batch_sampler_of_its_own_gives_each_worker_what_accelerate_would`.
