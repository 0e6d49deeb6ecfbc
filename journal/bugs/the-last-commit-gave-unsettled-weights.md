# The last commit gave unsettled weights

Ids: tally/1. State: fixed.

A model found it, testing from outside. A gateway was killed in a streaming job's last settling. In a script with `state`, the last `commit` then returned with a loss of 0.41, where the final weights had 0.27.

[An earlier fix](a-signal-tore-the-scripts-state.md) returned from `commit` at any new generation, so that the script's objects had seen the step before they were handed on. It now returns early only if this rank is asked for its state.
A rank that takes another's state while in that `commit` keeps its own objects, which would otherwise count the step twice.

That left a rank that must give a replacement its objects before the pods can settle. The replacement needs objects that have seen the step, and the script needs the settling for that step. Such a `commit` now raises.
If the fault sends the job back instead, the `commit` returns first, like that of any step that is then given up, and the step's second run gives the final weights.

Cost: that launch fails, and the next does the steps since the checkpoint again.

Tests: `tests/pytorch/test_cut_settlings.py`.
