# A restore dropped an operator's terms and weight

Ids: upkeep/7. State: fixed for a job that has a checkpoint.

A model found it from outside: `tolerance=0`, given to a stopped job after the backup, was gone after a restore. Only forks and cancels were filed in the store.

`terms` and `weigh` now file the job's record too. As they make no new edition, the record has a stamp that only rises, and the later stamp wins. A stamp of the ledger's own era is never taken from the store. A leader of 0.6.0 drops the stamp, so the store's older terms would otherwise undo those that it had saved since.

A job with no checkpoint files nothing, as the merging of records takes a later one to have a checkpoint.

Cost: each of the two commands waits up to 2 s for the store. Tests: the last two in `tests/controller/test_names_and_terms.py`.

Open, and new with this fix (upkeep3/3, found by a model): a leader of 0.6.0 does not date the terms that it saves. If one changes what a newer leader has set, in mid-upgrade, a later restore brings the earlier terms back. An undated record looks like one from before any terms, which is the common case that the fix is for, so the fix stays. Test: `test_nor_does_it_after_a_restore`.
