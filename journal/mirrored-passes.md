# What a script sees of a mirrored step

**Problem.** In a mirrored step a worker makes other ranks' passes. Every pod must get the same bits from them, and no hash shows what else they do.
In a trial, row counters doubled, a warm-up by such a counter moved the weights by 2%, and Hugging Face logged a loss of 7.35 for 3.68.
[mirrored-rounds.md](mirrored-rounds.md) has the round.

## Random numbers

| option | result |
| --- | --- |
| a copy of the twin's generators | One draw on rank 0 between steps made every later step mismatch, in the trial. |
| a seed from the step and the place | A loader's process fetches ahead, and does not know the step. |
| a seed from the epoch and the batch's position in it | Chosen. It needs no state but the job's seed, which a checkpoint holds. |

The job's seed comes from PyTorch's generator alone. Many scripts seed only that one, and Python's or NumPy's would then make no two runs equal.
It was first taken as the job was made, which missed a script that seeds just before its loop.

A loader's process is seeded as it unpickles the batch's indices, and is put back after collating. Without that, twins would leave a mirrored step with equal
generators, and augment alike ever after. The generators that draw the order are left alone.

## What a pass writes

Each place has its own view of the buffers and of the modules' attributes, which are swapped as the place changes. Swapping buffers alone was not enough:
a module notes a cache's length in an attribute. All pods offer the first place's buffers, so the offer is hashed and need not cross.

Weights have no such views, as comparing them after each pass would read the model again. The step's hash shows a write for nothing. That step is then
aborted and mirroring ends. So a mirrored step always copies the weights first, as a summed one does only for a small model.

## Counting once

A worker tallies all of its places, as the lead's pod commits alone. The noise scale needs each place's gradient, and the worker has only their sum. So the sketch's
8,192 coordinates are read after each pass, and the differences go to the place. A place's norm is the sum's, times its share of those values. In the test of three layouts, the noise
scale is within 0.1% of a summed run's, and the outlier check's baseline within 5%.

The first design had each place tallied by its owner, and the tallies summed over all pods. That puts the spine's delay in every step.

## What it costs

The aim was no more than the same two passes and update under stock PyTorch, and it is missed. These are processor times of all threads of rank 0, in a pinned job on pods of 1+1. Each is the median of 60 steps,
with a stock step after each, on a busy machine (live training, one run).

| model | mirrored, ms | stock, ms | of the difference: seeding, views and samples |
| --- | --- | --- | --- |
| `ssm-audio` | 58 | 51 | 1.4 |
| `flow-policy` | 62 | 48 | 1.5 |
| `point-clouds` | 40 | 32 | 2.0 |
| `next-item` | 57 | 48 | 1.2 |

The rest is spread over the copy and the hashes of the weights, the gradient's flat copy, its hash and the round. Seeding and restoring three generators took 151 µs, a third of it for NumPy to give
its state. That is now read only if it has changed, and the whole takes 75 µs.

### Passes over memory

On pods of 1+1, with two passes, a step reads the model's size nine or ten times besides the update. These are processor times in one job of `flow-policy`, which has 7.7 MB.

| pass | ms | needed for |
| --- | --- | --- |
| a copy of the weights | 1.1 | taking back a pass's write |
| two hashes of the weights | 1.3 | seeing that write, and the vote |
| each pass's gradient into the flat sum | 2.4 | the sum; stock PyTorch makes only the second |
| the pod's sum, its hash, and its copy into the result | 3.1 | the comparison, and a pod that differs |
| the sum's norm | 0.7 | clipping |
| a copy of the sum, in every other step | 0.4 | nothing |

The last is gone. A summed step's gradient and sum change places, and only one of the two arrays can be lent as `.grad` uncopied. Mirrored steps now leave the sum in that one.

Old and new took turns of six steps in one job, on a busy machine. Each figure is the mean saving in the calls concerned, in milliseconds, over 20 to 40 steps of each (one run).
Whole steps varied by 2 to 5 ms between turns, so none of this showed in them.

| change | `ratings` | `lstm-words` | `flow-policy` | `next-item` | outcome |
| --- | --- | --- | --- | --- | --- |
| the sum stays in the array that can be lent | 0.6 | 0.8 | 0.5 | 0.2 | Kept. `ssm-audio`, of 1.3 MB, gains nothing. |
| add straight into the result, and copy it only in the lead's pod: a follower | 1.3 | 1.4 | 1.1 | 0.5 | Not kept, for the next row. |
| the same, on the lead | -0.6 | -0.6 | 0.4 | 0.0 | The lead sets the pace. |
| a follower adds up in the result, and the lead is as before | -0.2 | 0.1 | -0.1 | 0.2 | Not kept. The result is still passed over twice. |
| copy the weights past the cache, into new memory, on the lead | -0.2 | | 0.0 | | Not kept. |
| the same, into the last step's memory | 0.5 | | 0.4 | | Not kept. A held copy can outlast the next one, or be given other memory. |

## Who needs the keyword

Every script does. The contract has always let a step give a worker any number of micro-batches. But that was rare, so a script that counts them seems to work.

| default | why not |
| --- | --- |
| any `Job` with a schedule and an end | A registered count of tokens may drive a temperature or a loss's weight, and not only the rate. |
| watch whether registered objects change inside a pass | A script adds up in a local variable, and registers it after the step. |
| only a script that has registered nothing that could count | Built, in "Make the passes of a mirrored step, under every interface". [A tester broke it](breaking-the-mirror.md) with a local counter, with `enumerate(step)`, and with a collate function that counts. The job can see none of those. |
| end it once a rate moves and `own_steps` has not been read | Built too. It fired three steps late, with the weights 1.5e-2 from DDP's. |

### Replicas in a forked child

A child's side effects end with it, so this could win the default back. It was timed by itself, with no job: one core of a busy machine, one thread, and two passes and an update
in each step. The parent forks at each step, waits while the child makes one pass and leaves its gradient in shared memory, and then makes its own. Each time is the median of 36 steps, in alternating blocks.

| model | both passes in one process, ms | one in a child, ms | of that, the `fork` call | ratio |
| --- | --- | --- | --- | --- |
| `ssm-audio` | 49 | 114 | 11 | 2.3 |
| `flow-policy` | 47 | 112 | 11 | 2.4 |
| `ctc-speech` | 49 | 101 | 11 | 2.0 |
| `point-clouds` | 33 | 100 | 12 | 3.0 |
| `vae-strokes` | 54 | 128 | 13 | 2.4 |
| `next-item` | 51 | 164 | 19 | 3.2 |

So it would take the fleet from twice its compute to about five times. The rest of the cost was not split between copied pages and the child's exit. A child that lasts was not tried: its copy of the
script's variables would go stale. Nor would any child stop a write to a file, or serve a loader's processes.

## Wrong guesses

- `step.is_last` first meant the worker's last pass. A penalty that is added there was then added once for each lane, and not once for each rank.
- Accelerate sends an aborted step's gradient again, and has kept only its own. It first refused a mirrored step with an empty one. A following pod cannot abort a step, so it would have applied one that its script never saw.
- Each generator first got a seed of its own. Two that a dataset keeps in step, for an image and its label, then gave garbage labels, and the hashes agreed.
- A step that was done again had its weights taken back, but not the flag with which a module notes its lazy initialisation.
- Hugging Face's counts of labels assumed that no rank is a step ahead.
