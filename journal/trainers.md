# Hosting a job in another library's trainer

**The problem.** Hugging Face's `Trainer` and Lightning own their loops, and both ran with a ticket and
ignored it. A job needs more than a gradient hook: the accumulation changes between steps, a step may be
aborted, and a checkpoint may replace the weights, the schedule and the place in the data at any boundary.

## Where to join

| option | why not, or why |
| --- | --- |
| a DDP communication hook, or callbacks | public, but neither can change the batches in a step, or go back. Not built |
| the stock loop, fed by a stand-in loader | its counters tick by micro-batch, so it would evaluate and save inside a step, and workers with unequal batches would part. Not built |
| replace the loop, and keep `training_step`, the hooks, evaluation and saving | chosen. It overrides private methods, so the extras have upper bounds |

`global_step` counts the owner's batches. Counting updates would stretch `max_steps` and every interval
whenever the tuner raised the batch.

## Weighing tokens without an exchange

The stock Hugging Face loop gathers the number of labels before each step: one more round trip over the spine,
and one that local steps are meant to avoid. Instead the model is told what the number would be if all
micro-batches were like this one, and the job divides by the true count.

The first version weighed every micro-batch by its labels. It matched the stock weights for GPT-2, but after a
few steps was off by 4.9e-3 for T5 and 1.2e-3 for a GPT-2 classifier (live training, two workers, tolerance 1e-5).
Both accept the number and ignore it, and the stock loop then sums their means. So the first backward pass now
looks for the number in the loss's graph, and an epoch's short last step uses its true length. All three match.
A loss that reads the number with `.item()` is taken for one that ignores it: the scale stays right, and
micro-batches weigh alike.

## What else went wrong

- Lightning broadcasts a flag before every batch, to learn of a SIGTERM. That is dropped.
- With `max_steps`, Lightning's `restarting = False` sets it to true, and its loop then spun for ever.
- `limit_train_batches` is enforced by Lightning's fetcher, not by the loader that reports the length.
- Under local steps an epoch ends between two steps, so a checkpoint can fall before the callbacks have heard
  of it. The checkpoint therefore says which epoch is open.
- A trainer's log differs by rank and grows past what a rank's own part holds, hence the option `shared`.
