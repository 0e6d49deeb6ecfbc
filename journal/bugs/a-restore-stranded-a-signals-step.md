# A restore left a signal's step unacknowledged

Ids: admin/9. State: fixed.

A model found it: `export` gave an older step. A restored record may be behind, so the leader wrote no entry for it. It now acknowledges a snapshot that has crossed,
if the job sends nothing and the store has nothing later. The record still counts as possibly behind.

Cost: none known. Test: `tests/controller/core/test_unacknowledged.py`.
