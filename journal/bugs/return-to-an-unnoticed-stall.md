# A job can return to a setting in which it stalled unnoticed

Ids: K33. State: partly fixed.

A model found it in simulated fleets with traps: jobs in three of 70 returned to a setting in which they had stalled, and one never finished
(journal/tuner-gap.md). Each had left for another reason before the stall could be told from a rest, so nothing was held against the setting.

A stay of six rounds or more is now also judged in hindsight. If the loss fell on both sides of it, and in it at under 0.35 of that slope, the setting is ruled out.

Simulated, on the 80 fleets of `benchmarks/suite.py` with seeds 300 to 339, `traps` and `made-up`, of at most 12 jobs. The rule was chosen on these same fleets.

| | returns | fleets unfinished | time; in the worst fleet |
| --- | --- | --- | --- |
| before | 7 | 0 | 1 |
| by one deviation | 8 | 1 | |
| by two; it barred a sound setting for a stay of two rounds, in a test | 5 | 0 | 1.002; 1.08 |
| **by two, and only stays of six rounds** | 6 | 0 | 1.001; 1.04 |

Open: so most returns remain. Of the first seven, four were in one fleet whose loss has a noise of about 0.1, as much as it would have fallen in those stays. Nothing is known against such a setting, and to bar every one that was left is to stop tuning. It costs time, not a right answer.

Tests: `test_a_setting_that_was_left_just_after_it_stalled_is_ruled_out`. Expected to fail: `test_so_is_one_that_stalled_under_a_noisy_loss`.
