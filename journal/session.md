# A thin core under `Job`

## The problem

Nothing could exchange a gradient without handing over its loader, schedule and optimizer. A port of nanoGPT took 45 changed lines. Two optimizers, Accelerate and any
sharding were refused.

## Who steps the optimizer

The update sits in the middle of a worker's work for a step. Before it come the vote and the division; after it come the hash and, if the job streams, the coding and landing.

| option | verdict |
| --- | --- |
| `step.commit(function)` | The least change. But Accelerate's update is three separate calls by the script, so it could not be built on that. |
| `if step.exchange(): ...`, ended by the next step | An evaluation would then run while the worker counts as applying, so no signal could save. A streaming model would also hold its pod's own weights there. |
| `with step.update():` | Chosen. The path from the engine to the optimizer is a chain of generators that pause once. `Job` steps in that pause, and a script's block runs in it. |

There is one path. All 44 seeded curves were equal to the bit after the change (live training, `benchmarks/curves.py`).

A `Job`'s step, with no cluster, went from 505 Python calls to 534. On a link capped at 30 Mb/s, a plain session with `max_accumulation=8` was moved from 32 bits and 1 micro-batch to
1.9 bits and 8, and ended on its 1,200th batch (live training, one run).

## Whose gradients

Leaving `.grad` to accumulate, as in stock PyTorch, makes `zero_grad()` inside the loop silently wrong as soon as the tuner raises the accumulation. Taking each gradient
away has two other traps: a clip above the block finds nothing to clip, and `zero_grad()` cannot take a first pass back. We take them away, and made both traps errors. A
stand-in gradient on the smallest parameter raises on any use, and a second gradient in one micro-batch is refused.

## Data

We first meant to take any iterable, and to resume by skipping batches. That reads the whole run again, and is wrong for a shuffle that shares a generator with dropout.
So the core asks for a `Source`. Its own kind saves a reader's state and the generators as each step begins. The loader's code is the other kind, behind `Resumable`, and an
import contract keeps it out of the core.

## Accelerate's counters

A script's `epoch` and `completed_steps` are in no checkpoint. If a relaunch only skipped the batches that are done, a loop that breaks at a count would silently train too long.
Demanding a budget would make it two changes, not one. So with no budget, the loop is given its old batches again while `backward` and `step` do nothing. With one, they are skipped.

At first only registered objects were put back after that. But a scheduler that is stepped each epoch had also cut the optimizer's rate again, and replayed passes move BatchNorm's
statistics. So the model and the rates are now put back too.

## Stages

A stage could have counted on from the last one's steps. Its scheduler would then need to be written for the sum of both, and a trainer's state would be half old. Counting from 0
makes a stage just a new job with given weights, so that nothing else needs to know of it.

## What is built on it

`Job` and the adapter under the trainers are subclasses of `Session`. They use no private name of its, which a test holds, and import none of its machinery, which an import contract holds.
At first they still reached the cluster's engine through `session.cluster`, and `Job` kept a queue of batches beside the step's own. Both are gone.

A test looks through all of PyTorch's modules and classes during a sharded session's step, and finds no code of ours. A session does set one attribute of the script's own FSDP2 state while it runs, to switch off the
all-reduce between pods. What is built on it patches three things, each for a documented behaviour:

| who | patches | for |
| --- | --- | --- |
| `Job` and the trainers | `ProcessGroup`'s collectives | a script's or trainer's own traffic is encrypted and paced, with no change to the script |
| the trainers, while they train | `Work.wait` | a signal interrupts a rank that waits in the process group |
| Hugging Face's trainer, during a pass | `Tensor.register_hook` | a pass that runs the script's own code first learns the true count of labels |

Under any of them, the process of a wrapped loader with `persistent_workers` also has one function replaced for one call, as it is asked for its generators.

## What was not reached

`Job` and the trainers, with what they use of the core, were to take fewer lines than 0.4.0's. They do not. The count is `wc -l` of the Python files in `torch`, `lightning` and `transformers`, and of `accelerate/data.py`,
which Hugging Face's trainer uses. A `Job` can reach all of `torch`, so none of that is left out.

| | 0.4.0 | now | what is new |
| --- | --- | --- | --- |
| `Job`, the adapter and both trainers | 3,382 | 3,288 | |
| the session, its step, options and launch | 1,679 | 2,251 | `Session`; stages; copies for `step_done` |
| engines and signals | 1,553 | 1,678 | |
| data | 2,830 | 3,409 | a loader's `state_dict`; a script's own reader; streams split anew |
| checkpoints | 2,125 | 2,438 | stages; optimizers that differ by rank; a cheaper undo |
| the update | 1,177 | 1,511 | several optimizers; a script's own step |
| tensors | 657 | 1,437 | one way to their memory; the faster large and small steps |
| streaming | 1,121 | 1,466 | its faster step, and the averaged weights |
| a script's collectives | 361 | 574 | they are now held to the grant |
| pods that shard | 0 | 532 | all of it |
| an update shared by a machine's workers | 0 | 945 | all of it |
| all | 14,885 | 19,529 | |

The old path became the core, and was not replaced by it, so there was no second copy to delete. A pass over the session, engines, data, checkpoints and trainers for things that were done in two ways found under 100 lines: a second `backward` in each
engine, four ways to read an optimizer's options, three to set an attribute for a while, and Accelerate's loader set up twice. No function is unused.

Only a narrower contract would cut more. These are the largest parts that each serve one documented behaviour:

| behaviour | lines |
| --- | --- |
| another dataset or rate function is refused, with no name given | 460 |
| `resize_batches` | 280 |
| a wrapped or an evaluation's loader with `persistent_workers` draws on | 260 |
| Lightning's metrics for the epoch survive a resume | 260 |
| a trainer's hooks count once through an abort or a signal | about 250 |
| named tuples and the like come back as they were | 120 |
| `COTUNE_DISABLE=1` runs on stock DDP, and not on one `all_reduce` | about 80 |
| unsplit data is noticed | 70 |

Without them all, the library would still be over 2,800 lines larger than 0.4.0's. None was dropped, as most guard against a silently wrong result.

A second model later read the session, engines, buffers, groups and both trainers' loops, and searched all for unused names. It found nothing to delete that does not serve a documented behaviour. With later work, the count had by then grown to 20,493.
