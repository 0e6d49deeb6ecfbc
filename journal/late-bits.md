# Which bits matter, and what a tuner could gain by them

**Problem.** On the forty-job fleet's scarce spine, `joint` took 156.9 s and `precision-only` 156.7 (live training, seen models, once each). Jobs waited for the spine
for 18 and 21% of their compute. The floor for their ratio is 1.25.

## The ceiling

Simulated, on the seen models, before the changes below: seconds, as means of three seeds.

| | `joint` | `precision-only` | the best of four fixed settings | `informed` | `oracle` |
| --- | --- | --- | --- | --- | --- |
| usual | 123.7 | 124.4 | 122.8 | 121.5 | 116.7 |
| scarce | 150.5 | 152.2 | 149.0 | 147.9 | 135.8 |

**A tuner that knew every setting's cost would beat `precision-only` by 1.02 and 1.03, and a fixed setting by 1.01.** Even the oracle, which rides each recording's noise, gets 1.07 and 1.12.
So no choice among today's settings meets the floors. Bits go down so far, and so cheaply, that a larger batch is never needed.

## Bits are needed mostly at the end

Real training with two pods emulated, at one seed, judged by the averaged weights. The coder is the one before matrices were streamed as factors. Figures are batches to the mid-curve
target. A run has 0.25 bits except where its column says otherwise, and shares are of about the first column's length.

| | throughout | 1/16 throughout | 1/64 throughout | 1/64 for the first 80% | 1/256 for the first 30% | 1/256 from 30 to 60% |
| --- | --- | --- | --- | --- | --- | --- |
| `graph-charges` | 243 | 285 | 464 | 256 | 243 | 250 |
| `two-towers` | 270 | 273 | 321 | 277 | 278 | 272 |
| `deliveries` | 278 | 324 | 414 | 290 | 270 | 280 |
| `vit` | 354 | 398 | 531 | 440 | 422 | 398 |
| `gru-waves` | 227 | | | 243 | | |
| `lstm-words` | 484 | | | 497 | | |
| `experts-lm` | 446 | | | 503 | | |
| `unet-shapes` | 426 | | | 519 | | |
| `resnet` | 335 | | | 436 | | |
| `translator` | 714 | | | over 1,000 | | |

We had taken harm to add up over a run. For half of these models it hardly does: the pods go on learning, and the agreed weights catch up once the bits are back.
Over all ten, starving the first 80% costs at least 1.14 times the batches, where harm that added up would cost 1.27. The simulator now gives back six tenths of what few bits cost.
That was set before the last two slow models' runs had ended, and with them it would be nearer a half.

## Each change by itself

Simulated: the scarce fleet's seconds at seeds 1 and 3, with that rule and 800 bytes of votes and headers a step.

| change | seconds | |
| --- | --- | --- |
| `fixed:0.25:1:split`, with about the earlier rule for its bits | 146.1, 152.1 | |
| down to a 32nd of its bits, letting a longer wait pass the fewer they are | 142.3, 142.5 | taken |
| that wait halved; doubled | 142.8, 143.6; 141.5, 142.5 | level |
| a fall that stops 5% under what fitted, and a rise that gathers pace | 143.3, 143.1 | taken: a lone job's bits had swung by half |
| `joint` on the second row, planning for a sixth of the bits; a 25th | 142.7, 143.5; 142.3, 142.2 | a 16th is taken. Changes of setting fell from 2.5 a job to under 0.5 |
| a job's priority sets the wait that it lets pass, so that light and short jobs get more bits | 142.5, 143.0 | not taken |
| that, with priority for jobs that the fit puts near their targets | 142.4, 142.6 | not taken |
| that, told truly which are near: the best of three strengths | 142.8, 142.9 | not taken |

**Our guess that bytes should go to the jobs nearest their targets was wrong.** We think that the gain is small because jobs of one burst near their targets together, and a job
takes more bits only by lengthening a queue in which all jobs' votes wait.

In live replay of 30 jobs for 75 s, on a busy machine, waits fell from 10% of a step to 5 to 7%. Most of what is left comes just after the tenants' load rises, when two steps' bytes are already posted.

Other tenants' queue, or a busy machine, holds up a step however little it sends. On four cores that were overloaded, jobs went down to an eighth of their bits beside an idle link. So the job's floor now
bounds both ways: it goes under an eighth only if a third of its floor would not carry that, and within that third it lets 15% more waiting pass. That did not cure the busy machine. But with a round trip of
70 ms on the usual spine, it took the simulated fleet from 163.0 s to 148.4, against 121.6 with no distance.

The cure was the kernel's acknowledgements: bits that cross in under 4% of a step are not lowered. In the demo on four cores, the median in a quiet spell went from 0.06 bits to 0.15.

## The jobs that never finished

They were `translator`'s. Most were only slow: they need 1.2 to 1.3 times DDP's batches, which a limit of 300 s cuts off. But one job of the four stayed on its first plateau in both live
runs, with a held-out loss of 4.6 at step 800, where DDP reaches 1.27 by step 693. The tuner gives a job 1,000 steps to leave its start, so it saw no stall.

In emulation, at four seeds, that model leaves the plateau 20 to 30 steps later under streaming's matched rate, and as soon as exact training without it. None of the four stayed on it.

| batches at 0.25 bits | `graph-charges` | `two-towers` | `deliveries` | `vit` | `gru-waves` | `lstm-words` | `experts-lm` | `unet-shapes` | `resnet` | `translator` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the matched rate | 243 | 270 | 278 | 354 | 227 | 484 | 446 | 426 | 335 | 714 |
| the owner's rate | 258 | 334 | 300 | 354 | 238 | 490 | 523 | 437 | 365 | 687 |

The match saves 7% in the mean, so it stays.
