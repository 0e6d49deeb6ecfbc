# Everyone had their own list of store nodes

Ids: store/10, 11, 12, 14; admin/8, 10, 11, 15. State: fixed.

Models found these as testers, and the last three by reading.

| how it showed | cause | fix |
| --- | --- | --- |
| A node that had returned told callers that it was overridden, so saves hung | Overrides were unsaved gossip | Each member has a count, which an override raises, and so does its next answer to a peer |
| `drain --lost`, `revoke`, `add-store` and restored replicas waited for overridden nodes | Their waits and majorities ignored overrides | All go by `Cluster.counted`, and `status` names the nodes that such replicas wait for |
| After the first nodes were drained, a new leader could not find the store | Replicas kept the file from their start | They save the list, which travels with the trade of revocations |
| A replaced machine that started first locked its replacement out | A node had the last word on its address | Only a new disk claims a place, and never against an edit of a file |
| `status` crashed during a drain | A report named a node that others had removed | Such names are passed over |
| Both sides of an even cut could add a node under one number | Half of the nodes were enough | The replicas break a tie |
| Links were booked by the pods of the first nodes | As for the leader | A replica stands for election anew when those pods change |
| `up` started a drained node again for ever | It kept its first list | It reads the file again |

Peers end an override, and not the node itself. One that could call out but not be reached, or whose disk had failed, would otherwise undo the operator's word.
Nodes of 0.5.0 drop the count, so the old gossip is still sent, and is believed of a member that has never had a count.

Cost: a field in `members.json`, and the list in each trade. `export`, `fork` and `adopt` first ask the nodes, for at most 1 s. An add or drain can cost a failover.
Time was not measured.

Tests: `tests/cluster/test_members.py`, `test_launcher.py`.
