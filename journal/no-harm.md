# No harm by default

## The problem

Jobs opened at 0.25 to 0.5 bits even on an idle link, since a prior said that those rungs cost little and a few
lavish steps can cost minutes. The prior came from small models trained from scratch at a constant rate. Elsewhere
it was wrong, and nothing measured the harm (live training, two pods, an idle link):

| job | plain DDP | opened below one bit |
| --- | --- | --- |
| a pretrained encoder, 200 steps, cosine decay: held-out loss | 1.965 | 2.099 |
| a table of 100,000 rows, few of them touched in a step | 0.0004 | 0.32 |

At 4 bits and above, both match DDP.

## Options

- **Better priors.** What a rung costs differs severalfold between models, so the next model would be wrong again.
- **Offer only harmless settings.** The simplest. But then neither an operator's pin nor a tuner that has measured a
  setting could reach it without a new launch.
- **Offer all, say which need no evidence, and let the controller refuse the others.** Chosen. The rule lies outside
  the policy, and each exception is a `warrant` in the ledger that a history shows.

## The cost

`geomean_s` under `joint`, simulated, one run each with the scenario's own seed:

| scenario | before | after |
| --- | --- | --- |
| `small` | 441 | 473 |
| `dozen` | 85 | 105 |
| `larkspur` | 646 | 777 |

That includes the first steps at 32 bits, and the loss of early checkpoints. Evidence of harm is what can earn it back.

## Bad micro-batches

With 2% of micro-batches not finite, two workers at accumulation 32 skip 73% of their steps, and four in a row looked
like a divergence. Dropping only the bad micro-batch was rejected without a trial: its forward pass has already reached
BatchNorm's buffers, and a finite loss can still have a gradient that is not. So the controller counts spoiled steps
and caps the batch, and the lead gives a batch above the owner's 25 skips before it blames the weights.

## A guess that failed

The test for "the exchange costs no time" first compared the predicted step with compute alone. The step-time model
adds about 8% for relaying fp32, which it never measures, so a job left its recipe on an idle link.
