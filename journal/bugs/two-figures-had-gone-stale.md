# Two figures had gone stale

Ids: N7. State: fixed.

A model found it by measuring 0.4.0 again. `docs/figures.md` gave streaming's memory as 1.05 to 1.13 of DDP's, and the headline fleet's time as 1.67 of its compute. They were 1.7 to 1.9, and 2.2.
Both dated from an earlier release, and stood as if they were current.

Both have been measured again, and the old ones are gone from the manual. The page of figures names the command for each, and says which are of an earlier release.

A test now measures how a streaming job's resident memory grows with its model, and compares that with the manual's table. It found 11.5 copies on a machine of two workers, where the table
gives 10.5, and allows a fifth. The stale figure was out by over a half. No test holds the fleet's time, which needs a quiet machine.

Test: `test_the_manuals_figure_for_streaming_is_true`.
