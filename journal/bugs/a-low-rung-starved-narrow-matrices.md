# A low rung starved narrow matrices, where 0.4.0's had not

Ids: K5. State: fixed.

A model found it, by running an old case again. A perceptron of width 128 with `pin=(0.25, 1)` ended 67% above plain training, and under 0.4.0 1.5%. Its loss scaler was not the cause.

The bold form widens its bound until the payload fits the rate. On a narrow model, scales, heads and vectors take most of that, so the bound rose toward 5, where next to no value crosses. 0.4.0 sent such a model more than the rung's bits.

A matrix's bound now stops a little above what a wide one needs for the rate, and a small matrix's at 1.75.

These are real training on two emulated pods, at one seed and 0.25 bits. The second model has width 96, and gave the last constant.

| | the case, above exact | its bits | another model's loss, where exact training has 1,108 |
| --- | --- | --- | --- |
| 0.4.0 | 1.5%, live | | 1,461 |
| 0.5.0 | 66% | 0.24 | 14,005 |
| no bound over 2 | 0.1% | 0.70 | 2,031; and no wide matrix gets under 0.25 bits |
| a limit by the rate | 10% | 0.32 | 3,281 |
| **that, and a limit by size** | 1.4% | 0.56 | 975 |

At widths of 256 and 512, the second model now ends below exact training at 0.5, 0.25 and 0.0625 bits, as it did under 0.4.0.
The models of [the race against the old rungs](../bounded-ladder.md) were not run again, and the recordings still hold the old coder's bits and losses.

Cost: over twice the bytes for such a model.

Test: `test_a_narrow_model_still_learns_at_a_quarter_of_a_bit`.
