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
Both accept the number and ignore it, and the stock loop then sums their means. So the first backward pass
looked for the number in the loss's graph (see below), and an epoch's short last step uses its true length. All three match.

## What else went wrong

- Lightning broadcasts a flag before every batch, to learn of a SIGTERM. That is dropped.
- With `max_steps`, Lightning's `restarting = False` sets it to true, and its loop then spun for ever.
- `limit_train_batches` is enforced by Lightning's fetcher, not by the loader that reports the length.
- Under local steps an epoch ends between two steps, so a checkpoint can fall before the callbacks have heard
  of it. The checkpoint therefore says which epoch is open.
- A trainer's log differs by rank and grows past what a rank's own part holds, hence the option `shared`.

## Equal to stock through stops and resumes

**The problem.** The first version saved a chosen list of state, and restored it inside the first step. So Lightning's
average of the weights was lost (0.1 where stock had 0.85), the hooks that begin a run saw step 0, and a stop for a time
limit was saved as the end.

| when to restore | why not, or why |
| --- | --- |
| in the first step, as before | a callback that takes up its state in `on_fit_start` never gets it |
| fetch the checkpoint first, and hand it to the stock resume | the exact order of hooks, but a second download over the spine, outside any grant. Not built |
| join fully, and then run the opening hooks | the loader is open and the start is saved before they have run. Not built |
| join until the checkpoint is restored or known to be absent, and hold the job there | chosen. A new job's start is saved after the hooks |

Lightning's `dump_checkpoint` now makes the state, and its connector takes it up. Tensors that the job saves anyway
stand as names. Only what a state tree cannot hold is pickled, and it is loaded with the trust that the script gave
`fit`.

A stop cannot be told from a pause, so it is a pause, as under the stock resume. The exception is the library's own early
stopping in a script that asks for no resume: a stock relaunch of that ends with the same model, and so must ours.

**The loss.** Looking for the number of labels in the first graph was wrong for a loss that reads it with `int`, and for
a rank whose first batch has no label. Now the first loss that can tell is examined: by its slope in that number, or by
one more forward pass if it was read as a plain number. A loss that is only partly divided cannot be exact without the
true count, and is refused. Gathering that count before each step, as stock does, was not built: an aborted step may be
offered to some ranks only, which would then wait for ever.

**SIGTERM.** Lightning's handler broadcasts, and we had dropped the loop's matching call. Ranks now poll the process
group's store twice a second. Stopping the job instead would have recorded it as finished.

**What the property test found** (`tests/pytorch/hooks`, live training on two workers):

- Lightning divides an epoch's short last step by the whole accumulation. Ours had up to twice its gradient.
- `on_fit_start` saw the restored rate, and could have overruled it.
- In 1 of 90 scripts, only rank 0 heard an epoch begin before a signal's save. The checkpoint is now made as an epoch ends,
  and kept until the next commit.
- A signal's step was offered to one rank only, which then waited in a validation inside it, and the save missed its
  grace. Ranks now first meet in the store. If one has not come in 5 s, the validation waits for the step's end.

The same unevenness remains for a hook of the script's that meets in the process group as an epoch begins.
