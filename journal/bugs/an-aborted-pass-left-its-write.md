# An aborted pass left its write to a trained weight

Ids: protocol3/1. State: no write is made twice. Some such jobs still fail, as the end says.

A model found it, testing from outside. A forward pass normalised a trained weight, as EDM2's does. If only some ranks had begun the step when a signal or a kill came, their weights differed, and nothing was saved. If all had, the write was made twice.

Each step's hash already shows whether a script writes to its weights. From then on, a `Session` or `Job` copies them before the passes, and an abort or a save goes by that copy.

That left five cases.

| case | cause | fix |
| --- | --- | --- |
| the first step that writes is aborted | there was no copy yet | each launch copies until it has applied a summed step, and so does any step at whose top the script has written. Sharded jobs do too |
| writes begin later, in an aborted step | a signal made the job accept the written weights | a model of under 4.2 million trained values is copied in every summed step. For a larger one the hash shows the write, and the launch fails unsaved, as under a trainer |
| a rank is lost or slow | ranks make unequal numbers of passes, and so of writes | see below |
| a streamed step is aborted | the pod kept the write, which only some of its ranks had made | it copies its own weights in a launch's first step, and in all after one that wrote |
| a save interrupts a streamed step, which then writes | the model held the agreed weights by then | those are copied after the save, and put back as the passes end |

A step's tally already shows whether the ranks' weights match. If they do not and the quotas are unequal, the step is done again. From then on a slow rank keeps its micro-batches, and a rank that stands in for a lost one
makes that one's passes from the step's first weights. Doing so from the start was rejected: a script that writes only in a step's first pass is right without it, and would be wrong with it.

Still open, though none gives a wrong model:

- The second case costs a larger model the steps since the checkpoint. To avoid that, it would hold a copy more than is promised. The exchange's memory cannot serve, as it fills during the passes.
- A rank with too few batches at an epoch's end cannot make its writes, and no round carries weights. The job fails with `WeightsDiffer`.
- So does a streaming pod whose ranks have unequal quotas, as its tally has no hash from after the passes.

Cost: a copy of the trained weights in each launch's first step; and in every step, for scripts that write to them. With a lost or slow rank, up to three steps are aborted, and a slow rank is then waited for. Not measured.
The copy in every step added 1.3 ms to a step of 13 ms with 100 small tensors, and nothing above the noise to one of 56 ms with 3.9 million values (two runs each, on two workers).

Tests: tests/pytorch/test_aborted_writes.py. Each row of the table has one that failed before. `to_a_large_model` and the last are expected to fail.
