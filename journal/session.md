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

## What was not reached

The library was to take fewer lines than 0.4.0's 14,885 (`torch`, `lightning` and `transformers`). It had 15,530 before this work. The core did not shrink it, because
`Job` keeps every documented behaviour, and its old path became the core rather than being replaced. Sharded pods, stages and the sharded update have added to it since.
Only a narrower contract would cut it: the loader's code is about 2,700 lines, and telling recipes and datasets apart about 600.
