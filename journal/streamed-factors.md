# Streaming matrices as factors

## The problem

With half of the headline fleet's jobs on four pods, streaming took 2.9 times its compute. By the fleet's own sizes, a link carries about 0.3 bits a value for each job in such a step's compute. A pod sent 1 bit to each of three others.
Summing at an owner would halve that, at the price of a second trip and a second rounding. So we looked for the same harm in fewer bits.

## Method

Real training with the pods emulated. The **gap** is [as before](streaming-waits.md), over steps 30 to 130 of one seed, and equal ways differ by about 15%. The six unseen models
guided this work, so for streaming's coder they now count as seen.

## What a factor should be

A prototype on `ctc-speech`, at 0.2 bits on time. Blocks at 0.35 bits, split, had a gap of 1.40.

| change, by itself | gap |
| --- | --- |
| entropy-coded levels, one root mean square apart | 0.77 |
| 1.5 apart | 0.65 |
| fixed levels of 1, 2 and 3 bits | 1.90, 0.93, 1.25 |
| four at a time, with one power iteration; with none | 0.75; 0.94 |
| blocks compete for the same matrices | 0.93 |
| rows and columns scaled by their steepness | 0.88 |
| split; all late | 1.38; 1.90 |
| split, with the late ones lengthened by up to 0.3 | 0.89 |
| a predictor that lands a fifth of each piece again, fading by 0.8 | 0.38 |

The predictor needs two more copies of the weights. At 0.12 bits it had 1.02, and simply lengthening each piece by half had 1.10, against 1.56. Landing old factors again, in two or three taps, had 1.2 to 1.9. So only the lengthening was built.

In the product, starting the search from rows of the gradient took 15 to 33% off the gap on three models, and finer levels 11 to 29%.

**We were wrong about why it works.** On made-up moves of low rank that are drawn anew at each step, factors left three to four times as much as blocks with two or three times the bits. The likely source of the gain is that momentum keeps real moves alike.

| two pods, split | `vit` | `point-clouds` | `resnet` | `ctc-speech` | `denoiser` | `gru-waves` | `student` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| blocks, 0.35 bits | 0.23 | 0.40 | 1.00 | 1.40 | 0.69 | 0.75 | 1.82 |
| factors, 0.14 to 0.18 bits | 0.003 | 0.15 | 0.72 | 0.89 | 0.68 | 0.92 | 3.43 |

The last three are stiff, and gain little or nothing. With factors `student` ended 0.7% above exact training and `gru-waves` 1.9%, against -0.2 and 1.3, at two and three seeds. At 0.125 bits their gaps were a quarter to a third above blocks'.
The gradient's share of noise cannot tell them from `flow-policy`, which gains threefold, so there is no such gate.

## What failed

- **A third of the bits** matched blocks' final loss to within 0.8 on eight models, at one seed. But at two fifths `resnet` ended 2.3 ± 0.7% above exact training and `ctc-speech` 2.4 ± 0.4, where blocks had 1.3 and 1.9. At 0.65 and a higher rank `resnet` had 1.6. We took a half, with that rank.
- **Blocks got all the bytes that the limit on rank left.** A few biases then crossed late and nearly whole, and `gru-waves` swung, to a gap of 3.9.
- **Dense matrices no longer pooled single second moments,** as those take a quarter of what four pods now send. `next-item` then ended 2.9% above, against 1.7. It was put back, and one more seed ended 1.5% above.
- **A row with a zero in two steps on end** sent its tile back to blocks. Small updates leave such zeros by chance, so it is now four steps.
- **Factors on any link.** They take 1 to 5 ms more than blocks, which is all that they save on two pods in this fleet. So they wait until the link is short.

## Where a step goes

Live training of the headline fleet on 32 virtual cores, one run each, in ms a step while the rate is high. Compute alone is about 37 on two pods, and 30 on four. Factors had a third or two fifths of the bits.

| | own time | the slower pod | the link | kB to each other pod |
| --- | --- | --- | --- | --- |
| two pods, blocks | 52 | 5.9 | 2.0 | 48 |
| factors; three runs | 55 to 59 | 5.1 to 6.3 | 0.7 | 20 |
| factors, all on time | 53 | 5.9 | 0.7 | 20 |
| factors, all late | 57 | 5.7 | 0.7 | 20 |
| four pods, factors; two runs | 54 to 59 | 16 to 17 | 10 to 13 | 42 |
| the same, with a sixth of the bits | 58 | 16 | 6.4 | 32 |

**The link is no longer most of the gap to DiLoCo.** On four pods 36 workers share the cores, and own time alone is 1.8 times the compute. No choice of lateness changes the wait for the slower pod, as every step waits for its votes.

A stride of the pieces would save part of the 2 to 6 ms of coding, and neither that wait nor the rest of our work in a step. Only steps that hear no vote would. Their loss, end and data position would differ by pod, and recovery would have to
bridge several steps. That was not built. [Outer momentum](averaged-weights.md) was not tried again.

## Only while the link is short

One burst of congestion used to turn factors on for a whole generation. Live, the fleet then took 28.4 and 28.5 s, and 27.9 when it was pinned to blocks: tuned jobs waited 2 to 5 ms less in a step, and worked 1 to 7 more.
Now factors serve only while blocks would not fit. These are the fleet's seconds in a fluid simulation of its spine, with the product's choice of bits and the measured costs:

| the spine's rate, times | 0.5 | 0.8 | 1 | 1.5 |
| --- | --- | --- | --- | --- |
| always blocks | 33.9 | 29.3 | 28.2 | 26.9 |
| always factors | 30.8 | 28.9 | 28.4 | 28.1 |
| factors from the first long wait on | 31.3 | 29.1 | 28.4 | 27.2 |
| only while the link is short | 30.8 | 28.6 | 27.8 | 27.2 |
| and for 16 steps more, as built | 30.8 | 28.7 | 27.9 | 27.3 |

Without those steps, a link that nearly suffices changed the coder every eight steps. On a toy, two changes in 28 steps did the same harm as factors throughout, 0.4 ± 0.2%.
**Live, the gain is within the host's drift:** 29.2 and 28.3 s, on a host that was 8% slower at exchanging nothing.

What is left of a step of 56 ms is about 38 of compute, 13 of the update, coding and messages, and 6 of waiting, mostly for the slower pod. With no limit on the link the simulation takes 26.3 s, so the link is only 6% of the time.
A new profile found one part to trim: pooling `next-item`'s rows took 2.5 ms, half of it in a running sum, which is now pairwise. Each further group of factors takes 0.45 ms for a million values, and we estimate its multiplications alone at 0.3.

Muon's updates have full rank. At one seed `muon-lm` ended 2.7% above exact training with factors at half of its bits, and 1.4 with blocks. So it spares no bits, and nor does an unknown optimizer.

## The harm to `ctc-speech` is not the coder's

On four pods it ended 3.0 to 4.4% above exact training at four seeds **when the pods averaged their weights exactly at every step,** with no pooling of second moments. So no number of bits cures it: the cause is that each pod runs Adam by itself.

A bare loop with four Adams, in percent above one. A run varies by about 1, so few of these rows differ for sure.

| each pod divides by | seeds 1, 2 and 3 |
| --- | --- |
| its own second moment | 2.9, 3.5, 0.7 |
| the pods' mean of it, this step's gradients included | -0.4, 1.1, -0.2 |
| its own, pooled after every step; after every 16th | 2.4, 2.0; 3.0, 1.6 |
| its own, scaled to the pods' by row and column; by tensor | 0.7, 2.5; 2.7, 0.6 |
| its own, with the true match for each tensor | 2.2, 2.0, 1.8 |
| its own, with ten times the memory | 3.3, 3.0 |
| its own, after 100 summed steps | 0.8, 2.6 |

Only the second row cures it, and that needs the gradients to cross before the update. Fresh statistics for BatchNorm changed nothing. [Later work](separate-adams.md) found a second cause.
