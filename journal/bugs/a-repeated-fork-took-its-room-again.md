# A repeated fork took its room again

Ids: upkeep2/5. State: fixed on store nodes, for a repeat from the same checkpoint.

A model found it from outside: a fork was killed at four shards of five, in a store with room for one copy, and no repeat fitted. Each try gave its shards new names, so that a late deletion of one try could not take the next.

Store nodes delete by stamp and not by name. So there a repeat puts each shard again under the earlier try's name, with a new stamp, and a node that has those bytes links them. An S3 service deletes by name, and still gets new names.

Deleting the earlier try first was rejected: it races with a second `fork` that is just confirming those shards.

Test: `test_a_repeated_fork_takes_no_room_for_the_shards_that_it_has`. `test_a_repeated_fork_takes_no_more_room_in_an_s3_service` is expected to fail.
