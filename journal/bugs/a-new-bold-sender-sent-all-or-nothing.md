# A new bold sender sent all or nothing

Id: K15. State: fixed. A model found it, by the audit.

**How it showed.** In the second step at 1 bit, a sum held 0.28 to 0.30 of one pod's gradient, where the audit wants over 0.3. At 0.5 and 0.125 bits it held none.
A sweep of the coder alone also gave 1.46 just after a switch from 4 bits, where the most is 1.4. No work was lost, as the residual kept the difference.

**Cause.** The audit's gradients have few sizes, as a small batch's have under a loss of signs. A sender that is new to a rate has no residuals to spread them.
They all cleared the wide zero and were rounded up, which took too many bits. The bound then widened by 41%, and they all fell within it.

**Fix.** For ten steps at a new rate, a bold sender measures on its sample how much of the step's own values its payload holds.
Under 1 - 2^-bits, or over 1.15, it codes them again on a narrower bound, up to three times. The format and the audit's limits are unchanged.

| a pod's share, over random switches of rung and batch | before, 480 switches | after, 1,600 |
| --- | --- | --- |
| 1 bit | 0.29 to 1.46 | 0.35 to 1.33 |
| 0.5 | 0 to 1.10 | 0.06 to 1.13 |
| 0.125 | 0 to 0.56 | 0.07 to 1.13 |

**Cost.** The bits a value in all of the first ten steps, for a million Gaussian values. Those steps also take up to half as long again to code.

| rate | before | after |
| --- | --- | --- |
| 1 | 10.1 | 10.1 |
| 0.5 | 4.5 | 5.9 |
| 0.125 | 1.1 | 2.2 |
| 0.03125 | 0.44 | 1.2 |

**Test.** tests/codecs/bounded/test_first_steps.py.
