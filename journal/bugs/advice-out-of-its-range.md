# `explain`'s advice can be far out of its range

Ids: K24. State: open.

A model found it by taking the advice in live runs (`benchmarks/savings.py --live`). The gain was in its range 5 times in 10, and two options
made `clicks`, a model of embedding tables, 40% slower.

The cause is not known, and there was no time to look for it. There is no test: it has shown only in timed, live runs.
