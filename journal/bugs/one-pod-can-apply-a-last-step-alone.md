# One pod can apply a last step alone

Ids: K8, K20. State: open.

A model found both in the audit. A partition or a kill falls between two pods' commits, so one has applied a step and the other has not. If the
second goes on, it does that step again (K8). If the first does, the second's script has seen `aborted` for a step that the job keeps (K20).

No number of messages removes that moment: the last one can always be lost. Waiting for the silent side would make every lost machine cost
the job two minutes, to save one step. Telling the script the truth would take holding `commit` until the next generation has begun, and
handing it a result that only the other pod has. Neither was built. Nor was a third way, in which a pod applies a step only once the other holds its data, and a survivor applies what it holds. That costs every step a second trip, and
mends K8 only by making K20 more frequent.

What changed: the step that is done again is now named, by the worker that had applied it and, if the leader had heard of it, in `explain`.

Tests, expected to fail: the last two of `tests/lab/explorer/test_ways_out.py`.
