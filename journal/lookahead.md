# Making up for the delay of error feedback

## The problem

The best low-rank codec at 0.13 bits still left `deep-lm` at a held-out loss of 1.85 where fp32 was
at 1.64 (accumulation 2, 320 steps; the method and the lab are in [low-rank](low-rank.md)). Quality
of approximation was not the cause: four rounds of iteration in place of two gained 0.004. But
lowering Adam's first beta from 0.9 to 0.6 gained 0.11. A direction waits in the residual, then
waits again in the momentum, and the weights oscillate.

## What was tried

| option, at 0.13 bits | loss |
| --- | --- |
| nothing | 1.852 |
| beta of 0.6 (3-bit factors; 1.812 without) | 1.698 |
| add the gradient's change since the last step, once | 1.737 |
| the same, measured against a running mean (3-bit factors) | 1.746 to 1.780 |
| the change added once, and the learning rate raised by as much as that swells Adam's denominator | 1.658 |
| the same with the change added twice | 1.629 |
| **keep the weights ahead by 2 updates** | **1.629** |
| by 4, by 7 | 1.635, 1.731 |

Filtering the gradient helped less than it should have, and at first we did not see why. The filter
more than doubles the gradient's size, Adam divides by that size, and the steps shrink. Correcting
the learning rate repairs that, but the correction must then track Adam's second moment through
every switch and restart, and clipping needs it too.

Moving the same filter behind the optimizer needs none of that. The optimizer sees the plain decoded
gradient. The weights sit at its own path plus 2.25 times its last update, and the lead is taken
back before each update, so switching it off leaves nothing behind. It changes none of the owner's
settings, which lowering beta would. It costs one copy of the weights and about 2% of a step.

The lead is a quarter of the momentum's own delay, and nothing without momentum. For SGD (`glyphs`,
fp32 at 0.575) a lead of 2.25 gave 0.513 and a lead of 4 gave 0.608. At 1 bit it took `deep-lm` from
1.704 to 1.630, so every rung with error feedback uses it.

## It is also a better optimizer

With the same lead, fp32 reaches 1.544 and not 1.639. So the lookahead does more than undo the
codec's harm, and rungs of 2 bits and below can need fewer steps than fp32. We leave it off at 4
bits and above, where a job must train exactly as its owner wrote it. Stock DDP has no such thing,
so it is part of our lead over DDP, and [ddp-benchmark](ddp-benchmark.md) says how large a part.

## Switching it on in the middle of a run

Every recording starts at its rung, but a real job starts exact and is moved down later. That blew
the loss up: `student` went from 0.053 to 2.1 in four steps. Training keeps its steepest directions
at the edge of stability, and an offset of 2.25 updates cuts the rate that they bear 5.5-fold. A model
that has the offset from its first step adapts to it.

Final held-out loss over the exact recipe's, with the switch at a tenth of the budget. It is real
training with two pods emulated, one seed, before the low-rank codec's feedback was bounded. `:8` is
accumulation 8. To back off is to shrink the offset by a fifth whenever the cosine of two successive
exact gradients is below -0.5; those two numbers were not tuned.

| model, bits | at once | grown over 32 steps | over 128 | 32, backing off | **128, backing off** | 128, times the share of noise | none |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `student`, 2 | 2.39 | 2.83 | 1.12 | 1.01 | **1.00** | 1.01 | 1.01 |
| `student`, 1 | 1.03 | 1.04 | 1.04 | 0.99 | **1.01** | 1.64 | 1.78 |
| `student`, 0.5 | 2.68 | 3.44 | 1.22 | 1.19 | **1.34** | 1.68 | 1.74 |
| `resnet`, 0.5 | 1.29 | 1.05 | 1.03 | 1.05 | **1.03** | 1.02 | 1.04 |
| `resnet:8`, 2 | 1.86 | 1.49 | 1.07 | 1.34 | **1.04** | 1.03 | 1.02 |
| `resnet:8`, 0.5 | 5.28 | 4.04 | 1.51 | 1.99 | **1.80** | 1.77 | 1.42 |
| `deep-lm`, 2 | 0.967 | 0.969 | 0.970 | | **0.968** | 0.975 | 0.995 |
| `deep-lm`, 0.125 | 1.000 | 1.002 | 1.007 | 1.003 | **1.007** | 1.009 | 1.064 |
| `glyphs`, 2 | 0.93 | 0.97 | 0.95 | 0.97 | **0.99** | 0.95 | 1.05 |
| `glyphs`, 0.125 | 1.01 | 0.99 | 1.03 | 1.02 | **1.06** | 1.02 | 1.12 |

The price is part of the gain on `glyphs`, and that a short trial sees little of any gain. Our first
guess was to drop the offset where there is little noise, but there a late gradient needs it most.

## Bounds

The lead used to be added after the optimizer's step, and so went past any clamp or projection in it.
Now the last lead is taken back and the optimizer steps at `1 + lead` times its rate. That is the same
point wherever an update is proportional to the rate, and the optimizer has the last word. Of an
optimizer that is not PyTorch's we cannot know that, so it gets no lead. Allowing only unchanged stock
optimizers would have been simpler, but would take the lead from any script with a step hook.

## Hiding the whole exchange behind the next step

If a lead makes up for delay, it might pay for applying each gradient one step late. It does not.
With a lead of 4, at 0.13 bits:

| | on time | one step late |
| --- | --- | --- |
| accumulation 1, 600 steps | 1.600 | 1.759 |
| accumulation 2, 320 steps | 1.635 | 2.054 |

That is about 50% more steps at best. Streaming during the backward pass already hides most of an
exchange this small, exactly, so there was little left to gain.
