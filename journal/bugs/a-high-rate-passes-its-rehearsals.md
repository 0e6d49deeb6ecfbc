# A regression at a high rate passes its rehearsals, and ends over its tolerance

State: open.

A model found it. The worst of [the last 28 runs that judged rehearsals](../rehearsals.md#three-rounds-of-judging) was a Huber loss on four pods, at 2.1%. That recipe was not kept, so we wrote another and raised its rate until it failed.
It is a perceptron of width 128 under AdamW, for 400 steps with no warm-up. Figures are percent above exact training, on four emulated pods at three seeds.

| rate | noise in the targets | 1 bit, as `tolerance=0.02` allows | 0.0625 bits, with the same guards |
| --- | --- | --- | --- |
| 0.003 | 0.1 | -0.2 to -0.1 | |
| 0.01 | 0.1 | 0.5 to 0.7 | 1.3 to 1.6 |
| 0.02 | 0.1 | 2.2 to **4.4** | 4.5 to **19** |
| 0.02 | 0.3 | 1.2 to 1.9 | 2.4 to 10.6 |
| 0.03 | 0.3 | 2.0 to 2.2 | 10.8 to 11.2 |

Most of it comes from few and late bits, for which a rehearsal has only a fixed allowance. These were tried:

- **More bits, or none late.** The worst run ended at 3.1 with 2 bits, 2.0 with 8, 2.7 with 1 on time, and 1.3 with 8 on time. The last is about what a packed sum sends.
- **The cautious coder's test for long steps, as a premise.** It does not fire in these runs' first 64 steps. Their churn reads 0.5 to 0.9 where three of the headline fleet's read up to 0.26, so a new limit would be fitted to this one recipe.

Test, expected to fail: `test_a_regression_at_a_high_rate_ends_within_two_percent_on_four_pods`.
