# A forecast fell short

Ids: none. State: fixed.

A model found it with `benchmarks/savings.py --live`. The time that tuning saved lay above the range forecast in `observe` mode [five times of five](../savings.md#later-runs), and once in four before that.

The range's upper end was no bound. It priced a setting that had never run with the 15% error of one that has, though such a round has been 55% off. It counted nothing for
steps that had no prediction yet. And it took the first two steps to run at the owner's setting, whereas on a capped link a job may stream from the first. Each one's part was not measured.

The lower end held in those nine runs and in 18 simulated ones, but in a tenth live run it was 115 s against a true 114. So it now takes the error of 50% that advice already gave an untried round.
A forecast reads "at least" that, never rounded up, or "perhaps some time" if that is not above zero. It has no upper end: two of the runs were slowed by other work, which no forecast can know.

Cost: owners are not told the most that they might save, the least is lower, and `most_forecast_s` is gone from `totals`.

Tests: `test_a_forecast_names_no_most_that_tuning_could_save`, `test_a_forecast_mirrors_it_and_claims_no_saving`.
