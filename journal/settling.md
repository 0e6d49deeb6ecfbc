# A settling keeps to a bound, not to a budget

## The problem

After a settling, the pods drop what is left of their distances. With 4 bits a value from the steps' coder, that was [many steps' update](bugs/a-settling-dropped-many-steps.md) of some tensors.

## Options

Only the last was built. The others' costs are estimates.

| option | result |
| --- | --- |
| keep the remainder in each pod | free while the pods stream on. But the end and a switch to sums must drop it, and in a checkpoint it adds 32 bits a value for each pod |
| more passes of the steps' coder, until each block is near enough | a pass takes 1.07 bits and leaves 0.6 of the error, so a halving costs 1.5 bits. A small tensor also shares its block's error with its neighbours |
| **round each tensor to a grid of its own, and compress the levels** | chosen. A halving costs 1 bit, each value has a bound, and a zero needs no mask |

The grid was at first a quarter of the tensor's root mean square step since the last settling, and is now [a whole one](#a-coarser-grid). A grid by the latest steps would shrink to nothing as the rate decays, and one by the distance would be coarse for just those tensors that the steps neglect.
The step is sampled at steps 1, 2 and 4, and then at every eighth. A tensor in which no update was seen goes exact.

## Figures

Real training on two emulated pods, with factors and spared bits as on a short link. There is one run of each, at seed 0. Both coders were given the same distances, a third of the way through and at the end.
**Left** is the worst tensor's root mean square error, in that tensor's sampled steps. The time is one worker's processor time to code and land, once, on a busy machine. Each cell has the old coder and then the new.

| model, bits, steps | mid-run: left | bits a value | end: left | bits a value | ms | held-out loss: exact mean; old; new |
| --- | --- | --- | --- | --- | --- | --- |
| `lion-lm`, 0.35, 2,000 | 3.8; 0.060 | 4; 6.5 | 1.2; 0.051 | 1; 4.1 | 6; 22 | 1.76782; 1.76798; 1.76782 |
| `lstm-words`, 0.35, 800 | 0.09; 0.053 | 4; 3.2 | 0.35; 0.052 | 1; 2.4 | 4; 28 | 3.35283; 3.35296; 3.35283 |
| `resnet`, 0.35, 600 | 1.1; 0.058 | 4; 6.8 | 0.64; 0.051 | 1; 4.0 | 3; 9 | 0.95599; 0.95665; 0.95609 |
| `vit`, 0.35, 500 | 0.72; 0.054 | 4; 5.9 | 1.0; 0.052 | 1; 4.4 | 3; 17 | 2.57546; 2.57584; 2.57548 |
| `gru-waves`, 0.35, 300 | 1.5; 0.057 | 4; 6.9 | 1.2; 0.049 | 1; 5.1 | 1; 2 | 0.03587; 0.03588; 0.03587 |
| `lstm-lm`, 0.35, 700 | 0.75; 0.053 | 4; 6.0 | 2.2; 0.053 | 1.4; 4.3 | 2; 7 | 1.36771; 1.36838; 1.36771 |
| `lion-lm`, 0.06, 2,000 | 18; 0.062 | 4; 8.6 | 24; 0.053 | 2.2; 7.8 | 6; 22 | 1.79839; 1.79894; 1.79840 |
| `lstm-words`, 0.06, 800 | 0.57; 0.054 | 4; 5.0 | 2.9; 0.052 | 1; 5.4 | 8; 33 | 3.38463; 3.38536; 3.38461 |
| `resnet`, 0.06, 600 | 3.5; 0.057 | 4; 9.1 | 4.8; 0.058 | 2.0; 7.7 | 3; 19 | 1.02415; 1.02515; 1.02417 |

## Cost

At 0.35 bits the last settling sends about 3 more bits a value. A job of 500 steps sends 90 to 175 in those, so one that the link holds up should take 2 to 3% longer. At 0.06 bits it sends about 5 more, on top of 15 to 30.
No fleet was timed for this change alone. The loss gains at most 0.1%, so what this buys is that each sample counts, and not a better model. A grid twice as coarse would save about a bit, and leave 0.1 of a step.

Sampling adds 0.08 ms to a step with 50 tensors, and 0.5 ms with 30,000. The live replay still sends 4 bits a value for a settling.

## A coarser grid

Those bits bought no better loss, so the grid is now one step. That saves 1.3 to 2.5 bits a value. The method is as above, in new runs. Each cell has a quarter of a step and then a whole one.

| model, bits | mid-run: left | bits a value | end: left | bits a value | held-out loss: exact mean; quarter; whole |
| --- | --- | --- | --- | --- | --- |
| `lion-lm`, 0.35 | 0.060; 0.25 | 6.6; 4.5 | 0.051; 0.21 | 4.1; 2.3 | 1.76611; 1.76611; 1.76613 |
| `lstm-words`, 0.35 | 0.053; 0.21 | 3.0; 1.6 | 0.051; 0.20 | 2.3; 1.0 | 3.36422; 3.36424; 3.36415 |
| `resnet`, 0.35 | 0.056; 0.22 | 6.8; 4.8 | 0.051; 0.20 | 4.0; 2.3 | 0.95244; 0.95253; 0.95259 |
| `vit`, 0.35 | 0.055; 0.23 | 5.9; 3.9 | 0.051; 0.21 | 4.4; 2.5 | 2.59427; 2.59428; 2.59428 |
| `gru-waves`, 0.35 | 0.053; 0.21 | 6.9; 4.9 | 0.059; 0.21 | 5.0; 3.1 | 0.03653; 0.03653; 0.03653 |
| `lstm-lm`, 0.35 | 0.053; 0.21 | 5.9; 4.0 | 0.057; 0.23 | 4.3; 2.5 | 1.37172; 1.37171; 1.37173 |
| `lstm-words`, 0.06 | 0.054; 0.21 | 4.8; 3.1 | 0.052; 0.21 | 5.2; 3.4 | 3.37556; 3.37555; 3.37563 |
| `resnet`, 0.06 | 0.055; 0.23 | 9.0; 6.5 | 0.055; 0.23 | 7.7; 5.5 | 1.05544; 1.05548; 1.05657 |

The worst cost is the last row's 0.1%. Pods that wait to go back to one model settle at every step, and a whole grid would then drop every update of under half the usual size. So it starts at a quarter,
and grows with the root of the steps since the last settling, up to the sixteenth. That was reasoned, and not measured.

## The finer grid again

The coarser grid had needed a test's limit raised from 0.1 of a step to 0.25. The limit is back, and so is the grid of a quarter of a step. That costs the 1.3 to 2.5 bits a value that were measured above. The fleets' figures were taken with the coarser grid, and were not measured again.

## The estimate's own error

The audit's seed 8402 found a value that had lost 0.127 of a step, where the manual says an eighth. The grid was a quarter of the *estimated* step, and 256 values of a few steps give that to about 2%.
The grid is now seven eighths of that, which by arithmetic costs 0.19 bits a value in each settling. To allow the judge the sample's error would have cost nothing, but would have made the bound one that nobody can check.
