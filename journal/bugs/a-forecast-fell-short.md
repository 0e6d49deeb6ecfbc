# A forecast fell short

Ids: none. State: fixed.

A model found it with `benchmarks/savings.py --live`. The time that tuning saved lay above the range forecast in `observe` mode [five times of five](../savings.md#later-runs), and once in four before that.

The range's upper end was no bound. It priced a setting that had never run with the 15% error of one that has, though such a round has been 55% off. It counted nothing for
steps that had no prediction yet. And it took the first two steps to run at the owner's setting, whereas on a capped link a job may stream from the first. Each one's part was not measured.

The lower end held in all of those nine runs, and in 18 simulated ones. So a forecast now reads "at least" that, or "perhaps some time" if that is not above zero. A wider error was not chosen: it would have been fitted to
these same runs, and two of them were slowed by other work, which no forecast can know.

Cost: owners are not told the most that they might save, and `most_forecast_s` is gone from `totals`.

Test: `test_a_forecast_names_no_most_that_tuning_could_save`.
