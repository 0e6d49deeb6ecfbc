# A short job's saving left out its first two seconds

Ids: none. State: fixed. A model found it when `test_the_walk_through_ends_with_a_measured_saving_and_the_model` failed, in one run of three.

A job of twelve steps claimed 24.6 MB of the 30.5 MB that it had saved. The gap was that of its first three steps, of 0.8 s each. The leader asks the policy for a price every two seconds, and waited that long even when it had got none.

Until a job has a price, the leader now asks at each of its first ten steps. Why the policy has none at the first step only in some runs was not traced.

Test: `tests/controller/core/test_bookkeeper.py`.
