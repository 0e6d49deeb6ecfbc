# Trying to break the cautious form

The cautious form was to become the default at a bound of 0.5. First, somebody who had written none of it read the coder and its kernels, and wrote
recipes from the code. That broke it in six ways. Two were faults of the coder, and are cured. The other four brought the bound down to 0.25, and to 0.125
for SGD and some other optimizers. **Two kinds of run can still pass the limit on harm;** see "What is left". So it did not become the default.

All figures are from real training of small models by the real coder, with the pods emulated. Each is the final held-out loss in percent above exact
training's, at paired seeds. The limit is 2, or 0.5% of the loss's whole fall if that is more. Unless a figure says otherwise, it is from two pods and
two to four seeds. Sums in bf16 were the control for chaos, and ended within 0.3 on each find. The last four recipes of `benchmarks/hard_recipes.py`
are forms of finds 1, 2, 5 and 6 that run through the real `Job`.

## The finds

### 1. A short batch

Pods send sums, and the job divides by the step's count. So the residual of a full batch was divided by the small count of an epoch's last batch.
No earlier harm study had shown it. The recipe is softmax regression under Adam, with batches of 512.

| | every 10th batch has 4 | every 50th has 8 | documents of lognormal length | equal batches, momentum 0.99 |
| --- | --- | --- | --- | --- |
| bound 0.5 | 24.1 | 4.6 | 2.6 | 1.2 |
| bound 0.25 | 13.7 | 1.5 | 0.8 | 0.4 |
| no residual | 0.4 | 0.4 | 0.5 | 14.1 |
| the residual capped at 0.3 of the gradient's norm | 2.8 | 0.6 | 1.1 | 1.1 |
| **the residual falls with the gradient's energy** | 0.3 | 0.4 | 0.6 | 1.2 |

Dropping the residual looked like the cure, until it was tried under momentum. The last row was chosen, and costs no bits.
On four pods `SHORT_BATCH` ends 6.9 above with that cure switched off.

### 2. Pods whose gradients cancel

Where each pod holds classes of its own, a pod's gradient is far larger than the sum. Noise sized by the pod then fills Adam's denominator.
The recipe is a linear probe on positive features.

| | 8 pods, a class each | 2 pods | 2 pods, Adamax |
| --- | --- | --- | --- |
| bound 0.5 | 22.8 | 7.6 | 5.5 |
| bound 0.25 | 8.0 | 2.2 | 1.5 |
| the grid shrinks with the sum's size | | 3.5 | 3.8 |
| the grid follows what the factors leave | 0.8 | 0.6 | 3.4 |
| both | | 0.1 | 1.0 |
| both, only where the pods are measured to cancel | 3.3 | | 1.3 |
| **and the finer grid for a sender's first steps** (30 here, and 10 as built) | 0.3 | | |

The measurement lags at the start, when gradients are largest. Such a job now takes 5 to 8 bits, and a job with like data no more than before.

### 3 and 6. SGD at a high, constant rate

Near the edge of stability the gradient is mostly the run's own swinging, so noise in proportion to it feeds itself. The recipes are linear
regressions on whitened inputs, where all directions are steep and factors cannot take them.

| | limit | 0.5 with the shrink | 0.5 | 0.25 | 0.125, on 4 pods |
| --- | --- | --- | --- | --- | --- |
| momentum 0.9 | 5.6 | 79 | 7.6 | 1.6 | |
| momentum 0.99, full batch | 7.0 | 4,358 | 20.9 | 2.8 | 0.6 |
| no momentum, at 80% of the rate that diverges | 2.1 | | 16.9 | 3.8 | 1.1 |

The shrink sent a few percent of each gradient a step late, which outweighs the slight damping of heavy momentum. It was deleted.
With a cosine schedule, the first recipe showed no harm at 0.5.

### 4. Adamax

It divides by a running maximum, which noise raises more than a mean. A bag of words ended 2.6 above at 0.5, and 0.7 at 0.25.

### 5. A run that ends while its loss still falls steeply

This needs only stock Adam and like data. The noise adds to Adam's second moment, so a bound of 0.5 acts like a rate that is 1.6% lower.
Most runs barely notice. A small network that is still learning modular addition does. Its limit is 3.3.

| way | harm | bits |
| --- | --- | --- |
| exact, at 0.97 of the rate | 17.1 | |
| bound 0.5 | 10.0 | 3.2 |
| the same, at 1.03 of the rate | -6.3 | 3.2 |
| the same, with a shrink that should keep the variance | 6.1 | 3.2 |
| the same, with half of the residual fed back at each step | 5.3 | 3.2 |
| bound 0.35 | 4.7 | 3.7 |
| **bound 0.25** | 2.6 | 4.2 |

Half feedback nearly halves this harm for no bits. It was tried on few other recipes, and deserves a study.

## What is left

These are at the final bounds.

**Find 5 is just over the limit,** when the budget is picked to end at the steepest point. The figures are from 4 pods and 16 fresh seeds, and the limit is 2.

| | bound 0.25 (4.7 bits) | with a second coding twice as fine (5.2) | bound 0.177 (5.2) |
| --- | --- | --- | --- |
| Adam | 2.2 ± 0.1 | 1.9 ± 0.1 | 1.0 ± 0.1 |
| RMSprop | 2.4 ± 0.6 | 1.5 ± 0.5 | 1.0 ± 0.6 |
| Adam, with a larger modulus | 2.0 ± 0.3 | 1.5 ± 0.3 | 1.3 ± 0.4 |

**A constant rate that nearly diverges** is harmed at any bound, if it is near enough. Exact training ends badly in these runs too.

| | exact loss over the best possible | limit | harm |
| --- | --- | --- | --- |
| SGD at 92% of the rate that diverges; bound 0.125, 4 pods | 7.7 | 2.0 | 4.5 |
| SGD with momentum 0.95; the same | 4.9 | 2.0 | 25 |
| Adam with an `eps` of 1, which acts like SGD; bound 0.25 | 1.4 | 5.3 | 5.6 |
| the same with no momentum | 3.0 | 2.1 | 3.5 |

## What did not break it

| tried at bound 0.5 | worst |
| --- | --- |
| six recipes that broke streaming, on 2 and 4 pods: two tables, unused rows in a huge table, a price under BatchNorm, unequal documents, long Adagrad, RMSprop with a large `eps` | 0.1 |
| bf16 weights | 0.5 |
| fp16 with a scaler that overflows in 45 of 300 steps, on 4 pods; it is the same with no scaler | 0.6 |
| the coder's state dropped every 15 steps, on 4 pods | 0.5 |
| clipping that always binds, a clipped spike of 10,000 times, and sizes that alternate a hundredfold | 0.8 |
| gradients that shrink by 3% a step | 0.9 |
| rare, heavily weighted labels, with clipping or with a short second moment | 0.4 |
| word vectors, under Adam and Adagrad | 0.3 |
| Adadelta, NAdam, RAdam and AMSGrad; Adam and RMSprop at a high, constant rate | 0.6 |
| Muon, on deep linear networks, one-hot inputs, tiny batches and pods that cancel | 1.3 |

At 0.25 and on 8 pods, eight kinds of pods that cancel ended within 0.2, among them pods that begin to differ late, and pods that restart.
Sparse parity and Muon at a constant rate looked broken at two seeds. At 16 they were only chaotic: 0.0 ± 2.6 and -4.5 ± 3.8.
Rprop and Adafactor were not tried, as they do not get the coder by default.

## Whether it is right

A fuzzer drew odd shapes and values from 1e-45 to 3e38, with holes, ties, NaN and pods that cancel exactly. It used all three compiled builds and
the numpy one, and a third of it ran under AddressSanitizer. In 14,730 sums, every pod and build decoded the same bits. As many flipped, cut, empty
or oversized payloads were refused. Another 16,592 were damaged under a valid checksum, and all builds refused each or decoded it alike.

Two jobs trained live with no option, at a bound of 0.5, on two and four pods of two workers. Each went through SIGKILL of a worker, of rank 0 and of
a pod, SIGSTOP for 2 and 25 seconds, and switches to bf16, to the bold form and back. All ranks' weights were equal at each of their 2,150 steps.
Both ended within 0.1% of one exact process.
These jobs ran while the cautious form was the default. The fuzzer was run again after the cures, and found nothing in 15,372 more sums.

## The denoiser's collapse

At a bound of 0.25, one run of the corpus's `denoiser` ended 713% above exact training. Sums in bf16 collapse at the same seed, and exact training
fails at another. These are final held-out losses on two pods.

| seed | exact | bf16 | bound 0.25 |
| --- | --- | --- | --- |
| 100 | 0.00505 | **0.0411** | **0.0411** |
| 101 | 0.00522 | 0.00519 | 0.00525 |
| 102 | 0.00511 | 0.00513 | 0.00506 |
| 103 | **0.0285** | **0.0411** | **0.0411** |

So the recipe is unstable by itself; journal/streaming-research.md saw 10 of 72 exact runs collapse. Four seeds cannot tell whether the coder changes how often.
