# One damaged replica replaced the sound ones, or kept them from starting

Ids: ops/1, ops/4. State: fixed.

A model found these as a tester, by flipping a bit and by zeroing sectors in a stopped replica's database. The first spread to all
three replicas, and a checkpoint was deleted. With the second the ledger never restarted.

A cold restart chose the freshest copy by its revision alone. etcd has no checksum on a value, and a copy that could not be restored
was chosen again and again.

Each write now also saves a checksum of the whole ledger, under a key of its own. A replica checks its copy before the others take it,
and a new leader checks what it loads, trying each member. A copy that fails, or that etcd cannot parse, counts as none.

It costs one small key in each write that changes something, and one more scan at a cold restart. A ledger that an earlier release
wrote last has no valid sum until the next write.

Test: `test_the_sound_copies_prevail_over_a_fresher_one_that_is_damaged`, in tests/cluster/test_damaged_copies.py.
