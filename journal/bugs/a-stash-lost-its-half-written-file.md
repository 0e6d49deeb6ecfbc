# A stash lost its half-written file

Ids: none. State: fixed.

A model saw it once, under load: one of two ranks on a machine logged that its step was lost, as its `.partial` file was missing.

A worker that deletes outdated stashes also deletes half-written files if it finds no whole one, and so could delete a live writer's. That writer took it for a failed disk. It now writes the shard again.

Test: `test_a_stash_is_written_though_another_worker_tidies_the_folder_meanwhile`.
