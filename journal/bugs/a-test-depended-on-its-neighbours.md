# A test depended on its neighbours

Ids: none. State: fixed.

CI showed it, and a model found the cause. `test_outcomes` looked for its job in the table of `cotune status`, on a cluster that many tests share. The table shows only ten of the
jobs that have ended, so the test failed whenever enough others had run before it in the same process. In one process it failed every time.

It now reads `status --json`, which lists all jobs, and wants the job's state to be equal, where a part of a line was enough before. The product did not change.

A run in shuffled order showed one more: a test in tests/storage/test_term.py broke the ledger that its neighbours share, and relied on coming last. It has its own now.
