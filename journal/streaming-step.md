# A cheaper streamed step

## The problem

The headline fleet took 1.8 times its compute, on steps of about 36 ms. One step of `lion-lm` in the fleet, in ms of a busy machine on
which its compute alone took 30:

| part | ms |
| --- | --- |
| waiting for the other pod, and for the spine | 10 |
| surveying, coding, packing and landing two pieces | 11.6 |
| sending, reading and the event loop | 9.3 |
| two hashes of the weights, and gathering the gradient | 3.9 |
| some sixty small Python functions, run from cold caches | 5.5 |

Swept DiLoCo pays such costs only every several steps. [The study of strides](streaming-stride.md) shows why we cannot: landing more than a
step late harms, whatever the bits. So no step here goes without a crossing, and the script's view stays exact.

Harm below is the final held-out loss in percent above exact training. It is real training with two pods emulated, at 0.35 bits.

## Surveying less

**Taking turns failed.** Each step looked at one run of blocks in four or eight, and spent all its bits there. That needs no books.
Three or four seeds of the prototype:

| | `resnet` | `ratings` | `translator` | `vit` |
| --- | --- | --- | --- | --- |
| all blocks | -0.3 | 1.5 | 1.1 | 1.4 |
| one in four | 3.7 | 1.9 | 1.3 | 1.4 |
| the same, and the neediest 4% at every step, not aimed | 2.4 | 1.9 | 1.9 | 1.1 |
| one in eight | 5.4 | 3.6 | 2.6 | 3.7 |

**Books were kept.** Any block may be sent at any step, on an energy that is carried forward by its measured growth. That took `ratings`
from 1.5 to 3.6, and to 8.6 with a survey every 16 steps: a table's rows move in fits. So a block whose squared gradient is over 16 times
from its mean is watched at each of the next 8 steps. That covers all of `ratings`, a seventh of `lion-lm`, and a hundredth of `resnet`.
A factor of 4 watched half of every model. The study's cure, a floor under the steepness, was found later and not compared.

| the product's step | `ratings` | `clicks` | `deliveries` | `resnet` | `vit` | `translator` |
| --- | --- | --- | --- | --- | --- | --- |
| seeds | 3 | 2 | 3 | 24 | 5 | 3 |
| every block at every step | 1.2 | 0.4 | 0.2 | | | |
| **by the books** | 1.5 | 0.5 | 0.3 | 1.7 ± 0.4 | 1.8 ± 0.7 | 0.9 |

By itself that took the survey of `lion-lm` from 1.4 ms to 0.3. Aiming by a block's age needs no velocity, which frees a copy of the weights.

## Waiting less

A vote's counts and loss are known before the backward pass, so it can cross during it. With nothing on time, the median wait fell from
3 ms to none. But most steps cannot do without the on-time part:

| on time | `resnet` | `deliveries` | `gru-waves` | `vit` |
| --- | --- | --- | --- | --- |
| at every step | 1.7 ± 0.4 | 0.3 | -0.6 | 1.8 |
| in the first 60 steps only, and aimed throughout | 3.5 ± 0.6 | 23 | 17, as one run of five ran away | 1.9 |
| in the first 64, and then twice as much in one step of four | 2.9 ± 0.4 | | 0.1 | 1.4 |
| the same, with half of each landing added again four steps later | 2.7 ± 0.6 | 8.6 | -0.5 | 0.6 |
| that echo, on time at every step | 0.4 ± 0.5 | 0.6 | -0.7 | 0.9 |
| **one step of four once the rate is under half its peak, with bits that fall with it** | 1.8 ± 0.4 | 0.3 | -0.5 | 1.9 |

The echo halves the harm, but it is near a cliff: at twice the gain, with one step of four on time, three models of four diverged. It was left
out. The rule that was kept added 0.2
or less on nine models. Under two made-up schedules that stay near 0.4 of their peak, it added under 1 on three models, and on `deliveries`
2.5 under one and -3.3 under the other, at two seeds. `resnet` was too noisy under those to judge, with or without the rule.

One step in four on time, with early votes and the deaf loop below, took 3 and 12% off three jobs' time on two virtual machines, in one run each.

Not built:

- **Early votes in larger pods.** They would need a second vote inside the pod, during the backward pass. Such pods' steps are long.
- **Landing the on-time piece just before the next forward pass.** It would hide the wait behind the loading of data at no harm. But at a
  fault some pods would have landed it and others not, at the same step.

## What else was tried

- **A loop that ignores its sockets** until the script's thread is back halved the wake-ups, and gained 0 and 12% on those two machines, whose runs
  differ by as much. The sender's busy time rose by half, probably as the kernel then delays its acknowledgements. It was left out.
- **Buffers are read through views that are kept.** On `resnet` that took them from 2.0 ms to 1.4.
- **Bits now yield to the waits themselves**, less what the slowest pod's own delay explains. The rule before timed each parcel's arrival,
  which an early vote makes meaningless. It was not timed by itself.
- Page faults are not why the micro-batch seemed a quarter slower than alone. About 5 of those 8 ms are ours, and were counted as compute:
  one hash, the gathering, the bookmark of the data, and the buffers.

## Together

The headline fleet on the six assorted models, on 32 quiet cores, old and new in turns:

| | over compute, three runs | ms a step after the backward pass, with the optimizer | waiting |
| --- | --- | --- | --- |
| before (2fdea36) | 1.80, 1.80, 1.86 | 9 to 18 | 9 to 12 |
| after (9a62b3b) | 1.62, 1.64, 1.70 | 7 to 13 | 7 to 10 |

What is left of a 36 ms step is about 7.5 ms of waiting, 7.5 of Python, 3 of passes over memory, and 2.5 by which the model's own work slows.
No function of ours takes more than 2% of it. The floor of 1.4 needs 8.5 ms less, so it needs the protocol in native code, or longer steps.
