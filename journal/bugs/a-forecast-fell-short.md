# A forecast fell short

Ids: none. State: fixed.

A model found it with `benchmarks/savings.py --live`. The time that tuning saved lay above the range forecast in `observe` mode [five times of five](../savings.md#later-runs), and once in four before that.

The range's upper end was no bound. It priced a setting that had never run with the 15% error of one that has, though such a round has been 55% off. It counted nothing for
steps that had no prediction yet. And it took the first two steps to run at the owner's setting, whereas on a capped link a job may stream from the first. Each one's part was not measured.

The lower end held in those nine runs and in 18 simulated ones, but in a tenth live run it was 115 s against a true 114. So it now takes the error of 50% that advice already gave an untried round.
A forecast reads "at least" that, never rounded up, or "perhaps some time" if that is not above zero. It has no upper end: two of the runs were slowed by other work, which no forecast can know.

One further run, of `conv-lm`, forecast at least 229 s and saved 234. But its tuned job claimed 165 to 221 s: the first 2 of its 10 s had no prediction, and counted for nothing at either end.
The upper end of a saving now takes such time to have gained as much as the rest. Two more tuned runs claimed 166 to 282 and 180 to 288 s.

Both changes were chosen after a miss. Only that one fresh pair of runs has judged the 50%. No fresh pair has judged the saving's upper end: the two later runs are held against the truth that it had missed.

Cost: owners are not told the most that they might save, the least is lower, and `most_forecast_s` is gone from `totals`.

Tests: `test_a_forecast_names_no_most_that_tuning_could_save`, `test_a_forecast_mirrors_it_and_claims_no_saving`,
`test_steps_with_no_prediction_may_have_saved_as_much_as_the_rest_or_nothing`.
