# Shards did not fit together

Ids: crew/9. State: fixed.

A model found it, testing from outside. Rank 0 read `optimizer.state[p]` for a log. Each checkpoint of several shards was then acknowledged, and lacked tensors.

Tensors went to shards in each rank's own dictionary order, different ranks made different shards, and nothing compared them. They now go by name. Only weights and
the moments that optimizers are known to keep leave the header's shard, so a tensor that one rank adds does no harm. Each shard notes a hash of its step and layout.
The lead refuses a snapshot whose hashes differ, and so does loading.

Cost: an optimizer with moments of other names has them all in shard 0. Shards and `Uploaded` have one more optional field.

Tests: `tests/pytorch/test_round_trips.py`, `test_shards_must_agree_on_where_each_tensor_is`.
