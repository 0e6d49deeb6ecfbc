# A loader that refills its buffer gave wrong gradients

Ids: N1. State: fixed.

A model found it, with a loader like nanochat's. To learn whether a backward pass was the step's last, the job read the next batch before that pass. A loader that fills one buffer then overwrote the batch
that the pass needed, and the weights ended 0.39 from a plain loop's. The same befell a batch that was used after its commit, kept for a redo, dealt, or loaded with others by a trainer.

The backward pass now loads nothing. The job must still read one batch ahead at a commit, as the workers vote there on whether the epoch ends. Finding that out in the next step would add an empty round to each epoch, and change
every step's number. So a batch's arrays are copied as they are read, and the loader's memory is never the script's. Lists, and stock loaders with processes or the stock collate function, need no copy. Other objects that a batch refers to stay the same objects.

Cost, in processor time a step for the reading alone, three runs each on a busy machine: none measurable for a batch of 4 kB; 3.3 to 7.4 ms for one of 4 MB, which took 0.4 to 0.8.

Tests: `tests/pytorch/test_reused_memory.py`.
