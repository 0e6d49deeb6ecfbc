# A cut-off node takes a revoked ticket's shards

Ids: the rest of admin/4. State: open, and no fix keeps the other promises.

A model found it by reading. A pod that is cut off hears the same silence whether or not a ticket has been revoked meanwhile. It must take a signal's save, so it takes a revoked ticket's too.
`revoke` could instead wait for every store node, but then one dead machine would keep an operator from ending a leaked ticket.

What such a ticket can do is take room. It can delete and replace nothing, its job is cancelled, and so none of those shards is ever acknowledged. `export --step` can give one, and says that it is unacknowledged.

It could also read its job's checkpoints, and no longer can. A node now serves a ticket's read only if most replicas or most store nodes have answered it in the last 5 s, and `revoke` waits longer than that for a silent node.
So no ticket reads behind a cut, which a job needs only to start, and a start waits for the ledger anyway. A restore that such a cut interrupts now waits for it to heal. An operator's own reads are not held up. A ticket's lists (K36) go by the same rule, as `test_so_it_lists` shows.

Test: `test_a_node_that_cannot_know_of_a_revocation_takes_no_shard`, expected to fail.
