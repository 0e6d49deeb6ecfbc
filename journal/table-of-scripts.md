# A table of stock scripts

Testers kept finding ordinary scripts that resumed wrongly under one interface, and each fix was tested with the script that had shown it. `rigs/table/` instead crosses every recipe with every interface and every kind of fault.
A model wrote it.

```sh
python -m rigs.table 1 2                                     # the whole table, at two seeds
python -m rigs.table 1 --only 'MixesUp-lightning' --keep out  # some cells, with their logs
```

## Design

A **row** is a recipe in `recipes.py`, written once. A driver of about 50 lines runs it under `Session`, `Job`, Accelerate, Hugging Face or Lightning. Its **twin** is one unbroken run of the same driver with the stock library, or of plain DDP.
Workers are processes on a real cluster. A cell's places and sizes follow from its name and the seed.

| family | rows |
| --- | --- |
| endings | shrinks weights and momentum each epoch; keeps the two best files; ends with a soup, with and without skipping its past; bakes `weight_norm`; stops early; uses the library's own checkpoints |
| data | a ragged `ConcatDataset`; an order by epoch; a sampler with state; one with its own generator; mixup, seeded by rank; jitter in a lasting process |
| rates | `CyclicLR` with momentum; warm restarts; a `partial` for each group; one scheduler by step and one by epoch; a plateau after a warm-up |
| gradients | centres and clamps; keeps the last; drops one; masks and penalises; a head that is seldom used |
| shared update | bounds norms; ramps weight decay; forgets moments; damps momentum; ties a slice |
| state | a memory by rank; a drift by rank; spectral norm with cumulative BatchNorm; a frozen teacher; extra state with an average |

| kind | launches |
| --- | --- |
| signal | SIGTERM in a pass, an update, a step's hook, an evaluation or an epoch's hook; under the connectors, to one rank or all |
| interrupt | the same, but the script stays in its evaluation or epoch's hook |
| abort | two steps are aborted and done again in the same processes |
| extend | a shorter job finishes, by epochs or steps, and is then lengthened |
| resize | a signal, and then one, two or four workers with the same global batch |
| rebatch | a signal, and then half or twice the global batch |
| mixed | an abort, an extension, an abort of the first step, a signal or an interruption, and a resize |

The judge compares each step's rows, its rates and momentum by sample, every rank's weights and objects, the outcomes, and the names and tensors of all files. The bound is 2e-5.
No stock library changes its batch, so after a rebatch the weights are compared with plain PyTorch's on the rows and rates that were just checked.

A cell that cannot be expressed or has no twin is printed as `left out`, with the reason:

- `Job` has no line between the exchange and the update, so it lacks three rows that edit gradients.
- `Session` and `Job` may not change an object inside a step, so they lack the memory by rank.
- Only a script for Accelerate can fail to resume, so only that interface has such a row.
- Under stock Accelerate and Hugging Face the tied slice comes apart too.
- Rows whose ranks differ are not resized, and those that act once for each step are not rebatched.

A worker has two things patched: the least size for a shared update is 0, and no rank is timed as slow. A cell fails if a planned fault did not strike, if an aborted step was not done again, or if a row of the shared update shared none.
It kills no worker, shards no model, reads no stream and uses only 32 bits.

## Aborting a step under the trainers

| tried | result |
| --- | --- |
| break a rank's connection to the lead, or all of the job's connections between two ranks | it connects again, and the step is not aborted |
| pause a rank for 11 s | under Hugging Face the step is not aborted, as the quorum is all ranks |
| SIGHUP inside a pass, with a handler that returns | the job aborts the step to save, and then does it again |

The table uses the last. Each rank waits in its pass until `step.is_aborted`, so no abort depends on timing.

## Runs

The seeds were 0, 1 and 2, in that order, and none was dropped. All ran on six cores of a loaded machine, where the whole table takes 16 to 22 minutes. The tests' slice is 97 cells of seed 1.

| run | ok | wrong | left out | the wrong cells |
| --- | --- | --- | --- | --- |
| one row, in four trials while the rig was built | 30 | 22 | 0 | 17 aborts that did not strike, as above; 5 misreadings by the rig |
| seed 0, on the first draft | 903 | 29 | 153 | 3 showed bugs, of [a sampler](bugs/a-sampler-began-again-on-one-worker.md) and [a hook](bugs/an-interrupted-hook-changed-moments-twice.md); 26 were the rig's |
| the slice, while a rebase changed its files | 70 | 35 | | void |
| seed 1, after those fixes | 968 | 13 | 174 | 2 of the open bug; 6 faults struck in the wrong order; 5 had one twin that hung |
| seed 2, at 3d2792da | 979 | 2 | 174 | the open bug |
| the slice at 3d2792da, beside that run | 97 | 0 | | |
| the slice on 0.5.0 | 68 | 29 | | 4 had wrong weights, and 6 hung or timed out; 18 only lacked Accelerate's newer methods; 1 twin hung |
| its Accelerate cells on 0.5.0, with stand-ins for those methods | 10 | 9 | | 6 had wrong rows, 3 of them wrong weights and 1 wrong rates too; 1 overwrote a file; 2 hung |

**The open bug** of those runs was [Lightning's refusal to resize a sampler with state](bugs/connectors-refused-what-was-promised.md). It is fixed.

The rig's mistakes at seed 0 were places beyond a ragged epoch, a signal to one rank after the job's end, files that stock writes for a shorter run too, and a tie that stock ends.
Three more were documented behaviour: a callback's own stop is a pause, `job.stop()` takes one more step, and Hugging Face refuses orders that differ by rank. It also misread one refusal, and one optimizer's options.

Stock Accelerate hung three times, and in the two that were examined rank 0 had done all its steps. The guess is that DDP frees the destroyed process group, so the driver now keeps the model.
A twin that hangs is also run once more. None was at seed 2.
