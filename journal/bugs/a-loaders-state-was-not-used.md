# A loader's `state_dict` was not used

Ids: N10. State: fixed.

A model found it. A loader with a `state_dict` read its epoch again at a resume. Named in `state`, it was restored and then read again too, so its order differed and it was refused.

Under [the data contract](../data-contract.md) the job notes such a loader's state before each read, as it is a batch ahead of the script, and resumes from that. Naming it changes nothing.

Cost: two calls of `state_dict` for each batch, and one for each step. With a small state, reading took 0.8 ms a step, where it took 0.25 to 0.46.

Tests: `tests/pytorch/test_stateful_data.py`.
