# A restore left the script with stale parameter groups

Ids: core/1, train/1. State: fixed.

Two models found it, testing from outside. With no fault, a rate written to a group that the script had taken before its loop was ignored, and so was the schedule of an optimizer that wraps another. One job ended
`finished` at a loss of 19 for 0.21.

`Optimizer.load_state_dict` puts new objects in place of the groups and of `state`, and a job loads inside `steps()`: at its start, at every resume, and when it goes back. After loading, the job now moves the values
into the old objects, for inner optimizers too. It also saves inner optimizers whose wrapper does not.

Test: `tests/pytorch/test_parts.py`.
