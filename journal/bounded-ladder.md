# The bounded coder as the ladder

**Problem.** A job with a budget summed at 16 bits, because the rotated rungs had harmed some models. The bounded coder has two forms
and a bound, where a setting had only bits, and 33 comparisons inferred a codec from those bits.

## How a setting names it

| option | why, or why not |
| --- | --- |
| a bound in place of bits | Every pin, recording, rival and stored timing is keyed by bits |
| only rates, with the bound following | Harm follows the bound, so a default must fix that. At one bound, models take 1.0 to 2.3 bits |
| **rungs named by bits, of which four fix the bound** | Taken. The form and bound are saved with the setting, so a later table changes no saved version |

## The race against the old rungs

Live training of the owners' annealed recipes, with two pods emulated, at one seed. Figures are the final held-out loss in percent
above exact training's. On `resnet` and `vit`, differences of a few points are within the noise: the same run moved by 2 to 4 points when the
coder changed a little. The bold runs predate that form's last constants. Bits really sent are in brackets where they are far from the rung's.

| bits | | student | lstm-lm | resnet | vit | ratings |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | rotated, with the lookahead | -0.1 | 1.9 | -4.0 | -2.3 | -0.9 (0.65) |
| | cautious at 0.5, without | 0.7 | 1.0 | -1.2 | 0.0 (1.3) | |
| 1 | rotated, with the lookahead | 9.3 | 3.3 | -5.3 | 0.6 | -0.9 (0.5) |
| | bold | 6.0 | 1.3 | -0.4 | 0.9 | |
| | bold, with the lookahead | -0.8 | 1.3 | -2.8 | -6.7 | |
| 0.25 | low rank, with the lookahead | 110 | 2.6 | 0.5 | -2.6 | 27 |
| | bold | 99 | 0.3 | 9.5 | 4.6 | 0.8 |
| | bold, with the lookahead | 84 | 0.3 | 5.1 | 1.3 | -0.2 |
| 0.0625 | low rank, with the lookahead | 148 (0.09) | 4.1 | 17 | 10 | 136 |
| | bold, with the lookahead but on `student` | 177 (0.18) | 5.9 | 28 (0.09) | 24 (0.09) | |
| | streaming, from `annealed.tsv` at another seed | 3.2 | 1.7 | 10 | 0.1 | 5.8 |

- **The rotated rungs are deleted.** The new forms are level with them or better.
- **Low rank is deleted, though it still wins** on dense models at 0.0625 bits, and on `resnet` at 0.25. At 0.0625 it harms every model by 4% or
  more and streaming beats it on each, and it ruins tables from 0.25 down. It is in the parent of commit 72cc72a6.
- **The lookahead stays, for the bold form only.** It gains 2 to 15 points on the three dense models with momentum. Its test for a gradient that turns
  round now reads the norm's sketch, which crosses anyway.
- **The probe and the shadow optimizer are deleted.** The tuner read neither, and the shadow sent 5 kB a step.

We tried to give the bold form low rank's reach, with more factors at wide bounds and no finer grid for small tensors. At 0.25 bits `student` went from
94 to 71, but `resnet` to 24. At 0.0625 the rate was then met, and `resnet` ended 196% above and `student` 1,041%. So the floor on a narrow
model's bits protects it, and stays.

## What a tolerance opens

`summing_harm` is 2% over the square of the bits. It was set from the table, with `student` counted against its own limit of 5.2%. Later runs on the first four models
stayed near or under it: at most 1.5% at the cautious bound of 0.8, where it says 1.0%, and 4.5% at 0.5 bold bits, where it says 8%. Those are the same models, so this is
no independent test. Its doubling on more than two pods is a guess. `tolerance=0.02` therefore opens only the cautious form.

## The training side

A perceptron of 50,000 values imitates another for 300 steps, under AdamW, with two pods emulated and four paired seeds. Figures are percent above exact
training of the same variant. They predate the cautious form's last constants, and this model is an easy one.

| | cautious, 0.25 | cautious, 0.5 | bold, 0.8 |
| --- | --- | --- | --- |
| plain | 0.07 | 0.27 | -1.31 |
| clipped at every step | 0.10 | 0.28 | -1.86 |
| clipped, with hundredfold spikes | 0.08 | 0.34 | -1.31 |
| a loss scaler that overflows in a quarter of the steps | 0.06 | 0.19 | -1.43 |
| bf16 weights | 0.08 | 0.26 | -1.47 |
| a restart every 100 steps | 0.08 | 0.27 | -1.25 |
| every 20 | 0.08 | 0.26 | -0.39 |
| the worst of nine other optimizers that get the default | 0.07 | 0.23 | |

A restart costs the cautious form about two to five steps' bytes, as its running sizes start anew. The noise scale comes from uncoded gradients, and read within
about 1% of exact training's in the cautious form.

The decoded sum's norm is 0.4% high at a bound of 0.25 on that model. On the four dense models above it was 0.6 to 1.7% high at 0.5, and 2 to 6% at 0.8. So a sketch of 4 kB crosses
only beyond 0.25, and `grad_norm` then errs by under 1%.

A switch from 2 bits to 8 first kept the coarse residual, and its first sum erred by 7%. The live test of switches caught that. A switch to over twice the bits now drops the residual.

## The tuner

- **Bits.** One learned ratio of real to named bytes would have carried a bound's bits over to fp32, and so into the claimed saving. The bits
  are now learned apart, and carry over only to like rungs.
- **Checks.** With only owners coding, coarse steps are quicker, so a slow rung ran for more steps before a check was affordable. An early check may now also draw on the time left.
  On a rung twelve times slower that saved 2 to 4%; on 20 ordinary fleets it changed the time by -1.6 to 0.7%, within the error (simulated).
- **Forecasts.** A monitor's noise passed for spikes, and so raised the patience for every move. Large moves are now timed apart. On made-up samples that swing between 40 and 95%, with
  noise of 0.5 to 3% of the link, the median lag fell from 6 to 12 s to 2 s. With noise of 5% it went only from 8 to 7. Its effect on a fleet's time is not measured.
- **Compute timings** of other accumulations are dropped after 32 rounds. The simulator's machines do not drift, so this too has no figure.
