# The processes of torchdata's loader drew their numbers again

Ids: K16, in part. State: fixed.

A model found it by reading. A `StatefulDataLoader`'s state holds its processes' seed, but not their generators. So after a resume in mid-epoch each process began the epoch's random numbers again, with no refusal.

The job cannot copy that loader as it does a stock one. It now wraps its `worker_init_fn` and `collate_fn` until the job ends, and saves each process's generators beside the loader's state. They travel with the batch and come off as it is unpickled, so a trainer or script that reads the loader itself sees plain batches.

Reading the epoch again would also have been exact, but such a loader is promised that it need not.

Not covered: a loader that snapshots less often than every batch loads some batches again, and those move the generators on, so it draws new numbers and not the same. One that Lightning cuts short or combines with another is hidden from the job. The other part of K16, a dataset that a closure chooses, is not changed here.

Cost, not measured: about 10 kB with each batch.

Test: tests/pytorch/test_torchdata.py, which needs torchdata installed. It passed with 0.11.0.
