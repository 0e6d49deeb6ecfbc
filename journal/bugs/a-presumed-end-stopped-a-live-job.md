# A presumed end stopped a live job

Ids: none. State: fixed. Since 0.6.0 [a closed connection is silence](../goodbyes.md), which replaces the fix below and ends the open case. A model found it, testing from outside.

**How it showed.** A lead's connection to the leader was reset, and then cut for over ten minutes. The job read `failed` while it trained, and nothing was booked for it. When the cut healed,
its workers exited with "the job has finished", at step 2,840 with a checkpoint of step 20.

**Cause.** The reset passed for an exit, and 600 s later the leader wrote an end. Nothing could undo that entry, and a lead that trained obeyed it.
One that had finished meanwhile took it for the record of its own end, though its last step was not acknowledged.

**Fix.**

- After a reset, the leader calls the port that the connection came from. If nothing answers in 2 s, the launch is silent, and keeps its booking.
- If a launch that was presumed ended reports again, the next entry takes the end back. It is of a kind that 0.5.0 knows, `unacknowledged`, and the lead is told nothing until it is saved.
- A lead that sees a presumed end all the same regroups and keeps its steps. That happens after a restore, where one more entry could hide lost ones. A lead of 0.5.0 still stops then.

In a live run with a cut of 620 s, `ended_jobs_kept = 1` and two other jobs that ended meanwhile, the job kept its five checkpoints, trained on, and saved step 2,191 after the cut.

**Cost.** If the leader cannot call workers' machines, a kill that ends in a reset counts as silence. On a capped link that strands half of the grant.

**Still open.** A device that ends a healthy connection and then refuses calls sends just what a dead lead's machine does. That job reads `failed`, and its grant is freed, until it is heard again.
Taking every reset for silence was weighed. It would strand half the grant of any lead that is killed with a message unread, and a proxy closes in good order anyway.

**Tests.** `tests/controller/core/test_hanging_up.py`.
