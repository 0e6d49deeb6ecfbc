# After a resize, a rate that the script computed left its course

Ids: library2/9, 10 and 11; the rest of session/3. State: fixed by [asking](../asking-the-script.md). The fixes below, and their tests, were guesses, and are gone.

A model found these, testing from outside.

| how it showed | cause | fix |
| --- | --- | --- |
| With a fitted `max_steps`, a rate over a fixed number of steps went back from 0.0051 to 0.0075 | an unreleased fix took `max_steps` as a sign that all lengths were fitted | that guess is gone |
| A rate over `len(loader)` ran at twice its speed | `own_steps` counted the old batches | the rate itself shows which count it needs |
| From a checkpoint of 0.5.0, a fitted `LambdaLR` trained on at a rate of 0 | that recipe does not know the function | its value at the saved step is compared with the saved rate |
| A fitted `LambdaLR` of a bound method trained on at a negative rate, and a changed one was not refused | the recipe knew only functions, and no state dict holds a method's object | it knows methods too |
| A late decay was refused when fitted | only a scheduler that had moved could be refitted | one with no step has no past to overrule, so the script's own stands |

A checkpoint holds the last three rates, if the script wrote each and has read `own_steps`. After a resize it is shown one of the two counts. If its rate then leaves the line through those,
that one step takes the line's rate, and it is shown the other. If the next rate is still off, the job is refused.

A second model broke the first version of this in three ways. The old count always came first, and lay past a fitted table's end; the smaller now does, given a sign of fitting.
The second count had only to miss by half as much, so a warm restart passed for a fitted length; it must now meet the line too. And any scheduler in `shared`, or any object that held the optimizer, turned the check off.

A third model doubled the batch two thirds into a cosine. The old count gave the same rate there, on the rising side, so the rate climbed back to its peak. At a larger batch the old count must now suit two steps.
It also found that no count suits a rate with both kinds of length, such as an inverse square root with a fitted cooldown. That one is open, with a test that is expected to fail.

That proves nothing while the rate is level, or warms up: two scripts can be alike up to the resize, and differ after it. They are refused before any step, until they pass `fitted_schedule`.
Refusing all of them would have stopped sound scripts of 0.5.0, so it takes a sign that some length may follow the batch: a fitted `max_steps`, or a call of `len` on a loader.

Still open, with a test that is expected to fail for the first: a rate that is written only now and then, whose `own_steps` looks like one for logs; a level one with neither sign; and a checkpoint of 0.5.0, which has no rates to go by.
All count the old batches, as in 0.5.0, unless they pass that option.

Cost: a sound script whose rate is level or rising at a resize may need the option. One step's rate is extrapolated. The time was not measured.

Tests: `tests/pytorch/test_scripts_schedulers.py`.

## No plain rule

Those refusals fall short of the promise, which has none, and their signs come from the script's bytecode. So three rules with no guess were tried in their place, on 16 scripts that double their batch:
four shapes of rate, with fixed or fitted lengths, and a budget in epochs or fitted steps.

| `own_steps` counts | right | refused | wrong, with no error |
| --- | --- | --- | --- |
| the old batches, as in 0.5.0 | 8 | 0 | 8 |
| the new batches | 8 | 0 | 8 |
| those that `max_steps` does | 8 | 0 | 8 |
| as the rate shows, which was kept | 8 | 8 | 0 |

No rule can get all right. A cut at `own_steps == 30` and one at `own_steps == len(loader)` show the job the same options, data and rates until the cut, and need different counts. Only the script's word, or its code, tells them apart.
Refusing every such rate would need no bytecode, but would stop the manual's own loop. With `fitted_schedule` given, nothing is refused.

`test_a_level_rate_of_fixed_lengths_needs_no_option` is expected to fail.
