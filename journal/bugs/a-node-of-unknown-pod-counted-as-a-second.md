# "Two safe copies" bent to guesses about nodes

Ids: store/1, 13. State: fixed.

A model found these as a tester. A node that was added with no pod counted as a pod of its own, so one lost pod took an acknowledged checkpoint.
And a lone node that was nearly full dropped its copies, got them again over the spine, and so on for ever: while it was full, one pod counted as enough.

Where the others span pods, a copy on a node of unknown pod now counts for nothing, and `add-store` refuses such a node. Repair never drops a copy that membership alone calls for,
and makes no third copy that its target would give up.

Cost: such a node holds only third copies until it is given a pod. Nothing was measured.

Tests: `tests/cluster/store/test_safe_copies.py`.
