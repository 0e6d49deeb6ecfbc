# A slow worker at accumulation 1

## The problem

Quotas share out whole micro-batches. With one each, a job could only wait for a worker at half speed, or drop its samples, and got
0.63 of its workers' summed speed. Micro-batches must differ in size. But many scripts give another result, or fail, at another size:

| script | at another size |
| --- | --- |
| BatchNorm; a contrastive or balancing loss | another gradient |
| a mean with `count=1`, as under Lightning | the same gradient only if it is weighted by its size, and every sample has as many labels |
| `view(BATCH, -1)`, a state carried between batches | an error in the script's loop, which no job can catch |
| a stream, a list, its own batch sampler | the job cannot make such a batch |

## How to know that it is safe

| option | why not |
| --- | --- |
| only an option that the owner sets | a wrong promise would change the result silently |
| a list of modules, and `drop_last` as a sign of fixed shapes | misses every loss, and tutorials that hard-code a size which divides their data |
| give the script extra batches, and compare gradients | it would log and count them, and a fixed shape would end the job |
| trace one batch's operations, and replay them on a part | `len(labels)` and a literal 32 look the same in a trace |
| **run the script's own loop in a forked copy** | chosen, behind an option |

Only the last was built. The copy computes some samples as one batch and as two, of which two sizes are the usual and the wanted one. Its
errors and its output go nowhere. One verdict serves `Job` and both trainers, as all go through `Step`.

- The loss must agree to 1e-5, and each tensor's gradient to 2e-3. A ReLU that rounding flips is expected to move a gradient by up to 1e-3.
- Dropout is switched off beneath the modules, as `eval` would hide BatchNorm. Any other random draw fails the trial.
- A buffer that changes fails it too, since one rank's buffers stand for all.
- OpenMP's threads are ended before the fork, so the copy can use all cores. On one, a trial would take 16 steps of eight cores.
- Lightning failed at first: it calls `zero_grad` between the copy's passes. The copy now keeps its gradients out of sight.

A trial is evidence, and no proof. It misses a coupling that its batch does not show, such as a mean over tokens where those rows happen
to be equally long. It is repeated every 256 steps, which bounds how long a term that starts late goes unseen.

It was first on by default. It is now off: a script that the trial misjudges would get another result unasked, a fork can still rename
or delete files, and on real machines it gained an eighth.

## Whose samples

A quick worker's micro-batch grows, in place of a second one. That saves a pass over the gradient, and a trainer's hooks see as many batches as
ever. It costs activations, so growth stops at a third. Rows, positions and checkpoints are as before: only who computes a sample changes.

A streaming pod keeps its own samples. After a fault one pod may have updated and the other not, and a sample that had crossed would
then count twice or never. This costs speed. The best that two pods of four can reach, with one worker at half speed:

| samples in a micro-batch | 8 | 16 | 32 | many |
| --- | --- | --- | --- | --- |
| within the pod | 0.85 | 0.90 | 0.92 | 0.93 |
| across pods, as under a sum | 0.95 | 0.95 | 0.98 | 1 |

In a streaming pod of one, nobody can help. A worker under 1.4 times slower is still waited for, though machines of one kind differed by
up to 1.5: a lower threshold would make ordinary runs differ from each other more often.

## Result

Live training of a GPT at accumulation 1: `python benchmarks/step.py alone 0.5:split --slow`, which pauses the last worker for half of the time.
Figures are samples a second over the sum of the workers' own, so every cost of the exchange counts against them. Each is one run.

| | waiting for it | with other sizes |
| --- | --- | --- |
| one machine, a pod of three, 16 samples each, steps of 0.9 s: 32 bits; streaming | 0.60 | 0.98; 0.86 |
| the same under Hugging Face; under Lightning, streaming, against that run's own speeds | | 0.91; 0.97 |
| steps of 0.5 s, at a load of 30, before verdicts were kept | 0.57 | 0.60 to 0.71 |
| steps of 0.13 s, at that load, in turns | 0.59 | 0.65 |
| the same, sparing workers that are a little slow too | 0.59 | 0.74 |
| [110M parameters on eight machines](large-step.md), 8 samples each, a congested spine | 0.61 | 0.69 |

**The floor of 0.85 holds only in the first two rows.** On the busy machine sizes went back and forth, which seems to have cost a trial each time; so a
worker now keeps its verdicts. On the eight machines, a trial took 35 s and steps fell from 19.6 s to 17.3. That is what they take with none
paused: the rest is their own spread, which is under the threshold, and the wait for the spine. That run was before others who are a little slow were spared.
