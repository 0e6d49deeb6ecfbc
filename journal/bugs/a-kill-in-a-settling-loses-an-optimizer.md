# A kill in a settling costs a pod its optimizer's state

Ids: ledger/4. State: open.

A model found it, testing from outside. Pods settle before each periodic checkpoint. One had settled when the other's gateway was killed, and that pod's living workers took the first pod's whole state, moments included. The weights were right.

Only workers that have settled hold the newest weights, and a state is handed over whole. A pod that lacks a step can fetch that step's pieces, but a settling's are not kept.

Letting the living workers keep their optimizer while they load the rest would not do: a replacement in that pod would hold the other pod's, and their weights would come apart. Keeping a settling's pieces for the next generation changes the
protocol, and there was no time for it.

Expected to fail: `test_each_pod_keeps_its_own_state_whether_or_not_it_has_settled`, where only one has.
