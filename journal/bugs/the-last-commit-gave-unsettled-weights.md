# The last commit gave unsettled weights

Ids: tally/1. State: partly fixed.

A model found it, testing from outside. A gateway was killed in a streaming job's last settling. In a script with `state`, the last `commit` then returned with a loss of 0.41, where the final weights had 0.27.

[An earlier fix](a-signal-tore-the-scripts-state.md) returned from `commit` at any new generation, so that the script's objects had seen the step before they were handed on. It now returns early only if this rank is asked for its state.
A rank that takes another's state while in that `commit` keeps its own objects, which would otherwise count the step twice.

Open: a rank that must give a replacement its state before the pods can settle. The replacement needs objects that have seen the step, and the script needs the settling for that step. Such a rank says so in its log.

Tests: `tests/pytorch/test_cut_settlings.py`, whose last is expected to fail.
