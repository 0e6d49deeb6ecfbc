# The oracle loses to the tuner

State: open.

With six heavy and six light jobs on a link that is 93% full, `oracle` takes 131.7 s and `joint` 128.3 s, in simulation. The test allows 2%.
It began as `joint` got faster, with the new ladder and cost model. The oracle's heavy jobs raise their batches sooner, and its light jobs end about 3 s later. The cause is not known.
Until it is, a ratio to `oracle` may flatter the tuner.

Test: `test_the_oracle_is_no_slower_than_joint`, which is expected to fail.
