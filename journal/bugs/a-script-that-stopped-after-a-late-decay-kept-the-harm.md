# A script that stopped after a late decay kept streaming's harm

Ids: K8. State: fixed as far as a tolerance is, which is no bound.

A model recorded it. A job that only a held-out target ends streams with no option, as harm costs it only time. A script that stops at its schedule's end breaks that premise, and no second pass can follow.

These are percent above exact training, for `distilled-by-divergence` with 200 steps and a late decay, on two emulated pods:

| | seeds 1 to 4 | steps streamed | bits bought |
| --- | --- | --- | --- |
| before | 3.2, 3.2, 2.7, 5.3 | 160 | 0 |
| all of a tolerance's guards | 0.0 | 0 | |
| **only its bits against drift** | 0.0, -1.6, 0.1, 0.1 | 160 | 1.1 to 2.2 |

The job now buys those bits unless its rate is known to hold: by `steady_rate=True`, or by a stock scheduler that never falls. No constant was changed for it. A rate that is set by hand looks like a constant one until it falls, so a job with no scheduler buys them too.
Requiring the word before a job streams at all was the other option. It would have left that case open, and taken streaming from every script with a `LambdaLR`.

## Cost

Without the word, such a job no longer sends only what fits. One of `tests/pytorch/test_small_fleet.py` sent 3.9 bits a value in the median, where the test allows 0.3. All three still reached their targets, and that test now gives the word.
The forty-job fleet was not run with this change. Its published figure is of jobs that bought no bits.

Such a job can still miss a target that its recipe meets only in a lucky dip.

Tests: `test_an_open_ended_job_is_unharmed_if_its_script_stops_after_a_late_decay` in `tests/pytorch/test_open_harm.py`, and `test_a_job_with_only_a_target_buys_bits_unless_its_rate_is_known_to_hold` in `tests/pytorch/test_drift.py`.
