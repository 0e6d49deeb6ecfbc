# What the leader could not read or know deleted checkpoints

Ids: operator2/1 to 4, and 6 to 8. State: fixed.

A model found these from outside, on MinIO behind a proxy, as it tried to break the rule that the leader deletes only on proof.

| how it showed | cause | fix |
| --- | --- | --- |
| After a restore, a `cancel` during S3's 503s left one checkpoint of five | The lead knows only its last checkpoint, and the store's record of the others was deleted unread | A record that lacks earlier checkpoints is not filed until all records are read |
| A relaunch deleted the sound checkpoints beside a damaged last one | Only an ended job's sole checkpoint was read before others went | Any job's is |
| A deletion that a restore repeated took a later job of that name | An unread record counted only above the deleted job's edition, but a successor's editions begin again | Unless the job last wrote in this ledger's era, any unread record spares the name |
| A stopped job was thinned after a restore | A stop is not filed, so the job seemed to run | A live job of an earlier era is thinned only while its lead is heard |
| `adopt` took a damaged snapshot | It checked what `export` would give, which is never a lone stray | It asks for the snapshot that it would take |
| `cancel` succeeded unfiled, so a restore undid it | With a shard unlisted, nothing was filed | A cancel is filed even then, and deletes nothing |
| One upload's retries on a full S3 service cost all older checkpoints | Each refusal counted | One goes for each snapshot |

A refusal such as 403 had also counted as proof that a record never was one. Now only a damaged copy does.

Cost: after a restore, a record that stays unreadable holds up that job's deletion or filing. Checkpoints spared beside a damaged one can be forked by step, but `explain` does not list them.

Tests: `tests/controller/test_doubts_after_a_restore.py`.
