# A key was absent while it was put again

Ids: the rest of store/4. State: fixed.

A model found it by reading, and a test with held listings gave 404. A listing asks each node at its own moment. It could reach the new version's holders before the put, and the old one's after the deletion.

A node now also says what it has deleted in the last minute. The S3 port lists twice already; it asks again for any key that lost a version between the two, and shows none.

Cost: a node remembers a minute's deleted objects, and such a key takes two more listings. Neither was measured. Nodes of 0.5.0 do not say, so this holds once all are upgraded.

Test: `test_a_key_that_is_put_again_on_other_nodes_is_never_absent`.
