# A revoked ticket deleted or replaced a checkpoint

Ids: admin/3, 4. State: fixed.

A model found these as a tester. A node that had been cut off during `revoke` took the ticket's delete, and spread it. A put that had begun before `revoke` replaced a shard after it.
A node never doubted its set of revocations once it had been current. The S3 port checked once, and then called the others as a node.

A node now trades that set with a majority before each delete by a ticket, and the port does before a put too. The port calls the nodes as the job, and hangs up at a revocation.

An upload to a node's own port needs no majority. A cut-off pod cannot know of a revocation, and must take a signal's save. Such an upload cannot change a shard or a record.
A first version made each of them wait a second for a majority, which would have slowed that very save. It now waits only if the node has not asked for 5 s, as after a pause.

Cost: a round of calls for each delete by a ticket, which fails without a majority. Time was not measured.

Tests: `tests/cluster/store/test_revoked_tickets.py`, `test_s3_port.py`.
