# The live fleets of 0.6.0

## Fixed beforehand

The final headline runs use the unseen models at seeds 151, 157 and 163. The mixed fleet's use seeds 167, 173 and 179, in that order, as far as time allows.
Diagnosis uses seeds under 100.

The mixed fleet was committed before any run of it. Where its description left a choice, we chose so:

- A job whose batch may grow has a held-out target and `min_bits=16`. With a budget, a larger batch would cost loss and not time, so the largest would always win.
- The four heavy jobs keep their pods of 4+4. Ten light jobs have four pods of one worker, and eight have pods of 3+1. Terms are dealt independently of pods.
- Every job uses pods 0 and 1, whose links therefore keep Larkspur's ratio of bytes to compute. Spreading jobs over four pods would have nearly doubled the spine.

`one-pod` splits each batch evenly over the largest pod's workers, in passes that are no larger than the owner's. On pods of 3+1 that is two passes of two thirds of the size,
or 1.33 times the compute. Dealing whole micro-batches would take twice the compute, and would be a weaker rival.
