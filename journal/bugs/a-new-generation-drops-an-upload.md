# A job that regroups more often than an upload takes is never saved

Ids: K7. State: open.

The journal knew of it, and a model's test in the explorer shows it: a worker is killed every 5 s, an upload takes 8 s, and nothing is acknowledged.

An upload belongs to its generation, as does the pacer that it uses. The ledger acknowledges only a snapshot of the newest generation, and the collector deletes those of earlier ones (`JobRecord.may_acknowledge`). An upload that outlived its generation would need new rules for both,
and for the history's checker. A mistake there deletes acknowledged shards, so the change was not made in the time that was left. The steps are in the workers' memory meanwhile, and are lost only if all are killed.

Test, expected to fail: `test_a_job_that_keeps_regrouping_is_saved_all_the_same`.
