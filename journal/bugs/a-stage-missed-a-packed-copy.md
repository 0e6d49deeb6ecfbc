# A new stage missed a packed copy of the weights

Id: the rest of session/12. State: fixed for codes that are not padded.

A model found it, testing from outside. An optimizer kept the first weights in 4 bits each. A new stage replaced the weights, and left that copy.

The check compared values, and packed codes have no one format. It now goes by size alone: whole numbers that fill their words, with one to seven bits for each value of a replaced weight, or of all.

No check can be complete, as an object may hold any function of the weights, and is built before the job exists. Loading an export first is always right.

Cost: other bytes of just that size are refused too, until the script loads an export first. The time was not measured.

Tests: `packed`, `signs` and `words` in tests/pytorch/test_whose_state.py, which failed before.
