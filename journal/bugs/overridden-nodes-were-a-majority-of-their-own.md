# Overridden nodes were a majority of their own, and other flaws in the store's fixes

Ids: store2/1, 2. State: fixed.

A model found these as a tester of this round's fixes. It only read the last three, which tests then showed.

| how it showed | cause | fix |
| --- | --- | --- |
| A revoked ticket deleted its checkpoint at three overridden nodes of five, which had power again before their uplink | `revoke` no longer counted them, but they counted each other | A ticket's delete needs most replicas, or all store nodes but one, from every pod |
| That delete got 503, and took effect | The listing's doubt was raised after the deletion | It is raised before |
| A drain filled two small disks and hung, as no older checkpoint gave way | A draining node gives no figure for its room, which passed for infinite | It is left out |
| `drain` moved everything, and then failed | Its host's file lacked a new pod, and so could not take that pod's node | It succeeds, and says what to edit |
| A repeated `add-store` passed over another `--pod` | It compared only addresses | It is refused |
| One refused large shard let small ones be acknowledged in one pod for 600 s | The refusal made a pod's lone node unfit for all sizes | Only `status` goes by it |
| A failed S3 put could outrank a later, confirmed one of the earlier bytes | That reused its stamp | Only a shard does |

A delete that fails midway may still take effect, as at any S3 service.

Cost: with most replicas and two store nodes, or a pod, away, the S3 port takes no put or delete. Each large shard tries a full lone node first. Time was not measured.

Tests: `tests/cluster/test_room.py` and `test_members.py`; and `test_revoked_tickets.py`, `test_s3_port.py` and `test_bad_disks.py` in `tests/cluster/store`.
