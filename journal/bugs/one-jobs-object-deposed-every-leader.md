# One object in a job's bucket made every leader stand down

Ids: operator/10. State: fixed.

A model found this as a tester, with a shard whose header had an offset of 10**400. Leaders stood down 126 times in 30 s, even
after `revoke`.

The header's reader let an `OverflowError` through, and any unforeseen error in one job's survey ended the term. Each new leader
surveys every job.

Headers are now decoded into bounded types, and names with numbers too long for the ledger are no snapshots. Any error in a job's
survey is that job's alone, and the review goes on to the next job and comes back later.

A report that makes the controller raise could do the same, though we know of none. It still ends that term, but the replica then
leaves the job unheard for 10 s, and four times as long after each repeat, up to an hour.

A snapshot that no record names is now taken for broken if one shard's list of tensors is over 16 MB.

Tests: `test_a_malformed_object_is_passed_over` and `test_an_error_in_one_jobs_survey_holds_up_no_other`, in
tests/controller/test_lives.py.
