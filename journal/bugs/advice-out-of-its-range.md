# `explain`'s advice was far out of its range

Ids: K24. State: fixed, by showing no figure.

A model found it by taking the advice in live runs (`benchmarks/savings.py --live`). The gain was in its range 5 times in 10, and two options
made `clicks`, a model of embedding tables, 40% slower.

The range was a forecast for a setting that the job had never run, with an error that was assumed, not measured. Three tries at widening it had
failed ([savings.md](../savings.md)). A figure is right or is not shown, so `explain` now names the option, its setting and its risk, and says that only a
run can tell. Its JSON has no gain either.

The forecast still chooses which options are named, and why it is wrong for `clicks` is not known.

Test: `test_no_figure_is_shown_for_an_option_that_has_not_run`.
