# A kill in a settling costs a pod its optimizer's state

Ids: ledger/4. State: fixed.

A model found it, testing from outside. Pods settle before each periodic checkpoint. One had settled when the other's gateway was killed, and that pod's living workers took the first pod's whole state, moments included. The weights were right.

Only workers that have settled hold the newest weights, and a state is handed over whole. A pod that lacks a step can fetch that step's pieces, but a settling's are not kept.

The lead now tells a pod that lacks only those weights to keep its optimizer's state while it loads the rest.

If a replacement joins that pod in the very same generation, the pod cannot keep its own, as a pod's workers must hold the same. The job then [goes back to a checkpoint](../pod-state.md).

Tests: `test_the_last_commit_gives_the_final_weights_and_each_pod_keeps_its_optimizer`, `test_each_pod_keeps_its_own_optimizer_whether_or_not_it_has_settled` and `test_the_job_goes_back_where_a_pod_cannot_keep_its_own`.
