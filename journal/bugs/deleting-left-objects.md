# Deleting a job left some of its objects

Ids: upkeep/3, upkeep/4. State: fixed.

A model found both from outside. What a ticket had put under keys of its own outlived `delete`, and kept the store full. A snapshot that a cut-off job uploaded after its deletion stayed too, and barred its name from a fork.

Emptying listed only the checkpoints' folder, and ran once. On store nodes it now takes the whole bucket. In an owner's S3 service it still takes only checkpoints, as the owner has other tools there. A repeated `delete` empties the name again, unless the store has a record under it, and a refused fork says so. A name that was never launched can be deleted too, if its ticket has put such objects and no snapshot.

The leader does not empty such a name unasked. After a restore, a successor whose records are all damaged would look the same.

Tests: `test_a_repeated_delete_frees_a_late_upload_and_the_name`, and `tests/cluster/store/test_freeing.py`.
