# A sparse model's saving was overstated

Ids: none. State: open.

A model found it with `benchmarks/savings.py --live clicks`, in one run on a busy machine. `explain` said that tuning had saved 230 to 309 s. The run in `observe` mode took only 124 s longer.

The likely cause, which was not confirmed: four fifths of that model's gradient are zeros, which a summed round does not send. The tuner learns that only from summed rounds (`Timing.overhead`). A job that streams from its first step has none, so its owner's setting is priced as if it were dense. That may also be why [its advice was wrong](advice-out-of-its-range.md).

A fix needs streaming workers to report their share of zeros. There was no time for that, nor for a test.
