# A kill in a settling costs a pod its optimizer's state

Ids: ledger/4. State: partly fixed.

A model found it, testing from outside. Pods settle before each periodic checkpoint. One had settled when the other's gateway was killed, and that pod's living workers took the first pod's whole state, moments included. The weights were right.

Only workers that have settled hold the newest weights, and a state is handed over whole. A pod that lacks a step can fetch that step's pieces, but a settling's are not kept.

The lead now tells a pod that lacks only those weights to keep its optimizer's state while it loads the rest.

Open: if a replacement joins that pod in the very same generation, the pod still takes the other's. The replacement has a whole state from one giver, and a pod's workers must hold the same.
[A restart](streaming-costs-some-models-two-percent.md) does the same, for about 0.05% of the loss.

Tests: `test_the_last_commit_gives_the_final_weights_and_each_pod_keeps_its_optimizer`; `test_each_pod_keeps_its_own_optimizer_whether_or_not_it_has_settled`, whose last case is expected to fail.
