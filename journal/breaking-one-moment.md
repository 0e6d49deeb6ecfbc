# Breaking the shared moments

[One moment](one-moment.md) let more jobs stream, and took two checks away. A model that had written none of it then read the code, and wrote recipes to harm it.
They are in [streaming_recipes.py](../benchmarks/streaming_recipes.py), and [final_loss.py](../benchmarks/final_loss.py) runs them.

Harm is percent above exact training's held-out loss, in real training on emulated pods of one worker each. Pairs of figures are for two and four pods, at 0.35 bits and 1 bit.
Seeds 700 to 703 were fixed beforehand. One exact run on two pods serves for both.

## What broke `tolerance=0.02`

These are means of two to four seeds.

| recipe | harm | under 32084992 | cause | fix |
| --- | --- | --- | --- | --- |
| `reset-moments` | 42, 598 | did not stream | a correction of the momentum met a second moment of zero. A live job ended at a loss of ten million | a floor under the second moment |
| `short-memory-tables` | 7.9, 4.3 | did not stream | too few bits: a cousin's harm of 12.6 fell to 1.3 at 4 bits | a wider gap for tables |
| `decayed-tables` | 2.6, 2.3 | did not stream | not ablated | the same |
| `offset-ratings` | 1.3, 2.4 | 8.7, 0.0 | its loss had fallen before its tables began to learn | that gap counts at any loss |
| `penalised-ratings` | 10.7, 22.8 | did not stream | no gradient was zero, so it seemed to have no tables | they are known by their bursts |
| `headed-ratings` | 17.8, 12.1 | not run | a small dense head hid its tables | each tensor is judged |
| `clipped-maximum` | 3.9, 8.9 | did not stream | a pod's largest value is not the mean's | the job sums |
| `dropped-values` | 10.7, 16.1 | 9.9, 0.0 | a mask was never taken for an edit | the job sums if its mask moves |

A pod that took another's optimizer after a settling met the first fault too, in emulation, and moved a weight by 100,000. Two live tries did not reach that path.

## After the fixes

Every run is in [breaking-one-moment.jsonl](breaking-one-moment.jsonl), and is of d2d1da4b's step. Only the last two recipes were written after the last fix.

| recipe | with the tolerance | worst run | % streamed | pinned | worst run |
| --- | --- | --- | --- | --- | --- |
| `amsgrad-tail` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | -1.1, -1.4 | -0.7, -0.7 |
| `rmsprop-tail` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 1.5, 3.2 | 1.7, 3.8 |
| `centred-tail` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 21.4, 49.5 | 22.2, 50.2 |
| `maximised-adamax` | 0.1, 0.2 | 0.2, 0.5 | 6, 6 | 0.1, 0.0 | 0.6, 0.7 |
| `short-memory-tables` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 7.6, 8.4 | 10.3, 12.5 |
| `decayed-tables` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 0.3, -0.2 | 3.5, 6.9 |
| `adagrad-clicks` | -0.1, 0.0 | 0.0, 0.1 | 73, 73 | -0.1, 0.1 | 0.0, 0.2 |
| `hash-grid` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | -0.1, -0.7 | 0.2, 1.7 |
| `tied-groups` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 0.1, 0.2 | 0.2, 0.3 |
| `late-thaw` | -0.2, 0.0 | 0.1, 0.3 | 53, 53 | -0.3, -0.2 | 0.1, 0.1 |
| `loss-bursts` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 0.0, 0.0 | 0.1, 0.1 |
| `heavy-tails` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | -1.2, -1.7 | -0.8, -1.1 |
| `clipped-nesterov` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 0.4, 0.2 | 1.5, 1.8 |
| `clipped-values` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | -0.3, -0.4 | -0.1, 0.0 |
| `clipped-maximum` | 0.1, 0.2 | 0.3, 0.4 | 2, 2 | 4.8, 11.2 | 5.6, 11.7 |
| `four-samples` | 0.0, 0.1 | 0.1, 0.1 | 94, 94 | 0.0, 0.1 | 0.1, 0.1 |
| `default-rmsprop` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 22.1, 29.0 | 31.0, 35.7 |
| `penalised-ratings` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 16.0, 8.2 | 25.6, 17.6 |
| `offset-ratings` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 11.7, 11.2 | 18.1, 20.6 |
| `headed-ratings` | 0.0, -0.7 | 0.0, 1.5 | 0, 0 | 22.9, 17.3 | 25.1, 27.8 |
| `clipped-tensors` | 0.1, 0.1 | 0.1, 0.2 | 3, 3 | 0.2, 0.2 | 0.4, 0.3 |
| `dropped-values` | 0.8, 1.3 | 1.0, 2.0 | 2, 2 | 27.8, 29.2 | 32.8, 33.6 |
| `reset-moments` | 0.0, 0.0 | 0.0, 0.0 | 0, 0 | 0.2, 0.7 | 0.4, 0.8 |
| `wide-head` | 0.0, -0.6 | 0.0, 4.4 | 0, 0 | 17.8, 10.9 | 27.3, 17.7 |
| `wide-head-adam` | 2.9, -0.7 | 6.5, 7.0 | 25, 12 | 13.4, 7.4 | 24.5, 22.5 |

- **The tolerance holds mostly by not streaming.** `tied-groups` streamed 78% of its steps at one seed, with no harm, before tables were known by their bursts.
- **Tables beside a larger head still stream,** and `wide-head-adam` is over the limit on two pods. Eight further seeds gave 4.3 and 0.5, and a worst run of 11.1. That is not fixed.
  Such runs are noisy: `wide-head` never streamed, yet ended one run 4.4 high from the order of its sums alone.
- **A pin is not safe** for these models of tables, even under stock Adam, for centred RMSprop, or for a script that edits the gradient by its values.
- Wrong guesses: AMSGrad's maximum, a tiny or large `eps`, a late thaw, bursts, heavy tails and a batch of four cost under 1% in the mean, even pinned.

## Faults, live

Each sample had a weight of its own, and so was an outlier whose moments could be compared between pods. The jobs were pinned, with Adam or AdamW and a clip. Each case ran once, before the fixes.

The cases were a kill of each of four workers in turn; two kills in a model of 4.4M values; steps with NaN; a pause; signals and relaunches on two and three uneven pods; pins to each landing and back to one model; and a checkpoint of 32084992.
After the first fixes, a `Session` with two optimizers and a loss scaler overflowed in 36 steps. In every step all ranks held the same weights, and a pod's workers the same optimizer. Nothing hung.

The pods' moments are not exact through faults. A new generation drops the outliers that are in flight, and a pod that skips a step drops that step's corrections. So does a settling, since the fixes. The harm of that was not measured by itself.

In emulation, pieces kept to a pin's bits from step 65 on, but for the smallest budgets: 21,768 values at 0.0625 bits took 0.113, where 32084992 took 0.081. Its first 64 steps took 1.7 to 4.7 times its bits, by design.
A pod's vote grew by about 290 bytes a step. Grants were not measured.
