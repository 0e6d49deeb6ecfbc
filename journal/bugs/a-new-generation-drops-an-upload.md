# A job that regrouped more often than an upload takes was never saved

Ids: K7. State: fixed.

The journal knew of it, and a model's test in the explorer showed it: a worker is killed every 5 s, an upload takes 8 s, and nothing is acknowledged.

An upload belonged to its generation, as did its pacer. The ledger acknowledged only a snapshot of the newest generation, and the collector deleted those of earlier ones.

Now the upload belongs to the process, and spends the grant of whichever generation runs. The lead names it in its request if the crew is still
uploading all that the store lacks. The generation's entry repeats it (`Entry.upload`) only if the last entry could still acknowledge it, and the
new generation goes on from its step. So `may_acknowledge` never turns true again for a snapshot that may have been collected, and a late acknowledgement
means what a prompt one would have. The history's checker needed no change.

A worker that is lost takes its unfinished shards with it. Each such loss halves the next snapshot's uploaders, and picks those that have stayed longest.
A new lead begins the upload again; a restarted rank 0 does not take the lead back, so one machine that keeps failing costs one snapshot.

Standing still until the upload is done was considered, and not built: it would stop training for an upload's time at each fault.

On real processes, four workers had 800 kB to upload over a spine capped at 0.5 Mb/s, and one was killed every 6 s. A checkpoint was acknowledged after 27 s, in one run.

Cost: one more field in each entry. After a loss, fewer workers pack and upload the next snapshot; that was not timed.

Tests: `tests/lab/explorer/test_slow_uploads.py`, and `test_an_upload_sends_nothing_between_generations_and_then_uses_the_new_ones_grant`.
The explorer has a new fault, `slow_store`, and checks at each entry that the store holds the newest checkpoint.
