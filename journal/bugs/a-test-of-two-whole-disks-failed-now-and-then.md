# The test of two whole disks failed now and then

Ids: none. State: fixed.

A model saw `test_a_shard_is_saved_only_once_it_lies_whole_on_two_disks` fail once, on two cores. Only one of the two nodes on which it had
planted a bad block ever logged it.

The test took that file to stay until the upload. But Garage's repair deletes a file that no object uses yet, and moves aside one that a peer's
fetch finds bad. The block then lands whole on two disks, and the upload rightly succeeds. Which of the two happened was not seen.

The test now tries new data until an upload is refused, and checks that any which succeeds does lie whole on two disks, as its
neighbour for empty files did. They are one test now. The product is unchanged.
