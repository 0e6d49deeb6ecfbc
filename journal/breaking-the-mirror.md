# The gate on mirroring by default, which it failed

**Problem.** A `Job` or `Session` with a loader and an end was to mirror, or rest, with no option. The gate: a tester who did not write it tries to make a script that follows the manual
train or report wrongly through a pass's side effects, and any class of script that breaks needs a keyword. The tester was a model. An hour was asked for, and it took about 35 minutes, of which the first five broke the default.

**Method.** Live training on one machine, one run of each script. The first part had two pods of one worker, a spine capped at 1 Mb/s, a model of 10,000 weights and 24 steps.
Each script was compared with itself under `COTUNE_DISABLE=1`. A gap is the largest difference in a weight. Right runs had gaps under 2e-7, or up to 1.5e-4 if they summed at 16 bits.

## With no option

Of 23 scripts, 16 went wrong. Only the two marked † made the pods' hashes differ.

| the script | what went wrong | now |
| --- | --- | --- |
| counts its rows, once a step is applied | 768 for 384 | the keyword excludes it |
| warms up by such a count (two scripts) | a gap of 1.5e-2, as the guard fired three steps late | likewise |
| adds a penalty at `enumerate(step)` 0, or divides it by `step.micro_batches` | half the penalty, and a gap of 3.6e-2 | likewise |
| has a collate function that counts its batches | a gap of 1.9e-2 | likewise |
| adds to a module's plain tensor and dictionary | both doubled | likewise |
| adds a penalty on rank 0 † | a gap of 5.8e-2, and it went on to rest | likewise |
| adds a penalty at `step.is_last` | half the penalty | fixed |
| has two generators with one seed, for an input and its label (two scripts) | a loss of about 3 for under 0.5 | fixed |
| scales its weights in its first pass, and sets a flag | a gap of 0.26 | fixed |
| carries a hidden state in an attribute † | a gap of 7.1e-3, and it went on to rest | fixed |
| registers a buffer in its first pass | the job failed as it loaded its own state | right when it mirrors; `rest=True` excludes it |
| leaves by a `break` | the job had come to rest, and rank 1 exited without the rest of its script | likewise |
| calls `stop` on its last rank | 9 steps for 7 | documented |

Some of these break the contract's first rule, to register all that training depends on. The count of rows, the penalties and the generators break none.

Pinned to rest, no script was right. A resting rank never entered its loop, so the manual's own loop raised once it read its last result. A `stop` on that rank was never made, and the job took 24 steps for 7.

| option | verdict |
| --- | --- |
| read the script's source for what one pass leaves to the next | Drafted, in about 250 lines, and not merged. It guesses by names, cannot be complete, and refused a benchmark that only timed its passes. |
| watch what a pass changes | Not built. A replica would have run before anything was seen, and a loader's processes are out of sight. |
| a keyword for every script, and another for rest | Chosen. With no option, all those scripts were then right. |

## With the keyword

Each script was pinned to mirror, and compared with itself pinned to sum. There were 36 on pods of 1+1, under `Job`, Lightning, Hugging Face and Accelerate, all with ragged epochs.
Three of them failed at sums too, and so showed nothing. Eight more used a `Session` on pods of 2+2, five of them under FSDP2, and were right.

| the script | what went wrong | now |
| --- | --- | --- |
| gathers negatives from all ranks in its pass | Each pod got its own batch twice: a gap of 8.7e-2, with equal hashes. Under Lightning it hung. | refused |
| calls `gather_for_metrics` for each batch that is no replica | It hung, as one pod waited in the commit and the other in the gather. | refused |
| validates in mid-step under Lightning, and has `on_train_batch_start` | a `TypeError` | fixed |
| reads `sync_gradients` in Hugging Face's `compute_loss` | True once for each worker and not each rank: a gap of 5.3e-2. | fixed |
| gathers its last loss as Accelerate's step ends | It logs the last rank's loss, and not the mean. | documented |
| has Lightning's `limit_train_batches` | It is refused. | documented |
| stops, or sets its rate, by a count that skips replicas, on pods of 2+1 | 9 steps for 17; and the job failed, as its weights differed. The manual had allowed both. | the keyword excludes it |

A collective is refused only in a replica, and between Accelerate's passes. Lightning's `sync_dist` makes one in a rank's own pass, where it is right. So the ranks of rank 0's pod may show only
gloo's closed connection, and the others the reason. The error comes at the first mirrored step, which may be late in a tuned run.

These ended with the right weights:

- Eight scripts, over all four interfaces, each relaunched after a signal to all ranks, after one that reached a single rank first, and after a kill of all.
- Dropout through a signal and a relaunch, equal to the bit to an unbroken mirrored run, under each interface and FSDP2.
- Mirrored and rested jobs on pods of 2+2 that lost one rank or a whole pod, or were relaunched on two workers.
- A job whose term `mirror` was given, withdrawn and given again as it ran. Its passes that were no replicas had each row once.
- Four rested scripts on pods of 2+1, through a signal and a relaunch.

**Not tried:** unlike processors, several machines, more than two pods, `torch.compile`, FSDP2 under a trainer, and a change of terms under a trainer.

## Wrong guesses

- A pass that clamps a weight was expected to fail a model of over 4 million values. The step was done again, and the weights were right.
- Hugging Face's first logged loss after a relaunch differed from an unbroken run's. It does so at summed steps too.
